package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// To settle a record's cuts is to take the stretches that they cover out of its head and its lists,
// and to leave litter for the purge in their place. That takes a read of the disk for each record.
// The tidier makes those side by side and with no lock, and then commits them as an epoch of its own.

const (
	// settlers is how many of those reads are in flight at most.
	settlers = 64
	// Each has so many neighbouring records at least, which may share their blocks.
	settlersShare = 16
)

// A settlement is what one record's cuts come to.
type settlement struct {
	slot slot
	key  []byte

	erased bool
	// kept is the sum of its heads, less the stretches that go. It is nil if none does.
	kept  *head
	lists edits
	holes []stretch
}

// settle takes the next step, and reports whether there was anything to settle.
func (s *Store) settle(ctx context.Context, v *survey) (more bool, err error) {
	batch, err := s.unsettled(v)
	if err != nil || len(batch) == 0 {
		return false, err
	}
	if err := s.reckonAll(ctx, v, batch); err != nil {
		return false, err
	}
	if err := s.interleave(); err != nil || s.midEpoch() {
		return true, err
	}
	return true, s.inNewEpoch(func(next *view) error { return s.commitSettlements(v, batch, next) })
}

var errEnough = errors.New("enough for one step")

// unsettled returns the next records that have cuts. It goes round, so that no slot's cuts wait for ever behind another's.
func (s *Store) unsettled(v *survey) (batch []settlement, err error) {
	from := s.settleFrom
	s.settleFrom = nil
	if from == nil {
		from = []byte{kindCut}
	}
	err = eachWithin(v.iter, from, []byte{kindCut + 1}, func(key, _ []byte) error {
		if len(batch) == s.sizes.settle {
			s.settleFrom = slices.Clone(key)
			return errEnough
		}
		batch = append(batch, settlement{slot: keySlot(key), key: slices.Clone(cutRecord(key))})
		return nil
	})
	if errors.Is(err, errEnough) {
		return batch, nil
	}
	return batch, err
}

func (s *Store) reckonAll(ctx context.Context, v *survey, batch []settlement) error {
	if s.simulation != nil {
		return reckon(ctx, &v.view, v.iter, batch)
	}
	group, ctx := errgroup.WithContext(ctx)
	for share := range slices.Chunk(batch, max(len(batch)/settlers+1, settlersShare)) {
		group.Go(func() error { return reckon(ctx, &v.view, v.iter, share) })
	}
	return group.Wait()
}

// reckon works settlements out. They are in order, so each iterator stays in its tables and blocks from one to the next.
func reckon(ctx context.Context, v *view, pin *pebble.Iterator, batch []settlement) (err error) {
	var iters [3]*pebble.Iterator
	for i := range iters {
		if iters[i], err = pin.Clone(pebble.CloneOptions{}); err != nil {
			return err
		}
		defer finish(iters[i], &err)
	}
	for i := 0; i < len(batch) && err == nil; i++ {
		err = cmp.Or(ctx.Err(), batch[i].reckon(v, iters[0], iters[1], iters[2]))
	}
	return err
}

func (t *settlement) reckon(v *view, cutIter, heads, lists *pebble.Iterator) error {
	cuts, err := cutsOf(cutIter, t.slot, t.key)
	if err != nil {
		return err
	}
	*t = settlement{slot: t.slot, key: t.key, erased: cuts.erase()}
	sum, err := v.gatherHead(heads, t.slot, t.key)
	if err != nil {
		return err
	}
	if sum.stretches, err = t.sift(cuts, sum.stretches); err != nil {
		return err
	}
	if len(t.holes) > 0 {
		sum.whole, t.kept = true, &sum
	}
	// Ranges may overlap. Each is sifted by all the cuts, so what comes again is the same.
	for _, c := range cuts {
		if c.erases() {
			lists.SetBounds(stretchBounds(t.slot, t.key))
		} else {
			lists.SetBounds(stretchKey(nil, t.slot, t.key, c.field, 0), stretchKey(nil, t.slot, t.key, c.field, c.before))
		}
		for lists.First(); lists.Valid() && err == nil; lists.Next() {
			holes := len(t.holes)
			var kept []byte
			if kept, err = t.sift(cuts, lists.Value()); len(t.holes) > holes {
				t.lists.add(slices.Clone(lists.Key()), kept)
			}
		}
		if err := cmp.Or(err, lists.Error()); err != nil {
			return err
		}
	}
	return nil
}

// sift notes the stretches that go as holes, and returns the others, or nil.
func (t *settlement) sift(cuts cuts, stretches []byte) (kept []byte, _ error) {
	list, err := parseStretches(stretches)
	for _, s := range list {
		if cuts.cover(&s) {
			s.field = nil
			t.holes = append(t.holes, s)
		} else {
			kept = s.appendTo(kept)
		}
	}
	return kept, err
}

func (s *Store) commitSettlements(v *survey, batch []settlement, next *view) error {
	b, err := s.newBatch()
	if err != nil {
		return err
	}
	var lists, litter edits
	for i := range batch {
		t := &batch[i]
		// The blocks of a record that was written meanwhile have just been read or written, so this seldom waits.
		if slices.ContainsFunc(b.view.mayHave(t.slot, t.key), func(heads *segment) bool { return heads.last > v.epoch }) {
			b.garbage.fail(reckon(context.Background(), b.view, b.iter, batch[i:i+1]))
		}
		if _, live := v.live[t.slot]; live {
			if lists = append(lists, t.lists...); t.kept != nil {
				b.heads.add(t.kept)
			}
		}
		t.litter(&litter, b.epoch)
	}
	lists.flush(b.lists)
	litter.flush(b.garbage)
	paths, err := closeTables(append(b.end(next), s.writeNotes(next, nil))...)
	if err != nil {
		return err
	}
	return s.exclusively(func() error { return s.commit(paths, next, nil) })
}

// litter puts notes for the purge in the place of the record's cuts.
func (t *settlement) litter(litter *edits, epoch uint64) {
	litter.add(cutKey(t.slot, t.key), nil)
	if t.erased {
		litter.add(erasedHeadsKey(epoch), []byte{})
	}
	if t.erased || len(t.lists) > 0 {
		litter.add(erasedKey(t.slot, epoch), []byte{})
	}
	for _, s := range t.holes {
		litter.add(holeKey(t.slot, s), codec.AppendUint(nil, s.count))
	}
}
