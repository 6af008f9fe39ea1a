//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

func TestKnownExpiredRecordInAStart(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		s.calm = true // No query between nodes is lost.
		s.applyFor(owner, time.Second)
		deadline := s.read(owner).GetRecord().GetExpiresAt()
		s.runFor(3 * time.Second)
		s.probe(s.keys[1]) // The log's time is now past the deadline.
		if os.Getenv("CONTROL") == "" {
			s.cutPower()
			s.runFor(3 * time.Second)
			s.startAll()
			s.rest()
			s.probe(s.keys[1])
		}
		page := s.askForChanges(&subscriber{dice: s.dice, request: api.ChangesRequest{From: api.ChangesRequest_RECORDS}}, owner, 1<<20)
		for _, change := range page.Changes {
			shown := change.Record.GetExpiresAt()
			s.True(change.Key != s.keys[0] || shown <= deadline, "an expired record comes with a deadline that is %d µs later", shown-deadline)
		}
	})
}
