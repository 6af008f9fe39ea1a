package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/store"
)

// A replica that lacks only events can get just those from the shard's other copies, which may be behind it, or have holes of their own.
//
// A position means the same event in two copies, unless its history has ended between their moments, and another has taken its name.
// Each end leaves a note (once.EndOf), so each side looks for one after the earlier of the two moments. See journal/holes.md.

const (
	fillPath = "/fill"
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
	Events    [][]byte
}

func (n *Node) serveFill(w http.ResponseWriter, r *http.Request) {
	servePeer(w, r, func(ctx context.Context, data []byte, send func([]byte)) error {
		var query fillQuery
		if err := json.Unmarshal(data, &query); err != nil {
			return err
		}
		if !n.beginQuery() {
			return errNotServing
		}
		defer n.transfers.RUnlock()
		if query.Cluster != n.catalog.Map().ID {
			return errors.New("this node is in another cluster")
		}
		reply, err := n.answerFill(ctx, &query)
		if err == nil {
			data, err = json.Marshal(reply)
		}
		if err == nil {
			send(data)
		}
		return err
	})
}

func (n *Node) answerFill(ctx context.Context, q *fillQuery) (reply fillReply, _ error) {
	own, hasLeader, err := n.remainsOf(ctx, q.Shard)
	if own == nil || !n.store.HasRemains(q.Shard) {
		return reply, err
	}
	if reply.Summary, reply.HasLeader = own.Encode().Data, hasLeader; q.Last == 0 {
		return reply, nil
	}
	events, err := n.store.RemainingEvents(q.Shard, string(q.Key), string(q.Field), q.First, q.Last)
	if err != nil {
		return reply, err
	}
	if ended, err := n.mayHaveEnded(q, min(q.Moment, own.Moment())); ended || err != nil {
		return reply, err
	}
	if after, _, err := n.remainsOf(ctx, q.Shard); after == nil || after.Replica != own.Replica {
		return reply, errors.Join(errors.New("the replica was replaced meanwhile"), err)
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

func (n *Node) mayHaveEnded(q *fillQuery, since uint64) (bool, error) {
	end := once.EndOf(q.Key, string(q.Field))
	return n.store.MayHaveRecorded(q.Shard, string(end[:]), since)
}

// A filling gets events for this node's replica from the other copies.
type filling struct {
	node   *Node
	ctx    context.Context
	own    *shard.Summary
	donors []donor
	// hasLeader is set if any of them knows of one, and silent has the errors of the nodes that have not answered.
	hasLeader bool
	silent    error
}

type donor struct {
	node    cluster.Node
	summary shard.Summary
}

// newFilling asks the shard's other members what they hold.
func (n *Node) newFilling(ctx context.Context, id uint32) (*filling, error) {
	own, _, err := n.remainsOf(ctx, id)
	if own == nil {
		return nil, errors.Join(fmt.Errorf("this node has no replica of shard %d", id), err)
	}
	f := &filling{node: n, ctx: ctx, own: own}
	for _, member := range own.Group.Nodes() {
		if node, listed := n.catalog.Map().Node(member); listed && member != own.Replica.Node() {
			f.silent = errors.Join(f.silent, f.meet(node))
		}
	}
	return f, nil
}

func (f *filling) meet(node cluster.Node) error {
	reply, summary, err := f.ask(node, &fillQuery{})
	if errors.Is(err, errUnknownQuery) {
		return fmt.Errorf("%s may have events that shard %d lacks here, but its version can't give them: upgrade it first", node.Name, f.own.Shard)
	} else if err != nil || reply.Summary == nil {
		return err
	}
	shares, err := ask(f.ctx, f.node, func(c *core.Core) bool { return summary.Shard == f.own.Shard && c.SharesHistory(&summary) })
	if f.hasLeader = f.hasLeader || reply.HasLeader; shares {
		f.donors = append(f.donors, donor{node, summary})
	}
	return err
}

func (f *filling) ask(node cluster.Node, q *fillQuery) (reply fillReply, summary shard.Summary, _ error) {
	q.Cluster, q.Shard, q.Moment = f.node.catalog.Map().ID, f.own.Shard, f.own.Moment()
	data, err := json.Marshal(q)
	if err == nil {
		data, err = f.node.postQuery(f.ctx, node.PeerAddr+fillPath, data, timeout.Stuck)
	}
	if err == nil {
		err = json.Unmarshal(data, &reply)
	}
	if err == nil && reply.Summary != nil {
		summary, err = shard.DecodeSummary(reply.Summary)
	}
	if err != nil {
		return reply, summary, fmt.Errorf("asking %s for events of shard %d: %w", node.Name, q.Shard, err)
	}
	return reply, summary, nil
}

// page returns consecutive events, from the earliest that any donor has.
func (f *filling) page(q *fillQuery) (best []*api.Event, _ error) {
	for _, d := range f.donors {
		reply, summary, err := f.ask(d.node, q)
		if err != nil {
			return nil, err
		} else if summary.Replica != d.summary.Replica {
			return nil, fmt.Errorf("%s no longer has its replica of shard %d", d.node.Name, q.Shard)
		}
		ended, err := f.node.mayHaveEnded(q, min(q.Moment, summary.Moment()))
		if err != nil {
			return nil, err
		} else if ended || len(reply.Events) == 0 {
			continue
		}
		page := make([]*api.Event, len(reply.Events))
		for i, data := range reply.Events {
			page[i] = new(api.Event)
			if err := page[i].UnmarshalVT(data); err != nil || page[i].Position != page[0].Position+uint64(i) || page[i].Position < q.First || page[i].Position > q.Last {
				return nil, fmt.Errorf("%s gave events that were not asked for", d.node.Name)
			}
		}
		if page[0].Position == q.First {
			return page, nil
		} else if best == nil || page[0].Position < best[0].Position {
			best = page
		}
	}
	return best, nil
}

// filler returns a store.Filler, which tells lacks of the events that no donor has.
func (f *filling) filler(lacks func(key, field string, first, last uint64) error) store.Filler {
	return func(key, field string, first, last uint64, give func(*api.Event) error) error {
		for q := (&fillQuery{Key: []byte(key), Field: []byte(field), First: first, Last: last}); q.First <= last; {
			page, err := f.page(q)
			if err != nil {
				return err
			} else if len(page) == 0 {
				return lacks(key, field, q.First, last)
			} else if page[0].Position > q.First {
				err = lacks(key, field, q.First, page[0].Position-1)
			}
			for i := 0; err == nil && i < len(page); i++ {
				err = give(page[i])
			}
			if q.First = page[len(page)-1].Position + 1; err != nil {
				return err
			}
		}
		return nil
	}
}

// fillHoles mends the replicas that no snapshot does, if the other copies have all that they lack.
func (n *Node) fillHoles(ctx context.Context) {
	for pause := fillPause; sleep.For(ctx, pause) == nil; {
		began := time.Now()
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
	} else if len(f.donors) == 0 {
		return errors.Join(errNoCopyHasIt, f.silent)
	}
	fill := f.filler(func(_, _ string, _, _ uint64) error { return errNoCopyHasIt })
	// To give up on the answer would leave the shard pinned.
	snapshot, err := ask(context.Background(), n, func(c *core.Core) state.Snapshot {
		if now, _ := c.RemainsOf(id); now == nil || now.Replica != f.own.Replica || now.Applied != f.own.Applied || c.Map().Generation(id) != now.Replica.Generation() {
			return nil
		}
		return n.store.ExportRemains(id, fill)
	})
	if snapshot == nil {
		return errors.Join(errors.New("the replica has changed meanwhile"), err)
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
