package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// Only n4 answers the new n5, and n4 was down when the old one was removed.
func TestRemovedNameJoinsAnewThoughItFirstTookItsOldNumber(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Nodes: 5, Shards: 1})
	knowing, n4, n5 := c.Nodes()[:3], c.Node("n4"), c.Node("n5")
	c.awaitStatus("up on n1,n2,n3")
	begin(t, nil, "shard", "move", "0", "--to", "n1,n2,n3", c.addr()).succeeds()
	n4.Kill()
	n5.Kill() // A running node would stop by itself when it hears of its removal, which the cluster takes for a crash.
	begin(t, nil, "node", "remove", "n5", c.addr()).succeeds()
	require.NoError(t, n5.Wipe())
	for _, n := range knowing {
		n.Kill()
	}
	require.NoError(t, n4.Restart())
	require.NoError(t, n5.Restart())
	require.EqualValues(t, 5, c.report(n5).Node)

	for _, n := range knowing {
		require.NoError(t, n.Restart())
	}
	require.Eventually(t, func() bool { return c.report(n5).Node == 6 }, patience, 100*time.Millisecond)
	require.NoError(t, n5.WaitReady(t.Context()))
}
