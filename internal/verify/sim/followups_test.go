package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// followUpsGoRoundACut has shard 0 on n1 to n3, and shard 1 on these.
func followUpsGoRoundACut(t *testing.T, target ...cluster.NodeID) {
	shape := calmShape(6)
	shape.shards = 2
	tellOn(t, shape, func(s script) {
		s.place(0, 1, 2, 3)
		s.place(1, target...)
		s.runFor(time.Second)
		s.rest()
		source, owner := s.machine(1), s.machine(target[0])
		s.shape.followUps = 1
		lands := func(within time.Duration) {
			wr := s.addFollowUps(s.stamped(source))
			for _, then := range wr.request.Then {
				then.Key = s.keys[1]
			}
			s.ask(source, wr.copy(), wr)
			s.runFor(within)
			if owed := s.ledgers[0].books.owed[1]; len(owed) > 0 {
				s.violate(Liveness, "%v is not done after %v", owed[0], within)
			}
			s.Equal([]*machine{source, owner}, []*machine{s.owner(0), s.owner(1)})
		}
		lands(100 * time.Millisecond)
		s.cut(source, owner, time.Hour)
		s.cut(owner, source, time.Hour)
		lands(3 * time.Second)
		for range 100 {
			lands(100 * time.Millisecond)
		}
	})
}

func TestFollowUpsGoRoundACutToAStranger(t *testing.T) { followUpsGoRoundACut(t, 4, 5, 6) }

func TestFollowUpsGoRoundACutToTheLeader(t *testing.T) { followUpsGoRoundACut(t, 4, 5, 1) }
