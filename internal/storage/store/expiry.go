package store

import (
	"encoding/binary"

	"github.com/parcelwise/waybill/internal/model/entry"
	fields "github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Due implements state.Reader.
func (s *Store) Due(shard uint32, after state.Deadline, now uint64, limit int) (due []state.Deadline, err error) {
	r, err := s.read(shard)
	if err != nil {
		return nil, err
	}
	defer r.finish(&err)
	start, end := append(deadlineKey(r.slot, after.At, after.Key), 0), deadlineKey(r.slot, now+1, "")
	r.iter.SetBounds(listPrefix(nil, r.slot), end)
	for key := range span(r.iter, start, end) {
		if len(due) == limit {
			break
		}
		key = key[listPrefixSize+1:]
		due = append(due, state.Deadline{At: binary.BigEndian.Uint64(key), Key: string(key[8:])})
	}
	return due, nil
}

// A firstMove is the first write in a batch that may have moved a record's deadline.
type firstMove struct {
	seen bool
	// told is set if the write says what the deadline was.
	told bool
	was  uint64
}

func (m *firstMove) note(w *entry.Write) {
	if !m.seen && (w.Erases() || fields.Marked(w.Head)) {
		*m = firstMove{true, w.Moved != 0, fields.MovedFrom(w.Moved, w.Head)}
	}
}

// relist moves a record's deadline to that of its latest head. Only for a write below format 5 does it read the disk.
func (b *batch) relist(key, latest []byte, move firstMove) {
	if !move.told {
		old, err := b.view.gatherHead(b.iter, b.slot, key)
		b.garbage.fail(classify(err))
		move.was = fields.ExpiresAt(old.value)
	}
	was, is := move.was, fields.ExpiresAt(latest)
	if was != is && was != 0 {
		b.deadlines.add(deadlineKey(b.slot, was, key), nil)
	}
	if was != is && is != 0 {
		b.deadlines.add(deadlineKey(b.slot, is, key), []byte{})
	}
}
