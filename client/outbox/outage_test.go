package outbox_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// Were the shard recovered, an id from the outage would end as lost, though no owner ever saw it.
func TestAWriteGetsNoIDWhileItsShardDoesNotServe(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	cluster := startCluster(t, devcluster.Config{Nodes: 3})
	config := configFor(t, cluster.Node("n1").Address())
	var writes, refusals atomic.Int64
	config.Client.Tap = tap{
		request: func(r *api.Request) bool {
			if r.GetWrite() != nil {
				writes.Add(1)
			}
			return true
		},
		response: func(r *api.Response) bool {
			if r.GetAnswer().GetOutcome() == api.Outcome_UNKNOWN {
				refusals.Add(1)
			}
			return true
		},
	}
	box := open(t, config)
	requireTotal(t, box, collect(t, box, "parcel"), 4000)

	others := cluster.Nodes()[1:]
	for _, node := range others {
		node.Kill()
	}
	sent, refused := writes.Load(), refusals.Load()
	number := collect(t, box, "parcel")
	require.Eventually(t, func() bool { return refusals.Load() > refused }, patience, time.Millisecond)
	require.Equal(t, sent, writes.Load())

	for _, node := range others {
		require.NoError(t, node.Restart())
	}
	requireTotal(t, box, number, 8000)
}
