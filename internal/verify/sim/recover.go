package sim

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// loseMostDisks destroys a majority of one shard's disks, and plays the operator who forces a recovery. Clients never stop.
func (w *world) loseMostDisks() {
	w.shape.faultTime, w.recoveryIsDue = 0, w.shape.followUps > 0
	w.runFor(2 * time.Second)
	w.awaitMap()
	w.startClients()
	w.strikeFor(w.dice.between(time.Second, 8*time.Second))

	// A move may have left a learner or two sets of voters, so a majority of the usual size is drawn from all.
	var victims []*machine
	for _, member := range w.ledgers[0].group().Members {
		if m := w.machine(member.ID.Node()); !slices.Contains(victims, m) {
			victims = append(victims, m)
		}
	}
	w.dice.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	doomed := w.shape.replicas/2 + 1
	if owner := w.owner(0); w.shape.followUps > 0 && owner != nil && w.dice.chance(0.5) {
		// The owner is spared, with a tail that the others will overwrite.
		victims = append(slices.DeleteFunc(victims, func(m *machine) bool { return m == owner }), owner)
		for _, spared := range victims[doomed:] {
			w.isolate(spared, 8*time.Second)
		}
		w.runFor(w.dice.between(2*time.Second, 7*time.Second))
	} else if w.dice.chance(0.6) {
		for _, spared := range victims[doomed:] {
			w.after(w.dice.between(0, time.Second), func() { w.isolate(spared, 3*time.Second) })
		}
		w.runFor(w.dice.between(0, 3*time.Second))
	}
	w.stampAhead(victims[0])
	w.runFor(w.dice.upTo(100 * time.Millisecond))
	oldDisk := victims[0].disk
	for _, m := range victims[:doomed] {
		m.restart(w.anyEnding(), w.dice.upTo(time.Second))
		m.disk.harmed = true
		m.replaceDisk()
	}

	w.awaitThat("all shards are whole", func() bool {
		w.recoverLost()
		return w.allWhole()
	})
	w.recoveryIsDue = false
	if m := victims[0]; w.dice.chance(0.5) {
		w.reach(OldDiskReturned)
		m.restart(powerCut, 0)
		m.disk.harmed, m.disk.gone = true, true
		m.disk, m.layout, oldDisk.gone = oldDisk, w.layouts[0], false
	}
	w.hauntAll()
	w.strikeFor(w.closedFor())
	w.settle()
	if w.shape.followUps > 0 {
		w.reconcileAll()
		w.checkLossesListed()
	}
}

// remains returns each shard's, once every node can say.
func (w *world) remains() (all [][]shard.Remains) {
	w.awaitMap()
	w.awaitThat("all nodes say what they hold", func() bool {
		all = make([][]shard.Remains, w.shape.shards)
		for _, m := range w.machines {
			held, known := m.process.core.Remains()
			if !known {
				return false
			}
			for _, r := range held {
				all[r.Shard] = append(all[r.Shard], r)
			}
		}
		return true
	})
	return all
}

// witnessedTerms returns what all nodes have been told of a shard's terms.
func (w *world) witnessedTerms(id uint32) (starts shard.TermStarts) {
	for _, m := range w.machines {
		starts = append(starts, m.process.core.WitnessedTerms()[id]...)
	}
	return starts
}

func (w *world) recoverLost() {
	var lost []uint32
	for id, all := range w.remains() {
		if _, is := shard.Survivor(all, w.layout().Generation(uint32(id))); is {
			lost = append(lost, uint32(id))
		}
	}
	if len(lost) == 0 {
		return
	}
	var generation uint64
	// The first try may have been interrupted.
	for range pick(w.dice, 1, 1, 2) {
		generation = w.newGeneration(lost, func(*cluster.Map, uint64) {})
	}
	w.hauntAll()
	for _, id := range lost {
		all := w.remains()[id]
		best, _ := shard.Survivor(all, generation)
		if best < 0 {
			w.violate(Liveness, "shard %d has no survivor", id)
		}
		m, was := w.machine(all[best].Replica.Node()), w.ledgers[id]
		w.checkNotInDoubt(was, all, best)
		survivor := m.process.core.Survivor(id, generation)
		c := copyOf(m, survivor)
		_, committed := shard.Surest(all, best)
		c.entries = survivor.Tail(generation, committed, w.witnessedTerms(id).Keeps(all[best], committed))
		w.noteInDoubt(survivor, committed)
		held := w.heldBySurvivors(was)
		w.refound(m, c, was, generation, true)
		for _, wr := range held {
			if wr.recorded == nil {
				w.violate(NothingLost, "the recovery has lost %v, which a survivor had", wr)
			}
		}
	}
}

// checkNotInDoubt demands that the entries which a recovery would not list as in doubt have all committed.
func (w *world) checkNotInDoubt(l *ledger, all []shard.Remains, best int) {
	surest, committed := shard.Surest(all, best)
	if l.disowns(all[surest].Replica) {
		return
	}
	for _, e := range w.machine(all[surest].Replica.Node()).process.core.Replica(l.shard).Log().Unapplied() {
		if e.Index > committed || e.ChangesMembers() || len(e.Data) == 0 {
			continue // The ledger has only the entries that go into a store.
		}
		if known := l.entries[e.Index]; known == nil || known.term != e.Term {
			w.violate(TrueRefusals, "a recovery takes entry %d of shard %d for committed, which it is not", e.Index, l.shard)
		}
	}
}

// noteInDoubt remembers the answers in a survivor's log that the recovery may replace by LOST.
func (w *world) noteInDoubt(survivor *shard.Replica, committed uint64) {
	for _, e := range survivor.Log().Unapplied() {
		if e.Index <= committed || e.ChangesMembers() || len(e.Data) == 0 {
			continue
		}
		var logged entry.Write
		for reader := entry.Read(e.Data); reader.Next(&logged); {
			if wr := w.writes[writeID{string(logged.Client), logged.Seq}]; wr != nil && logged.Completes() {
				wr.inDoubt = loggedAnswer(&logged)
			}
		}
	}
}

// heldBySurvivors returns the answered writes that are in the log or the store of any replica that is left.
func (w *world) heldBySurvivors(l *ledger) (held []*write) {
	for _, id := range l.ids {
		wr := w.writes[id]
		e := raftlog.EntryID{Index: wr.recorded.entry.index, Term: wr.recorded.entry.term}
		holds := func(m *machine) bool {
			r := m.process.core.Replica(l.shard)
			return r != nil && !l.disowns(r.Summary().Replica) && (r.Summary().Applied.Index >= e.Index || r.Log().Contains(e))
		}
		if wr.final != nil && slices.ContainsFunc(w.machines, holds) {
			held = append(held, wr)
		}
	}
	return held
}

// disowns reports whether a replica is of an earlier generation. It may lie about, but whatever it answered would be checked.
func (l *ledger) disowns(id membership.ReplicaID) bool { return id.Generation() < l.generation }

// checkEnoughVoters demands that a new generation acknowledges nothing from fewer disks than a whole shard would.
func (w *world) checkEnoughVoters(wr *write, l *ledger) {
	if voters := len(l.group().Members); l.generation > 0 && voters/2 < w.shape.replicas/2 && !wr.recorded.entry.onMajority {
		w.violate(SyncedOnMajority, "%v is acknowledged by a shard of %d replicas", wr, voters)
	}
}
