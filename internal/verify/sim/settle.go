package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// mendTime bounds how long the cluster may take to settle once the faults have stopped.
const mendTime = 45 * time.Second

// settle stops the faults, and demands that the cluster comes to rest, takes
// writes, and holds all that the ledger does on every replica.
func (w *world) settle() {
	w.logf("the faults stop")
	w.calm, w.shape.faultTime = true, 0
	for _, m := range w.machines {
		for _, other := range w.machines {
			w.network[m.id][other.id].cuts = 0
		}
		m.stalledUntil, m.workDelay, m.disk.fuse = 0, 0, -1
		m.start()
		m.refreshLayout()
	}
	for _, c := range w.clients {
		c.asleepUntil = 0
	}
	w.await(mendTime, w.unrest)
	for _, l := range w.ledgers {
		w.probe(w.keys[l.shard])
	}
	w.await(mendTime, w.undelivered)
	w.await(mendTime, w.unerased)
	if w.shape.feeds > 0 {
		w.probeFeed(pick(w.dice, feedKeys...))
	}
	w.await(mendTime, w.unrest)
	w.checkSubscribers()
	for _, m := range w.machines {
		if m.member {
			w.checkStore(m)
			w.checkLongLog(m)
			w.mendLongLog(m)
			w.checkLongLog(m)
			w.reachByStats(m.process.core.Stats())
		}
	}
}

// await runs until trouble finds none.
func (w *world) await(limit time.Duration, trouble func() error) {
	for deadline := w.now + limit; trouble() != nil; w.runFor(100 * time.Millisecond) {
		if w.now > deadline {
			w.logReadiness()
			w.violate(Liveness, "after %v, %v", limit, trouble())
		}
	}
}

func (w *world) logReadiness() {
	for _, m := range w.machines {
		if m.process != nil {
			w.logf("%v is ready but for: %v; its identity is %+v", m, m.process.core.Ready(), *m.process.directory.Identity)
		}
	}
}

// owner returns the machine that owns a shard in the latest term, or nil.
func (w *world) owner(shard uint32) *machine {
	var owner *machine
	var latest uint64
	for _, m := range w.machines {
		if m.process == nil {
			continue
		}
		if replica := m.process.core.Replica(shard); replica != nil && replica.Owns() && !m.disk.foreign[shard] {
			if _, term := replica.Leader(); term > latest {
				owner, latest = m, term
			}
		}
	}
	return owner
}

// unrest returns the first reason why the cluster is not at rest.
func (w *world) unrest() error {
	for _, m := range w.machines {
		if m.member && m.process == nil {
			return fmt.Errorf("%v is down", m)
		}
		// A sleeper still says what it did before, and needs a moment to hear what has changed.
		if m.member && m.process.pausedUntil != 0 && w.now < m.process.pausedUntil+time.Second {
			return fmt.Errorf("%v is paused, or has only just woken", m)
		}
	}
	for _, l := range w.ledgers {
		if err := w.shardUnrest(l); err != nil {
			return fmt.Errorf("shard %d %w", l.shard, err)
		}
	}
	for _, m := range w.machines {
		if m.member && m.process.core.Ready() != nil {
			return fmt.Errorf("%v is not ready: %w", m, m.process.core.Ready())
		}
	}
	for _, c := range w.clients {
		if len(c.open) > 0 {
			return fmt.Errorf("%v has no outcome", c.open[0])
		}
	}
	return nil
}

func (w *world) shardUnrest(l *ledger) error {
	owner, placement := w.owner(l.shard), w.layout().Placements[l.shard]
	if owner == nil {
		return errors.New("has no owner")
	}
	if owned := owner.process.core.Replica(l.shard).Describe(); !owned.Settled || owned.Revision != placement.Revision {
		return fmt.Errorf("is on %s, and not on %v", describe(l.group()), placement.Nodes)
	}
	if owner.id != placement.Nodes[0] {
		return fmt.Errorf("is owned by %v, and not by n%d", owner, placement.Nodes[0])
	}
	for _, m := range w.machines {
		if !m.member {
			continue
		}
		switch replica, placed := m.process.core.Replica(l.shard), slices.Contains(placement.Nodes, m.id); {
		case replica == nil && placed:
			return fmt.Errorf("has no replica on %v", m)
		case replica != nil && !placed:
			return fmt.Errorf("still has a replica on %v", m)
		case replica != nil && w.lags(l, replica.Summary().Applied.Index):
			return fmt.Errorf("lags on %v", m)
		}
	}
	return nil
}

// lags reports whether a replica lacks an entry. An idle shard logs the time, and its followers hear of that commit
// only with a later message. Among many shards, one is always in that state.
func (w *world) lags(l *ledger, applied uint64) bool {
	if applied >= l.last.index {
		return false
	}
	reader := entry.Read(l.last.data)
	return applied+1 < l.last.index || reader.Len() > 0 || w.now > l.last.applied+3*time.Second
}

// probe demands that a new client can take the time from some node, and write.
func (w *world) probe(key string) {
	deadline := w.now + 10*time.Second
	for {
		c, m := w.newClient(), w.anyMember()
		// A planned stop that began during a pause takes effect only after it, perhaps now.
		w.runUntil(func() bool { return m.process != nil || w.now > deadline })
		if m.process == nil {
			w.violate(Liveness, "%v stays down", m)
		}
		c.offset = int64(m.process.clusterTime()) - w.now.Microseconds()
		wr := c.draft(key)
		c.issue(wr)
		w.runUntil(func() bool { return len(c.open) == 0 || w.now > deadline })
		if wr.recorded != nil {
			return
		}
		if w.now > deadline {
			w.violate(Liveness, "a new client cannot write to %s", key)
		}
	}
}

// checkStore compares a node's store with the ledgers.
func (w *world) checkStore(m *machine) {
	if real := m.process.store; real != nil {
		real.checkAtRest()
	}
	w.checkRefusedKept(m)
	if w.shape.feeds > 0 {
		w.checkFeedsKept(m)
	}
	store := m.disk.store
	for _, key := range w.keys {
		l := w.ledgerOf(key)
		model := l.record(key)
		if m.process.core.Replica(l.shard) == nil {
			continue
		}
		for _, life := range model.lives(0) {
			for _, change := range life.events {
				if !change.write.followsUp {
					w.checkKept(m, l, change.write)
				}
			}
		}
		if len(model.events) == 0 {
			w.checkErased(m, l, key)
			continue
		}
		head, err := store.Head(l.shard, key)
		must(err)
		if got, want := record.Read(head), model.after(len(model.events)); !got.EqualVT(want) {
			w.violate(NothingLost, "%v holds %s as %v, and it should be %v", m, key, got, want)
		}
		events, err := store.Events(l.shard, key, historyField, 1, uint64(len(model.events)))
		if err != nil || slices.ContainsFunc(events, func(e *api.Event) bool { return !e.EqualVT(model.event(e.Position)) }) {
			w.violate(NothingLost, "%v holds another history of %s", m, key)
		}
	}
}

func (w *world) checkKept(m *machine, l *ledger, wr *write) {
	id := idOf(wr.request)
	found, err := m.disk.store.Find(l.shard, state.Query{Client: id.client, Seq: id.seq, Since: id.seq})
	must(err)
	if found.Record == nil && id.seq >= l.last.times.KeptFrom {
		w.violate(NothingLost, "%v has dropped the completion record of %v early", m, wr)
	}
}
