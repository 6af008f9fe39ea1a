package store

import (
	"bytes"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// maxPackNumber leaves room for all the packs that a store could go on to write.
const maxPackNumber = 1 << 62

// An inspector sees a snapshot's frames in turn. It passes only what can be decoded,
// is in order and has names that fit in keys, so that no sender can make a commit fail.
type inspector struct {
	part part
	// The packs of texts so far have numbers from firstPack, and below nextPack.
	firstPack, nextPack uint64
	// name is the last key, client or key of a list in the present part, and seq that client's last.
	name []byte
	seq  uint64
}

func (in *inspector) passes(f frame) bool {
	if slices.Index(parts, f.part) < slices.Index(parts, in.part) {
		return false
	}
	if f.part != in.part {
		in.part, in.name = f.part, nil
	}
	if f.part == partWrites {
		return wellFormed(f.items)
	}
	r, ok := codec.NewReader(f.items), true
	var last record
	for ok && r.More() {
		switch f.part {
		case partTexts:
			ok = in.passesTexts(r.Uint(), r.Bytes())
		case partHeads:
			var h head
			h.read(&r)
			ok = in.passesHead(&h)
		case partRecords:
			last.readNext(&r)
			ok = in.passesRecord(&last)
		case partCuts:
			ok = in.passesCuts(r.Bytes(), r.Bytes())
		default:
			ok = in.passesListed(r.Bytes(), r.Bytes())
		}
	}
	return ok && r.Err() == nil
}

func (in *inspector) passesTexts(number uint64, pack []byte) bool {
	if number < in.nextPack || number >= maxPackNumber || len(pack) == 0 {
		return false
	}
	if in.nextPack == 0 {
		in.firstPack = number
	}
	in.nextPack = number + 1
	return true
}

func (in *inspector) passesHead(h *head) bool {
	inOrder := compareNames(h.key, in.name) > 0
	in.name = h.key
	return inOrder && len(h.key) <= api.MaxKeySize && in.passesStretches(h.stretches)
}

func (in *inspector) passesRecord(r *record) bool {
	order := compareNames(r.client, in.name)
	inOrder := order > 0 || order == 0 && in.name != nil && r.seq > in.seq
	in.name, in.seq = r.client, r.seq
	return inOrder && len(r.client) > 0 && len(r.client) <= api.MaxClientSize
}

func (in *inspector) passesListed(key, value []byte) bool {
	// Every key has a position or a time in it.
	const minSize, maxSize = 1 + 8, 2 + api.MaxKeySize + 2 + api.MaxFieldSize + 8
	inOrder := bytes.Compare(key, in.name) > 0
	in.name = key
	return inOrder && minSize <= len(key) && len(key) <= maxSize && in.passesStretches(value)
}

func (in *inspector) passesCuts(key, value []byte) bool {
	inOrder := compareNames(key, in.name) > 0
	in.name = key
	cuts, err := parseCuts(value)
	return inOrder && len(key) <= api.MaxKeySize && err == nil &&
		!slices.ContainsFunc(cuts, func(c cut) bool { return len(c.field) > api.MaxFieldSize || c.pack > maxPackNumber })
}

func (in *inspector) passesStretches(data []byte) bool {
	r := codec.NewReader(data)
	for r.More() {
		if s := readStretch(&r); s.pack < in.firstPack || s.pack >= in.nextPack {
			return false
		}
	}
	return r.Err() == nil
}

func wellFormed(writes []byte) bool {
	var w entry.Write
	r := entry.ReadWrites(writes)
	for r.Next(&w) {
		if len(w.Client) > api.MaxClientSize || len(w.Key) > api.MaxKeySize {
			return false
		}
		for _, event := range w.Events {
			if len(event.Field) > api.MaxFieldSize {
				return false
			}
		}
	}
	return r.Err() == nil
}
