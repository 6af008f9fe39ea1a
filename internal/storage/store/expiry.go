package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parcelwise/waybill/internal/base/codec"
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

// expiry is a batch's part in retention. Only for a record that has a time to
// live does a batch read what came before.
type expiry struct {
	view *view
	disk *pebble.Iterator
	// deadlines are the present slot's. Litter is what purge.go will clear up.
	deadlines, litter edits
	garbage           *tableWriter
	// littered is the last slot in which a head was erased.
	littered slot
}

// past says what a batch must remove from the disk of an erased record.
type past struct{ erased, lateEvents bool }

// notePast moves a record's deadline to that of its new head. If the record was
// erased on the way there, it notes where the old events are.
func (b *batch) notePast(key, head []byte, erased bool) (before past) {
	x := &b.expiry
	iter, err := x.disk.Clone(pebble.CloneOptions{})
	if err != nil {
		x.garbage.fail(err)
		return before
	}
	defer func() {
		finish(iter, &err)
		x.garbage.fail(err)
	}()

	old, err := x.view.gatherHead(iter, b.slot, key)
	if err != nil {
		return before
	}
	before.erased = erased && !old.empty()
	if was, is := fields.ExpiresAt(old.value), fields.ExpiresAt(head); was != is {
		if was != 0 {
			x.deadlines.add(deadlineKey(b.slot, was, key), nil)
		}
		if is != 0 {
			x.deadlines.add(deadlineKey(b.slot, is, key), []byte{})
		}
	}
	if !before.erased {
		return before
	}
	if x.littered == 0 {
		x.litter.add(erasedHeadsKey(b.epoch), []byte{})
	}
	if x.littered != b.slot {
		x.littered = b.slot
		x.litter.add(erasedKey(b.slot, b.epoch), []byte{})
	}
	err = b.noteHoles(old.stretches)
	iter.SetBounds(stretchBounds(b.slot, key))
	for iter.First(); iter.Valid() && err == nil; iter.Next() {
		before.lateEvents, err = true, b.noteHoles(iter.Value())
	}
	return before
}

func (b *batch) noteHoles(stretches []byte) error {
	list, err := parseStretches(stretches)
	for _, s := range list {
		b.expiry.litter.add(holeKey(b.slot, s), codec.AppendUint(nil, s.count))
	}
	return err
}

// edits are keys that come out of order. One with a nil value is deleted.
type edits []edit

type edit struct{ key, value []byte }

func (e *edits) add(key, value []byte) { *e = append(*e, edit{key, value}) }

func (e *edits) flush(w *tableWriter) {
	slices.SortFunc(*e, func(a, b edit) int { return bytes.Compare(a.key, b.key) })
	for _, edit := range *e {
		if edit.value == nil {
			w.delete(edit.key)
		} else {
			w.set(edit.key, edit.value)
		}
	}
	*e = nil
}
