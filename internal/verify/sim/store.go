package sim

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/store"
)

// storeShape is what a seed decides about the real store. The sizes are so small
// that a few hundred writes make many packs, tables, merges and purges.
type storeShape struct {
	pack, fanIn int
	cacheSize   int64
	// tidyGap is the longest that the tidier stands still, in the midst of a merge too.
	tidyGap time.Duration
	// shares is set for the seeds that have WithSharedCheckpoints added.
	shares bool
}

// WithSharedCheckpoints is added to one of RealStoreSeeds. Its checkpoints then lag at random, and so share their tables out.
const WithSharedCheckpoints = WithTurns / 10

// CheckpointLagged is reached only by those seeds.
const CheckpointLagged Mark = "a checkpoint lagged"

func sharesCheckpoints(seed uint64) bool { return seed%WithTurns/WithSharedCheckpoints == 1 }

func (s *realStore) lags() bool {
	w := s.process.world
	lags := w.shape.store.shares && w.dice.Uint64N(2) == 0
	if lags {
		w.reach(CheckpointLagged)
	}
	return lags
}

// Only RealStoreSeeds in format 9 reach these marks.
const (
	MergeTookSteps   Mark = "a merge of event files took several steps"
	EventFilesMerged Mark = "event files were merged"
	EventFilesSwept  Mark = "dead events were swept out of event files"
	EventFilePatched Mark = "an event file was patched in place"
	TextsLent        Mark = "the long log borrowed texts from an event file"
)

// useRealStore turns a shape into one of RealStoreSeeds.
func (s *shape) useRealStore(d dice) {
	s.store = &storeShape{
		pack:      pick(d, 1, 16, 64, 256),
		fanIn:     pick(d, 2, 3, 4, 8),
		cacheSize: pick[int64](d, 1, 1<<20),
		tidyGap:   pick(d, 20*time.Millisecond, 200*time.Millisecond, 2*time.Second),
	}
	s.keysPerShard = pick(d, 1, 2, 8)
	s.expiry = pick(d, 0, 0, 0.02, 0.2, 0.6)
	for _, name := range []string{"cut-in-store", "bad-table"} {
		for range pick(d, 0, 1, 1+len(s.faults)/3) {
			s.faults = append(s.faults, name)
		}
	}
}

// realStore runs package store on a machine's disk, with a state.Memory in step as its model.
// The node gets the real store's answers, and each is first checked against the model.
type realStore struct {
	process *process
	real    *store.Store
	// reader is real, or what that has given one of the reads that run together.
	reader state.Reader
	model  *state.Memory
	// keptFrom is by shard. The model has no completion records below it, and the real store may have.
	keptFrom map[uint32]uint64
	lost     map[uint32]bool

	tidier *task
	// cut is what the disk held when it was cut off, in the midst of a call.
	cut *cutImage
	// atClose has what must end before the real store is closed.
	atClose []func()
	closed  bool
	// searched is set once the scrub has run.
	searched bool
}

// openStore returns the store that a starting process finds on its disk.
func (p *process) openStore() (state.Store, state.Checkpoint, error) {
	w, d := p.world, p.machine.disk
	var checkpoint state.Checkpoint
	d.store, checkpoint = d.store.Crash()
	if w.shape.store == nil {
		return d.store, checkpoint, nil
	}
	s := &realStore{process: p, model: d.store, keptFrom: make(map[uint32]uint64), lost: make(map[uint32]bool)}
	config := w.shape.store.config(s.mount(), s.interleave)
	config.Simulation.Lags = s.lags
	real, found, err := store.Open(config)
	if err != nil {
		return nil, found, err
	}
	s.real, s.reader, p.store = real, real, s
	w.stores = append(w.stores, s)
	// Closing writes, so it must wait until the crash has taken its image of the disk.
	p.atEnd = append(p.atEnd, func() { w.after(0, s.close) })
	s.checkRecovered(found, checkpoint)
	if err := s.changed(nil, found.Summaries, func() {}); err != nil {
		return nil, found, err
	}
	s.startBackground()
	return s, found, nil
}

func (s *storeShape) config(fs vfs.FS, interleave func() error) store.Config {
	return store.Config{
		FS:           fs,
		Dir:          storeDir,
		CacheSize:    s.cacheSize,
		FilterMemory: int64(16 * s.pack),
		StageMemory:  int64(12 * s.pack),
		Logger:       slog.New(slog.DiscardHandler),
		Simulation:   &store.Simulation{Pack: s.pack, FanIn: s.fanIn, Interleave: interleave},
	}
}

func (s *realStore) close() {
	if s.closed {
		return
	}
	s.closed = true
	for _, do := range s.atClose {
		do()
	}
	w, tidied := s.process.world, s.real.Tidied()
	w.reached[HeadsMerged] += int(tidied.Heads)
	w.reached[RecordsMerged] += int(tidied.Records)
	w.reached[CellDescended] += int(tidied.Descents)
	w.reached[Purged] += int(tidied.Purges)
	w.reached[EventFilesMerged] += int(tidied.Runs)
	w.reached[MergeTookSteps] += int(tidied.Unfinished)
	w.reached[EventFilesSwept] += int(tidied.Sweeps)
	w.reached[EventFilePatched] += int(tidied.Patches)
	_ = s.real.Close() // Nobody reads these files again.
}

// startBackground runs the tidier a little at a time, and the scrub once.
func (s *realStore) startBackground() {
	p, w := s.process, s.process.world
	s.tidier = s.newTask(func(t *task) error {
		for {
			more, err := s.real.Tidy()
			if err != nil {
				return err
			}
			t.idle = !more
			if err := t.pause(); err != nil {
				return err
			}
		}
	})
	s.drive(s.tidier, w.shape.store.tidyGap, func(err error) { p.machine.fail(err) })
	p.after(w.dice.upTo(5*time.Second), func() {
		if err := s.real.Scrub(); err != nil {
			p.machine.fail(err)
		}
		s.searched = true
	})
}

// interleave lets the rest of the world overtake the tidier, and the tidier a checkpoint.
func (s *realStore) interleave() error {
	w := s.process.world
	if s.tidier.running {
		return s.tidier.pause()
	}
	for range w.dice.IntN(4) {
		s.tidier.resume()
	}
	return nil
}

// Apply implements state.Store.
func (s *realStore) Apply(shard uint32, data []byte) {
	s.real.Apply(shard, data)
	s.model.Apply(shard, data)
}

// Buffered implements state.Store. The real count moves in steps that are larger than any checkpoint here.
func (s *realStore) Lacks(shard uint32, key string) bool { return s.real.Lacks(shard, key) }

func (s *realStore) Buffered() int64 { return s.model.Buffered() }

// BeginCheckpoint implements state.Store.
func (s *realStore) BeginCheckpoint(c state.Checkpoint) func() error {
	finish := s.real.BeginCheckpoint(c)
	c.Beside = nil
	finishModel := s.model.BeginCheckpoint(c)
	return func() error {
		return s.changed(finish(), c.Summaries, func() { must(finishModel()) })
	}
}

// Replace implements state.Store.
func (s *realStore) Replace(replacements []state.Replacement) error {
	var real, modelled []state.Replacement
	var summaries []state.Summary
	for _, r := range replacements {
		delete(s.lost, r.Summary.Shard)
		inReal, inModel := r, r
		if both, ok := r.Data.(stagedTwice); ok {
			inReal.Data, inModel.Data = both.real, both.model
		}
		real, modelled, summaries = append(real, inReal), append(modelled, inModel), append(summaries, r.Summary)
	}
	return s.changed(s.real.Replace(real), summaries, func() {
		must(s.model.Replace(modelled))
		if s.cut != nil {
			// The call fails, so nobody else notes what it has made durable.
			for _, summary := range summaries {
				s.process.world.noteReplaced(s.process.machine, summary)
			}
		}
	})
}

// changed follows a call that made summaries durable in the real store. It brings the model along, and compares the two.
func (s *realStore) changed(err error, summaries []state.Summary, follow func()) error {
	if err != nil {
		return err
	}
	if s.cut != nil {
		return s.fallBackToCut(follow)
	}
	follow()
	for _, summary := range summaries {
		s.keptFrom[summary.Shard] = summary.KeptFrom
	}
	if len(summaries) > 0 {
		// The node is not told of damage here. It hears from the store, at its next call.
		_ = s.audit(pick(s.process.world.dice, summaries...).Shard)
	}
	return nil
}

// pinnedTwice is a snapshot of both stores. It is read at the last moment, so
// that checkpoints and merges come between, or when its sender's process ends.
type pinnedTwice struct {
	store       *realStore
	real, model state.Snapshot
	stream      bytes.Buffer
	err         error
}

// Export implements state.Store.
func (s *realStore) Export(shard uint32) state.Snapshot {
	s.checkNotLost(shard)
	pinned := &pinnedTwice{store: s, real: s.real.Export(shard), model: s.model.Export(shard)}
	s.atClose = append(s.atClose, func() { _ = pinned.Close() })
	return pinned
}

func (p *pinnedTwice) Close() error {
	if p.real != nil {
		_, err := p.model.WriteTo(&p.stream)
		must(err)
		_, err = p.real.WriteTo(&p.stream)
		p.real, p.err = nil, errors.Join(err, p.real.Close())
	}
	return p.err
}

func (p *pinnedTwice) WriteTo(w io.Writer) (int64, error) {
	if err := p.Close(); err != nil {
		sender := p.store.process
		sender.after(0, func() { sender.machine.fail(err) })
		return 0, err
	}
	return p.stream.WriteTo(w)
}

type stagedTwice struct{ real, model state.Staged }

func (s stagedTwice) Discard() { s.real.Discard() }

// Stage implements state.Store.
func (s *realStore) Stage(shard uint32, r io.Reader) (state.Staged, error) {
	model, err := s.model.Stage(shard, r)
	if err != nil {
		return nil, err
	}
	real, err := s.real.Stage(shard, r)
	return stagedTwice{real, model}, err
}

var errStreamBroke = errors.New("the snapshot's connection broke")

// stage takes in a snapshot, and calls done with nil if that fails. The real
// store gets it in parts, with all else going on between them, and perhaps not to its end.
func (p *process) stage(shard uint32, stream *bytes.Buffer, done func(state.Staged)) {
	w, s := p.world, p.store
	if s == nil {
		staged, err := p.machine.disk.store.Stage(shard, stream)
		must(err)
		done(staged)
		return
	}
	in := &trickle{stream: stream, part: 1 + stream.Len()/(1+w.dice.IntN(8))}
	if !w.calm && w.dice.chance(w.shape.snapshotFailure/4) {
		stream.Truncate(w.dice.IntN(stream.Len()))
	}
	var staged state.Staged
	staging := s.newTask(func(t *task) (err error) {
		in.pause = t.pause
		staged, err = s.Stage(shard, in)
		return err
	})
	s.drive(staging, 10*w.shape.diskLatency, func(err error) {
		switch {
		case err == nil:
			done(staged)
		case errors.Is(err, errStreamBroke):
			w.reach(StagingBroke)
			done(nil)
		default:
			p.machine.fail(err)
		}
	})
}

// trickle pauses before each part of a stream.
type trickle struct {
	stream     *bytes.Buffer
	part, left int
	pause      func() error
}

func (t *trickle) Read(p []byte) (int, error) {
	if t.left == 0 {
		if err := t.pause(); err != nil {
			return 0, err
		}
		t.left = t.part
	}
	n, err := t.stream.Read(p[:min(len(p), t.left)])
	if t.left -= n; err != nil {
		return n, errStreamBroke
	}
	return n, nil
}
