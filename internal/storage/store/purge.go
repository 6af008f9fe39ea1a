package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// An erased record's bytes stay in old tables, which on a quiet node nothing
// else would ever rewrite. So an erasure leaves litter that says where they are,
// and the purge goes round and round the litter, a step at a time.

const (
	// purgeRest is how many times longer than a step took the purge then rests.
	// The more there is to rewrite, the more erasures share each rewrite.
	purgeRest    = 20
	maxPurgeRest = time.Hour
	// slotsPerPurge bounds the lists that one step compacts.
	slotsPerPurge = 64
)

// purging belongs to the tidier.
type purging struct {
	from      []byte
	restUntil time.Time
}

// purge takes the next step, if there is litter and the rest is over.
func (s *Store) purge(ctx context.Context, v *survey) (more bool, err error) {
	began, p := time.Now(), &s.purging
	if began.Before(p.restUntil) {
		return false, nil
	}
	if s.slots.vacated.Load() {
		// A compaction drops a slot's lists only once they are deleted.
		return true, nil
	}
	iter, err := v.iter.Clone(pebble.CloneOptions{})
	if err != nil {
		return false, err
	}
	defer finish(iter, &err)
	// The cuts come before and the lists next, and both may be full of tombstones.
	iter.SetBounds([]byte{kindErasedHeads}, []byte{kindHole + 1})
	if !iter.SeekGE(p.from) {
		more, p.from = p.from != nil, nil
		return more, nil
	}
	start := slices.Clone(iter.Key())
	switch start[0] {
	case kindErasedHeads:
		p.from = []byte{kindErasedHeads + 1}
		if len(v.heads) > 0 {
			err = s.rewrite(ctx, v, v.heads)
		}
	case kindErased:
		first := keySlot(start)
		p.from = erasedKey(first+slotsPerPurge, 0)
		err = cmp.Or(
			s.db.Compact(ctx, cutPrefix(first), cutPrefix(first+slotsPerPurge), false),
			s.db.Compact(ctx, listPrefix(nil, first), listPrefix(nil, first+slotsPerPurge), false))
	default:
		p.from, err = s.purgeTexts(ctx, v, packEpoch(start))
	}
	if err != nil {
		return false, err
	}
	s.tidied.purges.Add(1)
	if more = s.simulation != nil; !more {
		rest := min(purgeRest*time.Since(began), maxPurgeRest)
		p.restUntil = time.Now().Add(rest)
		time.AfterFunc(rest, s.wakeTidier)
	}
	return more, s.deleteLitter(iter, start, p.from)
}

// purgeTexts rewrites the segment with an epoch's texts, and returns where the next segment's holes start.
func (s *Store) purgeTexts(ctx context.Context, v *survey, epoch uint64) (next []byte, err error) {
	i := slices.IndexFunc(v.texts, func(t *segment) bool { return t.first <= epoch && epoch <= t.last })
	if i >= 0 {
		epoch, err = v.texts[i].last, s.rewrite(ctx, v, v.texts[i:i+1])
	}
	return packPrefix(nil, kindHole, epoch+1, 0), err
}

// litterSlots has every table purged that some slots may be in. For a segment of texts, one hole of no events is enough.
func (s *Store) litterSlots(slots []slot) (litter edits) {
	if len(slots) == 0 {
		return nil
	}
	litter.add(erasedHeadsKey(s.epoch), []byte{})
	for _, slot := range slots {
		litter.add(erasedKey(slot, s.epoch), []byte{})
	}
	for _, segment := range s.view.texts {
		litter.add(holeKey(slots[0], stretch{epoch: segment.first}), codec.AppendUint(nil, 0))
	}
	return litter
}

// deleteLitter deletes the very keys that iter sees, since checkpoints may have added others among them.
func (s *Store) deleteLitter(iter *pebble.Iterator, start, end []byte) error {
	w := s.newTableWriter(kindHole)
	iter.SetBounds(start, end)
	for iter.First(); iter.Valid(); iter.Next() {
		w.delete(iter.Key())
	}
	w.fail(iter.Error())
	paths, err := closeTables(w)
	if err != nil {
		return err
	}
	return s.commitDeletions(paths)
}

// blankHoles returns a pack of texts with zeros for its erased events, or nil if
// it has no others. The others keep their offsets, and the zeros compress away.
// Holes must be at the pack's first hole or before, and is left after its last.
//
// Zeros read as the shortest of events, so blanking a hole again harms nothing.
func blankHoles(holes *pebble.Iterator, key, pack []byte) ([]byte, error) {
	blanked := false
	for ; holes.Valid(); holes.Next() {
		hole := holes.Key()
		if order := bytes.Compare(hole[1:len(key)], key[1:]); order > 0 {
			break
		} else if order < 0 {
			continue
		}
		if !blanked {
			pack, blanked = slices.Clone(pack), true
		}
		rest := pack[min(binary.BigEndian.Uint64(hole[len(key):]), uint64(len(pack))):]
		count, events := codec.NewReader(holes.Value()), codec.NewReader(rest)
		for range count.Uint() {
			_, _, _ = events.Bytes(), events.Fixed(), events.Bytes()
		}
		if err := cmp.Or(count.Err(), events.Err()); err != nil {
			return nil, damaged("the hole at %q: %v", hole, err)
		}
		clear(rest[:len(rest)-events.Len()])
	}
	if blanked && bytes.Count(pack, []byte{0}) == len(pack) {
		pack = nil
	}
	return pack, holes.Error()
}
