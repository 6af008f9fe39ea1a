package sim

import (
	"github.com/parcelwise/waybill/internal/storage/longlog"
	"testing"
	"time"
)

// The followers confirm one read, are then cut off from the owner and told that it
// is dead, and elect another. The old owner gets a read while its lease still runs.
func TestReadAtAnOwnerThatWasReplacedUnawares(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, first, second := s.cast()
		s.apply(owner)
		s.Equal(1, s.count(owner))
		for _, m := range []*machine{first, second} {
			s.cut(owner, m, 2*time.Second)
			s.cut(m, owner, 2*time.Second)
		}
		s.runFor(20 * time.Millisecond)
		for _, m := range []*machine{first, second} {
			m.process.input.Gone = append(m.process.input.Gone, owner.id)
		}
		s.runFor(300 * time.Millisecond)
		s.apply(first)
		s.count(owner) // The checkers judge the answer, if there is one.
	})
}

// Without faults no replica may fall back, or nothing is saved.
func TestCalmShardStaysOnTheFastPath(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, first, _ := s.cast()
		fallbacks := func() (sum uint64) {
			for _, m := range s.machines {
				sum += m.process.core.Stats().Fallbacks
			}
			return sum
		}
		s.runFor(3 * time.Second)
		before := fallbacks()
		for i := range 10 {
			s.apply(first)
			s.Equal(i+1, s.count(owner))
			s.runFor(s.dice.between(0, time.Second))
		}
		s.Equal(before, fallbacks())

		owner.restart(killed, time.Second)
		s.runFor(time.Second + 500*time.Millisecond)
		s.apply(first)
		s.NotZero(first.process.core.Stats().Fallbacks, "the follower was never on the fast path")
	})
}

// Two followers are a majority, so a hiccup of the owner's disk need hold up no write. With only one it must.
func TestOwnerCommitsAheadOfItsOwnDisk(t *testing.T) {
	tell(t, 3, func(s script) {
		const hiccup = 400 * time.Millisecond
		owner, first, second := s.cast()
		s.apply(owner)
		s.runFor(3 * time.Second)
		owner.stall(hiccup)
		second.stall(hiccup)
		if _, took := s.timed(owner); took < hiccup {
			s.violate(SyncedOnMajority, "a write is answered with one disk at work")
		}

		s.runFor(3 * time.Second)
		owner.stall(hiccup)
		began := s.now
		wr := s.apply(owner)
		if s.now-began > hiccup/4 {
			s.violate(Liveness, "a write waits %v for its owner's disk", s.now-began)
		}
		owner.restart(ending{}, time.Second)
		s.runFor(3 * time.Second)
		s.replays(first, wr)
	})
}

// Only one follower's disk works, and several entries wait for the owner's. A power cut could still lose them all.
func TestOwnerAppliesNoneOfSeveralEntriesThatOneDiskHas(t *testing.T) {
	tell(t, 3, func(s script) {
		const hiccup = 400 * time.Millisecond
		owner, _, second := s.cast()
		s.apply(owner)
		s.runFor(3 * time.Second)
		log := owner.process.core.Replica(0).Log()
		before := log.Last().Index
		owner.stall(hiccup)
		second.stall(hiccup)
		for range 3 {
			s.submitWrite(owner, s.stamped(owner))
			s.runFor(hiccup / 5)
		}
		s.Greater(log.Last().Index, before+1)
		if log.Applied() > before {
			s.violate(SyncedOnMajority, "the owner has applied entry %d, which only one disk has", log.Applied())
		}
	})
}

// A backup raises a new barrier for each pass. So it would never catch up with one that passed too soon.
func TestABarrierIsPassedOnlyWithWhatABackupCanRead(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		s.apply(owner)
		s.runFor(3 * time.Second)
		owner.stall(400 * time.Millisecond)
		core := owner.process.core
		from := core.Replica(0).Log().Last().Index + 1
		barrier, _ := core.RaiseBarrier(0)
		owner.process.wake()
		s.until("the barrier is passed", func() bool { return core.Replica(0).Passed(barrier) })
		s.NotEmpty(core.LongLog().Read([]longlog.Cursor{{Next: from}}, 1<<20)[0].Entries)
	})
}

// Each fall back adds an entry, and holds writes up for a round trip.
// A follower on the fast path soon falls silent when its disk stalls. One that has
// fallen back, here for an entry that it missed, goes on answering heartbeats.
func TestOwnerStaysOnTheFastPathBesideAStalledDisk(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, stalled, _ := s.cast()
		s.cut(owner, stalled, 100*time.Millisecond)
		s.apply(owner)
		s.runFor(100 * time.Millisecond)
		stalled.stall(forGood)
		s.apply(owner)
		s.runFor(5 * time.Second)
		before := owner.process.core.Replica(0).Log().Last()
		s.runFor(5 * time.Second)
		if owner.process.core.Replica(0).Log().Last() != before {
			s.violate(Liveness, "an idle owner keeps adding entries")
		}
	})
}
