package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// rewrite replaces neighbouring segments with one that has what is live in them.
func (s *Store) rewrite(ctx context.Context, inputs []*segment, live liveSlots, iter *pebble.Iterator) error {
	first, last := inputs[0], inputs[len(inputs)-1]
	out := s.newSegmentWriter(first.kind, first.first, last.last)
	pace := &pacer{ctx: ctx, since: time.Now()}
	var err error
	if first.kind == kindRecords {
		err = mergeRecords(out, inputs, live, iter, pace)
	} else {
		err = copyTexts(out, live, iter, pace)
	}
	out.err = cmp.Or(out.err, err)
	output := out.end()
	paths, err := closeTables(out.tableWriter)
	if err != nil {
		return err
	}
	return s.swap(inputs, output, paths)
}

func copyTexts(out *segmentWriter, live liveSlots, iter *pebble.Iterator, pace *pacer) (err error) {
	holes, err := iter.Clone(pebble.CloneOptions{})
	if err != nil {
		return err
	}
	defer finish(holes, &err)
	holes.SetBounds(packPrefix(nil, kindHole, out.segment.first, 0), packPrefix(nil, kindHole, out.segment.last+1, 0))
	holes.First()
	for key := range span(iter, packPrefix(nil, kindTexts, out.segment.first, 0), out.segment.key()) {
		if slot := packSlot(key); live.keeps(slot, neverExpires) {
			if pack, err := blankHoles(holes, key, iter.Value()); err != nil {
				return err
			} else if pack != nil {
				out.set(key, pack)
				out.count(sample{slot, neverExpires}, len(pack))
			}
		}
		if err := cmp.Or(out.err, pace.did(len(iter.Value()))); err != nil {
			return err
		}
	}
	return iter.Error()
}

func mergeRecords(out *segmentWriter, inputs []*segment, live liveSlots, iter *pebble.Iterator, pace *pacer) (err error) {
	// The cursors that have records left, in the order of their present ones.
	var cursors []*recordCursor
	for _, input := range inputs {
		c := &recordCursor{}
		if c.iter, err = iter.Clone(pebble.CloneOptions{}); err != nil {
			return err
		}
		defer finish(c.iter, &err)
		if !c.seek(input, &record{}) {
			return cmp.Or(c.err(), damaged("the segment that ends at %q is empty", input.key()))
		}
		cursors = append(cursors, c)
	}
	slices.SortFunc(cursors, func(a, b *recordCursor) int { return a.compare(&b.record) })

	w := recordWriter{segmentWriter: out}
	for len(cursors) > 0 {
		c := cursors[0]
		if live.keeps(c.slot, c.seq) {
			w.add(&c.record)
		}
		if err := cmp.Or(out.err, pace.did(len(c.Answer)+recordEffort)); err != nil {
			return err
		}
		if c.next() {
			resettle(cursors)
		} else if err := c.err(); err != nil {
			return err
		} else {
			cursors = cursors[1:]
		}
	}
	w.flush()
	return nil
}

// resettle restores the order of cursors after the first has moved on.
func resettle(cursors []*recordCursor) {
	c, rest := cursors[0], cursors[1:]
	if len(rest) == 0 || c.compare(&rest[0].record) < 0 {
		return
	}
	at, _ := slices.BinarySearchFunc(rest, &c.record, (*recordCursor).compare)
	copy(cursors, rest[:at])
	cursors[at] = c
}

const (
	// recordEffort is how many bytes could be copied in the time of merging one record.
	recordEffort = 100
	// paceStep is about a millisecond's work.
	paceStep = 1 << 20
	maxRest  = 10 * time.Millisecond
)

// pacer holds background work to about half of a core, in short bursts.
type pacer struct {
	ctx    context.Context
	since  time.Time
	effort int
}

// did counts work, in bytes. It returns an error if the work should stop.
func (p *pacer) did(effort int) error {
	if p.effort += effort; p.effort < paceStep {
		return nil
	}
	time.Sleep(min(time.Since(p.since), maxRest))
	p.since, p.effort = time.Now(), 0
	return p.ctx.Err()
}
