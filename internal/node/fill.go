package node

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A replica that lacks only events can get just those from the shard's other copies, which may be behind it, or have holes of their own.
// donors.go judges what they give. See journal/holes.md.

const (
	fillPath = "/events"
	// fillPause leaves an owner, or a sound replica, the time to send a snapshot first.
	fillPause = 2 * timeout.Longest
)

// A fillQuery without a Last asks only what the node holds.
type fillQuery struct {
	Cluster     string
	Shard       uint32
	Moment      uint64
	Key, Field  []byte
	First, Last uint64
}

// A fillReply has no Summary if the node has no copy to give from.
type fillReply struct {
	Summary   []byte
	HasLeader bool
	// Unsure is set if the copy may have lost heads, notes or deletions. It then tells no facts.
	Unsure bool
	Events [][]byte
	historyFacts
}

func (n *Node) serveFill(w http.ResponseWriter, r *http.Request) { serveJSON(n, w, r, n.answerFill) }

// serveJSON answers a peer's query, if the node serves.
func serveJSON[Query, Reply any](n *Node, w http.ResponseWriter, r *http.Request, answer func(context.Context, *Query) (Reply, error)) {
	servePeer(w, r, func(ctx context.Context, data []byte, send func([]byte)) error {
		var query Query
		if err := json.Unmarshal(data, &query); err != nil {
			return err
		}
		if !n.beginQuery() {
			return errNotServing
		}
		defer n.transfers.RUnlock()
		reply, err := answer(ctx, &query)
		if err == nil {
			data, err = json.Marshal(reply)
		}
		if err == nil {
			send(data)
		}
		return err
	})
}

// postJSON is the other end of serveJSON.
func (n *Node) postJSON(ctx context.Context, target string, query, reply any, patience time.Duration) error {
	data, err := json.Marshal(query)
	if err == nil {
		data, err = n.postQuery(ctx, target, data, patience)
	}
	if err != nil {
		return err
	}
	return json.Unmarshal(data, reply)
}

var errOtherCluster = errors.New("this node is in another cluster")

func (n *Node) answerFill(ctx context.Context, q *fillQuery) (reply fillReply, _ error) {
	if q.Cluster != n.catalog.Map().ID {
		return reply, errOtherCluster
	}
	own, hasLeader, err := n.remainsOf(ctx, q.Shard)
	if own == nil {
		return reply, err
	}
	reply.Unsure = !n.store.HasRemains(q.Shard)
	if reply.Summary, reply.HasLeader = own.Encode().Data, hasLeader; q.Last == 0 {
		return reply, nil
	}
	events, err := n.store.RemainingEvents(q.Shard, string(q.Key), string(q.Field), q.First, q.Last)
	if err != nil {
		return reply, err
	}
	if !reply.Unsure {
		if reply.historyFacts, err = n.factsOf(q, min(q.Moment, own.Moment())); err != nil {
			return reply, err
		}
	}
	if after, _, err := n.remainsOf(ctx, q.Shard); after == nil || after.Replica != own.Replica || after.Applied != own.Applied {
		return reply, errors.Join(errChanged, err)
	}
	for _, event := range events {
		reply.Events = append(reply.Events, api.AppendMessage(nil, event))
	}
	return reply, nil
}

func (n *Node) remainsOf(ctx context.Context, id uint32) (own *shard.Summary, hasLeader bool, err error) {
	type held struct {
		summary   *shard.Summary
		hasLeader bool
	}
	found, err := ask(ctx, n, func(c *core.Core) (h held) {
		h.summary, h.hasLeader = c.RemainsOf(id)
		return h
	})
	return found.summary, found.hasLeader, err
}

var errChanged = errors.New("the replica has changed meanwhile")

// fillHoles mends the replicas that no snapshot does, if the other copies have all that they lack. It first frees any member that waits for their logs.
func (n *Node) fillHoles(ctx context.Context) {
	for pause := fillPause; sleep.For(ctx, pause) == nil; {
		began := time.Now()
		n.offerLogEnds(ctx, n.store.Damaged())
		for _, id := range n.store.Damaged() {
			if !n.store.LacksOnlyEvents(id) {
				continue
			}
			if err := n.fillHolesOf(ctx, id); err != nil {
				n.config.Logger.Debug("could not get a shard's missing events from its other copies", "shard", id, "error", err)
			}
		}
		pause = max(fillPause, time.Since(began)) // A try that fails may have copied most of a shard.
	}
}

var errNoCopyHasIt = errors.New("no other copy has one of them")

// fillHolesOf leaves the shard to its leader, if it has one.
func (n *Node) fillHolesOf(ctx context.Context, id uint32) error {
	if !n.beginQuery() {
		return errNotServing
	}
	defer n.transfers.RUnlock()
	f, err := n.newFilling(ctx, id)
	if err != nil {
		return err
	} else if f.hasLeader {
		return nil
	}
	fail := func(_, _ string, _, _ uint64, _ func(*api.Event) error) error {
		return errors.Join(errNoCopyHasIt, f.silent)
	}
	// Few other nodes have a copy, so they are asked only once the members have failed.
	fill := f.filler(sameHistory, func(key, field string, first, last uint64, give func(*api.Event) error) error {
		f.meetAll()
		return f.filler(sameHistory, fail)(key, field, first, last, give)
	})
	// To give up on the answer would leave the shard pinned.
	snapshot, err := ask(context.Background(), n, func(c *core.Core) state.Snapshot {
		if now, _ := c.RemainsOf(id); now == nil || now.Replica != f.own.Replica || now.Applied != f.own.Applied || c.Map().Generation(id) != now.Replica.Generation() {
			return nil
		}
		return n.store.ExportRemains(id, fill)
	})
	if snapshot == nil {
		return errors.Join(errChanged, err)
	}
	staged, err := n.restage(id, snapshot, stopsWith{ctx})
	if closeErr := snapshot.Close(); err != nil {
		return err
	} else if closeErr != nil {
		staged.Discard()
		return closeErr
	}
	if err := n.store.CheckCopy(staged, ctx.Err); err != nil {
		return err
	}
	if staged, err = n.stageOwnLog(*f.own, staged); err == nil && n.install(*f.own, staged) {
		n.config.Logger.Info("got a shard's missing events from its other copies", "shard", id)
	}
	return err
}

// stopsWith fails a copy once a context has ended.
type stopsWith struct{ context.Context }

func (s stopsWith) Write(data []byte) (int, error) { return len(data), s.Err() }
