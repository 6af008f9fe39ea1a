package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// clog lets the links between two sets of machines come to take so long each way, too slowly for a lease to lapse.
func (s script) clog(these, those []*machine, delay time.Duration) {
	const steps = 50
	for step := range time.Duration(steps) {
		for _, a := range these {
			for _, b := range those {
				late := delay * (step + 1) / steps
				s.network[a.id][b.id].late, s.network[b.id][a.id].late = late, late
			}
		}
		s.runFor(2 * timeout.Heartbeat)
	}
	s.runFor(timeout.Longest)
}

// tellOfFourNodes has each shard at its preferred owner before the story, and again once all links have healed.
func tellOfFourNodes(t *testing.T, placements [][]cluster.NodeID, story func(script)) {
	shape := calmShape(4)
	shape.shards = len(placements)
	tellOn(t, shape, func(s script) {
		goHome := func() {
			for shard, nodes := range placements {
				s.until("the shard is at home", func() bool { return s.owner(uint32(shard)) == s.machine(nodes[0]) })
			}
		}
		for shard, nodes := range placements {
			s.place(uint32(shard), nodes...)
		}
		s.rest()
		goHome()
		story(s)
		s.clog(s.machines, s.machines, 0)
		goHome()
	})
}

func TestAnOwnerBehindCloggedLinksGivesWayToASoundMajority(t *testing.T) {
	for name, placements := range map[string][][]cluster.NodeID{
		"one region of three": {{3, 1, 2}, {4, 1, 2}},
		"two regions":         {{3, 1, 2}, {4, 1, 2}, {1, 3, 4}, {2, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFourNodes(t, placements, func(s script) {
				s.clog(s.machines[:2], s.machines[2:], 1200*time.Millisecond)
				for range 30 {
					s.runFor(time.Second)
					for shard, nodes := range placements {
						s.NotNil(s.owner(uint32(shard)))
						s.Contains(nodes[1:], s.owner(uint32(shard)).id)
					}
				}
			})
		})
	}
}

func TestAnOwnerBehindCloggedLinksGivesWayToASlightlyLateMajority(t *testing.T) {
	tellOfFourNodes(t, [][]cluster.NodeID{{3, 1, 2}, {4, 1, 2}}, func(s script) {
		s.clog(s.machines[:1], s.machines[1:2], 75*time.Millisecond)
		s.clog(s.machines[:2], s.machines[2:], 1200*time.Millisecond)
		for range 30 {
			s.runFor(time.Second)
			for shard := range uint32(2) {
				s.NotNil(s.owner(shard))
				s.Contains([]cluster.NodeID{1, 2}, s.owner(shard).id)
			}
		}
	})
}

func TestAnOwnerBehindCloggedLinksStaysIfNoneWouldDoBetter(t *testing.T) {
	for name, among := range map[string]int{"one link": 2, "all links": 4} {
		t.Run(name, func(t *testing.T) {
			tellOfFourNodes(t, [][]cluster.NodeID{{1, 2, 3}, {2, 1, 4}}, func(s script) {
				term := func() uint64 {
					_, term := s.machine(1).process.core.Replica(0).Leader()
					return term
				}
				before := term()
				s.clog(s.machines[:among], s.machines[:among], 800*time.Millisecond)
				s.clog(s.machines, s.machines, 0)
				s.Equal(before, term())
			})
		})
	}
}
