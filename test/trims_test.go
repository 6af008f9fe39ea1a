package test

import (
	"crypto/sha3"
	"encoding/base64"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/storage/store"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

var copyRounds = flag.Int("copies", 2, "how many rounds each of the tests of copies under trims makes")

// Each shard has about 9 MB, so its copy has event files of its own.
const (
	trimmedShards, trimmedQueues = 4, 64
	keptEvents, eventsPerRound   = 36, 8
)

// trimmedFeeds is a cluster whose histories grow at one end, and are trimmed at the other.
type trimmedFeeds struct {
	cluster
	length int
}

func trimmedConfig() devcluster.Config {
	return devcluster.Config{Shards: trimmedShards, Window: shortWindow, Flags: []string{"--retained-log", "32MiB", "--memory", "512MiB"}}
}

func newTrimmedFeeds(t *testing.T) *trimmedFeeds {
	effort.SkipUnlessThorough(t)
	f := &trimmedFeeds{cluster: start(t, trimmedConfig())}
	f.grow(keptEvents)
	return f
}

func feedText(queue, position int) string {
	return base64.StdEncoding.EncodeToString(sha3.SumSHAKE128(fmt.Append(nil, queue, " ", position), 12000))
}

func (f *trimmedFeeds) first() int { return f.length - keptEvents + 1 }

// writeToAll returns once every queue has had its write.
func (f *trimmedFeeds) writeToAll(ops func(queue int) []client.Op) {
	hub, err := client.Dial(f.t.Context(), client.Config{Name: "hub", Addrs: f.Addresses()})
	require.NoError(f.t, err)
	defer hub.Close()
	results := make(chan error, trimmedQueues)
	for queue := range trimmedQueues {
		require.NoError(f.t, hub.WriteAsync(f.t.Context(), fmt.Sprint("queue/", queue), ops(queue), func(_ client.Receipt, err error) { results <- err }))
	}
	for range trimmedQueues {
		require.NoError(f.t, <-results)
	}
}

// grow ends with a trim, which a copy that is made soon afterwards has among its last writes. So a sweep is due as that copy arrives.
func (f *trimmedFeeds) grow(events int) {
	for end := f.length + events; f.length < end; f.length += 4 {
		f.writeToAll(func(queue int) (ops []client.Op) {
			for position := f.length + 1; position <= f.length+4; position++ {
				ops = append(ops, client.Append("h", feedText(queue, position)))
			}
			return ops
		})
	}
	f.writeToAll(func(int) []client.Op { return []client.Op{client.Trim("h", uint64(f.first()))} })
}

// requireEveryReplicaWhole reads all events from each node's own copy. A node would mend a hole unseen, so its log must name none.
func (f *trimmedFeeds) requireEveryReplicaWhole() {
	f.awaitStatus("healthy")
	for _, node := range f.Nodes() {
		for queue := range trimmedQueues {
			for next := f.first(); next <= f.length; {
				page := f.settle(node, fmt.Sprintf("/v1/history?key=queue/%d&field=h&from=%d&max_stale=60s", queue, next), nil)
				require.NotEmpty(f.t, page.Events, "%s, queue %d, event %d: %s", node.Name, queue, next, page.Reason)
				for _, e := range page.Events {
					require.True(f.t, e.Event == feedText(queue, next), "%s, queue %d, event %d", node.Name, queue, next)
					next++
				}
			}
		}
		log, err := os.ReadFile(node.Log)
		require.NoError(f.t, err)
		require.NotContains(f.t, string(log), store.HoleMessage)
	}
}

func TestRefillsUnderTrimsLeaveEveryReplicaWhole(t *testing.T) {
	f := newTrimmedFeeds(t)
	for round := range *copyRounds {
		node := f.Nodes()[round%len(f.Nodes())]
		require.NoError(t, node.Stop())
		require.NoError(t, node.Wipe())
		f.grow(eventsPerRound)
		f.restart(node)
		f.requireEveryReplicaWhole()
		t.Log("refill", round+1)
	}
}

func TestRestoresUnderTrimsLeaveEveryReplicaWhole(t *testing.T) {
	f := newTrimmedFeeds(t)
	for round := range *copyRounds {
		archive, old := t.TempDir(), f.cluster
		f.grow(eventsPerRound)
		begin(t, nil, "backup", "--to", archive, f.addr()).succeeds()
		old.destroy()
		for _, node := range old.Nodes() {
			require.NoError(t, node.Wipe())
		}
		f.cluster = old.another(trimmedConfig())
		begin(t, nil, "restore", "--from", archive, f.addr()).succeeds()
		f.requireEveryReplicaWhole()
		require.NoError(t, os.RemoveAll(archive))
		t.Log("restore", round+1)
	}
}

func TestRecoveriesUnderTrimsLeaveEveryReplicaWhole(t *testing.T) {
	f := newTrimmedFeeds(t)
	for round := range *copyRounds {
		// With n3 down, the survivor has every write.
		f.Node("n3").Kill()
		f.grow(eventsPerRound)
		recoverFromN1(f.cluster)
		f.requireEveryReplicaWhole()
		t.Log("recovery", round+1)
	}
}
