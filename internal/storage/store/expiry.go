package store

import (
	"bytes"
	"cmp"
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
// live, or loses events, does a batch read what came before.
type expiry struct {
	view *view
	disk *pebble.Iterator
	// deadlines are the present slot's. Litter is what purge.go will clear up.
	deadlines, litter edits
	garbage           *tableWriter
	// littered is the last slot whose lists have litter.
	littered    slot
	erasedHeads bool
}

// past says what a batch must remove from the disk of a record.
type past struct {
	erased bool
	// kept is set if only some of its early events go. It is the sum of its old heads, less those.
	kept *head
	// gone has the ranges of its lists that go, in order.
	gone []keyRange
}

type keyRange struct{ start, end []byte }

// lookBack gives visit the sum of a record's heads on the disk. An error fails the batch.
func (b *batch) lookBack(key []byte, visit func(*pebble.Iterator, *head) error) {
	x := &b.expiry
	iter, err := x.disk.Clone(pebble.CloneOptions{})
	if err == nil {
		var old head
		if old, err = x.view.gatherHead(iter, b.slot, key); err == nil {
			err = visit(iter, &old)
		}
		finish(iter, &err)
	}
	x.garbage.fail(err)
}

// notePast moves a record's deadline to that of its new head. If the record was
// erased on the way there, it notes where the old events are.
func (b *batch) notePast(key, latest []byte, erased bool) (before past) {
	x := &b.expiry
	b.lookBack(key, func(iter *pebble.Iterator, old *head) error {
		if was, is := fields.ExpiresAt(old.value), fields.ExpiresAt(latest); was != is {
			if was != 0 {
				x.deadlines.add(deadlineKey(b.slot, was, key), nil)
			}
			if is != 0 {
				x.deadlines.add(deadlineKey(b.slot, is, key), []byte{})
			}
		}
		if before.erased = erased && !old.empty(); !before.erased {
			return nil
		}
		if !x.erasedHeads {
			x.erasedHeads = true
			x.litter.add(erasedHeadsKey(b.epoch), []byte{})
		}
		b.litterLists()
		start, end := stretchBounds(b.slot, key)
		return cmp.Or(b.noteHoles(old.stretches), b.removeLate(iter, keyRange{start, end}, &before))
	})
	return before
}

// removeLate notes the holes that a range of lists will leave, if it has any.
func (b *batch) removeLate(iter *pebble.Iterator, r keyRange, before *past) (err error) {
	iter.SetBounds(r.start, r.end)
	if iter.First() {
		before.gone = append(before.gone, r)
		b.litterLists()
	}
	for ; iter.Valid() && err == nil; iter.Next() {
		err = b.noteHoles(iter.Value())
	}
	return cmp.Or(err, iter.Error())
}

func (b *batch) litterLists() {
	if x := &b.expiry; x.littered != b.slot {
		x.littered = b.slot
		x.litter.add(erasedKey(b.slot, b.epoch), []byte{})
	}
}

func (b *batch) noteHoles(stretches []byte) error {
	list, err := parseStretches(stretches)
	for _, s := range list {
		b.noteHole(s)
	}
	return err
}

func (b *batch) noteHole(s stretch) {
	b.expiry.litter.add(holeKey(b.slot, s), codec.AppendUint(nil, s.count))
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
