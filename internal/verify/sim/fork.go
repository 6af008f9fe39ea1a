package sim

import (
	"bytes"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// The fault in this file forks the cluster: some disks are copied, the copies run elsewhere, and any of them come back.
// A seed replays exactly, so the copy is a second world that has played the same past. It has all the checkers too.

// ForkSeeds is the first of the seeds that fork the cluster.
const ForkSeeds = 6 * ExpiringSeeds

// ForkMarks are what those seeds must reach.
var ForkMarks = []Mark{CopyDidWithout, CopyFilledADisk, CopyCameBack, MostCopiesCameBack, ForkNamed}

const (
	CopyDidWithout     Mark = "a copy of the cluster did without a node"
	CopyFilledADisk    Mark = "a copy of the cluster had an empty disk"
	CopyCameBack       Mark = "a disk came back with entries that a copy had made"
	MostCopiesCameBack Mark = "a majority of such disks came back"
	ForkNamed          Mark = "a node told the operator of a fork"
)

// foundingTerm is that of a log that no leader has added to.
const foundingTerm = 1

// fork is a story with two branches. Before is played twice, so it may share nothing with the other parts.
type fork struct {
	before func(*world)
	// elsewhere goes on from before in the copy, and begins with leave. After goes on from it in the original.
	elsewhere func(*world)
	after     func(w, copied *world)
}

func (f fork) play(shape shape, seed uint64, log io.Writer) Result {
	copied := newWorld(shape, newDice(seed), log)
	first := copied.play(func(w *world) {
		f.before(w)
		f.elsewhere(w)
		w.endCopy()
	})
	if first.Failure != nil {
		return first
	}
	w := newWorld(shape, newDice(seed), log)
	maps.Copy(w.reached, first.Reached)
	return w.play(func(w *world) {
		f.before(w)
		w.logf("this is the original")
		f.after(w, copied)
	})
}

// leave makes this world the copy. It has these machines' disks, as files or as volumes, and all machines are down.
// The others stay so, unless they are given to replaceAbsent.
func (w *world) leave(asFiles bool, copies ...*machine) {
	w.logf("this is a copy of %v", copies)
	*w.dice.Rand = *newDice(w.dice.Uint64()).Rand
	w.firstDisk = 1000
	for _, l := range w.ledgers {
		w.forkedAt = append(w.forkedAt, slices.Max(append(slices.Collect(maps.Keys(l.leaders)), foundingTerm)))
	}
	for _, m := range w.machines {
		m.stop(powerCut)
		m.kept, m.leads, m.absent = identity.Kept{}, nil, !slices.Contains(copies, m)
		if asFiles {
			m.disk.copies++
		}
	}
}

// replaceAbsent gives an empty disk to each node that was not copied.
func (w *world) replaceAbsent() {
	for _, m := range w.machines {
		if m.absent {
			w.reach(CopyFilledADisk)
			m.absent, m.disk.harmed = false, true
			m.replaceDisk()
		}
	}
}

// doWithout plays an operator, who lets every node go on that waits for one of those.
func (w *world) doWithout(those func(*machine) bool) (did bool) {
	for _, m := range w.machines {
		if m.process == nil || m.process.core == nil {
			continue
		}
		for _, wait := range m.process.core.Report().Waits {
			if those(w.machine(wait.For)) && m.process.core.DoWithout(wait.For) {
				w.logf("%v does without n%d", m, wait.For)
				did = true
			}
		}
	}
	return did
}

func isAbsent(m *machine) bool { return m.absent }

// endCopy stops the copy's processes, and notes which of its replicas hold entries that were made in it.
func (w *world) endCopy() {
	for _, m := range w.machines {
		m.disk.fuse = -1
		m.stop(killed) // A replica may be stopped for a snapshot.
		if m.start(); m.process == nil {
			continue
		}
		m.disk.foreign = map[uint32]bool{}
		for _, l := range w.ledgers {
			if r := m.process.core.Replica(l.shard); r != nil && r.Log().Last().Term > w.forkedAt[l.shard] {
				m.disk.foreign[l.shard] = true
			}
		}
		m.stop(killed)
	}
}

// bringBack puts a disk of the copy in the place of a node's own, and leaves the node stopped. With its machine, the disk passes for proven.
func (w *world) bringBack(m *machine, copied *world, withItsMachine bool) {
	from := copied.machine(m.id)
	w.runFor(max(copied.now-w.now, 0))
	m.stop(killed)
	w.logf("%v gets disk %d from the copy, with entries of its own for the shards %v", m, from.disk.id, from.disk.foreign)
	if m.disk.harmed = true; from.disk.id != m.disk.id {
		m.replaceDisk()
		m.disk.id, m.disk.used, m.disk.harmed = from.disk.id, true, true
		w.disks[m.disk.id] = m.disk
	}
	m.disk.image, m.disk.foreign, m.absent = from.disk.image, from.disk.foreign, false
	if len(m.disk.foreign) > 0 {
		w.reach(CopyCameBack)
	}
	if withItsMachine {
		m.kept, m.leads = from.kept, from.leads
	}
}

// checkForeign demands that a replica with the copy's entries takes none of the original's. The ledger sees to the reverse.
func (w *world) checkForeign(m *machine, replica *shard.Summary, data []byte) {
	l := w.ledgers[replica.Shard]
	if e := l.entries[replica.Applied.Index]; e != nil && e.index > l.beforeFork && bytes.Equal(e.data, data) {
		w.violate(SameEntries, "%v applies entry %d of shard %d on top of a copy's", m, e.index, l.shard)
	}
}

// noteFork is for the original, at the moment of the copy. All that is logged by then is in both.
func (w *world) noteFork() {
	for _, l := range w.ledgers {
		l.beforeFork = l.last.index + maxUnapplied
		for _, m := range w.machines { // An owner whose disk has stalled may have logged more.
			if m.process != nil && m.process.core.Replica(l.shard) != nil {
				l.beforeFork = max(l.beforeFork, m.process.core.Replica(l.shard).Log().Last().Index)
			}
		}
	}
}

// maxUnapplied is more than the entries that a replica has logged, and that none has applied.
const maxUnapplied = 8

func runFork(seed uint64, hasty bool, log io.Writer) Result {
	d := newShapeDice(seed)
	shape := drawShape(d)
	shape.hasty = hasty
	shape.nodes, shape.shards = max(shape.nodes, 3), min(shape.shards, 3)
	shape.founders, shape.replicas, shape.faults = shape.nodes, max(shape.replicas, 3), mildFaults
	shape.window, shape.keepOutcomes = time.Minute, time.Hour

	// The first few are copied, and the first few of those come back. Some were stopped for the copy, and stay so.
	order, minority := d.Perm(shape.nodes), (shape.replicas-1)/2
	first := func(w *world, count int) (machines []*machine) {
		for _, i := range order[:count] {
			machines = append(machines, w.machines[i])
		}
		return machines
	}
	copies := shape.nodes - pick(d, 0, 1, minority)
	back, stopped := pick(d, 1, minority, minority, minority+1), pick(d, 0, 1, minority)
	return fork{
		before: func(w *world) {
			w.shape.faultTime = 0
			w.runFor(2 * time.Second)
			w.awaitMap()
			w.startClients()
			w.strikeFor(w.dice.between(0, 4*time.Second))
			if w.shape.darkFor != 0 && w.dice.chance(0.7) {
				// The copy is made while a voter is away.
				w.isolate(w.anyMember(), w.dice.between(5*time.Second, 12*time.Second))
				w.runFor(5 * time.Second)
			}
			for _, m := range first(w, stopped) {
				m.stop(w.anyEnding())
				m.absent = true
			}
		},
		elsewhere: func(w *world) { w.rehearse(first(w, copies)) },
		after: func(w, copied *world) {
			w.noteFork()
			w.serveOn()
			if back > minority && !w.divide(first(copied, back)) {
				back = minority
			}
			for _, m := range first(w, back) {
				w.bringBack(m, copied, w.dice.chance(0.6))
			}
			w.meetCopies()
		},
	}.play(shape, seed, log)
}

// rehearse runs a copy of some disks for a while, under faults.
func (w *world) rehearse(copies []*machine) {
	w.leave(w.dice.chance(0.5), copies...)
	if w.dice.chance(0.4) {
		w.replaceAbsent()
	}
	for _, m := range w.machines {
		w.after(w.dice.upTo(time.Second), m.start)
	}
	w.every(time.Second/2, func() {
		if w.doWithout(isAbsent) {
			w.reach(CopyDidWithout)
		}
	})
	w.runFor(w.dice.between(0, 4*time.Second))
	w.strikeFor(w.dice.between(0, 5*time.Second))
}

// serveOn has the original acknowledge a write in each shard. Until then it would only be the copy's past.
func (w *world) serveOn() {
	w.strikeFor(w.dice.between(0, 6*time.Second))
	for _, key := range w.keys[:w.shape.shards] {
		var wr *write
		w.awaitThat("the original serves", func() bool {
			w.doWithout(isAbsent)
			if owner := w.owner(w.ledgerOf(key).shard); owner != nil && owner.process.clusterTime() != 0 && (wr == nil || w.now-wr.stamp.sent > time.Second) {
				c := w.newClient()
				c.offset = int64(owner.process.clusterTime()) - w.now.Microseconds()
				wr = c.draft(key)
				w.submitWrite(owner, wr)
			}
			return wr != nil && wr.final != nil
		})
	}
}

// divide gets ready for most of the copy's disks, and reports whether they have all served. Otherwise they are only a majority that went back.
func (w *world) divide(copies []*machine) bool {
	if w.shape.nodes > w.shape.replicas || slices.ContainsFunc(copies, func(m *machine) bool { return len(m.disk.foreign) < w.shape.shards }) {
		return false
	}
	served := map[*ledger]uint64{}
	for _, l := range w.ledgers {
		served[l] = l.last.index
	}
	// A node that has been paused since the copy still calls itself ready.
	lags := func(m *machine) bool {
		return slices.ContainsFunc(w.ledgers, func(l *ledger) bool {
			r := m.process.core.Replica(l.shard)
			return r == nil || r.Summary().Applied.Index < served[l]
		})
	}
	w.awaitThat("all the others have served too", func() bool {
		w.doWithout(isAbsent)
		return !slices.ContainsFunc(w.machines, func(m *machine) bool {
			return !m.absent && (m.process == nil || m.process.core.Ready() != nil || lags(m))
		})
	})
	w.divided = true
	return true
}

// meetCopies runs the original with the disks that have come back. If they are a minority, the operator then gives up those that nodes complain of.
func (w *world) meetCopies() {
	for _, m := range w.machines {
		m.absent = false
		w.after(w.dice.upTo(4*time.Second), m.start)
	}
	w.strikeFor(w.dice.between(2*time.Second, 12*time.Second))
	if w.divided {
		w.reach(MostCopiesCameBack)
		return
	}
	gaveUp, since := map[*machine]bool{}, w.now
	giveUp := func(m *machine) {
		if m.disk.harmed {
			w.logf("the operator gives up the disk of %v", m)
			m.restart(killed, 0)
			m.replaceDisk()
			gaveUp[m] = true
		}
	}
	choose := func() {
		for _, m := range w.machines {
			if len(m.disk.foreign) > 0 {
				giveUp(m)
			}
			if by := m.accuser(); by != 0 {
				w.reach(ForkNamed)
				giveUp(m)
				giveUp(w.machine(by))
			}
			if m.process != nil && w.now > since+10*time.Second {
				// A sound disk that has not served since the copy takes itself for behind, and two that are behind wait.
				for _, wait := range m.process.core.Report().Waits {
					giveUp(w.machine(wait.For))
				}
			}
		}
		w.doWithout(func(m *machine) bool { return gaveUp[m] })
	}
	choose()
	w.every(2*time.Second, choose)
	w.settle()
}

func (m *machine) accuser() cluster.NodeID {
	if m.process == nil {
		return 0
	}
	return m.process.core.Report().Accuser
}
