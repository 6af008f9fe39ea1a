package followup

import (
	"cmp"
	"slices"
)

// spent is a slot that holds an acknowledged follow-up. Slots are given up last first, so only
// the last that an answer has freed needs its target's receipt logged with it.
type spent struct {
	slot, target uint32
	needsReceipt bool
}

func (q *Queue) takeSlot() (slot uint32) {
	switch {
	case len(q.spent) > 0:
		slot = q.takeSpent()
	case len(q.blank) > 0:
		slot, q.blank = pop(q.blank)
	default:
		slot = q.slots
		q.slots++
	}
	return slot
}

func (q *Queue) takeSpent() uint32 {
	var last spent
	if last, q.spent = pop(q.spent); last.needsReceipt {
		q.host.LogReceipt(last.target, q.Receipt(last.target))
	}
	return last.slot
}

// Sweep returns up to most spent slots. The caller must log them as blank, and the state, in the same entry.
func (q *Queue) Sweep(most int) []uint32 {
	swept := make([]uint32, min(most, len(q.spent)))
	for i := range swept {
		swept[i] = q.takeSpent()
	}
	q.release(swept)
	return swept
}

func (q *Queue) release(slots []uint32) {
	q.blank = append(q.blank, slots...)
	slices.SortFunc(q.blank, func(a, b uint32) int { return cmp.Compare(b, a) })
	for len(q.blank) > 0 && q.blank[0] == q.slots-1 {
		q.blank, q.slots = q.blank[1:], q.slots-1
	}
}

// Spent counts the slots that Sweep has yet to return.
func (q *Queue) Spent() int { return len(q.spent) }

func pop[T any](list []T) (last T, rest []T) { return list[len(list)-1], list[:len(list)-1] }
