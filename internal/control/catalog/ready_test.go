package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func (n *testNode) awaitReady(why error) {
	n.t.Helper()
	eventually(n.t, func(t *assert.CollectT) { require.Equal(t, why, n.Ready()) })
}

// requireWaitForVotes gives out the seats, as no balancer runs here.
func requireWaitForVotes(t *testing.T, first *testNode, others []*testNode) {
	first.voterID()
	for _, n := range others {
		first.awaitReady(errGrowing)
		devtest.Throughout(time.Second, func() { require.Error(t, first.Ready()) })
		require.NotEqual(t, errGrowing, n.Ready())
		me, _ := n.self(n.State())
		eventually(t, func(c *assert.CollectT) {
			_, err := first.Edit(t.Context(), func(s *State) error {
				if !s.Seated(me.ID) {
					s.Seats = append(s.Seats, me.ID)
				}
				return nil
			})
			require.NoError(c, err)
		})
		n.voterID()
	}
	first.awaitReady(nil)
}

func TestNodeThatRebuildsTheCatalogWaitsForTheVotesOfNodesThatRun(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	nodes := found(t, 3)
	first, others := nodes[0], nodes[1:]
	first.touch()
	others[0].wipe()
	others[1].wipe()
	require.NoError(t, first.Rebuild(t.Context()))
	require.Error(t, first.Ready())
	first.awaitReady(nil)

	start(others...)
	first.awaitReady(errGrowing)
	first.stop()
	start(first)
	require.Error(t, first.Ready(), "a restart ends the wait")
	requireWaitForVotes(t, first, others)
}

func TestRestartedFounderWaitsForItsVoteOnlyWhileTheCatalogWorks(t *testing.T) {
	t.Parallel()
	nodes := found(t, 3)
	for _, n := range nodes {
		n.voterID()
	}
	n := nodes[0]
	n.stop()
	nodes[1].touch()
	n.cfg.Trusted = make(chan struct{})
	start(n)
	require.Equal(t, errUnseen, n.Ready())
	nodes[1].stop()
	n.awaitReady(nil)
}
