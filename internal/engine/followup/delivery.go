package followup

import (
	"github.com/parcelwise/waybill/internal/base/limit"
)

// Each target has at most one delivery on its way. Its line is ready once it has something
// committed, and goes on when that delivery is acknowledged, or is retried if it failed.

// backlogShare is the least part of a line that a delivery takes. So a backlog goes in a number of round trips that hardly grows with it.
const backlogShare = 32

func (q *Queue) sendable(l *line, i int) bool {
	return i < len(l.items) && l.items[i].Number <= q.committed
}

func (q *Queue) wake(l *line) {
	if !l.busy && (l.unreconciled || q.sendable(l, 0)) {
		l.busy, q.ready = true, append(q.ready, l)
	}
}

// idle ends what a line was busy with.
func (q *Queue) idle(l *line) {
	l.busy, l.failing = false, false
	if len(l.items) == 0 && !l.unreconciled {
		delete(q.lines, l.target)
	} else {
		q.wake(l)
	}
}

// Send makes a delivery for each target that has something waiting, and none on its way.
func (q *Queue) Send() {
	for _, l := range q.ready {
		if after, known := q.marks[l.target]; known || q.allMarks {
			l.asked = l.unreconciled
			q.host.Deliver(l.target, after, l.items[:q.deliverySize(l)])
		} else {
			q.host.LoadReceipt(l.target)
		}
	}
	clear(q.ready)
	q.ready = q.ready[:0]
}

func (q *Queue) deliverySize(l *line) (n int) {
	for weight := 0; q.sendable(l, n); n++ {
		// One is enough to find out whether a target is back.
		if n > 0 && (l.failing || weight >= l.weight/backlogShare && q.limits.Reached(limit.DeliveryBytes, weight)) {
			break
		}
		weight += l.items[n].weight()
	}
	return n
}

// Resume takes the receipt that an earlier owner has logged.
func (q *Queue) Resume(target uint32, receipt Receipt) {
	l := q.lines[target]
	for len(l.items) > 0 && l.items[0].Number <= receipt.Through {
		q.spent = append(q.spent, spent{slot: q.shift(l)})
	}
	q.marks[target] = receipt.Mark
	q.idle(l)
}

// Acknowledged ends a delivery with the target's mark, which may be beyond what was sent.
// It returns false, and does nothing, if the mark is foreign (reconcile.go).
func (q *Queue) Acknowledged(target uint32, mark Mark) bool {
	l, ours, n := q.lines[target], q.marks[target], 0
	for ; ours.Number < mark.Number && q.sendable(l, n); n++ {
		ours = ours.Next(l.items[n].Number, l.items[n].Term)
	}
	if ours != mark {
		return false
	}
	for i := range n {
		q.spent = append(q.spent, spent{slot: q.shift(l), target: target, needsReceipt: i == n-1})
	}
	if n > 0 {
		q.marks[target] = mark
	}
	l.unreconciled = l.unreconciled && !l.asked
	q.idle(l)
	return true
}

// Failed ends a delivery that came to nothing. The target may be away for long, so it is left no memory.
func (q *Queue) Failed(target uint32) {
	l := q.lines[target]
	if !l.failing {
		q.forgetAll(l)
	}
	l.failing, q.resting = true, append(q.resting, l)
}

// Retry lets the deliveries that failed be sent again.
func (q *Queue) Retry() { q.ready, q.resting = append(q.ready, q.resting...), nil }
