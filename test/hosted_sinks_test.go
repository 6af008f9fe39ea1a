package test

import (
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/parcelwise/waybill/internal/control/sink"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// behindPgBouncer returns the same database, reached through one connection that all clients' transactions share.
func (d destination) behindPgBouncer(t *testing.T) destination {
	program, err := exec.LookPath("pgbouncer")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("Debian's pgbouncer is not installed")
	}
	require.NoError(t, err)
	address, err := url.Parse(d.url)
	require.NoError(t, err)
	ports, err := devcluster.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(func() { ports.Release() })

	dir, runAs := unprivileged(t)
	settings := fmt.Appendf(nil, `[databases]
postgres = host=127.0.0.1 port=%s user=waybill
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %d
unix_socket_dir =
auth_type = any
pool_mode = transaction
default_pool_size = 1
`, address.Port(), ports.First)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "pool.ini"), settings, 0o644))
	pool := exec.CommandContext(t.Context(), program, "pool.ini")
	pool.Dir, pool.SysProcAttr = dir, runAs
	require.NoError(t, pool.Start())
	t.Cleanup(func() { _ = pool.Wait() }) // The test's end kills it.

	address.Host = fmt.Sprint("127.0.0.1:", ports.First)
	require.Eventually(t, func() bool {
		conn, err := pgx.Connect(t.Context(), "postgres://waybill@"+address.Host+"/postgres?sslmode=disable")
		return err == nil && conn.Close(t.Context()) == nil
	}, patience, 20*time.Millisecond)
	d.url = address.String()
	return d
}

func TestConsumersTakeTurnsAtAPooledConnection(t *testing.T) {
	t.Parallel()
	d := startPostgres(t).behindPgBouncer(t)
	last := ""
	for _, cursor := range []string{"first", "second", "third"} {
		out := d.mustOpen(t, "", 1, 1)
		require.Equal(t, last, out.Cursor())
		require.NoError(t, out.Put(t.Context(), pageOf("k", cursor)))
		last = cursor
	}
}

// refuseTopics has the brokers refuse a new topic if the policy gives a reason to.
func refuseTopics(brokers *kfake.Cluster, policy func(kmsg.CreateTopicsRequestTopic) (reason string)) {
	brokers.ControlKey(int16(kmsg.CreateTopics), func(request kmsg.Request) (kmsg.Response, error, bool) {
		brokers.KeepControl()
		topic := request.(*kmsg.CreateTopicsRequest).Topics[0]
		reason := policy(topic)
		response := request.ResponseKind().(*kmsg.CreateTopicsResponse)
		response.Topics = []kmsg.CreateTopicsResponseTopic{
			{Topic: topic.Topic, ErrorCode: kerr.PolicyViolation.Code, ErrorMessage: &reason},
		}
		return response, nil, reason != ""
	})
}

func TestTopicsMeetAHostedMinimumForSegments(t *testing.T) {
	t.Parallel()
	brokers, d, _ := startKafkaWith(t)
	refuseTopics(brokers, func(topic kmsg.CreateTopicsRequestTopic) string {
		for _, setting := range topic.Configs {
			if size, _ := strconv.Atoi(*setting.Value); setting.Name == "segment.bytes" && size < 50<<20 {
				return "segment.bytes must be at least 52428800"
			}
		}
		return ""
	})
	require.NoError(t, d.mustOpen(t, "", 1, 1).Put(t.Context(), pageOf("k", "first")))
}

func TestARefusedTopicIsNamedWithTheBrokersReason(t *testing.T) {
	t.Parallel()
	brokers, d, _ := startKafkaWith(t)
	refuseTopics(brokers, func(kmsg.CreateTopicsRequestTopic) string { return "the quota is used up" })
	_, err := d.open(t, "", 1, 1)
	require.ErrorContains(t, err, "parcels-cursors")
	require.ErrorContains(t, err, "the quota is used up")
}

// The fake broker's own default is three replicas, where Apache Kafka's is one. So this checks what is asked for.
func TestNewTopicsOutliveABroker(t *testing.T) {
	t.Parallel()
	for count, replicas := range map[int]int16{1: 1, 2: 2, 5: 3} {
		brokers, d, other := startKafkaWith(t, kfake.NumBrokers(count))
		var asked atomic.Int32
		refuseTopics(brokers, func(topic kmsg.CreateTopicsRequestTopic) string {
			asked.CompareAndSwap(0, max(int32(topic.ReplicationFactor), 0))
			return ""
		})
		d.mustOpen(t, "", 1, 1)
		require.EqualValues(t, 3, asked.Load(), "a broker that is restarting is not listed, so their number must not decide")
		topics, err := kadm.NewClient(other).ListTopics(t.Context(), "parcels", "parcels-cursors")
		require.NoError(t, err)
		require.Len(t, topics, 2)
		for _, topic := range topics {
			require.EqualValues(t, replicas, topic.Partitions.NumReplicas())
		}
		d.mustOpen(t, "", 1, 1) // This start checks the topics' settings.
	}
}

func TestATopicThatOneBrokerMayAcknowledgeIsRefused(t *testing.T) {
	t.Parallel()
	_, d, other := startKafkaWith(t, kfake.NumBrokers(3))
	d.mustOpen(t, "", 1, 1)
	_, err := kadm.NewClient(other).AlterTopicConfigs(t.Context(), []kadm.AlterConfig{{Name: "min.insync.replicas", Value: new("1")}}, "parcels")
	require.NoError(t, err)
	_, err = d.open(t, "", 1, 1)
	require.ErrorIs(t, err, sink.ErrUnfit)
	require.ErrorContains(t, err, "min.insync.replicas")
}
