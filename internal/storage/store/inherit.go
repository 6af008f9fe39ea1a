package store

import (
	"cmp"
	"sync"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// A checkpoint reads nothing, so a new head would carry only the pointers to its own events, and a history would take a
// read for each older head. But an owner has just read the record's last head, in order to decide the write. So the tape
// notes what that head carried, and the new head inherits it. The newest head then has all of a history's pointers.
//
// An inherited pointer is a copy of one that older segments still have, so to leave any out is always safe. To copy
// one is safe if no cut hides it. A note is taken only of a record's newest head, when no tape has a write to the record,
// and it goes to the tape that was active as the read began. So all later cuts are on that tape or after it.
// journal/history-reads.md has the numbers.

const (
	// mostInherited bounds what one head inherits, in plain bytes, as each write copies that again.
	mostInherited = 128
	// A tape's notes take at most half as much memory as its entries, and freeNotes.
	freeNotes = 256 << 10
)

// pointerNotes are one tape's. Reads that no write follows leave notes too, as the store can't tell them apart.
type pointerNotes struct {
	mu sync.Mutex
	// bySlot has keys, each followed by the stretches that its head carried.
	bySlot map[slot][]byte
	size   int64
}

func (t *tape) notePointers(h *head) {
	if len(h.stretches) == 0 || len(h.stretches) > mostInherited {
		return
	}
	n := &t.notes
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.size > t.size.Load()/2+freeNotes {
		return
	}
	if n.bySlot == nil {
		n.bySlot = map[slot][]byte{}
	}
	before := n.bySlot[h.slot]
	after := codec.AppendBytes(codec.AppendBytes(before, h.key), h.stretches)
	n.bySlot[h.slot], n.size = after, n.size+int64(cap(after)-cap(before))
}

// take removes a slot's notes.
func (n *pointerNotes) take(slot slot) []byte {
	n.mu.Lock()
	defer n.mu.Unlock()
	defer delete(n.bySlot, slot)
	return n.bySlot[slot]
}

// An inheritance gives a checkpoint the noted pointers of one record after another.
type inheritance struct {
	// byKey has the notes of the present slot.
	byKey map[string][]byte
	// rest has the present record's stretches that are still to come. The one before them is next, unless its count is 0.
	rest codec.Reader
	next stretch
}

func (h *inheritance) beginSlot(notes []byte) {
	if clear(h.byKey); h.byKey == nil {
		h.byKey = map[string][]byte{}
	}
	for r := codec.NewReader(notes); r.More(); {
		key := codec.ViewString(r.Bytes())
		h.byKey[key] = r.Bytes()
	}
}

// beginRecord is only for a record that the checkpoint has no cuts of.
func (h *inheritance) beginRecord(key []byte) {
	h.rest.Reset(h.byKey[string(key)])
	h.advance()
}

// advance passes over the old head's own cuts, which stay where they are.
func (h *inheritance) advance() {
	for h.next.count = 0; h.next.count == 0 && h.rest.More(); {
		h.rest.Bytes()
		h.next.read(&h.rest)
	}
}

// addBefore writes the pointers that come before a new event, or all if that is nil. It leaves out any that has the event's own position.
func (h *inheritance) addBefore(e *event, w *stretchWriter) {
	for ; h.next.count > 0; h.advance() {
		if e != nil {
			order := compareNames(h.next.field, e.field)
			if cmp.Or(order, cmp.Compare(h.next.first, e.position)) > 0 {
				return
			} else if order == 0 && h.next.last() >= e.position {
				continue
			}
		}
		w.addPointers(&h.next)
	}
}
