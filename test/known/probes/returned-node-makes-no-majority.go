//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestKnownReturnedNodeMakesNoMajority(t *testing.T) {
	away := 15 * time.Second
	if os.Getenv("CONTROL") != "" {
		away = 3 * time.Second
	}
	tellInTheDark(t, 3, func(s script) {
		_, b, c := s.cast()
		s.isolate(c, away)
		s.runFor(away - time.Second)
		b.stop(powerCut)
		s.runFor(21 * time.Second)
		s.True(s.owner(0) != nil, "the shard has no owner after 20 s with two of its three nodes up")
	})
}
