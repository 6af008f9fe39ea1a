package catalog

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/storage/identity"
	"github.com/parcelwise/waybill/internal/transport/peer"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
)

const patience = 90 * time.Second

func TestMain(m *testing.M) {
	devtest.Overlap()
	m.Run()
}

// testNode is a catalog with a peer port, and a real etcd member if it has a seat.
type testNode struct {
	*Catalog
	t       testing.TB
	cfg     Config
	server  *http.Server
	mux     *http.ServeMux
	started chan error
}

// testDisks knows the disks that it is told of. Each is a fellow, unless it is refuted.
type testDisks struct {
	own     cluster.DiskID
	runs    []identity.Run
	refuted sync.Map
	unmet   sync.Map
}

func (d *testDisks) Own() *identity.Identity { return &identity.Identity{Disk: d.own, Runs: d.runs} }

func (d *testDisks) Refutes(_ context.Context, other *identity.Identity) (bool, error) {
	verdict, _ := d.refuted.Load(other.Disk)
	return verdict == true, nil
}

func (d *testDisks) Vouches(ctx context.Context, other *identity.Identity) (bool, error) {
	_, unmet := d.unmet.Load(other.Disk)
	refuted, err := d.Refutes(ctx, other)
	return !unmet && !refuted, err
}

// acquaint gives nodes disks with a history, from their next start.
func acquaint(nodes ...*testNode) {
	for _, n := range nodes {
		disks := &testDisks{own: n.cfg.Disk, runs: []identity.Run{{Boot: identity.Boot{Nonce: identity.Random()}, Proven: true}}}
		n.cfg.Disks = disks
	}
}

// refute gives nodes a mark that the disk of another does not live up to.
func refute(other *testNode, nodes ...*testNode) {
	for _, n := range nodes {
		n.cfg.Disks.(*testDisks).refuted.Store(other.cfg.Disk, true)
	}
}

func freeAddr(t testing.TB) string {
	ports, err := devcluster.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	return fmt.Sprint("127.0.0.1:", ports.First)
}

func newNode(t testing.TB, name string) *testNode {
	n := &testNode{t: t, cfg: Config{
		Dir: filepath.Join(t.TempDir(), "catalog"), Name: name, Zone: "zone-" + name,
		Disk: cluster.DiskID(rand.Uint64()), Listen: freeAddr(t),
		Settings: cluster.Settings{Shards: 2000, Replicas: 3, Window: time.Minute, KeepOutcomes: time.Hour},
		Logger:   slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", name),
	}}
	t.Cleanup(n.stop)
	return n
}

func newFounders(t testing.TB, count int) []*testNode {
	var nodes []*testNode
	var founders []Founder
	for i := range count {
		n := newNode(t, fmt.Sprint("n", i+1))
		nodes = append(nodes, n)
		founders = append(founders, Founder{n.cfg.Name, n.cfg.Listen})
	}
	for _, n := range nodes {
		n.cfg.Founders = founders
	}
	return nodes
}

// found returns a running cluster.
func found(t testing.TB, count int) []*testNode {
	nodes := newFounders(t, count)
	for _, n := range nodes {
		n.launch()
	}
	nodes[count-1].found()
	awaitStarted(nodes...)
	return nodes
}

// found does what `waybill init` does.
func (n *testNode) found() (founding Founding) {
	eventually(n.t, func(t *assert.CollectT) {
		var err error
		founding, err = n.Found(context.Background())
		require.NoError(t, err)
	})
	return founding
}

func join(via *testNode, name string) *testNode {
	n := newNode(via.t, name)
	n.cfg.Join = via.cfg.Listen
	start(n)
	return n
}

func start(nodes ...*testNode) {
	for _, n := range nodes {
		n.launch()
	}
	awaitStarted(nodes...)
}

func awaitStarted(nodes ...*testNode) {
	for _, n := range nodes {
		require.NoError(n.t, <-n.started)
	}
}

// launch starts the node without waiting for it.
func (n *testNode) launch() {
	c, err := New(n.cfg)
	require.NoError(n.t, err)
	mux := http.NewServeMux()
	c.Register(mux)
	// The last run's listener may linger: in a Serve that had not begun when it was
	// closed, or in a child that another test has forked and not yet replaced.
	var l net.Listener
	eventually(n.t, func(t *assert.CollectT) {
		l, err = net.Listen("tcp", withPort(n.cfg.Listen, peerPort))
		require.NoError(t, err)
	})
	server, started := &http.Server{Handler: peer.Guard(mux)}, make(chan error, 1)
	n.Catalog, n.server, n.mux, n.started = c, server, mux, started
	go server.Serve(l)
	go func() {
		defer close(started)
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		started <- c.Start(ctx)
	}()
}

func (n *testNode) stop() {
	if n.server != nil {
		n.cancel()
		<-n.started
		n.Close()
		n.server.Close()
		n.server = nil
	}
}

// wipe stops the node and gives it a new, empty disk.
func (n *testNode) wipe() {
	n.stop()
	require.NoError(n.t, os.RemoveAll(n.cfg.Dir))
	n.cfg.Disk++
}

func eventually(t testing.TB, check func(t *assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, patience, 50*time.Millisecond)
}

// touch makes an edit, and returns its revision.
func (n *testNode) touch() (revision uint64) {
	eventually(n.t, func(t *assert.CollectT) {
		s, err := n.Edit(context.Background(), func(*State) error { return nil })
		require.NoError(t, err)
		revision = s.Revision
	})
	return revision
}

// voterID waits until the node's own member votes and serves, and returns its id.
func (n *testNode) voterID() (id uint64) {
	eventually(n.t, func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
		defer cancel()
		own, err := n.connectTo(ctx, n.cfg.Listen, n.State())
		require.NoError(t, err)
		defer own.Close()
		resp, err := own.Get(ctx, stateKey)
		require.NoError(t, err)
		id = resp.Header.MemberId
	})
	return id
}

func awaitRevision(revision uint64, nodes ...*testNode) {
	for _, n := range nodes {
		eventually(n.t, func(t *assert.CollectT) { require.GreaterOrEqual(t, n.Map().Revision, revision) })
	}
}
