package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// A follower falls ever further behind on a thin link. All that it lacks must not go in one message, or heartbeats would wait behind that.
func TestCatchingUpFillsNoThinLink(t *testing.T) {
	tellOn(t, manyShards(1), func(s script) {
		owner, laggard, _ := s.cast()
		s.slow(owner, laggard, 15_000, 12*time.Second)
		for end := s.now + 11*time.Second; s.now < end; {
			s.apply(owner)
			if queue := s.network[owner.id][laggard.id].busyUntil - s.now; queue > timeout.Contact {
				s.violate(Liveness, "packets queue on the thin link for %v", queue)
			}
		}
	})
}
