package store

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"
)

// A rewrite is the work of one chore.
type rewrite struct {
	*chore
	store *Store
	ctx   context.Context
	keeps func(slot, uint64) bool

	effort      int
	pace        pacer
	freeAtFirst uint64
	credit      credit
}

// rewrite returns the segments that are to replace a chore's inputs.
func (s *Store) rewrite(ctx context.Context, c *chore) ([]*segment, error) {
	r := &rewrite{chore: c, store: s, ctx: ctx, keeps: c.live.keeper(), pace: pacer{time.Now()}}
	r.credit = credit{applied: s.applied(), earnedAt: time.Now()}
	r.freeAtFirst, _ = s.space()
	switch inputs := those(c.inputs, c.live.anyIn); {
	case c.marks():
		return nil, r.mark()
	case len(inputs) == 0:
		return nil, nil
	case c.writesBack:
		return r.writeBack(inputs[0])
	case c.mergesRuns():
		return r.mergeRuns()
	case c.level == eventsLevel:
		return r.sweep()
	case c.level == recordsLevel:
		return r.mergeRecords(inputs)
	case inputs[0].level == oldLevel:
		return r.convert(inputs[0])
	default:
		slices.Reverse(inputs)
		w := r.newRowWriter()
		return w.endUnless(s.eachRowInParts(inputs, c.span, withEvents, r.recodeTo(w)))
	}
}

func (r *rewrite) newRowWriter() *rowWriter {
	w := r.store.newRowWriter(r.level)
	w.heads.options.Category, w.events.options.Category = r.category(), r.category()
	w.events.headsCarry = w.heads.kind != 0 && hasFewEvents(r.inputs)
	if w.events.joinPointersInto(r.files); r.piece == 0 {
		return w
	}
	w.borders = &borders{weight: r.piece}
	if !r.inPlace() {
		w.borders.cells = r.levels[r.level].within(r.span)
	}
	if r.level == bottomLevel {
		w.borders.staged = r.live.staged
	} else {
		w.borders.under, w.borders.width = r.levels[bottomLevel].within(r.span), r.sizes.width(r.level)
	}
	return w
}

// endUnless is end, or abort after an error.
func (w *rowWriter) endUnless(err error) ([]*segment, error) {
	if err != nil {
		w.abort()
		return nil, err
	}
	return w.end()
}

// copyTo returns a visitor that writes what is live of each row.
func (r *rewrite) copyTo(w *rowWriter) func(*row) error {
	copyStretch := func(s *stretch) error {
		w.events.addStretch(s)
		return r.did(len(s.events))
	}
	return func(sum *row) error {
		if err := cmp.Or(w.err, r.did(len(sum.value)+itemWeight+sum.superseded)); err != nil || !r.keeps(sum.slot, math.MaxUint64) {
			return err
		}
		// Cuts and an erased record's head must stay while they have something older to hide.
		if len(sum.cuts) > 0 && !r.mayHaveOlder(sum.point) {
			if sum.cuts = nil; len(sum.value) == 0 {
				return nil
			}
		}
		w.addHead(&sum.head, sum.cuts)
		return sum.eachStretch(copyStretch)
	}
}

// mayHaveOlder reports whether a segment below the inputs may have a record. Other chores only ever move such a one further down.
func (r *rewrite) mayHaveOlder(record point) bool {
	level := r.inputs[0].level
	return level != oldLevel && r.mayHaveBelow(record, level, r.inputs)
}

func (r *rewrite) mergeRecords(inputs []*segment) ([]*segment, error) {
	w := r.store.newRecordWriter()
	w.options.Category, w.filters = r.category(), false
	// A smaller one will soon be merged again.
	w.options.Compress = w.options.Compress || totalWeight(inputs) >= r.sizes.fullCell()
	copyRecord := func(record *record) error {
		if r.keeps(record.slot, record.seq) {
			w.add(record)
		}
		return r.did(len(record.Answer) + itemWeight)
	}
	highest := slices.MaxFunc(inputs, func(a, b *segment) int { return cmp.Compare(a.highest, b.highest) }).highest
	for first, last := range r.live.keeping(highest) {
		if first, last = max(first, r.start.slot), min(last, r.end.slot); first > last {
			continue
		}
		if err := r.store.eachRecord(inputs, first, last, copyRecord); err != nil {
			w.abort()
			return nil, err
		}
	}
	return w.end()
}

// did counts work, in bytes. It returns an error if the work should stop.
func (r *rewrite) did(effort int) error {
	if r.effort += effort; r.effort < r.sizes.glance {
		return nil
	}
	return r.glance()
}

// glance rests after each stint.
func (r *rewrite) glance() error {
	r.credit.left, r.effort = r.credit.left-float64(r.effort), 0
	if r.store.simulation != nil {
		if err := r.store.interleave(); err != nil {
			return err
		}
		return r.store.runBeside(r.ctx)
	}
	if !r.pace.due() && r.credit.left > -r.store.tempo.mostOwed() {
		if r.freeAtFirst < tightRoom {
			return r.checkRoom()
		}
		return nil
	}
	err := cmp.Or(r.ctx.Err(), r.store.failure.check(), r.checkRoom())
	r.rest()
	return err
}
