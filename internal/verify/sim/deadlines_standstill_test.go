package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

// In these stories a write with a deadline waits in the log, while most nodes run on.

func (s script) stampedFor(m *machine, life time.Duration) *write {
	wr := s.stamped(m)
	wr.request.Ops = append(wr.request.Ops, expireOp(uint32(life.Seconds())))
	return wr
}

// livesOnceApplied demands that the record has its life from when its write is first applied, and then ends.
func (s script) livesOnceApplied(m *machine, life time.Duration) {
	s.until("the write applies", func() bool { return s.deadline(s.keys[0]).due != 0 })
	s.runFor(life - 2*time.Second)
	s.NotNil(s.read(m).GetRecord(), "the record is gone before its time")
	s.runFor(5 * time.Second)
	s.NotNil(s.read(m).GetNotFound())
}

func TestALifeCountsFromACommitThatWaitedForDisks(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, first, second := s.cast()
		wr := s.stampedFor(owner, 10*time.Second)
		first.stall(8 * time.Second)
		second.stall(8 * time.Second)
		s.submit(owner, wr.copy(), wr, nil)
		s.livesOnceApplied(owner, 10*time.Second)
		s.Equal(api.Outcome_APPLIED, s.ask(owner, wr.copy(), wr).Outcome)
	})
}

func TestALifeCountsFromACommitThatWaitedForAMajority(t *testing.T) {
	tell(t, 7, func(s script) {
		owner, first, second := s.cast()
		wr := s.stampedFor(owner, 20*time.Second)
		// If the two returned together, they could elect one of themselves and drop the write.
		s.isolate(first, 15*time.Second)
		s.isolate(second, 30*time.Second)
		s.submit(owner, wr.copy(), wr, nil)
		s.runFor(15 * time.Second)
		s.livesOnceApplied(owner, 20*time.Second)
	})
}

func TestAWaitingWriteThatSetsNoDeadlinePutsNoneOff(t *testing.T) {
	tell(t, 7, func(s script) {
		owner, first, second := s.cast()
		set := s.applyFor(owner, 25*time.Second)
		s.runFor(time.Second)
		wr := s.stamped(owner)
		s.isolate(first, 15*time.Second)
		s.isolate(second, 20*time.Second)
		s.submit(owner, wr.copy(), wr, nil)
		s.lives(owner, set, 25*time.Second, 0)
	})
}

func TestALifeCountsFromACommitByAnOwnerThatHasRestarted(t *testing.T) {
	tell(t, 7, func(s script) {
		owner, first, second := s.cast()
		wr := s.stampedFor(owner, 20*time.Second)
		s.isolate(first, 15*time.Second)
		s.isolate(second, 30*time.Second)
		s.submit(owner, wr.copy(), wr, nil)
		s.runFor(2 * time.Second)
		owner.restart(killed, time.Second)
		s.runFor(13 * time.Second)
		s.livesOnceApplied(owner, 20*time.Second)
	})
}

// One follower gets the entry, and the owner dies before it hears of that. The other follower is away for long.
func TestALifeCountsFromACommitByAnHeir(t *testing.T) {
	tell(t, 7, func(s script) {
		owner, first, second := s.cast()
		wr, last := s.stampedFor(owner, 20*time.Second), owner.process.core.Replica(0).Log().Last()
		owner.stall(time.Second)
		s.isolate(second, 15*time.Second)
		s.submit(owner, wr.copy(), wr, nil)
		s.until("a follower has the entry", func() bool { return last.Before(first.process.core.Replica(0).Log().Last()) })
		owner.stop(powerCut)
		s.runFor(14 * time.Second)
		s.Zero(s.deadline(s.keys[0]).due)
		s.livesOnceApplied(first, 20*time.Second)
	})
}

func TestAnOwnerAndItsHeirShareOneSecondOfGrace(t *testing.T) {
	tell(t, 7, func(s script) {
		owner, first, second := s.cast()
		wr := s.stampedFor(owner, 20*time.Second)
		s.isolate(first, 15*time.Second)
		s.isolate(second, 30*time.Second)
		s.submit(owner, wr.copy(), wr, nil)
		s.runFor(600 * time.Millisecond)
		s.submitWrite(owner, s.stamped(owner))
		s.runFor(14 * time.Second)
		s.until("the write applies", func() bool { return s.deadline(s.keys[0]).due != 0 })
		waited := s.now - wr.stamp.sent
		s.Less(waited-s.lostTime(), 1100*time.Millisecond)
	})
}

// The check of the odometer's pace is what judges this. Each wait excuses only itself, however many there are.
func TestAWaitPutsOtherDeadlinesOffByNoMoreThanItself(t *testing.T) {
	tell(t, 7, func(s script) {
		owner, first, second := s.cast()
		for range 8 {
			first.stall(1300 * time.Millisecond)
			second.stall(1300 * time.Millisecond)
			s.applyFor(owner, time.Minute)
			s.runFor(4 * time.Second)
			s.apply(owner)
		}
		s.applyFor(owner, time.Second)
	})
}
