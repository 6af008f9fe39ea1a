package test

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/parcelwise/waybill/internal/control/sink"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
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

func startKafkaWith(t *testing.T, options ...kfake.Opt) (*kfake.Cluster, destination, *kgo.Client) {
	brokers, err := kfake.NewCluster(options...)
	require.NoError(t, err)
	t.Cleanup(brokers.Close)
	other, err := kgo.NewClient(kgo.SeedBrokers(brokers.ListenAddrs()...))
	require.NoError(t, err)
	t.Cleanup(other.Close)
	return brokers, destination{url: "kafka://" + brokers.ListenAddrs()[0] + "/parcels"}, other
}

// holdCommit keeps the next from the brokers, and ends its connection.
func holdCommit(brokers *kfake.Cluster) <-chan kmsg.EndTxnRequest {
	held := make(chan kmsg.EndTxnRequest, 1)
	brokers.ControlKey(int16(kmsg.EndTxn), func(request kmsg.Request) (kmsg.Response, error, bool) {
		held <- *request.(*kmsg.EndTxnRequest)
		return nil, os.ErrClosed, true
	})
	return held
}

func TestALateCommitCannotEndALaterPage(t *testing.T) {
	t.Parallel()
	brokers, d, network := startKafkaWith(t, kfake.MaxVersions(kversion.V3_9_0()))
	out := d.mustOpen(t, "", 1, 1)
	held := holdCommit(brokers)
	if out.Put(t.Context(), pageOf("k", "first")) != nil {
		require.NoError(t, d.mustOpen(t, "", 1, 1).Put(t.Context(), pageOf("k", "first")))
	}
	late := <-held
	answer, err := late.RequestWith(t.Context(), network)
	require.NoError(t, err)
	require.Contains(t, []int16{kerr.ProducerFenced.Code, kerr.InvalidProducerEpoch.Code}, answer.ErrorCode)
}

// openings returns the time that each opening so far has asked for its transactions, in milliseconds.
func openings(brokers *kfake.Cluster) func() []int32 {
	var mu sync.Mutex
	var times []int32
	brokers.ControlKey(int16(kmsg.InitProducerID), func(request kmsg.Request) (kmsg.Response, error, bool) {
		mu.Lock()
		defer mu.Unlock()
		times = append(times, request.(*kmsg.InitProducerIDRequest).TransactionTimeoutMillis)
		return nil, nil, false
	})
	return func() []int32 {
		mu.Lock()
		defer mu.Unlock()
		return times
	}
}

func TestAConsumerOutlastsALostCommitAtItsStart(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Shards: 2})
	brokers, d, _ := startKafkaWith(t)
	held, opened := holdCommit(brokers), openings(brokers)
	begin(t, nil, "changes", "--to", d.url, "--timeout", patience.String(), c.addr()).succeeds()
	require.Len(t, held, 1)
	require.Greater(t, len(opened()), 1, "it went on under the epoch of the lost commit")
}

// answerForSettings has the brokers give an error for a topic's settings, for as long as lasts says so.
func answerForSettings(brokers *kfake.Cluster, answer *kerr.Error, lasts func() bool) {
	brokers.ControlKey(int16(kmsg.DescribeConfigs), func(request kmsg.Request) (kmsg.Response, error, bool) {
		brokers.KeepControl()
		response := request.ResponseKind().(*kmsg.DescribeConfigsResponse)
		for _, asked := range request.(*kmsg.DescribeConfigsRequest).Resources {
			response.Resources = append(response.Resources, kmsg.DescribeConfigsResponseResource{
				ErrorCode: answer.Code, ResourceType: asked.ResourceType, ResourceName: asked.ResourceName,
			})
		}
		return response, nil, lasts()
	})
}

func TestAConsumerWaitsForABrokerToHearOfANewTopic(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Shards: 2})
	brokers, d, _ := startKafkaWith(t)
	d.mustOpen(t, "", 1, 2)
	var asked atomic.Int32
	answerForSettings(brokers, kerr.UnknownTopicOrPartition, func() bool { return asked.Add(1) <= 2 })
	begin(t, nil, "changes", "--part", "2/2", "--to", d.url, "--timeout", patience.String(), c.addr()).succeeds()
	require.Greater(t, asked.Load(), int32(2))
}

func TestAMissingRightToATopicsSettingsIsNamed(t *testing.T) {
	t.Parallel()
	brokers, d, _ := startKafkaWith(t)
	d.mustOpen(t, "", 1, 1)
	answerForSettings(brokers, kerr.TopicAuthorizationFailed, func() bool { return true })
	_, err := d.open(t, "", 1, 1)
	require.ErrorIs(t, err, sink.ErrUnfit)
	require.ErrorContains(t, err, "DescribeConfigs on parcels")
}

func TestAnOpeningOfKafkaThatRunsOutOfTimeGetsLonger(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Shards: 2})
	brokers, d, _ := startKafkaWith(t)
	opened := openings(brokers)
	brokers.ControlKey(int16(kmsg.Produce), func(kmsg.Request) (kmsg.Response, error, bool) {
		brokers.KeepControl()
		return nil, nil, len(opened()) == 1 // The first opening gets no answer.
	})
	begin(t, nil, "changes", "--to", d.url, "--timeout", patience.String(), c.addr()).succeeds()
	require.Greater(t, slices.Max(opened()), opened()[0])
}

func TestAConsumerOutlastsACutGreetingAtItsStart(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Shards: 2})
	for spared := range 3 {
		brokers, d, _ := startKafkaWith(t)
		var greetings atomic.Int64
		brokers.ControlKey(int16(kmsg.ApiVersions), func(kmsg.Request) (kmsg.Response, error, bool) {
			return nil, os.ErrClosed, int(greetings.Add(1)) > spared
		})
		begin(t, nil, "changes", "--to", d.url, "--timeout", patience.String(), c.addr()).succeeds()
		require.Greater(t, int(greetings.Load()), spared)
	}
}

func TestAConsumerEndsIfKafkaCutsEveryGreeting(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Shards: 2})
	brokers, d, _ := startKafkaWith(t)
	brokers.ControlKey(int16(kmsg.ApiVersions), func(kmsg.Request) (kmsg.Response, error, bool) {
		brokers.KeepControl()
		return nil, os.ErrClosed, true
	})
	begin(t, nil, "changes", "--follow", "--to", d.url, "--timeout", patience.String(), c.addr()).fails("is TLS missing?")
}

func TestATopicOfChangesIsNeverCompacted(t *testing.T) {
	t.Parallel()
	_, d, other := startKafkaWith(t, kfake.BrokerConfigs(map[string]string{"log.cleanup.policy": "compact"}))
	d.mustOpen(t, "", 1, 1)
	d.mustOpen(t, "", 1, 1)
	_, err := kadm.NewClient(other).AlterTopicConfigs(t.Context(), []kadm.AlterConfig{{Name: "cleanup.policy", Value: new("compact")}}, "parcels")
	require.NoError(t, err)
	_, err = d.open(t, "", 1, 1)
	require.ErrorIs(t, err, sink.ErrUnfit)
	require.ErrorContains(t, err, "compaction")
}
