package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/store"
)

// A position means the same event in two copies, unless its history has ended between their moments, and another has taken its name.
// So what another copy has for a hole is shown to be the same, or is shown to be something else, or is in doubt.
// A node takes only the first kind by itself, and a recovery gives up only the second by itself.

type kinship uint8

const (
	otherHistory kinship = iota
	inDoubt
	sameHistory
)

// historyFacts are what one copy knows of a history.
type historyFacts struct {
	History record.History
	// Ended is set if the copy has a note of its end (once.EndOf) from after some moment, and NotesGone if it may have dropped one.
	Ended, NotesGone bool
}

func (n *Node) factsOf(q *fillQuery, since uint64) (facts historyFacts, err error) {
	if facts.History, err = n.store.RemainingHistory(q.Shard, string(q.Key), string(q.Field)); err != nil {
		return facts, err
	}
	end := once.EndOf(q.Key, string(q.Field))
	facts.Ended, facts.NotesGone, err = n.store.HasRecorded(q.Shard, string(end[:]), since)
	return facts, err
}

// kinshipOf takes the facts of two copies of one log, the earlier first.
func kinshipOf(earlier, later historyFacts) kinship {
	was, is := earlier.History, later.History
	switch {
	case earlier.Ended || later.Ended:
		return otherHistory
	case !earlier.NotesGone && !later.NotesGone:
		return sameHistory
	case is.Length < was.Length || is.First < was.First || was.Incarnation != 0 && was.Incarnation != is.Incarnation:
		return otherHistory
	case was.Incarnation != 0:
		return sameHistory
	}
	return inDoubt
}

// A filling gets events for this node's replica from the other copies.
type filling struct {
	node   *Node
	ctx    context.Context
	own    *shard.Summary
	met    []cluster.NodeID
	donors []donor
	// hasLeader is set if any of them knows of one, and silent has the errors of the nodes that have not answered.
	hasLeader bool
	silent    error
}

type donor struct {
	node    cluster.Node
	summary shard.Summary
	// sharesLog is set if all that both it and this node's replica have applied is known to be the same, and it has lost no more than events.
	sharesLog bool
}

// newFilling asks the shard's other members what they hold.
func (n *Node) newFilling(ctx context.Context, id uint32) (*filling, error) {
	own, _, err := n.remainsOf(ctx, id)
	if own == nil {
		return nil, errors.Join(fmt.Errorf("this node has no replica of shard %d", id), err)
	}
	f := &filling{node: n, ctx: ctx, own: own, met: []cluster.NodeID{own.Replica.Node()}}
	f.meetThose(func(node cluster.Node) bool { return slices.Contains(own.Group.Nodes(), node.ID) })
	return f, nil
}

// meetAll asks the remaining nodes. A former member keeps its copy until an owner tells it that it was removed, even while the map calls it gone.
func (f *filling) meetAll() { f.meetThose(func(cluster.Node) bool { return true }) }

func (f *filling) meetThose(choose func(cluster.Node) bool) {
	nodes := slices.DeleteFunc(slices.Clone(f.node.catalog.Map().Nodes), func(node cluster.Node) bool {
		return !choose(node) || slices.Contains(f.met, node.ID)
	})
	type meeting struct {
		donor     *donor
		hasLeader bool
		err       error
	}
	meetings := make([]meeting, len(nodes))
	var group errgroup.Group
	group.SetLimit(queriesAtOnce)
	for i, node := range nodes {
		group.Go(func() error {
			m := &meetings[i]
			m.donor, m.hasLeader, m.err = f.meet(node)
			return nil
		})
	}
	_ = group.Wait() // The errors are in the meetings.
	for i, m := range meetings {
		f.met, f.hasLeader, f.silent = append(f.met, nodes[i].ID), f.hasLeader || m.hasLeader, errors.Join(f.silent, m.err)
		if m.donor != nil {
			f.donors = append(f.donors, *m.donor)
		}
	}
}

func (f *filling) meet(node cluster.Node) (_ *donor, hasLeader bool, _ error) {
	reply, summary, err := f.ask(node, fillQuery{})
	if errors.Is(err, errUnknownQuery) {
		return nil, false, fmt.Errorf("%s may have events that shard %d lacks here, but its version can't give them: upgrade it first", node.Name, f.own.Shard)
	} else if err != nil || reply.Summary == nil || summary.Shard != f.own.Shard {
		return nil, false, err
	}
	shares, err := ask(f.ctx, f.node, func(c *core.Core) bool { return c.SharesHistory(&summary) })
	return &donor{node, summary, shares && !reply.Unsure}, reply.HasLeader, err
}

func (f *filling) ask(node cluster.Node, q fillQuery) (reply fillReply, summary shard.Summary, _ error) {
	q.Cluster, q.Shard, q.Moment = f.node.catalog.Map().ID, f.own.Shard, f.own.Moment()
	err := f.node.postJSON(f.ctx, node.PeerAddr+fillPath, q, &reply, timeout.Stuck)
	if err == nil && reply.Summary != nil {
		summary, err = shard.DecodeSummary(reply.Summary)
	}
	if err != nil {
		return reply, summary, fmt.Errorf("asking %s for events of shard %d: %w", node.Name, q.Shard, err)
	}
	return reply, summary, nil
}

// pageOf returns consecutive events, from the earliest that a donor has. All its pages are of one state.
func (f *filling) pageOf(d donor, q fillQuery) (page []*api.Event, _ historyFacts, _ error) {
	reply, summary, err := f.ask(d.node, q)
	if err != nil {
		return nil, reply.historyFacts, err
	} else if summary.Replica != d.summary.Replica || summary.Applied != d.summary.Applied {
		return nil, reply.historyFacts, fmt.Errorf("shard %d on %s: %w", f.own.Shard, d.node.Name, errChanged)
	}
	page = make([]*api.Event, len(reply.Events))
	for i, data := range reply.Events {
		page[i] = new(api.Event)
		if err := page[i].UnmarshalVT(data); err != nil || page[i].Position != page[0].Position+uint64(i) || page[i].Position < q.First || page[i].Position > q.Last {
			return nil, reply.historyFacts, fmt.Errorf("%s gave events that were not asked for", d.node.Name)
		}
	}
	return page, reply.historyFacts, nil
}

// judge says what a donor's events for a hole are.
func (f *filling) judge(d donor, hole fillQuery, theirs historyFacts) (kinship, error) {
	ours, err := f.node.factsOf(&hole, min(f.own.Moment(), d.summary.Moment()))
	if err != nil {
		return otherHistory, err
	} else if !d.sharesLog {
		return inDoubt, nil
	}
	earlier, later := theirs, ours
	if f.own.Applied.Index < d.summary.Applied.Index {
		earlier, later = ours, theirs
	}
	if k := kinshipOf(earlier, later); k != inDoubt {
		return k, nil
	}
	// An event that both have shows that all before it are the same. It shows nothing of those after it, as an import may have brought it back.
	before, after := hole, hole
	before.First, before.Last = later.History.First, hole.First-1
	after.First, after.Last = hole.Last+1, earlier.History.Length
	if k, err := f.compare(d, after); k != inDoubt || err != nil {
		return k, err
	}
	k, err := f.compare(d, before)
	return min(k, inDoubt), err
}

// compare judges by the first of some positions at which both copies have an event.
func (f *filling) compare(d donor, q fillQuery) (kinship, error) {
	for q.First <= q.Last {
		ours, err := f.node.store.RemainingEvents(q.Shard, string(q.Key), string(q.Field), q.First, q.Last)
		if err != nil || len(ours) == 0 {
			return inDoubt, err
		}
		q.First = ours[0].Position
		theirs, _, err := f.pageOf(d, q)
		if err != nil || len(theirs) == 0 {
			return inDoubt, err
		}
		if a, b := ours[0], theirs[0]; a.Position != b.Position {
			q.First = b.Position
		} else if a.Client == b.Client && a.Seq == b.Seq && a.Event == b.Event {
			return sameHistory, nil
		} else {
			return otherHistory, nil
		}
	}
	return inDoubt, nil
}

// page returns consecutive events of one kinship, from the earliest that any donor has.
func (f *filling) page(q fillQuery, wanted kinship) (best []*api.Event, _ error) {
	for _, d := range f.donors {
		page, facts, err := f.pageOf(d, q)
		if err != nil {
			return nil, err
		} else if len(page) == 0 {
			continue
		}
		switch k, err := f.judge(d, q, facts); {
		case err != nil:
			return nil, err
		case k != wanted:
		case page[0].Position == q.First:
			return page, nil
		case best == nil || page[0].Position < best[0].Position:
			best = page
		}
	}
	return best, nil
}

// filler gives the donors' events of one kinship, and leaves the other positions to rest.
func (f *filling) filler(wanted kinship, rest store.Filler) store.Filler {
	return func(key, field string, first, last uint64, give func(*api.Event) error) error {
		for q := (fillQuery{Shard: f.own.Shard, Key: []byte(key), Field: []byte(field), First: first, Last: last}); q.First <= last; {
			page, err := f.page(q, wanted)
			if err != nil {
				return err
			} else if len(page) == 0 {
				return rest(key, field, q.First, last, give)
			} else if page[0].Position > q.First {
				err = rest(key, field, q.First, page[0].Position-1, give)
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
