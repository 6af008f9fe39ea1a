package sim

import (
	"bytes"
	"cmp"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// DisasterSeeds is the first of the seeds that lose acknowledged writes. Even ones lose the whole
// cluster and restore it (restore.go), and odd ones lose most disks and force a recovery (recover.go).
const DisasterSeeds = 9 * ExpiringSeeds

// RestoredFollowUpSeeds is the first of those that all restore a cluster whose writes have follow-ups.
const RestoredFollowUpSeeds = DisasterSeeds + ExpiringSeeds/10

// DisasterMarks are what those seeds must reach.
var DisasterMarks = []Mark{WriteUndone, RefusalUndone, TailKept, AnswerLost, Fenced, SaidLost, OldDiskReturned, OldDiskGivenUp, ConsumerRewound}

const (
	WriteUndone     Mark = "a disaster undid an acknowledged write"
	RefusalUndone   Mark = "a disaster undid the record of a refusal"
	TailKept        Mark = "a recovery kept an entry that no replica had applied"
	AnswerLost      Mark = "a recovery kept a decided write's effect, and gave up its answer"
	Fenced          Mark = "an id was refused by a restore's fence"
	SaidLost        Mark = "an id was said to be lost"
	OldDiskReturned Mark = "a disk turned up after a recovery"
	OldDiskGivenUp  Mark = "a node halted for a recovery that its disk had no part in"
)

// mildFaults harm no disk and step no clock. A disaster is all the harm that one run can stand, and a fence trusts clocks to a second.
var mildFaults = []string{"crash", "crash", "crash-all", "pause", "cut-one-way", "cut-link", "isolate", "isolate", "split", "stall", "move", "move"}

func runDisaster(seed uint64, hasty bool, log io.Writer) Result {
	dice := newDice(seed)
	shape := drawShape(dice)
	shape.hasty = hasty
	shape.nodes, shape.shards = max(shape.nodes, 3), min(shape.shards, 3)
	shape.founders, shape.replicas, shape.faults = shape.nodes, max(shape.replicas, 3), mildFaults
	shape.window, shape.keepOutcomes = pick(dice, 8*time.Second, time.Minute), time.Hour
	shape.expiry, shape.lineages, shape.strict = pick(dice, 0, 0, 0.2), true, isStrict(seed)
	if seed >= RestoredFollowUpSeeds {
		shape.followUps, shape.shards = pick(dice, 0.5, 0.9), max(shape.shards, 2)
	}
	if seed >= RecoveredFollowUpSeeds {
		shape.think /= pick[time.Duration](dice, 1, 4)
		shape.shrink(dice, &followUpLimits, pick(dice, 0, 0.3))
		shape.feeds, shape.deletes = pick(dice, 0, 0.5), pick(dice, 0, 0.02)
		if shape.feeds > 0 && dice.chance(0.25) {
			return runRestore(shape, dice, log)
		}
	} else if seed%2 == 0 || shape.followUps > 0 {
		return runRestore(shape, dice, log)
	}
	return newWorld(shape, dice, log).play((*world).loseMostDisks)
}

// strikeFor brings faults for a while, and returns when the time is up, without waiting for them to mend.
func (w *world) strikeFor(span time.Duration) {
	for w.shape.faultTime = w.now + span; w.now < w.shape.faultTime; {
		w.strike(w.victim())
		w.runFor(min(w.dice.between(0, w.shape.faultGap), w.shape.faultTime-w.now))
	}
}

// awaitMap returns when every node runs, and acts on the catalog's present map.
func (w *world) awaitMap() {
	lags := func(m *machine) bool {
		return m.process == nil || m.process.core.Map().Revision < w.layout().Revision || !m.process.core.Trusted()
	}
	w.awaitThat("all nodes have the map", func() bool { return !slices.ContainsFunc(w.machines, lags) })
}

// awaitThat lets the run's losses and delays go on for a while. Progress is owed, here as anywhere, once they have stopped.
func (w *world) awaitThat(what string, done func() bool) {
	const troubled = 15 * time.Second
	before, s := w.shape, &w.shape
	defer func() { w.shape = before }()
	// They may stop late, as done may itself wait amid them.
	for until, stopped := w.now+troubled, false; !done(); w.runFor(20 * time.Millisecond) {
		if w.now > until && !stopped {
			s.loss, s.lateness, s.slowWork, s.lateWork, s.snapshotFailure = 0, 0, 0, 0, 0
			until, stopped = w.now+mendTime, true
		}
		if w.now > until {
			w.violate(Liveness, "waited in vain until %s", what)
		}
	}
}

// newGeneration does what the catalog does, and returns once all nodes know.
func (w *world) newGeneration(shards []uint32, also func(layout *cluster.Map, generation uint64)) (generation uint64) {
	w.awaitMap()
	answered := map[cluster.NodeID]cluster.RunID{}
	for _, m := range w.machines {
		answered[m.id] = m.process.core.Run()
	}
	w.edit(func(layout *cluster.Map) {
		generations := make([]uint64, layout.Shards)
		copy(generations, layout.Generations)
		generation = slices.Max(generations) + 1
		for _, shard := range shards {
			generations[shard] = generation
		}
		layout.Generations = generations
		layout.Extend(cluster.Recovery{ID: w.dice.Uint64() | 1, Generation: generation}, answered)
		w.giveUpLostKeepers(layout)
		also(layout, generation)
	})
	w.awaitMap()
	return generation
}

// A copied shard is a snapshot, and the entries after it.
type copied struct {
	summary  shard.Summary
	snapshot []byte
	entries  [][]byte
}

func copyOf(m *machine, replica *shard.Replica) copied {
	var snapshot bytes.Buffer
	_, err := m.disk.store.Export(replica.Summary().Shard).WriteTo(&snapshot)
	must(err)
	return copied{summary: *replica.Summary(), snapshot: snapshot.Bytes()}
}

// stage does what a node does with a copy, with a store of its own in the part of store.Extend.
func (c *copied) stage(m *machine) state.Staged {
	id, scratch := c.summary.Shard, state.NewMemory()
	staged, err := scratch.Stage(id, bytes.NewReader(c.snapshot))
	must(err)
	must(scratch.Replace([]state.Replacement{{Summary: c.summary.Encode(), Data: staged}}))
	for _, data := range c.entries {
		must(c.summary.Take(data, new(entry.Write)))
		scratch.Apply(id, data)
	}
	var whole bytes.Buffer
	_, err = scratch.Export(id).WriteTo(&whole)
	must(err)
	staged, err = m.disk.store.Stage(id, &whole)
	must(err)
	return staged
}

// refound has m found a generation from a copy. Was is the ledger that the copy came from.
func (w *world) refound(m *machine, c copied, was *ledger, generation uint64, recovers bool) {
	var kept [][]byte
	for _, e := range was.history() {
		if e.index <= c.summary.Applied.Index {
			kept = append(kept, e.data)
		}
	}
	staged := c.stage(m)
	l := newLedger(was.shard, membership.Refound(generation, m.id, m.disk.id))
	l.generation, l.recovered = generation, recovers
	maps.Copy(l.leaders, w.ledgers[l.shard].leaders)
	w.ledgers[l.shard] = l
	w.rewind(l, was, append(kept, c.entries...))
	if recovers {
		w.resettle(l, was)
		l.closedFrom, l.closedUntil = w.now, w.now+max(w.shape.window/15, 10*time.Second)
	}
	l.last = &loggedEntry{index: c.summary.Applied.Index, times: c.summary.Times}
	l.groups[0].from = l.last.index
	w.logf("%v founds generation %d of shard %d, with %d of its %d changes", m, generation, l.shard, l.written, was.written)

	p, installed := m.process, false
	var try func()
	try = func() {
		switch reply := func(ok bool) { installed = ok }; {
		case !recovers:
			p.core.Restore(c.summary, generation, staged, reply)
		case p.core.CheckFence(nil) == nil:
			p.core.Recover(c.summary, generation, nil, staged, reply)
		default:
			p.after(20*time.Millisecond, func() { p.between(try) })
		}
	}
	p.between(try)
	w.awaitThat("the generation is founded", func() bool { return installed })
}

// history returns the entries of writes that made the shard, oldest first.
func (l *ledger) history() []*loggedEntry {
	byIndex := func(a, b *loggedEntry) int { return cmp.Compare(a.index, b.index) }
	return slices.Concat(l.inherited, slices.SortedFunc(maps.Values(l.entries), byIndex))
}

// rewind fills a new generation's ledger with the entries that it starts from. What clients were told of any other
// is undone, but a refusal must stay true. An entry that no replica had applied may overturn one, and must then say LOST.
func (w *world) rewind(l, was *ledger, kept [][]byte) {
	before := map[*write]write{}
	for _, wr := range w.writes {
		if api.ShardOf(wr.request.Key, w.shape.shards) == l.shard {
			before[wr] = *wr
			wr.recorded, wr.final, wr.expired = nil, nil, false
		}
	}
	w.unsettle(l)
	for _, data := range kept {
		e := &loggedEntry{data: data, times: entry.Read(data).Times, applied: w.now, onMajority: true}
		l.inherited = append(l.inherited, e)
		w.recordEntry(l, e)
	}
	for wr, old := range before {
		switch applied := old.recorded != nil && old.recorded.answer.Outcome == api.Outcome_APPLIED; {
		case wr.recorded != nil && old.recorded == nil:
			if w.reach(TailKept); old.final != nil && !wr.recorded.lost {
				w.violate(TrueRefusals, "%v was answered with %v, and a recovery records it as %v", wr, old.final, wr.recorded.answer)
			}
		case wr.recorded != nil && wr.recorded.lost:
			w.reach(AnswerLost)
		case wr.recorded != nil && !agree(wr.recorded.answer, old.recorded.answer):
			w.violate(TrueRefusals, "%v was decided as %v, and a recovery records it as %v", wr, old.recorded.answer, wr.recorded.answer)
		case wr.recorded != nil:
			wr.final, wr.expired = old.final, old.expired
		case applied:
			wr.undone, wr.expired = true, old.expired
			if old.final != nil {
				w.reach(WriteUndone)
			}
		default:
			wr.final, wr.expired = old.final, old.expired
			if old.recorded != nil {
				w.reach(RefusalUndone)
			}
		}
	}
	for _, a := range w.attempts[w.overdueFrom:] {
		if w.ledgerOf(a.request.Key()) == l {
			a.floor, a.times, a.spellFrom, a.skipShown, a.tooOld = 0, entry.Times{}, 0, 0, false
		}
	}
}

// closedFor is some seconds more than a new generation waits.
func (w *world) closedFor() time.Duration {
	if w.layout().Restore != nil {
		return w.shape.window/15 + 6*time.Second
	}
	return max(w.shape.window/15, 10*time.Second) + 6*time.Second
}

// hauntAll sends the ids from before a disaster again, from now until well after its fence.
func (w *world) hauntAll() {
	byID := func(a, b *write) int {
		return cmp.Or(cmp.Compare(a.request.Seq, b.request.Seq), cmp.Compare(a.request.Client, b.request.Client))
	}
	for _, wr := range slices.SortedFunc(maps.Values(w.writes), byID) {
		for range 2 {
			w.after(w.dice.between(0, w.closedFor()), func() {
				w.transmit(pick(w.dice, wr.copy, wr.copy, wr.cancel, wr.lookUp)(), wr, func(*api.Response) {})
			})
		}
	}
}

// stampAhead has clients use ids that are as far ahead as owners allow, and cancel half of them.
func (w *world) stampAhead(m *machine) {
	for _, key := range w.keys {
		if m.process != nil && m.process.clusterTime() != 0 {
			c := w.newClient()
			c.offset = int64(m.process.clusterTime()) - w.now.Microseconds() + (w.shape.window / 16).Microseconds()
			wr := c.draft(key)
			w.submit(m, pick(w.dice, wr.copy, wr.cancel)(), wr, nil)
		}
	}
}

// checkFenced judges the answers that only a disaster gives, and reports whether that settles it.
func (w *world) checkFenced(a *attempt, answer *api.Answer) bool {
	wr, l := a.write, w.ledgerOf(a.request.Key())
	switch {
	case answer.GetCause() == api.Cause_LOST:
		if w.reach(SaidLost); wr.recorded != nil && !wr.recorded.lost || !l.recovered {
			w.violate(AnswersAgree, "the %v is said to be lost, and is not", a)
		}
		wr.expired = true
		return true
	case wr.recorded != nil && wr.recorded.lost && answer.GetOutcome() != api.Outcome_UNKNOWN && answer.GetOutcome() != api.Outcome_EXPIRED:
		w.violate(TrueRefusals, "the %v gets %v, though a recovery has left its answer in doubt", a, answer)
	case answer.GetCause() == api.Cause_NEVER_ARRIVED && wr.undone && l.recovered && a.request.GetOutcome().GetTrace():
		w.reach(NoTraceLeft)
		wr.traceless = true
	case answer.GetOutcome() == api.Outcome_NOT_APPLIED && wr.undone && l.recovered:
		w.violate(TrueRefusals, "the %v gets %v, though it had applied and may have had effects elsewhere", a, answer)
	case answer.GetCause() == api.Cause_NEVER_ARRIVED && a.request.GetOutcome() == nil:
		w.reach(Fenced)
	}
	return false
}

// checkLineage demands that no generation decides an id whose lineage shows that others may have, whatever its seq.
func (w *world) checkLineage(l *ledger, e *loggedEntry, wr *write) {
	if wr.request.Lineage == "" || e.index == 0 {
		return
	}
	hasOurs := func(m *cluster.Map) bool {
		return m.LineageName().String() == wr.request.Lineage && (!l.recovered || m.Generation(l.shard) >= l.generation)
	}
	if !slices.ContainsFunc(w.layouts, hasOurs) {
		w.violate(TrueRefusals, "%v is decided, though its lineage is not that of the shard", wr)
	}
}
