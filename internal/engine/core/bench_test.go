package core

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/recycle"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/engine/owner"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/storage/cache"
	"github.com/parcelwise/waybill/internal/storage/identity"
	"github.com/parcelwise/waybill/internal/storage/longlog"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/store"
	"github.com/parcelwise/waybill/internal/storage/wal"
)

// BenchmarkRounds times the rounds of three nodes in one goroutine, with no sockets and no waiting.
// A node of a fleet has so few shards that they would stay in the caches, which its sockets and its sleep empty.
func BenchmarkRounds(b *testing.B) {
	for _, shape := range []struct {
		name           string
		shards, writes int
		cold           bool
		lap            time.Duration
	}{
		{"one-machine", 2000, 400, false, 0},
		{"peak", 2000, 1000, false, 0},
		{"peak-in-turns", 2000, 1000, false, 9 * time.Millisecond},
		{"fleet", 50, 24, true, 0},
	} {
		b.Run(shape.name, func(b *testing.B) {
			t := newTrio(b, shape.shards)
			t.lap = shape.lap
			for range 500 {
				t.round(shape.writes)
			}
			t.spent, t.applied = 0, 0
			clutter := make([]byte, 32<<20)
			for b.Loop() {
				for i := 0; shape.cold && i < len(clutter); i += 64 {
					clutter[i]++
				}
				t.round(shape.writes)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(t.spent)/float64(t.applied), "ns/write")
		})
	}
}

const benchLanes = 8

type trio struct {
	testing.TB
	nodes     []*benchNode
	shards    int
	diskShort bool
	// anyNode has each client keep to one node, whoever owns its keys.
	anyNode  bool
	dice     *rand.Rand
	now, lap time.Duration
	seq      uint64
	spare    []*benchCall

	spent   time.Duration
	applied int
}

// benchNode is a core and its Host, whose disk and network take one round.
type benchNode struct {
	*trio
	id               cluster.NodeID
	core             *Core
	in               Input
	chores           []func()
	syncing, stalled bool
}

func newTrio(b testing.TB, shards int) *trio {
	t := &trio{TB: b, shards: shards, dice: rand.New(rand.NewPCG(1, 2))}
	layout := &cluster.Map{Settings: cluster.Settings{Shards: shards, Replicas: 3, Window: time.Minute, KeepOutcomes: time.Hour}}
	for shard := range cluster.NodeID(shards) {
		nodes := []cluster.NodeID{1 + shard%3, 1 + (shard+1)%3, 1 + (shard+2)%3}
		layout.Founding, layout.Placements = append(layout.Founding, nodes), append(layout.Placements, cluster.Placement{Nodes: nodes})
	}
	for id := cluster.NodeID(1); id <= 3; id++ {
		layout.Nodes = append(layout.Nodes, cluster.Node{ID: id, FoundingDisk: cluster.DiskID(id)})
	}
	for _, node := range layout.Nodes {
		n := &benchNode{trio: t, id: node.ID}
		stored, _, err := store.Open(store.Config{Dir: b.TempDir()})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, stored.Close()) })
		heads, err := cache.New(benchLanes, 64<<20)
		require.NoError(b, err)
		n.core, err = Open(Config{
			Self: n.id, Map: layout, Host: n, Lanes: benchLanes, Nonce: uint64(n.id), Limits: &limit.Table{}, Logger: slog.Default(),
			Identity: &identity.Identity{Disk: node.FoundingDisk}, SaveIdentity: func(identity.Identity) error { return nil },
			Log: wal.Config{FS: vfs.Default, Dir: b.TempDir()}, Store: stored, Cache: func(lane int) owner.Cache { return heads[lane] }, CheckpointSize: 64 << 20, RecordMemory: 16 << 20,
			LongLog: longlog.Config{FS: vfs.Default, Dir: b.TempDir()},
		})
		require.NoError(b, err)
		t.nodes = append(t.nodes, n)
	}
	for range 2000 {
		t.round(0)
	}
	return t
}

func (t *trio) round(writes int) {
	t.now += 2 * time.Millisecond
	for i := range writes {
		t.submit(t.write())
		if i%10 == 0 {
			t.submit(&api.Request{Request: &api.Request_Record{Record: &api.KeyRequest{Key: t.key("parcel")}}})
		}
	}
	for _, n := range t.nodes {
		in := n.in
		n.in = Input{}
		in.Mono, in.Wall, in.Lap = t.now, t.wall(), t.lap
		in.DiskShort = t.diskShort
		began := time.Now()
		err := n.core.Round(&in)
		t.spent += time.Since(began)
		require.NoError(t, err)

		for _, packet := range in.Packets {
			recycle.Put(packet.Data)
		}
		if n.syncing && !n.stalled {
			n.in.Synced, err = n.core.Log().Sync()
			require.NoError(t, err)
		}
		for _, chore := range n.chores {
			chore()
		}
		n.chores, n.syncing = nil, n.syncing && n.stalled
	}
}

func (t *trio) wall() uint64 { return 1_800_000_000_000_000 + uint64(t.now.Microseconds()) }

func (t *trio) key(kind string) string { return fmt.Sprint(kind, "/", t.dice.IntN(25*t.shards)) }

// write returns about the standard mix.
func (t *trio) write() *api.Request {
	t.seq = max(t.seq+1, t.wall()-5000)
	write := &api.WriteRequest{Client: fmt.Sprint("hub-", t.dice.IntN(900)), Seq: t.seq, Key: t.key("counter")}
	write.Ops = []*api.Op{{Op: &api.Op_Add{Add: &api.Add{Field: "bags", Amount: 1}}}}
	if t.dice.IntN(4) > 0 {
		write.Key = t.key("parcel")
		write.Ops = append(write.Ops, &api.Op{Op: &api.Op_Append{Append: &api.Append{Field: "history", Event: strings.Repeat("e", 100)}}})
	}
	return &api.Request{Request: &api.Request_Write{Write: write}}
}

// submit decodes a request as the port would, and gives it to its owner's node.
func (t *trio) submit(request *api.Request) {
	c := &benchCall{trio: t}
	if n := len(t.spare); n > 0 {
		c, t.spare = t.spare[n-1], t.spare[:n-1]
	}
	require.True(t, c.TakePlain(api.AppendMessage(nil, request), c))
	n := t.nodes[api.ShardOf(request.Key(), t.shards)%3]
	if t.anyNode {
		n = t.nodes[api.ShardOf(request.GetWrite().GetClient(), 3)]
	}
	n.in.Calls = append(n.in.Calls, &c.Call)
}

type benchCall struct {
	trio *trio
	call.Space
}

func (c *benchCall) ReplyEncoded(e api.Encoded) {
	if e.Applied() {
		c.trio.applied++
	}
	c.trio.spare = append(c.trio.spare, c)
}

func (c *benchCall) Reply(response *api.Response) {
	if response.GetAnswer().GetOutcome() == api.Outcome_APPLIED {
		c.trio.applied++
	}
	c.trio.spare = append(c.trio.spare, c)
}

func (n *benchNode) Send(to cluster.NodeID, packet []byte) {
	in := &n.nodes[to-1].in
	in.Packets = append(in.Packets, Packet{From: n.id, Data: packet})
}

func (n *benchNode) Sync() { n.syncing = true }

func (n *benchNode) Synced() uint64 { return 0 }

func (n *benchNode) Go(work func() error, done func()) {
	n.chores = append(n.chores, func() {
		require.NoError(n, work())
		n.in.Done = append(n.in.Done, done)
	})
}

func (n *benchNode) Load(read func() error, done func()) { n.Go(read, done) }

func (n *benchNode) Parallel(count int, work func(int)) {
	for i := range count {
		work(i)
	}
}

func (n *benchNode) SendSnapshot(cluster.NodeID, state.Summary, state.Snapshot, bool, func(bool)) Stream {
	n.Fatal("no replica should need a snapshot")
	return nil
}

func (n *benchNode) Revoked() []once.Revoked { return nil }
