package outbox_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// queueOffline leaves writes without ids in a closed outbox.
func queueOffline(t *testing.T, config outbox.Config, writes ...outbox.Write) {
	config.Client.Dialer = noNetwork
	box := open(t, config)
	for _, w := range writes {
		_, err := box.Put(w)
		require.NoError(t, err)
	}
	require.NoError(t, box.Close())
}

func TestAStreamsOwnFollowUpIsNoSignOfAnUnsentWrite(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	require.NotEqual(t, api.ShardOf("parcel", 8), api.ShardOf("driver", 8))
	config := configFor(t, startCluster(t, devcluster.Config{Nodes: 1, KeepOutcomes: window}).Addresses()...)
	ops := []client.Op{client.Add("cod_cents", 4000), client.Append("history", "collected")}
	queueOffline(t, config, outbox.Write{Key: "parcel", Ops: ops, Then: []client.FollowUp{client.Then("driver", ops...)}}, outbox.Write{Key: "driver", Ops: ops})

	halfway, reader := config, dial(t, config.Client)
	halfway.Client.Tap = tap{request: func(r *api.Request) bool { return r.Key() != "driver" }}
	box := open(t, halfway)
	sent := await(t, box, 1)
	require.NoError(t, box.Close())
	require.Eventually(t, func() bool {
		_, err := reader.Outcome(t.Context(), sent.ID)
		return errors.Is(err, client.ErrExpired)
	}, patience, 100*time.Millisecond)

	// A write that is given up for a sign gets no id. Its result may not outlast a stall, as outcomes go so soon.
	require.NotZero(t, await(t, open(t, config), 2).ID.Seq)
}
