package store

import (
	"maps"
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
	fields "github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Scan visits the heads in what Export returned, for the records with keys after the given one.
// They come in the order of their bytes, so a scan can be resumed elsewhere.
func (s *Store) Scan(pinned state.Snapshot, after string, visit func(key, head []byte) error) error {
	p := pinned.(*snapshot)
	if p.err != nil {
		return p.err
	}
	return s.scan(p, after, headsOnly, func(key, head []byte, _ *row) error { return visit(key, head) })
}

// scan also gives visit what the segments have of each record, or nil.
func (s *Store) scan(p *snapshot, after string, events bool, visit func(key, head []byte, saved *row) error) error {
	buffered := map[string][]byte{}
	var w entry.Write
	for range walk(0, p.buffered, &w) {
		if len(w.Key) > 0 {
			if older, seen := buffered[string(w.Key)]; seen {
				w.Head = fields.Under(w.Head, older)
			}
			buffered[string(w.Key)] = w.Head
		}
	}
	keys := slices.Sorted(maps.Keys(buffered))

	emit := func(key string, head []byte, saved *row) error {
		if len(head) == 0 || key <= after {
			return nil
		}
		return visit(codec.View(key), head, saved)
	}
	rest := span{point{p.slot, []byte(after)}, point{slot: p.slot + 1}}
	err := s.eachRow(p.heads(), rest, events, func(h *row) error {
		key, value := codec.ViewString(h.key), h.value
		for ; len(keys) > 0 && keys[0] <= key; keys = keys[1:] {
			if keys[0] == key {
				value = fields.Under(buffered[key], value)
			} else if err := emit(keys[0], buffered[keys[0]], nil); err != nil {
				return err
			}
		}
		return emit(key, value, h)
	})
	for ; err == nil && len(keys) > 0; keys = keys[1:] {
		err = emit(keys[0], buffered[keys[0]], nil)
	}
	return s.blame(err)
}
