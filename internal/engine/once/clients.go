package once

import (
	"slices"
	"unsafe"

	"github.com/parcelwise/waybill/internal/base/prefetch"
)

const minClientSlots = 8

// clientTable maps clients to their latest records, by linear probing. A node
// has one for each shard that it owns, so none stays in the processor's cache.
// A look-up here waits for memory once, and in a Go map several times.
type clientTable struct {
	// slots are none or a power of two, and at most three quarters are used.
	slots []clientSlot
	count int
}

type clientSlot struct {
	client ClientKey
	Latest
}

func (s *clientSlot) empty() bool { return s.Entry == 0 }

// find returns the client's slot, or the empty one where it belongs.
func (t *clientTable) find(client ClientKey) *clientSlot {
	for i := client[0]; ; i++ {
		if s := &t.slots[i&uint64(len(t.slots)-1)]; s.empty() || s.client == client {
			return s
		}
	}
}

func (t *clientTable) prefetch(client ClientKey) {
	if t.count > 0 {
		// Most searches end in the first slot or the second.
		prefetch.From(&t.slots[client[0]&uint64(len(t.slots)-1)], 2*unsafe.Sizeof(clientSlot{}))
	}
}

func (t *clientTable) get(client ClientKey) (Latest, bool) {
	if t.count == 0 {
		return Latest{}, false
	}
	s := t.find(client)
	return s.Latest, !s.empty()
}

// claim returns a client's place, which is zero if it is new. The caller must fill it in.
func (t *clientTable) claim(client ClientKey) *Latest {
	if 4*t.count >= 3*len(t.slots) {
		t.resize(max(2*len(t.slots), minClientSlots))
	}
	s := t.find(client)
	if s.empty() {
		t.count++
	}
	s.client = client
	return &s.Latest
}

func (t *clientTable) resize(size int) {
	old := t.slots
	t.slots = make([]clientSlot, size)
	for _, s := range old {
		if !s.empty() {
			*t.find(s.client) = s
		}
	}
}

// deleteIf asks once about each client. It lifts every one out, and puts back
// those that stay. Since it starts after an empty slot, each lands where it was or earlier.
func (t *clientTable) deleteIf(unwanted func(Latest) bool) {
	start := slices.IndexFunc(t.slots, func(s clientSlot) bool { return s.empty() })
	for i := range t.slots {
		s := &t.slots[(start+i)&(len(t.slots)-1)]
		if s.empty() {
			continue
		}
		lifted := *s
		*s = clientSlot{}
		if unwanted(lifted.Latest) {
			t.count--
		} else {
			*t.find(lifted.client) = lifted
		}
	}
	if t.count == 0 {
		t.slots = nil
	} else if 16*t.count < len(t.slots) {
		t.resize(len(t.slots) / 4)
	}
}
