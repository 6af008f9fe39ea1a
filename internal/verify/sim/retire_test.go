package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

func TestRetiredNodesMakeNoMajorityForOneThatDoesNotKnow(t *testing.T) {
	tell(t, 3, func(s script) {
		unaware, first, second := s.cast()
		s.apply(unaware)
		retired := *s.layout()
		retired.Revision, retired.Retired = retired.Revision+1, true
		first.learn(&retired)
		second.learn(&retired)
		s.runFor(10 * time.Millisecond)
		// The first write finds its lease still running, and the second has given it the time to be elected again.
		for range 2 {
			wr := s.stamped(unaware)
			s.Equal(api.Outcome_UNKNOWN, s.ask(unaware, wr.copy(), wr).Outcome)
			s.runFor(timeout.Longest)
		}

		// A last backup needs an owner.
		s.layouts = append(s.layouts, &retired)
		unaware.refreshLayout()
		s.awaitOwner()
		s.edit(func(m *cluster.Map) { m.Retired = false })
		s.insist(s.keys[0])
	})
}
