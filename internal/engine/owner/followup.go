package owner

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Package followup has the rules. An owner has three parts for them: a source (followup_source.go),
// a target (followup_target.go), and a list of the refused (followup_refused.go).
// The list also has what a forced recovery has cost (followup_reconcile.go).

// slotsAtOnce bounds the slots that one job reads, that one tick sweeps, and the refused that one step clears.
const slotsAtOnce = 256

// followUps is what an owner knows of its shard's private records, pending entries included.
type followUps struct {
	source  source
	target  target
	refused refusedList
	// waiting has the tasks that need any of this, until it is known.
	waiting []*task
}

func newFollowUps(o *Owner) *followUps {
	f := &followUps{refused: refusedList{owner: o}}
	f.source = source{owner: o, refused: &f.refused}
	f.target = target{owner: o, refused: &f.refused}
	return f
}

// known reports whether the private records have been read. F may be nil.
func (f *followUps) known() bool { return f != nil && f.source.queue != nil }

// FollowUps describes the shard's. It knows of none for a moment, while a new owner reads them.
func (o *Owner) FollowUps() (counts cluster.FollowUps) {
	f := o.followUps
	if !f.known() {
		return counts
	}
	age := func(number uint64) float64 {
		if now := o.env.Now.Cluster; number != 0 && number < now {
			return (time.Duration(now-number) * time.Microsecond).Seconds()
		}
		return 0
	}
	counts.Queued, counts.Lag, counts.Refused = f.source.queue.Len(), age(f.source.queue.Oldest()), f.refused.len()
	if o.parts != nil {
		counts.Queued, counts.Lag = counts.Queued+o.parts.deferred.count, max(counts.Lag, age(o.parts.deferred.oldest()))
		counts.Locks = o.parts.locks.stuck()
	}
	return counts
}

func (f *followUps) state() followup.State {
	queue := f.source.queue
	return followup.State{
		Last: queue.Last(), Slots: queue.Slots(), Cleared: f.refused.cleared, Refused: f.refused.last, Spill: f.refused.spill, Orphaned: f.source.orphaned,
		OrphanedIn: f.source.orphanedIn, OrphansBelow: f.source.orphansBelow,
	}
}

// needFollowUps reports whether the private records are known.
func (o *Owner) needFollowUps() (known bool) {
	if o.followUps == nil {
		// Had the shard any, the owner would have begun by reading them.
		o.followUps = newFollowUps(o)
		o.followUps.target.allMarks = true
		o.startFollowUps(followup.State{}, nil)
	}
	return o.followUps.known()
}

// awaitFollowUps is needFollowUps for a task, which is otherwise taken up again when they are known.
func (o *Owner) awaitFollowUps(t *task) (known bool) {
	if !o.needFollowUps() {
		o.followUps.waiting = append(o.followUps.waiting, t)
		return false
	}
	return true
}

// loadFollowUps reads the state and then the slots. Nothing changes them meanwhile.
func (o *Owner) loadFollowUps() {
	var kept followup.State
	var coverage once.Coverage
	o.load(func(store state.Reader) (err error) {
		if coverage, err = readCoverage(store, o.shard); err != nil {
			return err
		}
		kept, err = readPrivate(store, o.shard, followup.StateKey(), followup.ReadState)
		return err
	}, func() {
		o.streams.coverage = coverage
		o.loadSlots(kept, nil)
	})
}

func (o *Owner) loadSlots(kept followup.State, found []followup.Found) {
	first := uint32(len(found))
	if first == kept.Slots {
		o.startFollowUps(kept, found)
		return
	}
	o.load(func(store state.Reader) error {
		for index := first; index < min(kept.Slots, first+slotsAtOnce); index++ {
			slot, err := readPrivate(store, o.shard, followup.SlotKey(index), followup.ReadSlot)
			if err != nil {
				return err
			}
			end, err := slot.End()
			if err != nil {
				return err
			}
			item := followup.Item{Number: slot.Number, Term: slot.Term, Slot: index, Size: uint32(len(slot.Data)), Pair: slot.Pair, Sender: followup.SenderOf(slot.Data)}
			found = append(found, followup.Found{Item: item, Target: slot.Target, End: end})
		}
		return nil
	}, func() { o.loadSlots(kept, found) })
}

func (o *Owner) startFollowUps(kept followup.State, found []followup.Found) {
	f := o.followUps
	f.target.marks = map[uint32]followup.Mark{}
	f.refused.cleared, f.refused.last, f.refused.spill = kept.Cleared, kept.Refused, kept.Spill
	f.source.queue = followup.NewQueue(o.env.Limits, &o.env.queueMemory, &f.source, kept, found, f.target.allMarks)
	f.source.sweepAt, f.source.orphaned = o.env.Now.Mono+sweepSlotsPeriod, kept.Orphaned
	f.source.orphanedIn, f.source.orphansBelow = kept.OrphanedIn, kept.OrphansBelow
	if o.parts != nil {
		o.parts.ends.start(found)
	}
	f.source.send()
	for _, t := range f.waiting {
		o.resume(t)
	}
	f.waiting = nil
}

// decidePrivate is decide for the requests that only nodes and operators make, which change private records.
func (o *Owner) decidePrivate(t *task) {
	delivery, refused := t.call.Request().GetDelivery(), t.call.Request().GetRefused()
	targets := refused.GetReconcile()
	switch {
	case delivery != nil && o.env.Superseded(delivery.Source, delivery.Term):
		// The recovered source may have listed its follow-ups by now, and an operator have made up for them.
		o.answer(t, api.Refusal(api.Cause_RESTORING, "the delivery is from before its shard was recovered"))
	case len(targets) > 0 && int(slices.Max(targets)) >= o.env.Shards, namesLock(delivery) && int(delivery.Source) >= o.env.Shards,
		int(delivery.GetAwaited().GetSource()) >= max(o.env.Shards, 1):
		o.answer(t, api.Refusal(api.Cause_MALFORMED, "the cluster has no such shard"))
	case !o.awaitFollowUps(t):
	case t.call.Request().GetImport() != nil:
		o.takeImport(t, t.call.Request().GetImport())
	case delivery.GetSought() != nil:
		o.followUps.target.seek(t, delivery)
	case delivery.GetPrepare() != nil:
		o.needParts().locks.takePrepare(t, delivery)
	case delivery.GetAsk() != nil:
		o.needParts().home.takeAsk(t, delivery)
	case delivery.GetAwaited() != nil && delivery.Awaited.Source != o.shard:
		o.followUps.target.takeAwaited(t, delivery.Awaited)
	case delivery.GetAwaited() != nil:
		o.followUps.source.takeAwaited(t, delivery.Awaited)
	case delivery != nil:
		if o.followUps.target.take(t, delivery); o.parts != nil {
			o.parts.locks.wake()
		}
	case len(targets) > 0:
		o.followUps.source.reconcile(t, targets)
	default:
		o.followUps.refused.clear(t, refused.ClearThrough)
	}
}

func readPrivate[T any](store state.Reader, shard uint32, key followup.Key, read func([]byte) (T, error)) (value T, _ error) {
	head, err := store.Head(shard, key.String())
	if err != nil {
		return value, err
	}
	return read(head)
}

// logPrivate puts a private record into the open entry. It takes head as the scratch space for the next.
func (o *Owner) logPrivate(key followup.Key, head []byte) {
	o.env.privateKey, o.env.privateHead = key, head[:0]
	o.add(&entry.Write{Key: o.env.privateKey[:], Head: head})
}

func (o *Owner) logBlank(key followup.Key) {
	o.logPrivate(key, append(o.env.privateHead, followup.Blank...))
}

func (o *Owner) logFollowUpState() {
	o.logPrivate(followup.StateKey(), o.followUps.state().Append(o.env.privateHead))
}
