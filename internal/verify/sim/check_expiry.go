package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/clock"
)

func expireOp(seconds uint32) *api.Op {
	return &api.Op{Op: &api.Op_Expire{Expire: &api.Expire{TtlSeconds: seconds}}}
}

// A deadline was set at a shard's time, by a write that was first sent at a true time, or at 0 if that is not known.
type deadline struct {
	expiresAt, expirySet uint64
	expirySent           time.Duration
}

func (m *model) expiresAt() uint64 { return m.deadline().expiresAt }

func (m *model) deadline() deadline { return m.deadlineAfter(len(m.events)) }

// deadlineAfter returns the record's as it was after count writes.
func (m *model) deadlineAfter(count int) deadline {
	if count == 0 {
		return deadline{}
	}
	return m.events[count-1].deadline
}

// deadlineAt returns the latest of the key's that ends at a time, if any.
func (m *model) deadlineAt(at uint64) deadline {
	for ; m != nil; m = m.earlier {
		for _, event := range slices.Backward(m.events) {
			if event.expiresAt == at {
				return event.deadline
			}
		}
	}
	return deadline{expiresAt: at}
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
	old := l.record(key)
	w.checkErasedOnTime(key, old.deadline(), e)
	l.written++
	old.ended = l.written
	l.records[key] = &model{began: l.written, earlier: old}
}

// deadline returns a record's, or 0, and the shard's time when it was set.
func (w *world) deadline(key string) (at, set uint64) {
	if isFeed(key) {
		v := w.feed(key).latest()
		return v.expiresAt, v.expirySet
	}
	if m := w.ledgerOf(key).record(key); len(m.events) > 0 {
		return m.expiresAt(), m.events[len(m.events)-1].expirySet
	}
	return 0, 0
}

// unerased demands that the records with a deadline go, though nobody asks for them.
func (w *world) unerased() error {
	for _, key := range slices.Concat(w.keys, feedKeys) {
		if at, _ := w.deadline(key); at != 0 && !w.mayLinger(key) && !w.mayLiveOn(key) {
			return fmt.Errorf("%s has not been erased", key)
		}
	}
	return nil
}

// ownersTime returns what the owner of a key makes of the time, or nothing.
func (w *world) ownersTime(key string) clock.Now {
	if m := w.owner(w.ledgerOf(key).shard); m != nil {
		return m.process.core.Now()
	}
	return clock.Now{}
}

// endedByJump reports whether the life of a record or an id began before a jump that most wall clocks caused, and has ended only by that.
// It then waits, perhaps for longer than a run lasts. The owner's word must bear that out, but is never enough.
func (w *world) endedByJump(key string, began, end uint64) bool {
	now, t := w.ownersTime(key), &w.time
	_, fastest := w.clusterTimes()
	return t.doubted > mendTime && w.now < t.trialEnd() && began < t.resumed && end <= fastest && fastest < end+uint64(t.gap().Microseconds()) &&
		now.Unproven-now.Refuted > uint64(mendTime.Microseconds())
}

// mayLinger reports whether a record that nobody asks for may wait for that. No call may.
func (w *world) mayLinger(key string) bool {
	at, set := w.deadline(key)
	return w.endedByJump(key, set, at)
}

// mayLiveOn reports whether most wall clocks have taken back such a jump, and are far from a record's deadline, which only the jump has passed.
func (w *world) mayLiveOn(key string) bool {
	at, _ := w.deadline(key)
	now := w.ownersTime(key)
	far := func(m *machine) bool { return at > m.wall()+uint64(mendTime.Microseconds()) }
	return w.most(w.layout().Nodes, far) && at > now.Unrefuted(0, now.Cluster) && now.Refuted <= uint64(w.time.gap().Microseconds())
}

func (w *world) checkErased(m *machine, l *ledger, key string) {
	head, err := m.disk.store.Head(l.shard, key)
	must(err)
	if _, err := m.disk.store.Events(l.shard, key, historyField, 1, 1); head != nil || err == nil {
		w.violate(OnTime, "%v holds %s, which should not exist", m, key)
	}
}
