package store

import (
	"bytes"
	"cmp"
	"math"
	"slices"
)

// Runs of event files are merged in tiers, and only with their neighbours in age, so that a history takes few reads.
// Such a merge does not look at the tree. It copies erased events too, and leaves those to event_garbage.go.

// runsKept is about how many runs the settled events are left in. With fewer, a run would take longer to expire.
const runsKept = 16

// planEventMerges follows the rule of planRecords.
func (v *survey) planEventMerges() {
	fanIn, due := v.sizes.runFanIn, 0
	limit := max(totalSize(v.files)/runsKept, fanIn*v.sizes.segment)
	for rest := v.files.runs(); len(rest) > 1; {
		count, total, largest, capped := 0, 0, 0, false
		for ; count < min(fanIn, len(rest)) && !slices.ContainsFunc(rest[count], (*segment).taken); count++ {
			size := max(totalSize(rest[count]), v.sizes.minSegment)
			if capped = total+size > limit; capped {
				break
			}
			total, largest = total+size, max(largest, size)
		}
		if count == fanIn && total >= max(fanIn/2, 2)*largest || capped && count > 1 && total >= 3*largest {
			v.add(slices.Concat(rest[:count]...), eventsLevel, v.sizes.bottomSegment())
			rest, due = rest[count:], due+1
		} else {
			rest = rest[1:]
		}
	}
	v.fallBehind(onEventFiles, 2*(due-1))
}

func (c *chore) mergesRuns() bool { return c.level == eventsLevel && c.piece > 0 }

// mergeRuns makes one run of the chore's inputs. Where two have the same position of a history, the older is dead.
func (r *rewrite) mergeRuns() ([]*segment, error) {
	w := r.store.newRunWriter(r.inputs[0].lowest, r.inputs[len(r.inputs)-1].highest, r.piece)
	w.options.Category = r.category()
	copyStretch := func(s *stretch) error {
		if r.keeps(w.record.slot, math.MaxUint64) {
			w.addStretch(s)
		}
		return cmp.Or(w.err, r.did(len(s.events)+itemWeight))
	}
	return w.endUnless(r.store.eachHistory(eventFiles(r.inputs).runs(), func(h *histories) error {
		w.moveTo(*h.record)
		return h.eachStretch(copyStretch)
	}))
}

// A runCursor walks the files of a run.
type runCursor struct {
	eventCursor
	// newness is higher for a newer run.
	newness int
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

// eachHistory visits in order the records of some runs, oldest run first. The visitor must take all their stretches.
func (s *Store) eachHistory(runs []eventFiles, visit func(*histories) error) error {
	// The queue ends with the cursor at the lowest record, or with the newest of those.
	var queue, taken []*runCursor
	enqueue := func(c *runCursor) error {
		if c.at.slot != noSlot {
			at, _ := slices.BinarySearchFunc(queue, c, func(a, b *runCursor) int {
				return cmp.Or(b.at.compare(a.at), a.newness-b.newness)
			})
			queue = slices.Insert(queue, at, c)
		}
		return c.err()
	}
	for i, run := range runs {
		c := &runCursor{newness: i}
		c.source = &runPacks{s, run[1:], s.packsOf(run[0].main, nil, nil)}
		defer c.close()
		c.next()
		if err := enqueue(c); err != nil {
			return err
		}
	}
	var record point
	var h histories
	for len(queue) > 0 {
		lowest := queue[len(queue)-1].at
		record = point{lowest.slot, append(record.key[:0], lowest.key...)}
		h, taken = histories{record: &record, sources: h.sources[:0]}, taken[:0]
		for _, c := range slices.Backward(queue) {
			if c.at.slot != record.slot || !bytes.Equal(c.at.key, record.key) {
				break
			}
			h.sources, taken = append(h.sources, &c.eventCursor), append(taken, c)
		}
		queue = queue[:len(queue)-len(taken)]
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
