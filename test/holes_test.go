package test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/storage/store"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// releaseWithHoles is 1.4.0, whose sweeps could delete live events.
const releaseWithHoles = devtest.Release140

const queueShards = 4

// queues is a stock with two records in each shard.
type queues struct{ stock }

func queueKey(shard uint32, name string) string { return keyIn(shard, queueShards, name) }

// newQueues returns once every node has all the events in its store's files.
func newQueues(t *testing.T, program string) queues {
	return queuesIn(startProgram(t, program, devcluster.Config{Shards: queueShards}))
}

// queuesIn needs all shards to be on the first three nodes.
func queuesIn(c cluster) queues {
	t, q := c.t, queues{stock{cluster: c, events: map[string]string{}}}
	var err error
	q.hub, err = client.Dial(t.Context(), client.Config{Name: "hub", Addrs: q.Addresses()})
	require.NoError(t, err)
	t.Cleanup(func() { q.hub.Close() })
	for shard := range uint32(queueShards) {
		q.add(queueKey(shard, "harmed/"))
		q.add(queueKey(shard, "spared/"))
	}
	for _, node := range q.Nodes()[:min(3, len(q.Nodes()))] {
		q.await("a checkpoint", func() bool {
			for _, text := range q.events {
				if found, _ := inStore(t, node, text); !found {
					return false
				}
			}
			return q.metric(node, "store_buffered_bytes") == 0
		})
	}
	return q
}

func (q queues) add(key string) {
	q.events[key] = rand.Text()
	_, err := q.hub.Write(q.t.Context(), key, client.Append("history", q.events[key]))
	require.NoError(q.t, err)
}

// makeHoles stops a node, and takes one record's event out of its copy of each of some shards.
func (q queues) makeHoles(node *devcluster.Node, shards ...uint32) {
	q.makeHolesIn("harmed/", node, shards...)
}

func (q queues) makeHolesIn(name string, node *devcluster.Node, shards ...uint32) {
	q.makeHolesAt(name, 1, node, shards...)
}

func (q queues) makeHolesAt(name string, position uint64, node *devcluster.Node, shards ...uint32) {
	require.NoError(q.t, node.Stop())
	for _, shard := range shards {
		s, _, err := store.Open(store.Config{Dir: filepath.Join(node.Dir, "data", "store"), Simulation: &store.Simulation{Pack: 4096, FanIn: 8}})
		require.NoError(q.t, err)
		taken := false
		require.NoError(q.t, s.MakeHolesAt(shard, func(key string, first uint64) bool {
			chosen := strings.HasPrefix(key, name) && first == position
			taken = taken || chosen
			return chosen
		}))
		require.True(q.t, taken, "%s has no event file with the record of shard %d", node.Name, shard)
	}
}

// requireEveryReplicaWhole reads from each node's own copies.
func (q queues) requireEveryReplicaWhole() {
	q.awaitStatus("healthy")
	for _, node := range q.Nodes() {
		for key, text := range q.events {
			page := q.settle(node, "/v1/history?field=history&max_stale=60s&key="+key, nil)
			require.Len(q.t, page.Events, 1, "%s on %s", key, node.Name)
			require.Equal(q.t, text, page.Events[0].Event)
		}
		require.Empty(q.t, q.report(node).Damaged)
	}
}

func (q queues) requireNothingSetAside() {
	for _, node := range q.Nodes() {
		log, err := os.ReadFile(node.Log)
		require.NoError(q.t, err)
		require.NotContains(q.t, string(log), "setting the data aside")
	}
}

// Each node has the only sound copy of some shard.
func TestAStartFindsHolesAndOneSoundReplicaMendsThem(t *testing.T) {
	t.Parallel()
	q := newQueues(t, binary)
	q.makeHoles(q.Node("n1"), 1, 2, 3)
	q.makeHoles(q.Node("n2"), 0, 2)
	q.makeHoles(q.Node("n3"), 0, 1)
	q.restart(q.Nodes()...)
	q.requireEveryReplicaWhole()
	q.requireNothingSetAside()
	for _, node := range q.Nodes() {
		q.awaitLogged(node, "the store lacks events of some shards")
	}
}

func TestASoundReplicaThatIsBehindMendsTheOthers(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	q := newQueues(t, binary)
	n1, n2, n3 := q.Node("n1"), q.Node("n2"), q.Node("n3")
	require.NoError(t, n3.Stop())
	for i := range 5 {
		q.add(queueKey(0, fmt.Sprint("later/", i, "/")))
	}
	q.makeHoles(n1, 0)
	q.makeHoles(n2, 0)
	for _, node := range []*devcluster.Node{n1, n2} {
		require.NoError(t, node.Restart())
	}
	q.awaitStatus("1 of 4 shards are damaged on n1,n2")
	q.restart(n3)
	q.requireEveryReplicaWhole()
	q.requireNothingSetAside()
}

func TestAShardWithHolesInEveryCopyStopsNoOtherAndIsRecovered(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	q := newQueues(t, binary)
	for _, node := range q.Nodes() {
		q.makeHoles(node, 2)
	}
	for _, node := range q.Nodes() {
		require.NoError(t, node.Restart())
	}
	q.awaitStatus("1 of 4 shards have no sound copy left, such as shard 2")
	for _, node := range q.Nodes() {
		require.NoError(t, node.WaitServing(t.Context()))
	}
	q.add(queueKey(1, "later/"))

	lost := queueKey(2, "harmed/")
	listing := fmt.Sprintf("shard 2: lost: key %q, field \"history\", events 1 to 1", lost)
	require.Contains(t, begin(t, nil, "shard", "recover", q.addr()).succeeds(), listing)
	require.Contains(t, begin(t, nil, "shard", "recover", "--accept-loss", q.addr()).succeeds(), listing)
	delete(q.events, lost)
	q.requireEveryReplicaWhole()
	q.requireNothingSetAside()
	refusal := try(q.Node("n1"), "/v1/history?field=history&key="+lost, nil)
	require.Equal(t, []string{"TRIMMED", "2"}, []string{refusal.Cause, refusal.Position})
}

func TestAHarmedClusterMendsItselfInARollingUpgrade(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	q := newQueues(t, buildCommit(t, releaseWithHoles))
	n1, n2, n3 := q.Node("n1"), q.Node("n2"), q.Node("n3")
	for _, node := range []*devcluster.Node{n1, n2} {
		q.makeHoles(node, 0, 1, 2, 3)
		q.restart(node)
	}
	for _, node := range []*devcluster.Node{n1, n2, n3} {
		q.awaitStatus("healthy")
		require.NoError(t, node.Stop())
		node.Argv[0] = binary
		q.restart(node)
	}
	q.requireEveryReplicaWhole()
	q.requireNothingSetAside()
}

// An old node that is asked for a shard with a hole sets all its data aside. Each node has the only sound copy of some shard.
func TestAnUpgradeSetsNoHarmedNodeAside(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	q := newQueues(t, buildCommit(t, releaseWithHoles))
	for i, shards := range [][]uint32{{1, 2, 3}, {0, 2}, {0, 1}} {
		q.makeHoles(q.Nodes()[i], shards...)
		q.restart(q.Nodes()[i])
	}
	for i, node := range q.Nodes() {
		for shard := range uint32(queueShards) {
			q.add(queueKey(shard, fmt.Sprint("later/", i, "/")))
		}
		q.awaitStatus("healthy")
		require.NoError(t, node.Stop())
		node.Argv[0] = binary
		q.restart(node)
		q.requireNothingSetAside()
		if i == 0 {
			require.Contains(t, q.verb(node, "status"), "3 shards lack events on n1")
			require.Contains(t, q.verb(node, "shard", "list"), "lacks events on n1")
			begin(t, nil, "node", "may-stop", "--wait", "n2", "--addr", node.URL()).succeeds()
		}
	}
	for _, node := range q.Nodes() {
		q.awaitLogged(node, "replacing the shards that lack events")
	}
	q.requireEveryReplicaWhole()
	q.requireNothingSetAside()
}

// The owner must not leave a new disk waiting until the upgrade has ended.
func TestAHarmedOwnerThatMustSendACopyIsMendedAtOnce(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	q := newQueues(t, buildCommit(t, releaseWithHoles))
	n1, n2 := q.Node("n1"), q.Node("n2")
	q.makeHoles(n1, 0, 1, 2, 3)
	n1.Argv[0] = binary
	q.restart(n1)
	begin(t, nil, "shard", "move", "0", "--to", "n1,n2,n3", q.addr()).succeeds()
	require.NoError(t, n2.Stop())
	require.NoError(t, os.RemoveAll(filepath.Join(n2.Dir, "data")))
	q.restart(n2)
	q.awaitStatus("healthy")
	key := queueKey(0, "harmed/")
	for _, node := range q.Nodes() {
		require.Equal(t, q.events[key], q.settle(node, "/v1/history?field=history&max_stale=60s&key="+key, nil).Events[0].Event)
	}
	q.requireNothingSetAside()
}

func TestALoneReplicaWithHolesStopsAndIsRecovered(t *testing.T) {
	effort.SkipUnlessThorough(t)
	q := queuesIn(start(t, devcluster.Config{Nodes: 1, Shards: queueShards}))
	q.makeHoles(q.Node("n1"), 2)
	q.restartAll()
	q.awaitStatus("1 of 4 shards have no sound copy left, such as shard 2")
	begin(t, nil, "shard", "recover", "--accept-loss", q.addr()).succeeds()
	delete(q.events, queueKey(2, "harmed/"))
	q.requireEveryReplicaWhole()
}

func TestNoLossIsOfferedWithoutNamingDataThatWasSetAside(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	q := newQueues(t, binary)
	n1 := q.Node("n1")
	id := q.report(n1).Cluster
	q.makeHoles(n1, 0)
	for _, node := range q.Nodes()[1:] {
		require.NoError(t, node.Stop())
		require.NoError(t, os.Rename(filepath.Join(node.Dir, "data"), filepath.Join(node.Dir, "set-aside-1-of-"+id)))
	}
	for _, node := range q.Nodes() {
		require.NoError(t, node.Restart())
	}
	const advice = "data that was set aside on n2,n3 may have"
	q.awaitStatus(advice)
	require.Contains(t, begin(t, nil, "shard", "recover", q.addr()).succeeds(), advice)
}

// Version 1.4.0 sets its whole store aside at the first hole.
func TestSalvageCountsTheShardsWithHoles(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	q := newQueues(t, binary)
	n1 := q.Node("n1")
	q.makeHoles(n1, 1, 3)
	id := q.report(q.Node("n2")).Cluster
	require.NoError(t, os.Rename(filepath.Join(n1.Dir, "data"), filepath.Join(n1.Dir, "set-aside-1-of-"+id)))
	require.Contains(t, q.salvage(n1).succeeds(), "4 replicas, 2 of them damaged")
	q.restart(n1)
	q.requireEveryReplicaWhole()
}
