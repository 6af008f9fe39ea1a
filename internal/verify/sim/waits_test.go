package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// These are the waits of journal/waits.md. Their times are simulated, so they are the protocol's own.

// timed sends a new write to a node once.
func (s script) timed(m *machine) (*api.Answer, time.Duration) {
	wr, began := s.stamped(m), s.now
	return s.ask(m, wr.copy(), wr), s.now - began
}

// tellOfStrangers has the first shard's owner, and a node that shares no shard with it.
func tellOfStrangers(t *testing.T, story func(s script, owner, stranger *machine)) {
	shape := calmShape(6)
	shape.shards = 2
	tellOn(t, shape, func(s script) {
		s.place(0, 1, 2, 3)
		s.place(1, 4, 5, 6)
		s.runFor(15 * time.Second)
		s.rest()
		story(s, s.machine(1), s.machine(4))
	})
}

// A node that shares no shard with an owner has no lease to tell it of a cut.
func TestNodeThatCannotReachAnOwnerSoonSaysSo(t *testing.T) {
	tellOfStrangers(t, func(s script, owner, stranger *machine) {
		s.apply(stranger)
		s.cut(stranger, owner, 5*time.Second)
		for _, limit := range []time.Duration{1400 * time.Millisecond, 300 * time.Millisecond} {
			answer, took := s.timed(stranger)
			s.Equal(api.Cause_NO_OWNER, answer.Cause)
			s.Less(took, limit)
		}
		s.runFor(5 * time.Second)
		s.apply(stranger)
	})
}

// Its followers believe in a dead owner for up to a second. That must send no client away.
func TestDeadOwnerIsNotTakenForACut(t *testing.T) {
	tellOfStrangers(t, func(s script, owner, stranger *machine) {
		s.apply(stranger)
		s.runFor(2 * time.Second)
		owner.stop(powerCut)
		s.apply(stranger)
	})
}

func TestMoveWaitsForNoTick(t *testing.T) {
	tell(t, 4, func(s script) {
		_, first, second := s.cast()
		began, spare := s.now, s.others()[0]
		s.place(0, spare.id, first.id, second.id)
		for _, m := range s.machines {
			m.refreshLayout()
		}
		s.until("the shard has moved", func() bool { return s.owner(0) == spare && spare.process.core.Replica(0).Describe().Settled })
		s.Less(s.now-began, timeout.Tick)
	})
}
