package owner

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/lock"
)

// A delivery of follow-ups goes in order, and so do one client's writes. If each of their records were locked again while they wait
// for another, one would go in each lock's life. So while they wait, they keep younger writes from locking those records.

// reservation is the claim of a task that waits for a lock, on its own record and on the records of all that is behind it.
type reservation struct {
	task *task
	// done is set when a delivery needs the records no more.
	done    bool
	records map[uint64]bool
	// seq is that of the youngest write that had a lock on any of them. Only later writes are kept out, so none of those is waited for,
	// and there can be no deadlock.
	seq uint64
	// keptOut has their prepares.
	keptOut map[lock.Lock]*task
}

func (r *reservation) isOver() bool { return r.done || r.task.answered() }

func (ls *locks) unreserve(t *task) {
	for _, r := range ls.reservations {
		r.done = r.done || r.task == t
	}
}

// reserve is for a task that has met a lock. It takes the hashes of the keys.
func (ls *locks) reserve(t *task, hashes iter.Seq[uint64]) {
	if t.answered() || slices.ContainsFunc(ls.reservations, func(r *reservation) bool { return r.task == t }) {
		return
	}
	r := &reservation{task: t, records: map[uint64]bool{}, keptOut: map[lock.Lock]*task{}}
	for hash := range hashes {
		if r.records[hash] = true; ls.on(hash) != nil {
			r.seq = max(r.seq, ls.on(hash).Seq)
		}
	}
	ls.reservations = append(ls.reservations, r)
}

// reserveForDelivery is for one that has met a lock with the first of these follow-ups.
func (tg *target) reserveForDelivery(t *task, encoded [][]byte) {
	tg.owner.parts.locks.reserve(t, func(yield func(uint64) bool) {
		var queued api.Plain
		for i := 0; i < len(encoded) && tg.decode(encoded[i], &queued) && yield(api.HashOf(codec.ViewString(queued.Key))); {
			i++
		}
	})
}

// reserveForClient is for a write that has met a lock, if later writes of its client are held for it.
func (o *Owner) reserveForClient(t *task) {
	if t.answered() || len(o.held[t.call.Brief().ClientID]) == 0 {
		return
	}
	o.parts.locks.reserve(t, func(yield func(uint64) bool) {
		for _, write := range slices.Concat([]*task{t}, o.held[t.call.Brief().ClientID]) {
			if !write.answered() && !yield(write.call.Brief().KeyID.Hash) {
				return
			}
		}
	})
}

// isKeptOut reports whether a prepare for a free record must leave it to a reservation. The task then waits or is answered.
func (ls *locks) isKeptOut(t *task, wanted lock.Lock) bool {
	for _, r := range ls.reservations {
		if r.isOver() || wanted.Seq <= r.seq || !r.records[wanted.KeyHash] {
			continue
		}
		if earlier := r.keptOut[wanted]; earlier != nil {
			ls.owner.answer(earlier, renewedAnswer(1))
		}
		if ls.owner.setAside(t, len(r.keptOut)) {
			r.keptOut[wanted] = t
		}
		return true
	}
	return false
}

// liftReservations takes up the prepares that need keep out no longer, oldest first.
func (ls *locks) liftReservations() {
	for {
		i := slices.IndexFunc(ls.reservations, (*reservation).isOver)
		if i < 0 {
			return
		}
		keptOut := ls.reservations[i].keptOut
		ls.reservations = slices.Delete(ls.reservations, i, i+1)
		for _, wanted := range slices.SortedFunc(maps.Keys(keptOut), func(a, b lock.Lock) int {
			return cmp.Or(a.Compare(b.Write), cmp.Compare(a.Attempt, b.Attempt), cmp.Compare(a.Term, b.Term), cmp.Compare(a.KeyHash, b.KeyHash))
		}) {
			ls.owner.resume(keptOut[wanted])
		}
	}
}
