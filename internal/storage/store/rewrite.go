package store

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// itemEffort is how many bytes could be copied in the time of merging one head or record.
const itemEffort = 100

// A rewrite replaces neighbouring segments with one that has what is live in them.
type rewrite struct {
	*survey
	store *Store
	ctx   context.Context
	out   *segmentWriter
	keeps func(slot, uint64) bool

	effort      int
	pace        pacer
	freeAtFirst uint64
}

func (s *Store) rewrite(ctx context.Context, v *survey, inputs []*segment) error {
	first, last := inputs[0], inputs[len(inputs)-1]
	if first.isPutOff() {
		return ErrNoRoom
	}
	began := time.Now()
	r := &rewrite{survey: v, store: s, ctx: ctx, keeps: v.live.keeper(), pace: pacer{began}}
	r.freeAtFirst, _ = s.space()
	r.out = s.newSegmentWriter(first.kind, first.first, last.last)
	// The oldest heads are those that most reads go to.
	hasOldestHeads := len(v.heads) > 0 && v.heads[0] == first
	if first.kind != kindTexts && totalSize(inputs) < uint64(s.sizes.lasting) && !hasOldestHeads {
		r.out.forMerging()
	}
	switch first.kind {
	case kindHeads:
		r.out.fail(r.mergeHeads(inputs))
	case kindRecords:
		r.out.fail(r.mergeRecords(inputs))
	default:
		r.out.fail(r.copyTexts())
	}
	output := r.out.end()
	paths, err := closeTables(r.out.tableWriter)
	if errors.Is(err, ErrNoRoom) {
		s.putOff(first, time.Since(began))
	}
	if err != nil {
		return err
	}
	if err := s.interleave(); err != nil {
		return err
	}
	s.tidied.count(first.kind)
	return s.swap(inputs, output, paths)
}

func (r *rewrite) mergeHeads(inputs []*segment) error {
	items := 0
	for _, input := range inputs {
		items += input.items
	}
	w := headWriter{segmentWriter: r.out}
	w.filter.words = make(filter, r.store.filterWords(items))
	// An erased record's head must stay while it has older ones to hide.
	nothingOlder := inputs[0] == r.heads[0]
	err := eachHead(r.iter, inputs, 0, noSlot, func(h *head) error {
		if r.keeps(h.slot, neverExpires) && !(nothingOlder && h.empty()) {
			w.add(h)
		}
		return r.did(len(h.value) + len(h.stretches) + itemEffort)
	})
	w.close()
	return err
}

func (r *rewrite) mergeRecords(inputs []*segment) error {
	w := recordWriter{segmentWriter: r.out}
	defer w.flush()
	return eachRecord(r.iter, inputs, 0, noSlot, func(record *record) error {
		if r.keeps(record.slot, record.seq) {
			w.add(record)
		}
		return r.did(len(record.Answer) + itemEffort)
	})
}

func (r *rewrite) copyTexts() (err error) {
	holes, err := r.iter.Clone(pebble.CloneOptions{})
	if err != nil {
		return err
	}
	defer finish(holes, &err)
	out := r.out
	holes.SetBounds(packPrefix(nil, kindHole, out.segment.first, 0), packPrefix(nil, kindHole, out.segment.last+1, 0))
	holes.First()
	for key := range span(r.iter, packPrefix(nil, kindTexts, out.segment.first, 0), out.segment.key()) {
		if slot := packSlot(key); r.keeps(slot, neverExpires) {
			if pack, err := blankHoles(holes, key, r.iter.Value()); err != nil {
				return err
			} else if pack != nil {
				out.set(key, pack)
				out.count(sample{slot, neverExpires}, len(pack))
			}
		}
		if err := r.did(len(r.iter.Value())); err != nil {
			return err
		}
	}
	return r.iter.Error()
}

// did counts work, in bytes, and rests after each stint. It returns an error if the work should stop.
func (r *rewrite) did(effort int) error {
	r.effort += effort
	if r.effort < r.store.sizes.glance {
		return nil
	}
	r.effort = 0
	if r.store.simulation != nil {
		return cmp.Or(r.store.interleave(), r.out.err, r.giveWay())
	}
	if !r.pace.due() {
		return nil
	}
	err := cmp.Or(r.ctx.Err(), r.out.err, r.giveWay(), r.checkRoom())
	r.pace.rest(r.waiting - 1)
	return err
}

// giveWay tidies the segments that have come since the rewrite began. A large
// one takes minutes, and reads would slow down if those piled up meanwhile.
func (r *rewrite) giveWay() error {
	select {
	case <-r.store.wake:
	default:
		return nil
	}
	return r.store.withSurvey(func(now *survey) error {
		r.waiting = lateness(r.store.chores(now, 0))
		now.waiting = r.waiting
		if chores := r.store.chores(now, r.epoch); len(chores) > 0 {
			return r.store.rewrite(r.ctx, now, chores[0])
		}
		return nil
	})
}
