// Package catalog gives every node the cluster's map: who the nodes are, and
// where replicas should be. It is never on a write's path.
//
// etcd, on the 3 or 5 nodes that have a seat, puts edits in order. Reading
// needs no etcd: every node keeps the last map on its disk and passes it on to
// others, so nodes start, and shards fail over, while etcd is down.
//
//	found.go   founders agree on the first map     join.go    a node finds its cluster
//	spread.go  maps travel from node to node       edit.go    changing the map
//	seat.go    running and repairing a member      lead.go    electing the one balancer
//	move.go    nodes at new addresses              rebuild.go a new etcd from the map
//	rival.go   maps that others pass on            choice.go  which of two maps to follow
//	poll.go    which of them the others follow     vet.go     whose word counts
//	dispute.go when only an operator can tell      ready.go   the votes that a node waits for
//	upgrade.go the upgrade that stops all nodes    stranded.go a rebuild that was cut short
//	provisional.go a number that an empty disk has found in a map
//	standback.go, forgotten.go  members that may have forgotten an edit, and a catalog that has
//	gather.go  moving nodes to a rebuilt catalog   detach.go  a new cluster id for a copy
//	trail.go   which states a map was made from
//	replaced.go, namesake.go  a machine whose name another has taken
package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
)

// callTimeout bounds one request to another node or to etcd.
const callTimeout = 2 * time.Second

// ErrRemoved means that the map no longer has this node.
var ErrRemoved = errors.New("this node was removed from the cluster. To add it again, start it on a new directory (under TLS, with a new certificate), " +
	"and keep the old one until `waybill status` is healthy")

// Catalog is one node's part of the catalog.
type Catalog struct {
	cfg  Config
	log  *slog.Logger
	net  *network
	seat *seat
	// unpooled keeps no connection, and replaced is as in namesake.go.
	unpooled *network
	replaced chan struct{}

	// ctx ends with Close, which then waits for workers.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	// heldAt is the revision of the map at which Hold was last called.
	heldAt atomic.Uint64
	// absences is set by TellAbsences.
	absences atomic.Pointer[func() Absences]

	state   atomic.Pointer[State]
	changed chan struct{}
	// loaded is the state that the disk held, at began.
	loaded *State
	began  time.Time
	// lostMap is true if the copy on disk could not be read.
	lostMap bool
	// process tells this run of the node from any other, also one on a copy of its disk.
	process string
	// vacated is true once a displaced node has found nobody at its old address.
	vacated atomic.Bool
	movers  movers
	author  author
	// grown is the id of a charter whose votes this node does not wait for.
	grown atomic.Pointer[string]
	// started is true once the node has its place in the map.
	started atomic.Bool
	// rebuilt signals that this node has rebuilt the catalog, and tellers has the address of another that has.
	rebuilt chan struct{}
	tellers chan string
	// news has the address of a node that knows of a recovery.
	news chan string
	// waiting is why Start has not returned yet.
	waiting atomic.Pointer[error]
	// chartering is held while a cluster is founded here, or its catalog rebuilt.
	chartering sync.Mutex
	// weighing is held while a rival map is considered. It guards refused, the last refusal that was logged.
	weighing sync.Mutex
	refused  string
	// refutedRevision is that of the last map that was refused for the disk that it came from.
	refutedRevision atomic.Uint64
	// dispute is changed only under mu.
	dispute atomic.Pointer[dispute]
	undone  atomic.Pointer[undone]

	mu struct {
		sync.Mutex
		// newer is closed and replaced whenever state changes.
		newer chan struct{}
		// rollCalls counts the times that this node has said it has no map.
		rollCalls int
		// caller is the last node with a map that called from an address which this one's map lacks.
		caller string
	}
}

// New reads what the node has on disk. It does not use the network.
func New(cfg Config) (*Catalog, error) {
	cfg.Advertise = cmp.Or(cfg.Advertise, cfg.Listen)
	if err := cfg.check(); err != nil {
		return nil, err
	}
	if err := makeDir(cfg.Dir); err != nil {
		return nil, err
	}
	c := &Catalog{
		cfg:     cfg,
		log:     cmp.Or(cfg.Logger, slog.Default()),
		net:     newNetwork(cfg.Credentials),
		changed: make(chan struct{}, 1),
		rebuilt: make(chan struct{}, 1),
		tellers: make(chan string, 1),
		news:    make(chan string, 1),
		process: rand.Text(),
		began:   time.Now(),
	}
	c.unpooled, c.replaced = newNetwork(cfg.Credentials), make(chan struct{})
	c.mu.newer = make(chan struct{})
	c.loadState()
	d, err := readDispute(cfg.Dir)
	if err != nil {
		c.log.Warn("this node's note of a rival map is damaged, and is passed over", "error", err)
	}
	if c.dispute.Store(d); c.Disputed() != nil {
		c.log.Error("this node does not serve", "because", c.Disputed())
	}
	if c.seat, err = newSeat(c); err != nil {
		return nil, err
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c, nil
}

const mapName = "map"

func (c *Catalog) statePath() string { return filepath.Join(c.cfg.Dir, mapName) }

func (c *Catalog) loadState() {
	data, err := os.ReadFile(c.statePath())
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	var s *State
	if err == nil {
		s, err = decodeState(data)
	}
	if err != nil {
		c.log.Warn("this node's copy of the map is damaged; fetching another", "error", err)
		c.lostMap = true
	}
	if c.state.Store(s); c.MustEnrol() {
		s, c.lostMap = nil, true
	}
	c.loaded = s
	c.state.Store(s)
}

// Register adds the catalog's handlers to the peer port, which must be served
// before Start is called.
func (c *Catalog) Register(mux *http.ServeMux) {
	mux.HandleFunc("GET /catalog/state", c.serveState)
	mux.HandleFunc("GET /catalog/hello", c.serveHello)
	mux.HandleFunc("POST /catalog/hello", c.serveHello)
	mux.HandleFunc("POST /catalog/found", c.serveFound)
	mux.Handle("GET "+upgradePath, c.serveStage(false))
	mux.HandleFunc("GET /catalog/knock", c.serveKnock)
	mux.HandleFunc("GET "+bearerPath, c.serveBearer)
	mux.HandleFunc("POST /catalog/rebuilt", c.serveRebuilt)
	mux.HandleFunc("POST /catalog/decide", c.serveDecide)
	mux.HandleFunc("POST /catalog/suspend", c.seat.serveSuspend)
}

// Start returns once Map has this node at its address, which on a restart is at once.
// ctx bounds only that wait: the catalog then works on until Close.
func (c *Catalog) Start(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	mayHaveTwin := c.State() == nil || c.cfg.Copied
	if err := c.persist(ctx, c.tryFindCluster); err != nil {
		return err
	}
	if err := c.checkSettings(c.State().Settings); err != nil {
		return err
	}
	if mayHaveTwin {
		// It may even have been given the other's --advertise.
		if err := c.refuseNamesake(c.knock(ctx, c.State(), c.cfg.Name)); err != nil {
			return err
		}
	}
	c.workers.Go(c.obeyRebuilds)
	if err := c.persist(ctx, c.tryMoving); err != nil {
		return err
	}
	if _, ok := c.self(c.State()); !ok {
		return ErrRemoved
	}
	if err := c.persist(ctx, c.tryRegainingName); err != nil {
		return err
	}
	_ = os.Remove(c.replacedPath()) // The map has this node here, so any such note is out of date.
	c.started.Store(true)
	c.workers.Go(c.follow)
	c.workers.Go(c.followNews)
	c.workers.Go(c.announceRebuilds)
	c.workers.Go(c.remindFirstFounder)
	c.workers.Go(c.keepZone)
	c.workers.Go(c.watchName)
	c.workers.Go(c.confirmNumber)
	c.workers.Go(c.resumeMove)
	c.workers.Go(c.finalizeUpgrade)
	c.seat.start()
	c.watchVotes()
	return nil
}

// Waiting returns what Start is waiting for, or nil if it has not had to.
func (c *Catalog) Waiting() error {
	if why := c.waiting.Load(); why != nil {
		return *why
	}
	return nil
}

// Close stops all the catalog's work on this node.
func (c *Catalog) Close() error {
	// A founding is no worker, but saves its map under mu, and only while ctx lasts.
	c.mu.Lock()
	c.cancel()
	c.mu.Unlock()
	c.workers.Wait()
	c.net.client.CloseIdleConnections()
	return nil
}

// State returns the newest state that this node has seen, or nil if none.
func (c *Catalog) State() *State { return c.state.Load() }

// Name returns this node's.
func (c *Catalog) Name() string { return c.cfg.Name }

// Map returns the newest map that this node has seen, or nil if none.
func (c *Catalog) Map() *cluster.Map {
	if s := c.State(); s != nil {
		return &s.Map
	}
	return nil
}

// Changed signals, to one consumer, that Map may have changed.
func (c *Catalog) Changed() <-chan struct{} { return c.changed }

func (c *Catalog) self(s *State) (cluster.Node, bool) { return s.NodeNamed(c.cfg.Name) }

func (c *Catalog) seated(s *State) bool {
	me, _ := c.self(s)
	return s.Seated(me.ID)
}

// Watch returns the state, and a channel that is closed when there is a newer one.
func (c *Catalog) Watch() (*State, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.State(), c.mu.newer
}

// adopt takes s if it is a later state of the node's own charter. What other nodes pass on goes through consider.
// A copy at the same addresses keeps the charter, so even etcd may give another lineage. It fails unless that is taken.
func (c *Catalog) adopt(s *State) error {
	if ours := c.State(); ours != nil && !s.isKinOf(ours) && (s.Charter.ID != ours.Charter.ID || s.Revision >= ours.Revision) {
		return c.meet(s)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if old := c.State(); old != nil && s.isKinOf(old) && s.Charter.ID == old.Charter.ID && s.Revision > old.Revision {
		c.saveLocked(s)
	}
	return nil
}

func (c *Catalog) saveLocked(s *State) {
	// A full disk must not keep the node on an old map. After a restart it
	// will start from the older copy and catch up.
	err := c.noteSuccessor(s)
	if err == nil {
		err = sealed.Write(c.statePath(), s.encoded)
	}
	if err != nil {
		c.log.Warn("can't save the map", "error", err)
	}
	c.publishLocked(s)
}

func (c *Catalog) publishLocked(s *State) {
	c.state.Store(s)
	close(c.mu.newer)
	c.mu.newer = make(chan struct{})
	c.signalChange()
}

func (c *Catalog) signalChange() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// makeDir makes a directory that survives a power cut.
func makeDir(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return durable.Sync(filepath.Dir(dir))
}
