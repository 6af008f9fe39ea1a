package store

import (
	"sync"

	"github.com/parcelwise/waybill/internal/base/codec"
	fields "github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// forRecord chooses the segments that may have a record.
func forRecord(key string) func(*view, slot) []*segment {
	return func(v *view, slot slot) []*segment { return v.mayHave(nil, point{slot, codec.View(key)}) }
}

// Head implements state.Reader.
func (s reader) Head(shard uint32, key string) (_ []byte, err error) {
	h := headSearches.Get().(*headSearch)
	defer h.end()
	r, err := s.readInto(h.backlogs[:0], shard, func(v *view, slot slot) []*segment {
		h.point, h.store, h.active = point{slot, codec.View(key)}, s.Store, s.active.Load()
		return v.mayHave(h.segments[:0], h.point)
	})
	if err != nil {
		return nil, err
	}
	defer r.finish(&err)
	return h.search(&r, s.packs, shard, key)
}

func (h *headSearch) search(r *reading, packs table.Reader, shard uint32, key string) ([]byte, error) {
	for i := 0; !h.whole && i < len(r.backlogs); i++ {
		if older := r.backlogs[i].head(key); older != nil {
			h.add(older)
		}
	}
	for i := 0; !h.whole && i < len(r.segments); i++ {
		if err := h.lookIn(r.segments[i], packs); err != nil {
			return nil, err
		}
	}
	if !h.whole && h.value != nil {
		return nil, damaged("shard %d has a patch for %q, and no head", shard, key)
	}
	return h.value, nil
}

// A headSearch takes a record's values from new to old, until they are whole.
type headSearch struct {
	point
	value []byte
	whole bool
	// active is the tape that gets the record's next write, or an earlier one.
	active *tape
	// These say where the search is.
	store *Store
	in    *segment
	place [1]table.Place
	// The rest is room that would otherwise be garbage. visit is lookInPack.
	backlogs [2]backlog
	segments [4]*segment
	visit    func(i int, last, pack []byte) error
}

// Nearly every write to an old store needs a search.
var headSearches = sync.Pool{New: func() any {
	h := new(headSearch)
	h.visit = h.lookInPack
	return h
}}

func (h *headSearch) end() {
	*h = headSearch{visit: h.visit}
	headSearches.Put(h)
}

func (h *headSearch) add(older []byte) {
	if h.value == nil {
		h.value = append([]byte(nil), older...)
	} else {
		h.value = fields.Under(h.value, older)
	}
	h.whole = !fields.IsPatch(h.value)
}

func (h *headSearch) lookIn(in *segment, packs table.Reader) error {
	if in.old != nil {
		old, err := in.old.Record(uint32(h.slot), h.key)
		if old != nil {
			h.add(old.Head)
		}
		return err
	}
	var key [64]byte
	place, ok, err := in.main.Find(h.hash(), headsKey(key[:0], h.point))
	if !ok {
		return err
	}
	h.in, h.place[0] = in, place
	return packs.Read(h.place[:], h.visit)
}

func (h *headSearch) lookInPack(_ int, last, pack []byte) error {
	if keySlot(last) != h.slot {
		return nil
	}
	return findHead(h.place[0].Dictionary, last, pack, h.key, func(found head) {
		if found.slot = h.slot; h.value == nil {
			h.active.notePointers(&found)
		}
		h.add(found.value)
		h.store.carriedLately.note(h.in, h.hash(), &found)
	})
}

// Lacks implements state.Store.
func (s *Store) Lacks(shard uint32, key string) bool {
	v := s.current()
	tenancy := v.shards[shard]
	return !tenancy.lost && s.failure.check() == nil && !v.mayHaveBelow(point{tenancy.slot, codec.View(key)}, topLevel, nil)
}
