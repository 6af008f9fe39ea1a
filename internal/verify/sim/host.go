package sim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Send implements core.Host.
func (p *process) Send(to cluster.NodeID, packet []byte) {
	p.world.checkFormat(p.machine, packet)
	p.world.send(p.machine, p.world.machine(to), packet)
}

// Parallel implements core.Host. Lanes share nothing, so any order must do.
func (p *process) Parallel(n int, work func(i int)) {
	if n == 0 {
		return
	}
	first := p.world.dice.IntN(2 * n)
	for i := range n {
		if first < n {
			work((first + i) % n)
		} else {
			work((first - i) % n)
		}
	}
}

// onDisk runs do after delay and the time that the disk takes, and not while it is stalled.
func (p *process) onDisk(delay time.Duration, do func()) {
	w := p.world
	delay += p.machine.diskDelay + w.dice.between(0, w.shape.diskLatency/2)
	if !w.calm && w.dice.chance(w.shape.slowWork) {
		delay += w.dice.upTo(3 * time.Second)
	}
	var try func()
	try = func() {
		if stall := p.machine.stalledUntil - w.now; stall > 0 {
			p.after(min(stall, time.Second)+w.dice.between(0, w.shape.diskLatency), try)
		} else {
			do()
		}
	}
	p.after(delay, try)
}

// Go implements core.Host. The work takes effect some time before the core hears of it.
func (p *process) Go(work func() error, done func()) {
	p.onDisk(p.machine.workDelay+p.world.lateWork(), func() {
		if err := work(); err != nil {
			p.machine.fail(err)
			return
		}
		p.onDisk(p.machine.resultDelay+p.world.lateWork(), func() { p.between(done) })
	})
}

// Load implements core.Host.
func (p *process) Load(read func() error, done func()) { p.Go(read, done) }

func (w *world) lateWork() time.Duration {
	if w.calm || !w.dice.chance(w.shape.lateWork) {
		return 0
	}
	return w.dice.between(0, 3*time.Second)
}

// Sync implements core.Host.
func (p *process) Sync() {
	if p.syncing {
		p.syncWanted = true
		return
	}
	p.syncing = true
	p.onDisk(0, func() {
		p.syncWanted = false
		synced, err := p.core.Log().Sync()
		if err != nil {
			p.machine.fail(err)
			return
		}
		p.synced = synced
		p.onDisk(0, func() {
			p.input.Synced, p.syncing = synced, false
			p.wake()
			if p.syncWanted {
				p.Sync()
			}
		})
	})
}

// Synced implements core.Host. It knows of a sync for a while before a round is told.
func (p *process) Synced() uint64 { return p.synced }

// stream implements core.Stream.
type stream struct {
	process          *process
	urgent, finished bool
	done             func(installed bool)
}

func (s *stream) Hold(bool) {} // It takes no room on the links.
func (s *stream) Hurry()    { s.urgent = true }
func (s *stream) Abandon()  { s.finish(false) }

func (s *stream) finish(installed bool) {
	if p := s.process; !s.finished {
		s.finished = true
		p.after(p.world.delay(), func() { p.between(func() { s.done(installed) }) })
	}
}

// SendSnapshot implements core.Host.
func (p *process) SendSnapshot(to cluster.NodeID, summary state.Summary, snapshot state.Snapshot, urgent bool, done func(bool)) core.Stream {
	s := &stream{process: p, urgent: urgent, done: done}
	var try func()
	try = func() {
		if holds := p.machine.holdsStream; holds == nil || !holds(s) {
			s.send(to, summary, snapshot)
		} else if !s.finished {
			p.after(10*time.Millisecond, try)
		}
	}
	try()
	return s
}

// send may deliver a snapshot long after its sender has given up on it, or has died.
func (s *stream) send(to cluster.NodeID, summary state.Summary, snapshot state.Snapshot) {
	p, finish := s.process, s.finish
	w, receiver := p.world, p.world.machine(to)
	fails := func() bool {
		cut := w.network.isCut(p.machine, receiver) || w.network.isCut(receiver, p.machine)
		return cut || !w.calm && w.dice.chance(w.shape.snapshotFailure/2)
	}
	delay := w.delay()
	if !w.calm && w.dice.chance(w.shape.snapshotFailure) {
		delay += w.dice.upTo(10 * time.Second)
		w.after(w.dice.between(0, 2*delay), func() { finish(false) })
	}
	w.after(delay, func() {
		if receiver.process == nil || fails() {
			w.reach(SnapshotFailed)
			finish(false)
			return
		}
		receiver.process.receiveSnapshot(summary, snapshot, func(installed bool) { finish(installed && !fails()) })
	})
}

func (p *process) receiveSnapshot(stored state.Summary, snapshot state.Snapshot, reply func(bool)) {
	var stream bytes.Buffer
	if _, err := snapshot.WriteTo(&stream); err != nil {
		reply(false)
		return
	}
	// A copy may come much later, when the node has restarted or the replica has gone.
	if w, m := p.world, p.machine; !w.calm && w.dice.chance(w.shape.snapshotFailure) {
		again := bytes.NewBuffer(bytes.Clone(stream.Bytes()))
		w.after(w.dice.between(0, 10*time.Second), func() {
			if m.process != nil && !w.calm {
				m.process.receiveStream(stored, again, func(bool) {})
			}
		})
	}
	p.receiveStream(stored, &stream, reply)
}

func (p *process) receiveStream(stored state.Summary, stream *bytes.Buffer, reply func(bool)) {
	p.atEnd = append(p.atEnd, func() { reply(false) })
	p.stage(stored.Shard, stream, func(staged state.Staged) {
		if staged == nil {
			reply(false)
		} else {
			p.install(stored, staged, stream, reply)
		}
	})
}

func (p *process) install(stored state.Summary, staged state.Staged, rest *bytes.Buffer, reply func(bool)) {
	w := p.world
	summary, err := shard.DecodeSummary(stored.Data)
	must(err)
	if own := p.core.LostAhead(summary); own != nil {
		if rest, err = p.completeCopy(summary, *own, staged); err != nil {
			w.logf("%v cannot complete a snapshot: %v", p.machine, err)
			staged.Discard()
			reply(false)
			return
		}
		summary = *own
	}
	if staged, err = p.core.StageLog(summary, staged, rest); err != nil {
		if !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, errDisk) {
			w.violate(NoPanic, "%v refuses a sound long log: %v", p.machine, err)
		}
		reply(false)
		return
	}

	w.logf("%v receives shard %d at entry %d for replica %v", p.machine, summary.Shard, summary.Applied.Index, summary.Replica)
	p.between(func() {
		p.core.ReceiveSnapshot(summary, staged, func(installed bool) {
			if !installed {
				w.reach(SnapshotDeclined)
			}
			reply(installed)
		})
	})
}

// completeCopy brings a snapshot up to the lost replica that it is for, and returns the long log that then goes with it.
func (p *process) completeCopy(snapshot, own shard.Summary, staged state.Staged) (*bytes.Buffer, error) {
	if both, ok := staged.(stagedTwice); ok {
		if err := p.store.real.Extend(both.real, p.core.AppliedSince(snapshot, own.Applied.Index)); err != nil {
			return nil, err
		}
		staged = both.model
	}
	if err := p.machine.disk.store.Extend(staged, p.core.AppliedSince(snapshot, own.Applied.Index)); err != nil {
		return nil, err
	}
	log := new(bytes.Buffer)
	return log, p.core.ExportLog(log, own)
}

// watchedStore shows the checkers what a node puts into its store.
type watchedStore struct {
	state.Store
	process *process
}

func (s watchedStore) Apply(shard uint32, data []byte) {
	p := s.process
	p.world.applied(p.machine, p.core.Replica(shard).Summary(), data)
	s.Store.Apply(shard, data)
}

// Lacks is unsure as often as the cache forgets. The owner must then read the store.
func (s watchedStore) Lacks(shard uint32, key string) bool {
	w := s.process.world
	return s.Store.Lacks(shard, key) && !w.dice.chance(w.shape.forgetting)
}

func (s watchedStore) BeginCheckpoint(c state.Checkpoint) func() error {
	beside := func(func(float64)) error {
		// The power may fail between the two.
		if err := c.RunBeside(); err != nil {
			return err
		}
		if err := s.process.machine.disk.change(); err != nil {
			return err
		}
		s.process.world.reach(Checkpointed)
		return nil
	}
	inStore := state.Checkpoint{ReplayFrom: c.ReplayFrom, Summaries: c.Summaries, Formats: c.Formats}
	if c.Borrow != nil && s.process.store != nil {
		inStore.Beside, inStore.Borrow = beside, func(loan state.Loan) {
			s.process.world.reached[TextsLent] += len(loan.Texts)
			c.Borrow(loan)
		}
		return s.Store.BeginCheckpoint(inStore)
	}
	finish := s.Store.BeginCheckpoint(inStore)
	return func() error {
		if err := beside(nil); err != nil {
			return err
		}
		return finish()
	}
}

func (s watchedStore) Replace(replacements []state.Replacement) error {
	w, m := s.process.world, s.process.machine
	// Only each swap is promised to be atomic. The real store takes all at once.
	together := 1
	if s.process.store != nil {
		together = len(replacements)
	}
	for some := range slices.Chunk(replacements, together) {
		if err := m.disk.change(); err != nil {
			return err
		}
		if err := s.Store.Replace(some); err != nil {
			return err
		}
		for _, r := range some {
			w.noteReplaced(m, r.Summary)
		}
	}
	w.ambush(m)
	return nil
}

func (w *world) noteReplaced(m *machine, stored state.Summary) {
	summary, err := shard.DecodeSummary(stored.Data)
	must(err)
	w.logf("%v replaces shard %d with replica %v at entry %d", m, summary.Shard, summary.Replica, summary.Applied.Index)
	m.disk.installed[summary.Shard] = max(m.disk.installed[summary.Shard], summary.Applied.Index)
	if summary.IsTombstone() {
		w.reach(ReplicaDeleted)
	} else {
		w.reach(SnapshotInstalled)
	}
}

// complaints is a core's log. No simulated packet is malformed, so it has only damage to warn of.
type complaints struct{ machine *machine }

func (complaints) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelWarn }
func (c complaints) WithAttrs([]slog.Attr) slog.Handler             { return c }
func (c complaints) WithGroup(string) slog.Handler                  { return c }

func (c complaints) Handle(_ context.Context, record slog.Record) error {
	switch m := c.machine; {
	case record.Message == core.ExcusedWarning:
	case record.Message == core.AccusedWarning && m.world.ledgers[0].beforeFork != 0: // Only a true fork may pass for one.
	case record.Message != core.DoubtWarning:
		m.world.violate(NoPanic, "%v warns: %s%s", m, record.Message, causeOf(record))
	case !m.disk.harmed && !m.disk.garbled:
		m.world.violate(HealthyDisks, "%v doubts a disk that has at worst torn a write", m)
	default:
		m.world.reach(DoubtedLog)
	}
	return nil
}

func causeOf(record slog.Record) (cause string) {
	record.Attrs(func(a slog.Attr) bool {
		cause += ": " + a.Value.String()
		return true
	})
	return cause
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

// Revoked implements core.Host. Simulated clients have no tokens.
func (p *process) Revoked() []once.Revoked { return nil }
