package owner

import (
	"cmp"
	"maps"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/lock"
)

// A delivery of follow-ups goes in order. If each of its records were locked again while it waits for another,
// it would do one follow-up in each lock's life. So while it waits, it keeps younger writes from locking those records.

// reservation is a waiting delivery's claim on the records of its follow-ups.
type reservation struct {
	task *task
	// done is set when the delivery needs the records no more.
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

// reserve is for a delivery that has met a lock with the first of these follow-ups.
func (ls *locks) reserve(t *task, encoded [][]byte) {
	if t.answered() || slices.ContainsFunc(ls.reservations, func(r *reservation) bool { return r.task == t }) {
		return
	}
	r := &reservation{task: t, records: map[uint64]bool{}, keptOut: map[lock.Lock]*task{}}
	for _, followUp := range encoded {
		var queued api.Plain
		if !ls.owner.followUps.target.decode(followUp, &queued) {
			break
		}
		hash := api.HashOf(string(queued.Key))
		if r.records[hash] = true; ls.on(hash) != nil {
			r.seq = max(r.seq, ls.on(hash).Seq)
		}
	}
	ls.reservations = append(ls.reservations, r)
}

// isKeptOut reports whether a prepare for a free record must leave it to a delivery. The task then waits or is answered.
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
