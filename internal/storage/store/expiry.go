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
	// These last for the whole batch. Keys come in order, so each stays in its tables and blocks from one record to the next.
	oldHeads, oldLists *pebble.Iterator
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
	// gone has the keys of its lists that go, in order. Each is deleted by itself: Pebble keeps all
	// of a table's deleted ranges in one block, however large, and every read of the table reads it.
	gone [][]byte
}

// lookBack gives visit the sum of a record's heads on the disk. An error fails the batch.
func (b *batch) lookBack(key []byte, visit func(*head) error) {
	x := &b.expiry
	old, err := x.view.gatherHead(x.oldHeads, b.slot, key)
	if err == nil {
		err = visit(&old)
	}
	x.garbage.fail(classify(err))
}

// notePast moves a record's deadline to that of its new head. If the record was
// erased on the way there, it notes where the old events are.
func (b *batch) notePast(key, latest []byte, erased bool) (before past) {
	x := &b.expiry
	b.lookBack(key, func(old *head) error {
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
		return cmp.Or(b.noteHoles(old.stretches), b.removeLate(start, end, &before))
	})
	return before
}

// removeLate notes the keys in a range of lists, and the holes that they will leave.
func (b *batch) removeLate(start, end []byte, before *past) (err error) {
	iter := b.expiry.oldLists
	iter.SetBounds(start, end)
	for iter.First(); iter.Valid() && err == nil; iter.Next() {
		before.gone = append(before.gone, slices.Clone(iter.Key()))
		b.litterLists()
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
