package store

import (
	"bytes"
	"slices"

	"github.com/parcelwise/waybill/internal/model/entry"
	fields "github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Latest implements state.Reader. It goes from new to old, so the first head
// that it meets of a record is the present one, wherever it then has to stop.
func (s *Store) Latest(shard uint32, limit int) (_ []state.Head, err error) {
	r, err := s.readByCursors(shard, (*view).ofSlot)
	if err != nil {
		return nil, err
	}
	defer r.finish(&err)
	l := latest{left: limit, seen: make(map[string]int)}
	for _, b := range r.backlogs {
		l.addBacklog(b)
	}
	for _, segment := range r.segments {
		if l.left <= 0 {
			break
		}
		var c headCursor
		for ok := c.start(s, segment, slotSpan(r.slot)); ok && c.slot == r.slot && l.left > 0; ok = c.next() {
			l.add(c.key, c.value)
		}
		c.close()
		if err := c.err(); err != nil {
			return nil, err
		}
	}
	// The limit may have come between a patch and its head.
	return slices.DeleteFunc(l.heads, func(h state.Head) bool { return fields.IsPatch(h.Value) }), nil
}

// latest collects the first head that it is given of each record, under the patches that came before it.
type latest struct {
	heads []state.Head
	// seen has their places in heads.
	seen map[string]int
	// left is how many more bytes of keys and heads may be looked at.
	left int
}

func (l *latest) add(key, value []byte) {
	l.left -= len(key) + len(value)
	if i, seen := l.seen[string(key)]; seen {
		l.heads[i].Value = fields.Under(l.heads[i].Value, value)
		return
	}
	h := state.Head{Key: string(key), Value: bytes.Clone(value)}
	l.seen[h.Key], l.heads = len(l.heads), append(l.heads, h)
}

func (l *latest) addBacklog(b backlog) {
	var w entry.Write
	var places []place
	for i := len(b.entries) - 1; i >= 0 && l.left > 0; i-- {
		places = slices.AppendSeq(places[:0], b.blocks.walk(b.entries[i:i+1], &w))
		for _, at := range slices.Backward(places) {
			if readWrite(b.blocks.from(at), &w); len(w.Key) > 0 && l.left > 0 {
				l.add(w.Key, w.Head)
			}
		}
	}
}
