//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

func TestKnownPowerCutDestroysADiskBesideALongDeadNode(t *testing.T) {
	tell(t, 4, func(s script) {
		owner, destroyed, follower := s.cast()
		s.apply(owner)
		if dead := s.others()[0]; os.Getenv("CONTROL") == "" {
			dead.stop(powerCut)
			s.listAsGone(dead, true)
			defer s.listAsGone(dead, false)
		}
		s.runFor(15 * time.Second)
		owner.restart(powerCut, time.Second)
		follower.restart(powerCut, time.Second)
		s.wipe(destroyed)
		destroyed.start()
		s.runFor(5 * timeout.Longest)
		s.NotNil(s.owner(0), "the shard waits for a dead node that holds nothing")
	})
}
