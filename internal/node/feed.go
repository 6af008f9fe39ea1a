package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/desk"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

// Feed serves package feed's requests: backup.go, restore.go, export.go, import.go and recover.go.
func (n *Node) Feed() http.Handler {
	mux := http.NewServeMux()
	route := func(method, path string, serve func(*transfer) error) {
		mux.HandleFunc(method+" "+admin.Prefix+path, func(w http.ResponseWriter, r *http.Request) {
			t := &transfer{node: n, request: r, response: w, control: http.NewResponseController(w), patience: timeout.Stuck}
			t.finish(t.run(serve))
		})
	}
	route("GET", feed.ImagePath, (*transfer).sendImage)
	route("POST", feed.LogPath, (*transfer).sendLog)
	route("PUT", feed.LoadPath, (*transfer).load)
	route("GET", feed.RecordsPath, func(t *transfer) error { return t.sendRecords(false) })
	route("GET", feed.EventsPath, func(t *transfer) error { return t.sendRecords(true) })
	clients := new(clientWatch)
	route("POST", feed.ImportPath, func(t *transfer) error { return t.takeImport(clients) })
	route("GET", feed.RemainsPath, (*transfer).sendRemains)
	route("GET", feed.HolesPath, (*transfer).sendHoles)
	route("POST", feed.RevivePath, (*transfer).revive)
	workers := new(desk.Desk)
	route("POST", feed.DeskPath, func(t *transfer) error { return t.serveDesk(workers) })
	return mux
}

// transfers keeps the store open while any is under way.
type transfers struct{ sync.RWMutex }

// A transfer is one request. It reads the request's body, and writes the response's.
type transfer struct {
	node     *Node
	request  *http.Request
	response http.ResponseWriter
	control  *http.ResponseController
	// patience is how long the verb may take or give no byte.
	patience time.Duration
	// begun is set once the response has.
	begun bool
	// numbers are those of the query.
	numbers map[string]uint64
}

func (t *transfer) run(serve func(*transfer) error) error {
	n := t.node
	if !n.running.Load() || !n.transfers.TryRLock() {
		return errors.New("this node is starting or stopping")
	}
	defer n.transfers.RUnlock()
	if id, want := n.catalog.Map().ID, t.query("cluster"); id != want {
		return &admin.Error{Status: http.StatusServiceUnavailable, Message: fmt.Sprintf("this node is in cluster %s, and not in %s", id, want)}
	}
	// The core takes such a node for a retired one, which may be copied. But its data may lack acknowledged writes.
	if err := n.catalog.Disputed(); err != nil {
		return &admin.Error{Status: http.StatusServiceUnavailable, Message: err.Error()}
	}
	// A backup of another program would not say what format it holds, and no program would then read its series.
	if t.query(feed.Protocol) != peer.Protocol && t.request.URL.Path != admin.Prefix+feed.RecordsPath {
		return &admin.Error{Status: http.StatusBadRequest, Message: "the cluster runs another version of Waybill: use the program that its nodes run"}
	}
	if err := t.readNumbers(); err != nil {
		return err
	}
	// The port's limit is on a whole request. Ours is on silence.
	_ = t.control.SetReadDeadline(time.Time{})
	return serve(t)
}

func (t *transfer) finish(err error) {
	if errors.Is(err, state.ErrDamaged) || errors.Is(err, state.ErrBadBlock) {
		t.node.fail(err)
	}
	// A stream that has begun fails by lacking its end.
	if !t.begun {
		admin.Respond(t.response, struct{}{}, err)
	} else if err != nil && t.ctx().Err() == nil {
		t.node.config.Logger.Warn("a copy of data failed", "request", t.request.URL.Path, "shard", t.query("shard"), "because", err)
	}
	_ = t.control.Flush()
	_ = t.control.SetWriteDeadline(time.Time{})
}

func (t *transfer) ctx() context.Context { return t.request.Context() }

func (t *transfer) query(name string) string { return t.request.URL.Query().Get(name) }

// readNumbers refuses a malformed one. Taken for 0, it could have a recovery drop a replica's entries.
func (t *transfer) readNumbers() (err error) {
	t.numbers = map[string]uint64{}
	for _, name := range []string{"generation", feed.Committed, feed.DropAfter, feed.WasAhead} {
		if t.numbers[name], err = strconv.ParseUint(cmp.Or(t.query(name), "0"), 10, 64); err != nil {
			return &admin.Error{Status: http.StatusBadRequest, Message: fmt.Sprintf("%s: want a number, and not %q", name, t.query(name))}
		}
	}
	return nil
}

func (t *transfer) number(name string) uint64 { return t.numbers[name] }

func (t *transfer) shard() (uint32, error) {
	shard, err := strconv.ParseUint(t.query("shard"), 10, 32)
	if err != nil || int(shard) >= t.node.catalog.Map().Shards {
		return 0, &admin.Error{Status: http.StatusNotFound, Message: fmt.Sprintf("there is no shard %q", t.query("shard"))}
	}
	return uint32(shard), nil
}

func (t *transfer) Read(p []byte) (int, error) {
	_ = t.control.SetReadDeadline(time.Now().Add(t.patience))
	n, err := t.request.Body.Read(p)
	if err == nil || err == io.EOF {
		_ = t.control.SetReadDeadline(time.Time{})
	}
	return n, err
}

func (t *transfer) Write(p []byte) (int, error) {
	t.begun = true
	_ = t.control.SetWriteDeadline(time.Now().Add(t.patience))
	return t.response.Write(p)
}

// stream starts the response. The work on it yields to clients, unless it is the log.
// Every cut waits for that, and it is no more than the clients have written.
func (t *transfer) stream() *feed.Writer {
	if t.request.URL.Path == admin.Prefix+feed.LogPath {
		return feed.NewWriter(t)
	}
	return feed.NewWriter(&paced{ctx: t.ctx(), leisure: t.ctx(), w: t, budget: &t.node.background, clock: time.Now, since: time.Now()})
}

// pulseSeldom returns a pulse that leaves the response alone unless the work takes long. A failure can then no longer say why.
func (t *transfer) pulseSeldom(out *feed.Writer) func() error {
	last := time.Now()
	return func() error {
		if time.Since(last) < timeout.Stuck/4 {
			return t.ctx().Err()
		}
		last = time.Now()
		return errors.Join(out.Pulse(), t.control.Flush())
	}
}

// await asks the core until it says yes, or for at most limit.
func (t *transfer) await(limit time.Duration, question func(*core.Core) bool) (yes bool, err error) {
	const pause = 10 * time.Millisecond
	for deadline := time.Now().Add(limit); ; {
		if yes, err = ask(t.ctx(), t.node, question); yes || err != nil || time.Now().After(deadline) {
			return yes, err
		}
		if err := sleep.For(t.ctx(), pause); err != nil {
			return false, err
		}
	}
}
