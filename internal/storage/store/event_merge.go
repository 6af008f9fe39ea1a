package store

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
)

// Runs of event files are merged in tiers, and only with their neighbours in age, so that a history takes few reads.
// Such a merge does not look at the tree. It copies erased events too, and leaves those to event_garbage.go.
//
// A merge goes in steps, in the order of keys. Each step is a chore, which commits some files of the new run and
// removes the inputs that it has passed. So a merge needs little spare room, and a restart loses only one step.
// Until the last step the new run lies over its inputs, and the end of its last file says how far the merge has got.
// Neither the run nor its inputs are swept or patched meanwhile, since the tree may have joined its pointers to them.

// runsKept is about how many runs the settled events are left in. With fewer, a run would take longer to expire.
// So many runs make one of those, and the checkpoints' own files make one of these if widestMerge allows.
const runsKept = 16

// planEventMerges goes on with the merges that have begun, and then looks for new ones between those.
func (v *survey) planEventMerges() {
	var others [][]eventFiles
	saved, staged := v.files.splitOffStaged()
	runs := saved.runs()
	// Where a bad pack is passed over, a dead event of an older run could take the place of the live one.
	v.pausesMerges = len(v.lostSlotsWithRemains()) > 0
	for i := len(runs) - 1; i > 0; i-- {
		merged := runs[i]
		if first, _ := slices.BinarySearchFunc(runs[:i], merged[0].lowest, func(run eventFiles, origin uint64) int {
			return cmp.Compare(run[0].highest, origin)
		}); first < i {
			v.addStep(slices.Concat(runs[first:i]...), merged[0].lowest, merged[0].highest, merged[len(merged)-1].end)
			others, runs, i = append(others, runs[i+1:]), runs[:first], first
		}
	}
	for _, runs := range slices.Backward(append(others, runs)) {
		v.sweepable = append(v.sweepable, slices.Concat(runs...)...)
		v.planNewMerges(runs)
	}
	v.sweepable = append(v.sweepable, staged...)
}

// addStep has the next step of a merge done, which begins at a record.
func (v *survey) addStep(inputs []*segment, lowest, highest uint64, from point) {
	if !v.pausesMerges && !slices.ContainsFunc(inputs, (*segment).taken) {
		v.add(inputs, eventsLevel, min(v.sizes.bottomSegment(), v.sizes.mergeStep()))
		step := v.chores[len(v.chores)-1]
		step.start, step.lowest, step.highest = from, lowest, highest
	}
}

// planNewMerges follows the rule of planRecords, but a large store lets more runs gather for a merge. Events of one
// record come hours apart, so a merge of a few checkpoints would bring none together.
func (v *survey) planNewMerges(runs []eventFiles) {
	fanIn, all := v.sizes.runFanIn, totalSize(v.files)
	widest, enough := max(v.sizes.widestMerge, fanIn), all/(runsKept*runsKept)
	limit := max(all/runsKept, fanIn*v.sizes.segment)
	for len(runs) > 1 {
		var g runGroup
		capped := false
		for g.count < min(widest, len(runs)) && !capped && !slices.ContainsFunc(runs[g.count], (*segment).taken) {
			if g.count >= fanIn && g.total >= enough {
				break
			}
			next := g.with(runs[g.count], v.sizes.minSegment)
			if capped = next.total > limit || next.spare > max(v.spareRoom, v.sizes.mergeStep()); !capped {
				g = next
			}
		}
		// Each sweep of a few such files would walk the whole tree, so files with garbage don't wait.
		gathered := g.count >= fanIn && (g.total >= enough || g.count == widest || g.hasGarbage)
		switch {
		case gathered && g.total >= max(fanIn/2, 2)*g.largest || capped && g.count > 1 && g.total >= 3*g.largest:
			inputs := slices.Concat(runs[:g.count]...)
			v.addStep(inputs, inputs[0].lowest, inputs[len(inputs)-1].highest, hull(inputs).start)
			runs = runs[g.count:]
		case gathered || capped:
			runs = runs[1:]
		default:
			runs = runs[max(g.count, 1):]
		}
	}
}

// A runGroup sums up some runs that might be merged.
type runGroup struct {
	count, total, largest int
	// spare is the room that the merge may need, as it keeps one partly copied file of each run.
	spare      int
	hasGarbage bool
}

func (g runGroup) with(run eventFiles, leastSize int) runGroup {
	size, largestFile := max(totalSize(run), leastSize), 0
	for _, file := range run {
		largestFile, g.hasGarbage = max(largestFile, file.size), g.hasGarbage || file.dead > 0
	}
	return runGroup{g.count + 1, g.total + size, max(g.largest, size), g.spare + largestFile, g.hasGarbage}
}

func (c *chore) mergesRuns() bool { return c.level == eventsLevel && c.piece > 0 }

// mergeRuns does one step of a merge. Where two runs have the same position of a history, the older is dead.
func (r *rewrite) mergeRuns() ([]*segment, error) {
	w := r.store.newRunWriter(r.lowest, r.highest, r.piece)
	w.options.Category = r.category()
	copyStretch := func(s *stretch) error {
		if r.keeps(w.record.slot, math.MaxUint64) {
			w.addStretch(s)
		}
		return cmp.Or(w.err, r.did(len(s.events)+itemWeight))
	}
	err := r.store.eachOverlap(eventFiles(r.inputs).runs(), r.start, func(h *histories) error {
		if w.moveTo(*h.record); totalSize(w.done) < r.sizes.mergeStep() {
			return h.step(copyStretch)
		}
		r.unfinished = those(r.inputs, func(in *segment) bool { return h.record.compare(in.end) < 0 })
		return errEnough
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return w.endUnless(err)
}

// A runCursor walks the files of a run.
type runCursor struct {
	eventCursor
	// newness is higher for a newer run.
	newness int
}

// compare puts the lower stretch first, or the newer of two that begin together.
func (c *runCursor) compare(other *runCursor) int {
	if order := c.at.compare(other.at); order != 0 {
		return order
	}
	return cmp.Or(compareNames(c.field, other.field), cmp.Compare(c.first, other.first), other.newness-c.newness)
}

func (c *runCursor) beginsWithin(low *runCursor) bool {
	return c.first <= low.last() && c.at.compare(low.at) == 0 && bytes.Equal(c.field, low.field)
}

// runPacks yields the packs of one file after another.
type runPacks struct {
	store *Store
	rest  eventFiles
	packs
}

func (p *runPacks) next() (slot, []byte, error) {
	for {
		slot, pack, err := p.packs.next()
		if pack != nil || err != nil || len(p.rest) == 0 {
			return slot, pack, err
		}
		p.packs.close()
		p.packs, p.rest = p.store.packsOf(p.rest[0].main, nil, nil), p.rest[1:]
	}
}

// eachOverlap visits again and again the lowest stretch of some runs, from a record on, with those that overlap it.
// The oldest run comes first. The visitor must take one step. A record may be in thousands of runs, but few of them overlap.
func (s *Store) eachOverlap(runs []eventFiles, from point, visit func(*histories) error) error {
	// The queue ends with the lowest cursor.
	var queue, taken []*runCursor
	enqueue := func(c *runCursor) error {
		if c.at.slot != noSlot {
			at, _ := slices.BinarySearchFunc(queue, c, func(a, b *runCursor) int { return b.compare(a) })
			queue = slices.Insert(queue, at, c)
		}
		return c.err()
	}
	start := eventsKey(nil, from, nil, 0)
	for i, run := range runs {
		c := &runCursor{newness: i}
		c.source = &runPacks{s, run[1:], s.packsOf(run[0].main, start, nil)}
		defer c.close()
		c.next()
		c.reach(&from)
		if err := enqueue(c); err != nil {
			return err
		}
	}
	var record point
	h := histories{record: &record}
	for len(queue) > 0 {
		lowest := queue[len(queue)-1]
		record = point{lowest.at.slot, append(record.key[:0], lowest.at.key...)}
		h.sources, taken = h.sources[:0], taken[:0]
		for ; len(queue) > 0 && queue[len(queue)-1].beginsWithin(lowest); queue = queue[:len(queue)-1] {
			taken = append(taken, queue[len(queue)-1])
		}
		slices.SortFunc(taken, func(a, b *runCursor) int { return b.newness - a.newness })
		for _, c := range taken {
			h.sources = append(h.sources, &c.eventCursor)
		}
		if err := visit(&h); err != nil {
			return err
		}
		for _, c := range taken {
			if err := enqueue(c); err != nil {
				return err
			}
		}
	}
	return nil
}
