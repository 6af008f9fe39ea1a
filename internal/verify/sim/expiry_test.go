package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

func TestExpiringSeeds(t *testing.T) {
	runSeeds(ExpiringSeeds, defaultSeeds/3, func(seed uint64, result Result) bool {
		if result.Failure != nil {
			t.Errorf("-seed %d: %v", seed, result.Failure)
		}
		return result.Failure == nil
	})
}

// The owner's wall clock jumps a day ahead, and the owner then restarts with it.
func TestOneClockExpiresNothingEarly(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, follower, _ := s.cast()
		wr := s.stamped(owner)
		wr.request.Ops = append(wr.request.Ops, expireOp(20))
		sent := s.now
		s.Equal(api.Outcome_APPLIED, s.ask(owner, wr.copy(), wr).Outcome)

		owner.setClock(24 * time.Hour)
		s.runFor(3 * time.Second)
		owner.restart(killed, 0)
		s.runFor(time.Second)
		s.rest()
		s.runFor(sent + 19*time.Second - s.now)
		s.Equal(1, s.count(follower))
		s.runFor(2 * time.Second)
		s.Zero(s.count(follower))
		s.replays(follower, wr)
		s.Zero(s.count(follower))
	})
}
