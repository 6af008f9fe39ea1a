package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// A zone is cut off, and the link between the other two is so slow that a scanner tries node after node.
func TestAScannerDoesNotSettleInAZoneThatIsCutOff(t *testing.T) {
	outages(t, func(t *testing.T, f *fakeCluster, slowFor time.Duration) {
		f.with(func() {
			for range 6 {
				f.addNode()
			}
		})
		c := f.dial(Config{})
		f.refuse(api.Cause_NO_OWNER, func(n *fakeNode, _ *api.WriteRequest) bool { return n.id%3 == 2 })
		f.setHealth(ownerless)
		w := issue(t.Context(), c, key, "a")
		time.Sleep(slowFor)
		f.setHealth(healthy)
		require.Less(t, w.applied(t).took, slowFor+time.Second)
		f.with(func() { require.LessOrEqual(t, f.nodes[2].dials+f.nodes[5].dials+f.nodes[8].dials, 1) })
	})
}

func TestNodesThatAreAllCutOffAreSparedHandshakes(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{})
		f.refuse(api.Cause_NO_OWNER, func(*fakeNode, *api.WriteRequest) bool { return true })
		issue(t.Context(), c, key, "a")
		time.Sleep(20 * time.Second)
		require.LessOrEqual(t, f.count(dials), 12)
	})
}

func TestANodeWithABacklogIsPingedSeldom(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{})
		f.setHealth(ownerless)
		fill(t, c)
		time.Sleep(10 * time.Second)
		require.LessOrEqual(t, f.count(pings), 25, "it would be 50 at the usual pace")
	})
}

func TestANodeThatDiesWithABacklogIsStillLeft(t *testing.T) {
	for at := time.Second; at < 9*time.Second; at += 370 * time.Millisecond {
		onFake(t, func(t *testing.T, f *fakeCluster) {
			c := f.dial(Config{})
			f.setHealth(ownerless)
			w := issue(t.Context(), c, key, "a")
			time.Sleep(at)
			f.with(func() {
				for _, n := range f.nodes {
					n.health = healthy
					if len(n.conns) > 0 {
						n.health = paused
					}
				}
				for _, n := range f.nodes {
					if n.health == healthy {
						f.owners[0] = n.id
					}
				}
			})
			require.Less(t, w.applied(t).took, at+2*time.Second)
		})
	}
}
