package store

import (
	"bytes"
	"cmp"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// An inspector sees a snapshot's frames in turn. It passes only what can be decoded,
// is in order and has names that fit in keys, so that no sender can make a commit fail.
type inspector struct {
	part part
	// name is the last key or client in the present part, and field that key's last.
	name, field []byte
	// number is the client's last seq, or the field's last position.
	number uint64
}

func (in *inspector) passes(f frame) bool {
	// The next frame may take this one's memory.
	defer func() { in.name, in.field = bytes.Clone(in.name), bytes.Clone(in.field) }()
	if f.part < max(in.part, partRecords) || f.part > partWrites {
		return false
	}
	if f.part != in.part {
		in.part, in.name = f.part, nil
	}
	if f.part == partWrites {
		return wellFormed(f.items)
	}
	if f.part == partRows {
		return readRows(f.items, in.passesHead, in.passesStretch)
	}
	r, ok := codec.NewReader(f.items), true
	for last := (record{}); ok && r.More(); {
		last.readNext(&r)
		ok = in.passesRecord(&last)
	}
	return ok && r.Err() == nil
}

func (in *inspector) passesHead(h *head) bool {
	inOrder := bytes.Compare(h.key, in.name) > 0
	in.name, in.field = h.key, nil
	return inOrder && len(h.key) <= api.MaxKeySize && len(h.value) > 0
}

func (in *inspector) passesStretch(s *stretch) bool {
	inOrder := in.name != nil && cmp.Or(compareNames(s.field, in.field), cmp.Compare(s.first, in.number)) > 0
	in.field, in.number = s.field, s.last()
	return inOrder && len(s.field) > 0 && len(s.field) <= api.MaxFieldSize && s.wellFormed()
}

func (in *inspector) passesRecord(r *record) bool {
	order := compareNames(r.client, in.name)
	inOrder := order > 0 || order == 0 && in.name != nil && r.seq > in.number
	in.name, in.number = r.client, r.seq
	return inOrder && len(r.client) > 0 && len(r.client) <= api.MaxClientSize
}

// readRows visits the items of a frame of partRows. It reports whether all were decoded, and taken.
func readRows(items []byte, takeHead func(*head) bool, takeStretch func(*stretch) bool) bool {
	var h head
	var s stretch
	r, ok := codec.NewReader(items), true
	for ok && r.More() {
		if h.key = r.Bytes(); len(h.key) > 0 {
			h.value = r.Bytes()
			ok = takeHead(&h)
		} else {
			s.read(&r)
			ok = takeStretch(&s)
		}
	}
	return ok && r.Err() == nil
}

func wellFormed(writes []byte) bool {
	var w entry.Write
	r := entry.ReadWrites(writes)
	for r.Next(&w) {
		if len(w.Client) > api.MaxClientSize || len(w.Key) > api.MaxKeySize {
			return false
		}
		for _, event := range w.Events {
			if len(event.Field) > api.MaxFieldSize || event.Position == entry.All {
				return false
			}
		}
	}
	return r.Err() == nil
}
