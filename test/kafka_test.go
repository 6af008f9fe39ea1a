package test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/parcelwise/waybill/internal/control/sink"
)

func TestATopicThatHasLostItsCursorIsRefused(t *testing.T) {
	t.Parallel()
	brokers, err := kfake.NewCluster()
	require.NoError(t, err)
	t.Cleanup(brokers.Close)
	d := destination{url: "kafka://" + brokers.ListenAddrs()[0] + "/parcels"}
	d.mustOpen(t, "", 1, 2)
	other, err := kgo.NewClient(kgo.SeedBrokers(brokers.ListenAddrs()...), kgo.TransactionalID("waybill/parcels/1/2/"), kgo.DefaultProduceTopic("parcels"))
	require.NoError(t, err)
	defer other.Close()

	// Neither a stranger's message counts, nor a first page that was cut off.
	require.NoError(t, other.BeginTransaction())
	require.NoError(t, other.ProduceSync(t.Context(), kgo.StringRecord("hello")).FirstErr())
	require.NoError(t, other.EndTransaction(t.Context(), kgo.TryCommit))
	require.NoError(t, other.BeginTransaction())
	require.NoError(t, other.ProduceSync(t.Context(), &kgo.Record{Key: []byte("k"), Headers: []kgo.RecordHeader{{Key: "lineage"}}}).FirstErr())
	require.NoError(t, d.mustOpen(t, "", 1, 2).Put(t.Context(), pageOf("k", "next")))
	require.Empty(t, d.mustOpen(t, "", 2, 2).Cursor())

	_, err = kadm.NewClient(other).DeleteTopic(t.Context(), "parcels-cursors")
	require.NoError(t, err)
	for range 2 {
		_, err = d.open(t, "", 1, 2)
		require.ErrorIs(t, err, sink.ErrUnfit)
		require.ErrorContains(t, err, "could come twice")
	}
}

func TestAnOpenTransactionHidesNoChangesThatHaveLostTheirCursor(t *testing.T) {
	t.Parallel()
	brokers, err := kfake.NewCluster()
	require.NoError(t, err)
	t.Cleanup(brokers.Close)
	d := destination{url: "kafka://" + brokers.ListenAddrs()[0] + "/parcels"}
	d.mustOpen(t, "", 1, 1)
	other, err := kgo.NewClient(kgo.SeedBrokers(brokers.ListenAddrs()...), kgo.TransactionalID("other"), kgo.DefaultProduceTopic("parcels"))
	require.NoError(t, err)
	defer other.Close()
	require.NoError(t, other.BeginTransaction())
	require.NoError(t, other.ProduceSync(t.Context(), kgo.KeyStringRecord("k", "hello")).FirstErr())
	require.NoError(t, d.mustOpen(t, "", 1, 1).Put(t.Context(), pageOf("k", "next")))
	_, err = kadm.NewClient(other).DeleteTopic(t.Context(), "parcels-cursors")
	require.NoError(t, err)

	// The transaction ends once the consumer has learnt where the topic does.
	ended := make(chan error, 1)
	end := sync.OnceFunc(func() { ended <- other.EndTransaction(t.Context(), kgo.TryAbort) })
	brokers.ControlKey(int16(kmsg.ListOffsets), func(request kmsg.Request) (kmsg.Response, error, bool) {
		const start = -2
		if asked := request.(*kmsg.ListOffsetsRequest).Topics[0]; asked.Topic == "parcels" && asked.Partitions[0].Timestamp == start {
			go end()
		}
		return nil, nil, false
	})
	_, err = d.open(t, "", 1, 1)
	require.ErrorContains(t, err, "could come twice")
	require.NoError(t, <-ended)
}
