package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
)

func expireOp(seconds uint32) *api.Op {
	return &api.Op{Op: &api.Op_Expire{Expire: &api.Expire{TtlSeconds: seconds}}}
}

// A deadline is a reading of the shard's odometer, or 0. It gave a life, which began between two true times.
type deadline struct {
	due           uint64
	life          time.Duration
	sent, applied time.Duration
	// restored means that applied is only when a new generation took it over.
	restored bool
}

// setDeadline returns what an operation of a write leaves, and its result.
func setDeadline(op *api.Expire, wr *write, e *loggedEntry) (deadline, *api.Result) {
	if op.TtlSeconds == 0 {
		return deadline{}, &api.Result{Result: &api.Result_ExpiresAt{}}
	}
	life := uint64(op.TtlSeconds) * 1e6
	return deadline{due: e.times.Odometer() + life, life: micros(life), sent: wr.stamp.sent, applied: e.applied, restored: e.restored()},
		&api.Result{Result: &api.Result_ExpiresAt{ExpiresAt: e.times.Time + life}}
}

func (m *model) deadline() deadline { return m.deadlineAfter(len(m.events)) }

// deadlineAfter returns the record's as it was after count writes.
func (m *model) deadlineAfter(count int) deadline {
	if count == 0 {
		return deadline{}
	}
	return m.events[count-1].deadline
}

// lives returns the records that the key has had, oldest first, less those erased by a position.
func (m *model) lives(position int) (lives []*model) {
	for ; m != nil && (m.ended == 0 || m.ended > position); m = m.earlier {
		lives = append(lives, m)
	}
	slices.Reverse(lives)
	return lives
}

func (w *world) recordErasure(l *ledger, e *loggedEntry, key string) {
	w.logf("shard %d entry %d erases %s", l.shard, e.index, key)
	w.checkUnlocked(l, key, "an erasure")
	old := l.record(key)
	w.checkErasedOnTime(key, old.deadline(), e)
	l.noteChange(e, &api.Change{Key: key, Kind: api.Change_EXPIRY})
	l.written++
	old.ended = l.written
	l.records[key] = &model{began: l.written, earlier: old}
}

func (w *world) deadline(key string) deadline {
	if isFeed(key) {
		return w.feed(key).latest().deadline
	}
	return w.ledgerOf(key).record(key).deadline()
}

// unerased demands that the records with a deadline go, though nobody asks for them.
func (w *world) unerased() error {
	for _, key := range slices.Concat(w.keys, feedKeys) {
		if w.deadline(key).due != 0 {
			return fmt.Errorf("%s has not been erased", key)
		}
	}
	return nil
}

func (w *world) checkErasedOnTime(key string, d deadline, e *loggedEntry) {
	if d.due == 0 || d.due > e.times.Odometer() {
		w.violate(OnTime, "%s is erased at %d, and its deadline is %d", key, e.times.Odometer(), d.due)
	}
	if lived := w.now - d.sent; w.mostCounted(lived) < d.life {
		w.violate(OnTime, "%s is erased after %v of its %v", key, lived, d.life)
	}
	if lived := w.now - d.applied; !d.restored && w.mostCounted(lived)+time.Second < d.life {
		w.violate(OnTime, "%s is erased %v after its write applied, which gave it %v", key, lived, d.life)
	}
}

func (w *world) checkNotEnded(wr *write, d deadline, e *loggedEntry) {
	if d.due != 0 && d.due <= e.times.Odometer() {
		w.violate(OnTime, "%v is decided on a record that has expired", wr)
	}
}

// endedBefore reports whether a record had to be gone when a read arrived: by the log, or by the true length of the shard's spell.
func (w *world) endedBefore(a *attempt, d deadline) bool {
	return d.due != 0 && (d.due <= a.times.Odometer() || a.spellFrom != 0 && w.leastCounted(a.rests.leftOf(max(d.applied, a.spellFrom), a.arrived)) > d.life)
}

// asStored returns the response to a read with the deadline that a record has, if it shows that as it should: put off by what the shard has skipped, up to the last acknowledged write at least.
func (w *world) asStored(a *attempt, response *api.Response, d deadline) *api.Response {
	shown, skipped := response.GetRecord().GetExpiresAt(), w.ledgerOf(a.request.Key()).last.times.Skipped
	if shown == 0 {
		return response
	}
	stored := response.CloneVT()
	if stored.GetRecord().ExpiresAt = d.due; d.due == 0 || shown < d.due+a.skipShown || shown > d.due+skipped {
		stored.GetRecord().ExpiresAt = 1 // It fits no record.
	}
	return stored
}

func (w *world) checkErased(m *machine, l *ledger, key string) {
	head, err := m.disk.store.Head(l.shard, key)
	must(err)
	if _, err := m.disk.store.Events(l.shard, key, historyField, 1, 1); head != nil || err == nil {
		w.violate(OnTime, "%v holds %s, which should not exist", m, key)
	}
}
