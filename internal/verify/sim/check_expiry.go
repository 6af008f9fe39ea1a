package sim

import (
	"fmt"
	"slices"

	"github.com/parcelwise/waybill/api"
)

func expireOp(seconds uint32) *api.Op {
	return &api.Op{Op: &api.Op_Expire{Expire: &api.Expire{TtlSeconds: seconds}}}
}

func (m *model) expiresAt() uint64 {
	if len(m.events) == 0 {
		return 0
	}
	return m.events[len(m.events)-1].expiresAt
}

func (m *model) expired(now uint64) bool { return m.lapsed(len(m.events), now) }

// lapsed reports whether the record, as it was after count writes, is past its deadline.
func (m *model) lapsed(count int, now uint64) bool {
	return count > 0 && m.events[count-1].expiresAt != 0 && m.events[count-1].expiresAt <= now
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
	w.checkErasedOnTime(key, old.expiresAt(), e)
	l.written++
	old.ended = l.written
	l.records[key] = &model{began: l.written, earlier: old}
}

// unerased demands that the records with a deadline go, though nobody asks for them.
func (w *world) unerased() error {
	if w.deadlinesInDoubt() {
		return nil
	}
	for _, key := range w.keys {
		if w.ledgerOf(key).record(key).expiresAt() != 0 {
			return fmt.Errorf("%s has not been erased", key)
		}
	}
	for _, key := range feedKeys {
		if w.feed(key).latest().expiresAt != 0 {
			return fmt.Errorf("%s has not been erased", key)
		}
	}
	return nil
}

// deadlinesInDoubt reports whether a jump of cluster time, by most wall clocks, has left them so for longer than a run lasts.
func (w *world) deadlinesInDoubt() bool {
	return w.time.mostOff && slices.ContainsFunc(w.machines, func(m *machine) bool {
		return m.process != nil && m.process.core.Now().Unproven > uint64(mendTime.Microseconds())
	})
}

// mayWait reports whether writes to a key may have to wait for that.
func (w *world) mayWait(key string) bool {
	if isFeed(key) {
		return w.feed(key).latest().expiresAt != 0 && w.deadlinesInDoubt()
	}
	return w.ledgerOf(key).record(key).expiresAt() != 0 && w.deadlinesInDoubt()
}

// linesMayWait reports whether follow-ups for a shard may have to wait, as one for such a key holds up those behind it.
func (w *world) linesMayWait(target *ledger) bool {
	waits := func(key string) bool { return w.ledgerOf(key) == target && w.mayWait(key) }
	return slices.ContainsFunc(w.keys, waits) || w.shape.feeds > 0 && slices.ContainsFunc(feedKeys, waits)
}

func (w *world) checkErased(m *machine, l *ledger, key string) {
	head, err := m.disk.store.Head(l.shard, key)
	must(err)
	if _, err := m.disk.store.Events(l.shard, key, historyField, 1, 1); head != nil || err == nil {
		w.violate(OnTime, "%v holds %s, which should not exist", m, key)
	}
}
