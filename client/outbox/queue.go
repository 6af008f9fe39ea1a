package outbox

import (
	"encoding/json"
	"slices"
)

// record is one record of the log, in JSON.
type record struct {
	// Last is the highest number given out so far.
	Last  uint64 `json:"last"`
	Steps []step `json:"steps"`
}

// step is a write's new state.
type step struct {
	Number uint64 `json:"number"`
	// Entry stays encoded, so that no caller shares memory with the queue. Without one, the write is forgotten.
	Entry   json.RawMessage `json:"entry,omitempty"`
	Settled bool            `json:"settled,omitempty"`
	// Size is what a new write counts for against MaxBytes. Later steps leave it as it is.
	Size int `json:"size,omitempty"`
}

// stepOverhead is about what a step takes in the log, beside its entry.
const stepOverhead = 64

// queue holds the latest step of each write that is not forgotten.
type queue struct {
	last     uint64
	byNumber map[uint64]step
	// The numbers, in order.
	unsettled, settled []uint64
	// bytes is the sum of the sizes, and stored about the length of a snapshot.
	bytes, stored int
	// largest is the length of the longest entry that it has had.
	largest int
}

func newQueue() queue { return queue{byNumber: map[uint64]step{}} }

func (q *queue) apply(r record) {
	q.last = r.Last
	for _, s := range r.Steps {
		old, known := q.byNumber[s.Number]
		if s.Entry == nil && !old.Settled {
			continue // Only a result can be forgotten.
		}
		if known {
			s.Size = old.Size
			q.remove(old)
		}
		if s.Entry != nil {
			q.insert(s)
		}
	}
}

func (q *queue) insert(s step) {
	list, at := q.placeOf(s)
	*list = slices.Insert(*list, at, s.Number)
	q.byNumber[s.Number] = s
	q.bytes += s.Size
	q.stored += len(s.Entry) + stepOverhead
	q.largest = max(q.largest, len(s.Entry))
}

func (q *queue) remove(s step) {
	list, at := q.placeOf(s)
	*list = slices.Delete(*list, at, at+1)
	delete(q.byNumber, s.Number)
	q.bytes -= s.Size
	q.stored -= len(s.Entry) + stepOverhead
}

func (q *queue) placeOf(s step) (list *[]uint64, at int) {
	list = &q.unsettled
	if s.Settled {
		list = &q.settled
	}
	at, _ = slices.BinarySearch(*list, s.Number)
	return list, at
}

// snapshot returns one record that stands for all so far.
func (q *queue) snapshot() record {
	return record{Last: q.last, Steps: q.stepsOf(slices.Concat(q.settled, q.unsettled))}
}

func (q *queue) stepsOf(numbers []uint64) []step {
	steps := make([]step, len(numbers))
	for i, number := range numbers {
		steps[i] = q.byNumber[number]
	}
	return steps
}
