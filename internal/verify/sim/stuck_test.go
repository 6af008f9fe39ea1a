package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// These are stories of nodes whose logs sync, and that still cannot serve.

// hangReads lets none of a machine's reads and checkpoints end for a while.
func (s script) hangReads(m *machine, d time.Duration) {
	m.workDelay = d
	for waited := time.Duration(0); waited < d; waited += timeout.Heartbeat {
		s.after(waited, func() { m.readWait = waited })
	}
	s.after(d, func() { m.workDelay, m.readWait = 0, 0 })
}

func TestDiskThatAnswersNoReadsGivesUpItsShards(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, follower, _ := s.cast()
		s.apply(owner)
		s.shape.forgetting = 1
		s.hangReads(owner, 10*time.Second)
		s.appliesWithin(follower, 3*time.Second)
		s.NotEqual(owner, s.owner(0))
		s.ErrorContains(owner.process.core.Ready(), "reads")
		s.True(owner.process.core.Report().DiskStuck)

		s.runFor(10*time.Second + 2*timeout.Memory)
		s.NoError(owner.process.core.Ready())
		s.Equal(owner, s.owner(0))
	})
}

func TestDiskThatAnswersNoReadsStillMakesAMajority(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, follower, absent := s.cast()
		absent.stop(killed)
		s.hangReads(owner, 15*time.Second)
		s.runFor(timeout.Longest + 2*time.Second)
		s.Equal(follower, s.owner(0))
		s.appliesWithin(follower, timeout.Heartbeat)
		s.runFor(10 * time.Second)
	})
}

func TestNobodyMovesIfNoDiskAnswersReads(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		s.apply(owner)
		before := s.elections()
		for _, m := range s.machines {
			s.hangReads(m, 6*time.Second)
		}
		s.runFor(5 * time.Second)
		s.appliesWithin(owner, timeout.Heartbeat)
		s.Equal(before, s.elections())
		s.runFor(2 * time.Second)
	})
}

func TestNodeWhoseCheckpointHangsGivesUpItsShards(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, follower, _ := s.cast()
		s.apply(owner)
		owner.workDelay = 30 * time.Second
		// The writes fill the owner's buffers, until it admits no more.
		for range 1000 {
			wr := s.stamped(follower)
			s.Equal(api.Outcome_APPLIED, s.ask(follower, wr.copy(), wr).Outcome)
			if s.owner(0) != owner {
				break
			}
		}
		s.NotEqual(owner, s.owner(0))
		s.ErrorContains(owner.process.core.Ready(), "takes no writes")
		s.True(owner.process.core.Report().DiskStuck)
		owner.workDelay = 0
		s.runFor(30 * time.Second)
	})
}

// The balancer goes by this.
func TestOnlyANodeWhoseDiskHasStalledBlamesIt(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, stalled, cutOff := s.cast()
		stalled.stall(10 * time.Second)
		s.apply(owner)
		s.isolate(cutOff, 8*time.Second)
		s.runFor(6 * time.Second)
		s.True(stalled.process.core.Report().DiskStuck)
		s.False(cutOff.process.core.Report().DiskStuck)
		s.False(owner.process.core.Report().DiskStuck)
		s.runFor(10 * time.Second)
		s.False(stalled.process.core.Report().DiskStuck)
	})
}
