package outbox_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// Were the shard recovered, an id from the outage would end as lost, though no owner ever saw it.
func TestAWriteGetsNoIDWhileItsShardIsKnownNotToServe(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	cluster := startCluster(t, devcluster.Config{Nodes: 5})
	route, err := dial(t, configFor(t, cluster.Addresses()...).Client).Route(patient(t), "parcel")
	require.NoError(t, err)
	survivor, victims := cluster.Node(route.Replicas[0]), route.Replicas[1:]
	config := configFor(t, survivor.Address())
	config.Client.Dialer = onlyTo(survivor.Address())
	for _, name := range victims {
		cluster.Node(name).Kill()
	}
	// Another device has asked for the shard.
	var stuck atomic.Bool
	other := config.Client
	other.Tap = tap{response: func(r *api.Response) bool {
		stuck.CompareAndSwap(false, r.GetAnswer().GetStuck())
		return true
	}}
	require.NoError(t, dial(t, other).GetAsync(context.Background(), "parcel", func(*api.Record, error) {}))
	require.Eventually(t, stuck.Load, patience, time.Millisecond)

	var writes atomic.Int64
	config.Client.Tap = tap{request: func(r *api.Request) bool {
		if r.GetWrite() != nil {
			writes.Add(1)
		}
		return true
	}}
	box := open(t, config)
	number := collect(t, box, "parcel")
	require.Eventually(t, func() bool {
		status, _ := box.Status()
		return status.Trouble != nil
	}, patience, time.Millisecond)
	require.Zero(t, writes.Load())

	for _, name := range victims {
		require.NoError(t, cluster.Node(name).Restart())
	}
	requireTotal(t, box, number, 4000)
}

func onlyTo(addr string) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
}
