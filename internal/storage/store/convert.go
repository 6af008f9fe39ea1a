package store

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/parcelwise/waybill/internal/storage/legacy"
)

// A store of an older layout becomes old segments: one for all heads and events, below the
// tree, and one for each of its segments of completion records. They are read through package legacy (old_packs.go), and the
// tidier rewrites them a piece at a time. The old files are never written, and go together at the end.

// An oldPart is what an old segment has in the place of tables.
type oldPart struct {
	*legacy.Store
	// epoch names a segment of completion records there.
	epoch uint64
}

// oldStore is the database of the older layout. Store.writing guards it, but for segments.
type oldStore struct {
	cacheSize int64
	db        *legacy.Store
	// slots are those that may be read in it, in order. They do not change once the store is open.
	slots []slot
	// segments counts the old ones that anybody holds.
	segments atomic.Int32
	// gone is set once no file of it is left.
	gone bool
}

func (o *oldStore) close() error {
	db := o.db
	if o.db = nil; db == nil {
		return nil
	}
	return db.Close()
}

func (s *Store) openLegacy() (err error) {
	if s.old.db == nil {
		s.old.db, err = legacy.Open(s.fs, s.dir, s.old.cacheSize, s.log)
	}
	return err
}

// adoptOld returns the first view of a store that has only the older layout.
func (s *Store) adoptOld() (*view, error) {
	if err := s.openLegacy(); err != nil {
		return nil, err
	}
	notes, err := s.old.db.Notes()
	if err != nil {
		return nil, err
	}
	if notes.Epoch < s.mark.epoch {
		return nil, s.mark.wentBack(notes.Epoch)
	}
	s.log.Info("the store has an older layout, and will be converted while it serves")
	s.slots.last = slot(notes.LastSlot)
	v := &view{shards: map[uint32]tenancy{}, epoch: notes.Epoch, replayFrom: notes.ReplayFrom}
	for shard, old := range notes.Shards {
		v.shards[shard] = tenancy{slot: slot(old.Slot), lost: old.Lost, summarized: old.Summarized, keptFrom: old.KeptFrom, summary: string(old.Summary)}
	}
	var e edit
	add := func(level int, epoch uint64, c census) {
		c.slots = max(len(v.shards), 1)
		all := span{end: point{slot: s.slots.last + 1}}
		// The first has rank 0, and so will all that it is converted to.
		rank := s.lastNumber.Add(1) - 1
		e.added = append(e.added, &segment{span: all, old: &oldPart{epoch: epoch}, id: rank + 1, level: level, rank: rank, census: c})
	}
	add(oldLevel, 0, census{size: notes.HeadBytes + notes.EventBytes, mainSize: notes.HeadBytes, items: notes.Heads, lowest: notes.FirstDeadline})
	for _, old := range notes.Records {
		add(recordsLevel, old.Epoch, census{size: old.Size, mainSize: old.Size, items: old.Items, highest: old.MaxSeq})
	}
	return v.with(&e), nil
}

// openOld gives the old segments their database, if there are any.
func (s *Store) openOld() error {
	for _, in := range s.view.all() {
		if in.old != nil {
			if err := s.openLegacy(); err != nil {
				return err
			}
			in.old.Store = s.old.db
			s.old.segments.Add(1)
		}
	}
	s.old.slots = s.view.soundSlots()
	return nil
}

// leaveOld follows the last use of an old segment.
func (s *Store) leaveOld() {
	s.old.segments.Add(-1)
	s.wakeTidier()
}

// forgetOld deletes the older layout once it is converted, unless it may have the best copy of a shard. The caller holds s.writing.
func (s *Store) forgetOld() error {
	if s.old.gone || s.old.segments.Load() > 0 || s.view.anyLost() {
		return nil
	}
	if s.old.db != nil {
		s.log.Info("the store is converted")
	}
	names, err := s.fs.List(s.dir)
	if err := errors.Join(err, s.old.close()); err != nil {
		return err
	}
	s.old.gone = true
	return s.remove(slices.DeleteFunc(names, func(name string) bool { return !legacy.Owns(name) }))
}

func (v *survey) planConversion() {
	if v.old != nil {
		// Reads are slower, and the disk is fuller, until this is over.
		if v.urgency = max(v.urgency, maxUrgency/2); !v.old.taken() {
			v.add([]*segment{v.old}, bottomLevel, v.sizes.bottomSegment())
		}
	}
	for _, in := range v.records {
		if in.old != nil {
			v.addAlone(in)
		}
	}
}

// convert rewrites the start of the old heads and events. Its last segment is the rest of them, if there is any.
func (r *rewrite) convert(old *segment) ([]*segment, error) {
	// It frees nothing until its end, so it must not take the room that clients need if it can't get there. The size counts garbage too.
	if free, reserve := r.store.space(); free < reserve+uint64(old.size)/2 {
		return nil, ErrNoRoom
	}
	w := r.newRowWriter()
	copyRow := r.copyTo(w)
	rest := &segment{span: old.span, old: old.old, level: oldLevel, census: old.census}
	err := r.store.eachRow([]*segment{old}, old.span, withEvents, func(sum *row) error {
		if totalWeight(w.done)+w.weight() >= r.piece {
			rest.start = point{sum.slot, bytes.Clone(sum.key)}
			return errEnough
		}
		return copyRow(sum)
	})
	if !errors.Is(err, errEnough) {
		return w.endUnless(err)
	}
	output, err := w.end()
	if err != nil {
		return nil, err
	}
	for _, out := range output {
		rest.items, rest.mainSize = max(rest.items-out.items, 0), max(rest.mainSize-out.mainSize, 0)
		rest.size = max(rest.size-out.size, rest.mainSize)
	}
	rest.id = r.store.lastNumber.Add(1)
	r.store.old.segments.Add(1)
	return append(output, rest), nil
}
