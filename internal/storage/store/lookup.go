package store

import (
	"bytes"

	"github.com/parcelwise/waybill/internal/base/codec"
	fields "github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// readRecord holds the segments that may have a record.
func (s *Store) readRecord(shard uint32, key string) (reading, error) {
	return s.read(shard, func(v *view, slot slot) []*segment { return v.mayHave(point{slot, codec.View(key)}) })
}

// Head implements state.Reader.
func (s reader) Head(shard uint32, key string) (value []byte, err error) {
	r, err := s.readRecord(shard, key)
	if err != nil {
		return nil, err
	}
	defer r.finish(&err)
	// add takes values from new to old, until they are whole.
	whole := false
	add := func(older []byte) {
		if value == nil {
			value = append([]byte(nil), older...)
		} else {
			value = fields.Under(value, older)
		}
		whole = !fields.IsPatch(value)
	}
	for i := 0; !whole && i < len(r.backlogs); i++ {
		if older := r.backlogs[i].head(key); older != nil {
			add(older)
		}
	}
	for i := 0; !whole && i < len(r.segments); i++ {
		if err := s.headIn(r.segments[i], point{r.slot, codec.View(key)}, add); err != nil {
			return nil, err
		}
	}
	if !whole && value != nil {
		return nil, damaged("shard %d has a patch for %q, and no head", shard, key)
	}
	return value, nil
}

// headIn calls take if a segment has a head of the record.
func (s reader) headIn(in *segment, record point, take func(value []byte)) error {
	if in.old != nil {
		old, err := in.old.Record(uint32(record.slot), record.key)
		if old != nil {
			take(old.Head)
		}
		return err
	}
	var key [64]byte
	place, ok, err := in.main.Find(record.hash(), headsKey(key[:0], record))
	if !ok {
		return err
	}
	return s.packs.Read([]table.Place{place}, func(_ int, last, pack []byte) error {
		var h head
		for r := codec.NewReader(pack); keySlot(last) == record.slot && r.More(); {
			if h.read(&r); bytes.Equal(h.key, record.key) {
				take(h.value)
				break
			}
		}
		return nil
	})
}

// Lacks implements state.Store.
func (s *Store) Lacks(shard uint32, key string) bool {
	v := s.current()
	tenancy := v.shards[shard]
	return !tenancy.lost && s.failure.check() == nil && !v.mayHaveBelow(point{tenancy.slot, codec.View(key)}, topLevel, nil)
}
