package store

import (
	"iter"
	"maps"
	"slices"

	"github.com/parcelwise/waybill/internal/storage/state"
)

// A view is the store as one commit left it. It never changes once published.
type view struct {
	shards map[uint32]tenancy
	levels [bottomLevel + 1]level
	// old, if set, lies below all levels.
	old *segment
	// records has the segments of completion records, oldest first.
	records           []*segment
	files             eventFiles
	epoch, replayFrom uint64
}

// tenancy is a shard's slot, and its durable summary.
type tenancy struct {
	slot slot
	// lost means that some of the slot's packs are missing: see salvage.go.
	lost bool
	// remains is what a lost slot is sure to have all the same. It is not in the manifest.
	remains remains
	// hasHoles means that some of its pointers find no events, and givenUp that it is to be replaced for that: see holes.go.
	// Neither is in the manifest.
	hasHoles, givenUp bool

	summarized bool
	keptFrom   uint64
	summary    string
}

func (t tenancy) isWhole() bool { return !t.lost && !t.hasHoles }

func (t tenancy) awaitsReplacement() bool { return t.lost || t.givenUp }

func (t tenancy) isInUseWithHoles() bool { return t.hasHoles && !t.awaitsReplacement() }

func (t tenancy) isReadable() bool { return !t.lost }

func (t tenancy) with(summary state.Summary) tenancy {
	t.summarized, t.keptFrom, t.summary = true, summary.KeptFrom, string(summary.Data)
	return t
}

// with returns the view that follows v.
func (v *view) with(e *edit) *view {
	next := *v
	if next.epoch++; e.replayFrom != nil {
		next.replayFrom = *e.replayFrom
	}
	if len(e.shards) > 0 {
		next.shards = maps.Clone(v.shards)
		for shard, t := range e.shards {
			// A checkpoint's tenancies are from when it began.
			if was := v.shards[shard]; was.slot == t.slot {
				t.hasHoles, t.givenUp = t.hasHoles || was.hasHoles, t.givenUp || was.givenUp
			}
			next.shards[shard] = t
		}
	}
	on := func(level int, segments []*segment) []*segment {
		return those(segments, func(s *segment) bool { return s.level == level })
	}
	for i, l := range v.levels {
		next.levels[i] = l.with(on(i, e.added), on(i, e.removed))
	}
	next.records = append(without(v.records, e.removed), on(recordsLevel, e.added)...)
	sortByAge(next.records)
	next.files = v.files.with(e)
	if slices.Contains(e.removed, v.old) {
		next.old = nil
	}
	for _, rest := range on(oldLevel, e.added) {
		next.old = rest
	}
	return &next
}

// within returns the segments of heads that overlap a span. Of two that share a record, the newer comes first.
func (v *view) within(wanted span) (segments []*segment) {
	for _, l := range v.levels {
		for _, c := range l.within(wanted) {
			for _, s := range slices.Backward(c.segments) {
				if s.overlaps(wanted) {
					segments = append(segments, s)
				}
			}
		}
	}
	if v.old != nil && v.old.overlaps(wanted) {
		segments = append(segments, v.old)
	}
	return segments
}

func (v *view) ofSlot(slot slot) []*segment { return v.within(slotSpan(slot)) }

func (v *view) recordsOf(slot slot, from uint64) []*segment {
	return those(v.records, func(s *segment) bool { return s.highest >= from && s.overlaps(slotSpan(slot)) })
}

func (v *view) all() []*segment {
	return slices.Concat(v.within(span{end: point{slot: noSlot}}), v.records, v.files)
}

// mayHave appends the segments whose filters admit a record, newest first.
func (v *view) mayHave(segments []*segment, p point) []*segment {
	hash := p.hash()
	for s := range v.over(p) {
		if s.mayHave(p, hash) {
			segments = append(segments, s)
		}
	}
	return segments
}

// over yields the segments of the cells that a record could be in, newest first.
func (v *view) over(p point) iter.Seq[*segment] {
	return func(yield func(*segment) bool) {
		for _, l := range v.levels {
			if at := l.from(p); at < len(l) {
				for _, s := range slices.Backward(l[at].segments) {
					if !yield(s) {
						return
					}
				}
			}
		}
		if v.old != nil {
			yield(v.old)
		}
	}
}

func (v *view) anyLost() bool {
	for _, t := range v.shards {
		if t.lost {
			return true
		}
	}
	return false
}

func (v *view) checkpoint() state.Checkpoint {
	c := state.Checkpoint{ReplayFrom: v.replayFrom}
	for _, shard := range slices.Sorted(maps.Keys(v.shards)) {
		if t := v.shards[shard]; t.summarized {
			data := append([]byte(nil), t.summary...)
			c.Summaries = append(c.Summaries, state.Summary{Shard: shard, KeptFrom: t.keptFrom, Data: data, Lost: t.awaitsReplacement()})
		}
	}
	return c
}

func (s *Store) current() *view {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.view
}

// A reading is one consistent look at one shard.
type reading struct {
	store *Store
	tenancy
	// backlogs follow on from the segments, and the newest comes first.
	backlogs []backlog
	segments []*segment
	// files are those of the same view. The reading does not hold them.
	files eventFiles
	// pinned is set if slots has noted the reading.
	pinned bool
}

// readByCursors is read for those who use cursors. Those pass over damage to slots that are out of use, and the shard may leave meanwhile.
func (s *Store) readByCursors(shard uint32, choose func(*view, slot) []*segment) (reading, error) {
	return s.pinIf(tenancy.isReadable, shard, choose)
}

// pinIf is readByCursors for a reader that has its own test of whether the shard will do.
func (s *Store) pinIf(usable func(tenancy) bool, shard uint32, choose func(*view, slot) []*segment) (reading, error) {
	r, err := s.readIf(usable, nil, shard, func(v *view, slot slot) []*segment {
		s.slots.pin(slot)
		return choose(v, slot)
	})
	r.pinned = err == nil
	return r, err
}

// read holds the segments that choose picks, until the reading is finished.
func (s *Store) read(shard uint32, choose func(*view, slot) []*segment) (reading, error) {
	return s.readInto(nil, shard, choose)
}

// readInto is read, given room for the backlogs.
func (s *Store) readInto(backlogs []backlog, shard uint32, choose func(*view, slot) []*segment) (reading, error) {
	return s.readIf(tenancy.isReadable, backlogs, shard, choose)
}

func (s *Store) readIf(usable func(tenancy) bool, backlogs []backlog, shard uint32, choose func(*view, slot) []*segment) (r reading, err error) {
	r.store, r.backlogs = s, backlogs
	if err := s.failure.check(); err != nil {
		return r, err
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	if r.tenancy = s.view.shards[shard]; !usable(r.tenancy) {
		return r, damaged("shard %d has lost some of its data", shard)
	}
	for _, tape := range []*tape{s.active.Load(), s.frozen} {
		if b := tape.backlog(shard); b.buffer != nil {
			tape.holders.Add(1)
			r.backlogs = append(r.backlogs, b)
		}
	}
	r.segments, r.files = hold(choose(s.view, r.slot)), s.view.files
	return r, nil
}

// finish ends a reading, and deals with any damage in the error that its user returns.
func (r *reading) finish(err *error) {
	*err = r.store.blame(*err)
	r.releaseBacklogs()
	r.store.releaseInBackground(r.segments)
	if r.pinned {
		r.store.slots.unpin(r.slot)
	}
	r.segments, r.pinned = nil, false
}

func (r *reading) releaseBacklogs() {
	for _, b := range r.backlogs {
		b.tape.release()
	}
	r.backlogs = nil
}
