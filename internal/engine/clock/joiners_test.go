package clock

import (
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// withDeadJoiners returns a fleet in which all but the first nodes have joined, and then died.
func withDeadJoiners(t *testing.T, established, joiners int) *fleet {
	f := newFleet(t, established+joiners)
	for i := range joiners {
		f.layout.Nodes[established+i].Joining = true
	}
	f.each(func(_ int, m *machine) { m.TakeMap(f.layout) })
	f.run(5*time.Second, nil)
	for i := range joiners {
		f.stop(established + i)
	}
	return f
}

func TestDeadJoinersCostNoTime(t *testing.T) {
	for _, size := range [][2]int{{1, 1}, {1, 2}, {3, 4}, {3, 20}} {
		f := withDeadJoiners(t, size[0], size[1])
		f.run(time.Minute, nil)
		require.InDelta(t, 10*time.Second, f.counted(func() { f.run(10*time.Second, f.tells(0, round)) }), float64(2*round))
	}
}

func TestJoinersAreDoneWithoutOnlyByAllTheOthers(t *testing.T) {
	f := withDeadJoiners(t, 3, 4)
	f.stop(2)
	f.start(3, 0)
	f.run(5*time.Second, nil)
	f.run(10*time.Second, func(m *machine) { require.False(t, m.Now().Sure()) })
}

func TestLiveJoinersOutvoteAFoundersClock(t *testing.T) {
	f := withDeadJoiners(t, 1, 2)
	f.start(0, time.Hour)
	f.run(time.Second, nil)
	f.start(1, 0)
	f.start(2, 0)
	f.run(5*time.Second, nil)
	f.run(time.Second, f.tells(0, round))
}

// Two of three established nodes are cut off from the third and two joiners, who may have gone on to vote.
func TestOnlyOneSideOfACutTellsTheTimeDuringAJoin(t *testing.T) {
	for _, joined := range []bool{false, true} {
		f := withDeadJoiners(t, 3, 2)
		f.start(3, 0)
		f.start(4, 0)
		f.way = func(from, to int) time.Duration {
			if (from < 2) != (to < 2) {
				return -1
			}
			return 0
		}
		if joined {
			later := *f.layout
			later.Revision, later.Nodes = later.Revision+1, slices.Clone(later.Nodes)
			later.Nodes[3].Joining, later.Nodes[4].Joining = false, false
			for _, m := range f.nodes[2:] {
				m.TakeMap(&later)
			}
		}
		f.run(10*time.Second, nil)
		require.False(t, f.nodes[0].Now().Sure() && f.nodes[2].Now().Sure(), "joined: %v", joined)
	}
}

func (f *fleet) joinInSteps() {
	f.layout.Formats.InUse = cluster.Format10
	f.each(func(_ int, m *machine) { m.TakeMap(f.layout) })
}

func TestDeadJoinersAndOneDeathCostNoTime(t *testing.T) {
	for _, size := range [][2]int{{3, 2}, {3, 20}, {5, 4}} {
		f := withDeadJoiners(t, size[0], size[1])
		f.joinInSteps()
		f.stop(2)
		f.run(time.Minute, nil)
		require.InDelta(t, 10*time.Second, f.counted(func() { f.run(10*time.Second, f.tells(0, round)) }), float64(2*round))
	}
}

// Three nodes are joined by two, and then by two more. The two sides of each cut have the same map, or the second has the next.
func TestOnlyOneSideOfAnyCutTellsTheTimeDuringAJoinInSteps(t *testing.T) {
	const nodes = 7
	steps := [][2]int{{3, 3}, {3, 5}, {5, 5}, {5, 7}, {7, 7}} // So many are established, and so many admitted.
	for step := range steps {
		for next := step; next < min(step+2, len(steps)); next++ {
			for side := 1; side < 1<<nodes-1; side++ {
				if bits.OnesCount(uint(side&7)) == 3 && step < 2 || side&31 == 31 {
					continue // All the established nodes have always been enough.
				}
				f := newFleet(t, nodes)
				f.way = func(from, to int) time.Duration { return -time.Duration((side>>from ^ side>>to) & 1) }
				f.each(func(i int, m *machine) {
					at, layout := []int{next, step}[side>>i&1], *f.layout
					layout.Formats.InUse, layout.Revision, layout.Nodes = cluster.Format10, uint64(10+at), slices.Clone(layout.Nodes)
					for n := range layout.Nodes {
						layout.Nodes[n].Joining, layout.Nodes[n].Admitted = n >= steps[at][0], n >= steps[at][0] && n < steps[at][1]
					}
					m.TakeMap(&layout)
				})
				f.run(4*time.Second, nil)
				var tells [2]bool
				f.each(func(i int, m *machine) { tells[side>>i&1] = tells[side>>i&1] || m.Now().Sure() })
				require.False(t, tells[0] && tells[1], "side %07b at step %d, and the rest at %d", side, step, next)
				require.True(t, tells[0] || tells[1] || steps[step][0] != steps[step][1] || step != next, "side %07b at step %d", side, step)
			}
		}
	}
}
