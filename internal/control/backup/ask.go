package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

// A cut waits for every shard, and in a large cluster some shard is always changing hands. So a pass does not
// depend on the view being right, or on any one node. What an owner does not soon give, it asks of the shard's other replicas.

// These bound the memory of a pass: the answers that are being read and saved, and the bytes of runs that are held back.
// The other nodes' answers wait in their connections.
const answersAtOnce, mostHeld = 32, 4 * objectSize

// asking is the part of a pass that gets the nodes' answers.
type asking struct {
	*pass
	view *admin.Whereabouts
	// wanted ends with the need for further answers. Those that have come are still saved.
	wanted  context.Context
	running sync.WaitGroup
	places  chan struct{}

	// The rest is under the pass's lock. overdue has the requests whose nodes have been silent, and done the shards that take no other answer.
	overdue map[*request]bool
	done    map[uint32]bool
	// givenUp has the nodes whose silence has used up the patience. The pass neither asks nor awaits them again, or it would take twice as long.
	givenUp map[cluster.NodeID]bool
	// held has the runs that a better answer may yet replace, encoded.
	held     map[uint32][]byte
	heldSize int
}

// An answer is one node's, about some cursors.
type answer struct {
	feed.LogHead
	runs []byte
	trip trip
}

// A trip is the time from a request to the start of its answer.
type trip struct{ asked, answered time.Time }

// isLast reports whether a pass can do no better for a shard.
func isLast(got feed.Progress) bool { return got.Current || got.More }

func (p *pass) askReplicas(ctx context.Context, cursors []feed.Cursor) {
	wanted, enough := context.WithCancel(ctx)
	a := &asking{
		pass: p, view: p.cluster.view(), wanted: wanted, places: make(chan struct{}, answersAtOnce),
		overdue: map[*request]bool{}, done: map[uint32]bool{}, givenUp: map[cluster.NodeID]bool{}, held: map[uint32][]byte{},
	}
	byOwner := map[cluster.NodeID][]feed.Cursor{}
	for _, c := range cursors {
		owner := a.view.Shards[c.Shard].Owner
		byOwner[owner] = append(byOwner[owner], c)
	}
	var owners sync.WaitGroup
	for owner, cursors := range byOwner {
		owners.Go(func() { a.askOwnerAndOthers(ctx, owner, cursors) })
	}
	owners.Wait()
	enough()
	a.running.Wait()
	for _, run := range a.held {
		_ = feed.EachRun(run, p.add) // It has been read once.
	}
	if !slices.ContainsFunc(cursors, func(c feed.Cursor) bool { return !isLast(p.got[c.Shard]) }) {
		p.trouble = nil
	}
}

// askOwnerAndOthers is for the shards that the view gives to one owner, or with 0 to none.
func (a *asking) askOwnerAndOthers(ctx context.Context, owner cluster.NodeID, cursors []feed.Cursor) {
	if owner != 0 {
		a.askAll(ctx, map[cluster.NodeID][]feed.Cursor{owner: cursors})
	}
	// A node that is asked again may be overdue again. The pass must end all the same, as only the next asks the owner again.
	lastAsk := time.Now().Add(a.patience)
	a.askOthers(ctx, cursors)
	for a.awaitsAnswer(cursors) && sleep.For(ctx, timeout.Barrier/4) == nil {
		if time.Now().Before(lastAsk) {
			a.askOthers(ctx, cursors)
		}
	}
}

// askOthers may find that one of them owns a shard by now. And an owner that came by a snapshot lacks entries that they may still have.
func (a *asking) askOthers(ctx context.Context, cursors []feed.Cursor) {
	for turn, more := 0, true; more; turn++ {
		var byNode map[cluster.NodeID][]feed.Cursor
		byNode, more = a.sources(cursors, turn)
		a.askAll(ctx, byNode)
	}
}

// others returns the nodes that are up and may have a replica of a shard, less its owner.
func (a *asking) others(shard uint32) (nodes []cluster.NodeID) {
	s := &a.view.Shards[shard]
	for _, node := range slices.Concat(s.Voters, s.Placement) {
		if node != s.Owner && a.view.Addrs[node] != "" && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// sources says which of the others to ask in a turn, about the shards that are not done, and whether any are left after that.
func (a *asking) sources(cursors []feed.Cursor, turn int) (_ map[cluster.NodeID][]feed.Cursor, more bool) {
	byNode := map[cluster.NodeID][]feed.Cursor{}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, c := range cursors {
		if others := a.others(c.Shard); !a.done[c.Shard] && turn < len(others) {
			if more = more || turn+1 < len(others); !a.isOverdue(others[turn]) && !a.givenUp[others[turn]] {
				byNode[others[turn]] = append(byNode[others[turn]], c)
			}
		}
	}
	return byNode, more
}

// isOverdue is false of a node that is given up. It is called under the pass's lock.
func (a *asking) isOverdue(node cluster.NodeID) bool {
	for req := range a.overdue {
		if req.node == node && !a.givenUp[node] {
			return true
		}
	}
	return false
}

// awaitsAnswer reports whether a node that is overdue could still do more for some shard. It may only be slow.
func (a *asking) awaitsAnswer(cursors []feed.Cursor) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.ContainsFunc(cursors, func(c feed.Cursor) bool {
		return !a.done[c.Shard] && slices.ContainsFunc(append(a.others(c.Shard), a.view.Shards[c.Shard].Owner), a.isOverdue)
	})
}

// askAll returns once each node has answered or is overdue.
func (a *asking) askAll(ctx context.Context, byNode map[cluster.NodeID][]feed.Cursor) {
	var awaited sync.WaitGroup
	awaited.Add(len(byNode))
	for node, cursors := range byNode {
		// An answer has a bound, and the same shards must not always be left out.
		rand.Shuffle(len(cursors), func(i, j int) { cursors[i], cursors[j] = cursors[j], cursors[i] })
		a.running.Go(func() { a.ask(ctx, node, cursors, sync.OnceFunc(awaited.Done)) })
	}
	awaited.Wait()
}

// ask calls goOn when the node has answered, or sooner if it is overdue.
func (a *asking) ask(ctx context.Context, node cluster.NodeID, cursors []feed.Cursor, goOn func()) {
	var placed atomic.Bool
	leave := func() {
		if placed.Swap(false) {
			<-a.places
		}
	}
	defer leave()
	got := answer{trip: trip{asked: time.Now()}}
	req := request{node: node, method: "POST", path: feed.LogPath, query: url.Values{}, body: asJSON(cursors), patience: a.patience}
	ended := false
	req.overdue = func() {
		a.mu.Lock()
		if !ended {
			a.overdue[&req] = true
		}
		a.mu.Unlock()
		leave()
		goOn()
	}
	err := a.cluster.stream(a.wanted, req, func(response io.Reader) (err error) {
		got.trip.answered = time.Now()
		a.places <- struct{}{}
		placed.Store(true)
		in := feed.NewReader(response)
		if err := in.JSON(&got.LogHead); err != nil || len(got.Progress) != len(cursors) {
			return errors.Join(errors.New("no answer for each shard"), err)
		}
		got.runs, err = in.Message()
		return err
	})
	var strays []uint32
	if a.probes {
		got.runs = nil
	} else if err == nil {
		strays, err = a.strays(got.runs)
	}

	full := new(archive.Runs)
	a.mu.Lock()
	ended = true
	if errors.Is(err, errSilent) {
		a.givenUp[node] = true
	}
	if delete(a.overdue, &req); err == nil {
		a.strayed = append(a.strayed, strays...)
		a.take(node, cursors, &got)
	} else if a.wanted.Err() == nil && (a.trouble == nil || errors.Is(err, errSilent) && !isFinal(a.trouble)) {
		a.trouble = fmt.Errorf("reading the log: %w", err)
	}
	// Many nodes share an object, as each costs a request. A pass has one run a shard, so their order is free.
	if a.runs.Size >= objectSize {
		full, a.runs = a.runs, full
	}
	a.mu.Unlock()
	goOn()
	a.save(ctx, full)
}

// take keeps what is better than the pass had. Only the owner's word counts that a log is gone. The caller holds the pass's lock.
func (a *asking) take(node cluster.NodeID, cursors []feed.Cursor, from *answer) {
	better := map[uint32]bool{}
	for i, c := range cursors {
		got, had := from.Progress[i], a.got[c.Shard]
		gone := got.Gone && had.Count == 0 && node == a.view.Shards[c.Shard].Owner
		if !a.done[c.Shard] && (isLast(got) || got.Count > had.Count || gone) {
			a.got[c.Shard], a.trips[c.Shard], better[c.Shard] = got, from.trip, true
			a.done[c.Shard], a.heldSize = isLast(got), a.heldSize-len(a.held[c.Shard])
			delete(a.held, c.Shard)
		}
	}
	a.format = max(a.format, from.Format)
	_ = feed.EachRun(from.runs, func(run *feed.Run) error { // They have been read once.
		switch shard := run.Shard; {
		case !better[shard]:
		case a.done[shard] || a.heldSize >= mostHeld:
			a.done[shard] = true
			return a.add(run)
		default:
			a.held[shard] = run.Append(nil)
			a.heldSize += len(a.held[shard])
		}
		return nil
	})
}
