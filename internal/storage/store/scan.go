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
// Shorter keys come first, and every store has the same order, so a scan can be resumed elsewhere.
func (s *Store) Scan(pinned state.Snapshot, after string, visit func(key, head []byte) error) error {
	p := pinned.(*snapshot)
	if p.err != nil {
		return p.err
	}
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
	compare := func(a, b string) int { return compareNames(codec.View(a), codec.View(b)) }
	keys := slices.SortedFunc(maps.Keys(buffered), compare)

	emit := func(key string, head []byte) error {
		if len(head) == 0 || compare(key, after) <= 0 {
			return nil
		}
		return visit(codec.View(key), head)
	}
	err := eachHead(p.iter, p.view.heads, p.slot, p.slot, func(h *head) error {
		key, value := codec.ViewString(h.key), h.value
		for ; len(keys) > 0 && compare(keys[0], key) <= 0; keys = keys[1:] {
			if keys[0] == key {
				value = fields.Under(buffered[key], value)
			} else if err := emit(keys[0], buffered[keys[0]]); err != nil {
				return err
			}
		}
		return emit(key, value)
	})
	for ; err == nil && len(keys) > 0; keys = keys[1:] {
		err = emit(keys[0], buffered[keys[0]])
	}
	return classify(err)
}
