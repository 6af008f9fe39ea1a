package store

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/durable"
	fields "github.com/parcelwise/waybill/internal/model/record"
)

// In format 9 the events of a large snapshot go to event files, sorted by when their records expire. They then leave
// the disk by whole files, as those of checkpoints do. The receiver tells that from each head, so a snapshot need not
// say how its sender kept the events, and a backup of any format is restored in the same way.
//
// Such files have staged origins, which stand for ranges of deadlines and not for checkpoints. Each file has one slot,
// so the files that all snapshots make for one range are a run. A history lies in one such run, and those are never merged.
// journal/staged-runs.md has the design.

const (
	// firstStagedOrigin is above the number of any checkpoint. It stands for the records that have no deadline.
	firstStagedOrigin = 1 << 40
	// A record's life spans from so many ranges of deadlines to twice as many.
	rangesPerLife = 8
	// After so many ranges of one width, their origins are used again.
	rangesPerRound = 256
	// mostStagedRuns bounds the files that one snapshot writes side by side. Each takes about stagedRunMemory.
	mostStagedRuns, stagedRunMemory = 32, 512 << 10
)

// stagedOrigin takes a record's deadline, and the seq of its first event.
func stagedOrigin(deadline, born uint64) uint64 {
	if deadline <= born {
		return firstStagedOrigin
	}
	widthBits := uint64(bits.Len64((deadline-born)/rangesPerLife|1) - 1)
	return firstStagedOrigin + 1 + widthBits*rangesPerRound + deadline>>widthBits%rangesPerRound
}

// splitOffStaged returns the files of checkpoints' origins, and the others.
func (f eventFiles) splitOffStaged() (saved, staged eventFiles) {
	staged = f.from(firstStagedOrigin)
	return f[:len(f)-len(staged)], staged
}

// A straightWriter takes a large snapshot's rows to the bottom level, and perhaps their events to event files.
type straightWriter struct {
	rows *rowWriter
	slot slot
	// runs is nil if all events stay in the tree.
	runs map[uint64]*stagedRun
	// deadline is the present record's. Its run is nil until it has had a stretch.
	deadline uint64
	run      *stagedRun
	// err is the first of any run.
	err error
}

// A stagedRun leaves its first events in the tree, so that a shard has no more files than its size is worth.
type stagedRun struct {
	origin uint64
	inTree int
	// files is nil until then, and for as long as memory is short.
	files *runWriter
}

func (s *Store) newStraightWriter(slot slot) *straightWriter {
	w := &straightWriter{rows: s.newRowWriter(bottomLevel), slot: slot}
	w.rows.borders = &borders{weight: s.sizes.bottomSegment()}
	w.rows.heads.options.Category, w.rows.events.options.Category = durable.Copies, durable.Copies
	if w.rows.heads.kind != 0 {
		w.runs, w.rows.events.headsCarry = map[uint64]*stagedRun{}, true
	}
	return w
}

func (w *straightWriter) addFrame(items []byte) error {
	readRows(items, func(h *head) bool {
		h.slot, w.deadline, w.run = w.slot, fields.ExpiresAt(h.value), nil
		w.rows.addHead(h, nil)
		return true
	}, func(s *stretch) bool {
		w.addStretch(s)
		return true
	})
	return cmp.Or(w.rows.err, w.err)
}

func (w *straightWriter) addStretch(s *stretch) {
	tree := &w.rows.events
	if w.runs == nil {
		tree.addStretch(s)
		return
	}
	if w.run == nil {
		var first event
		first.read(new(codec.NewReader(s.events)))
		w.run = w.runFor(stagedOrigin(w.deadline, first.seq))
	}
	run, store := w.run, w.rows.store
	if run.files == nil && run.inTree >= store.sizes.stagePiece && store.pieces.reserveRun() {
		run.files = store.newRunWriter(run.origin, run.origin, store.sizes.bottomSegment())
		run.files.options.Category = durable.Copies
	}
	if run.files == nil {
		run.inTree += len(s.events)
		tree.addStretch(s)
		return
	}
	run.files.moveTo(tree.record)
	run.files.addStretch(s)
	tree.addPointer(s.field, s.first, pointer{run.origin, s.count})
	w.err = cmp.Or(w.err, run.files.err)
}

// reserveRun reports whether there is memory for one more run. One snapshot's worth is always there.
func (ps *pieces) reserveRun() bool {
	if ps.runs.Add(1) > max(ps.memory/stagedRunMemory, mostStagedRuns+1) {
		ps.runs.Add(-1)
		return false
	}
	ps.held.Add(stagedRunMemory)
	return true
}

func (ps *pieces) releaseRun() {
	ps.runs.Add(-1)
	ps.held.Add(-stagedRunMemory)
}

func (w *straightWriter) runFor(origin uint64) *stagedRun {
	if w.runs[origin] == nil && len(w.runs) >= mostStagedRuns {
		origin = firstStagedOrigin
	}
	if w.runs[origin] == nil {
		w.runs[origin] = &stagedRun{origin: origin}
	}
	return w.runs[origin]
}

// endUnless returns all segments. After an error, its own or the one given, it deletes them.
func (w *straightWriter) endUnless(err error) ([]*segment, error) {
	all, err := w.rows.endUnless(err)
	for _, origin := range slices.Sorted(maps.Keys(w.runs)) {
		if files := w.runs[origin].files; files != nil {
			var done []*segment
			done, err = files.endUnless(err)
			all = append(all, done...)
			w.rows.store.pieces.releaseRun()
		}
	}
	if err != nil {
		w.rows.store.abandon(all)
		return nil, err
	}
	return all, nil
}
