package owner

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Package followup has the rules. An owner is a source (followup_source.go) and
// a target (followup_target.go), and keeps a list of the refused (followup_refused.go).
// That also has what a forced recovery has cost (followup_reconcile.go).

// slotsAtOnce bounds the slots that one job reads, and that one tick sweeps.
const slotsAtOnce = 256

// followUps is what an owner knows of its shard's private records, pending entries included.
type followUps struct {
	// queue is nil until the slots have been read. Meanwhile the tasks that need any of this wait.
	queue   *followup.Queue
	waiting []*task
	sweepAt time.Duration

	// marks has those that have been read or written, by source. If allMarks is set, there are no others.
	marks    map[uint32]followup.Mark
	allMarks bool

	cleared, refused uint64

	// reconciling has the tasks that wait for targets to agree. Nothing is sent again until the entry numbered listedBy is applied.
	reconciling []*task
	listedBy    uint64
}

// FollowUps describes the shard's. It knows of none for a moment, while a new owner reads them.
func (o *Owner) FollowUps() (counts cluster.FollowUps) {
	f := o.followUps
	if f == nil || f.queue == nil {
		return counts
	}
	if oldest, now := f.queue.Oldest(), o.env.Now.Cluster; oldest != 0 && oldest < now {
		counts.Lag = (time.Duration(now-oldest) * time.Microsecond).Seconds()
	}
	counts.Queued, counts.Refused = f.queue.Len(), f.state().Listed()
	return counts
}

func (f *followUps) state() followup.State {
	return followup.State{Last: f.queue.Last(), Slots: f.queue.Slots(), Cleared: f.cleared, Refused: f.refused}
}

// awaitFollowUps reports whether the private records are known. If not, t is decided again when they are.
func (o *Owner) awaitFollowUps(t *task) (known bool) {
	if o.followUps == nil {
		// Had the shard any, the owner would have begun by reading them.
		o.followUps = &followUps{allMarks: true}
		o.startFollowUps(followup.State{}, nil)
	}
	if f := o.followUps; f.queue == nil {
		f.waiting = append(f.waiting, t)
		return false
	}
	return true
}

// loadFollowUps reads the state and then the slots. Nothing changes them meanwhile.
func (o *Owner) loadFollowUps() {
	o.followUps = &followUps{}
	var kept followup.State
	o.load(func(store state.Reader) (err error) {
		kept, err = readPrivate(store, o.shard, followup.StateKey(), followup.ReadState)
		return err
	}, func() { o.loadSlots(kept, nil) })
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
			item := followup.Item{Number: slot.Number, Term: slot.Term, Slot: index, Size: uint32(len(slot.Data))}
			found = append(found, followup.Found{Item: item, Target: slot.Target})
		}
		return nil
	}, func() { o.loadSlots(kept, found) })
}

func (o *Owner) startFollowUps(kept followup.State, found []followup.Found) {
	f := o.followUps
	f.queue = followup.NewQueue(o.env.Limits, &o.env.queueMemory, (*source)(o), kept, found, f.allMarks)
	f.marks, f.cleared, f.refused = map[uint32]followup.Mark{}, kept.Cleared, kept.Refused
	f.sweepAt = o.env.Now.Mono + sweepSlotsPeriod
	o.sendFollowUps()
	for _, t := range f.waiting {
		o.decide(t)
	}
	f.waiting = nil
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
