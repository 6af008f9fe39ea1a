package outbox

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
)

// record is one record of the log, in JSON.
type record struct {
	// Last is the highest number given out so far.
	Last counter `json:"last"`
	// Heard, unless it is 0, is the highest id that the outbox knows a shard to have recorded.
	Heard int64 `json:"heard,omitempty"`
	// Past, unless it is empty, is what the machine remembers of the writes that have ended.
	Past string `json:"past,omitempty"`
	// Cluster, unless it is empty, is the one that the writes are for, as the client names it.
	Cluster string `json:"cluster,omitempty"`
	Steps   []step `json:"steps"`
}

// counter is written as a string. Versions 1.0 and 1.1 wrote a number, and so refuse a file that has
// one of our records. They must, as they would give its writes ids without a claim.
type counter uint64

func (c counter) MarshalJSON() ([]byte, error) { return fmt.Appendf(nil, `"%d"`, c), nil }

func (c *counter) UnmarshalJSON(text []byte) error {
	return json.Unmarshal(bytes.Trim(text, `"`), (*uint64)(c))
}

// step changes a write. With neither an entry nor a state, the write is forgotten.
type step struct {
	Number uint64 `json:"number"`
	// Entry and State stay encoded, so that no caller shares memory with the queue. A step without an entry leaves that as it is.
	Entry   json.RawMessage `json:"entry,omitempty"`
	State   json.RawMessage `json:"state,omitempty"`
	Settled bool            `json:"settled,omitempty"`
	// Size is what a new write counts for against MaxBytes. Later steps leave it as it is.
	Size int `json:"size,omitempty"`
	// Room is what the values in its result may take. It too is left as it is, until the write is settled.
	Room int `json:"room,omitempty"`
}

func (s step) forgets() bool { return s.Entry == nil && s.State == nil }

func (s step) length() int { return len(s.Entry) + len(s.State) + stepOverhead }

// stepOverhead is about what a step takes in the log, beside its entry and its state.
const stepOverhead = 64

// queue holds the latest step of each write that is not forgotten.
type queue struct {
	last     uint64
	heard    int64
	past     string
	cluster  string
	byNumber map[uint64]step
	// The numbers, in order.
	unsettled, settled []uint64
	// bytes is the sum of the sizes, and stored about the length of a snapshot.
	bytes, stored int
	// valuesRoom is the sum of the rooms.
	valuesRoom int
	// largest is the length of the longest entry that it has had.
	largest int
}

func newQueue() queue { return queue{byNumber: map[uint64]step{}} }

func (q *queue) apply(r record) {
	q.last, q.heard, q.past = uint64(r.Last), cmp.Or(r.Heard, q.heard), cmp.Or(r.Past, q.past)
	q.cluster = cmp.Or(r.Cluster, q.cluster)
	for _, s := range r.Steps {
		old, known := q.byNumber[s.Number]
		if s.forgets() && !old.Settled {
			continue // Only a result can be forgotten.
		}
		if known {
			s.Size, s.Room = old.Size, old.Room
			q.bytes, q.stored, q.valuesRoom = q.bytes-old.Size, q.stored-old.length(), q.valuesRoom-old.Room
		}
		if s.Settled {
			s.Room = 0
		}
		moves := !known || s.forgets() || s.Settled != old.Settled
		if list, at := q.placeOf(old); known && moves {
			copy((*list)[1:], (*list)[:at]) // It is usually near the front of a long list.
			*list = (*list)[1:]
		}
		if s.forgets() {
			delete(q.byNumber, s.Number)
			continue
		}
		if s.Entry == nil {
			s.Entry = old.Entry
		}
		if list, at := q.placeOf(s); moves {
			*list = slices.Insert(*list, at, s.Number)
		}
		q.byNumber[s.Number], q.valuesRoom = s, q.valuesRoom+s.Room
		q.bytes, q.stored, q.largest = q.bytes+s.Size, q.stored+s.length(), max(q.largest, len(s.Entry))
	}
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
	return record{Last: counter(q.last), Heard: q.heard, Past: q.past, Cluster: q.cluster, Steps: q.stepsOf(slices.Concat(q.settled, q.unsettled))}
}

func (q *queue) stepsOf(numbers []uint64) []step {
	steps := make([]step, len(numbers))
	for i, number := range numbers {
		steps[i] = q.byNumber[number]
	}
	return steps
}
