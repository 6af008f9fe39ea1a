package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

// tellOfALateOwner plays a story in which the owner and one follower hear the other three nodes seconds late.
// That follower needs those for another shard, so it grows patient, and its own time stays right.
func tellOfALateOwner(t *testing.T, late time.Duration, story func(s script, owner *machine, heal func())) {
	tellOfALateOwnerIn(t, 15*time.Minute, late, story)
}

func tellOfALateOwnerIn(t *testing.T, window, late time.Duration, story func(s script, owner *machine, heal func())) {
	shape := calmShape(5)
	shape.shards, shape.window = 2, window
	tellOn(t, shape, func(s script) {
		s.place(0, 1, 2, 3)
		s.place(1, 4, 5, 2)
		s.runFor(time.Second)
		s.rest()
		delay := func(d time.Duration) {
			for _, far := range s.machines[2:] {
				s.network[far.id][1].late, s.network[far.id][2].late = d, d
			}
		}
		for d := time.Duration(0); d <= late; d += 100 * time.Millisecond {
			delay(d)
			s.runFor(300 * time.Millisecond)
		}
		s.runFor(4 * time.Second)
		story(s, s.machine(1), func() { delay(0) })
	})
}

func TestAnOwnerWhoseTimeIsLateShortensNoLife(t *testing.T) {
	for _, late := range []time.Duration{3600 * time.Millisecond, 6600 * time.Millisecond} {
		t.Run(late.String(), func(t *testing.T) {
			tellOfALateOwner(t, late, func(s script, owner *machine, heal func()) {
				wr := s.applyFor(owner, 30*time.Second)
				s.runFor(300 * time.Millisecond)
				owner.stop(killed)
				heal()
				s.lives(s.machine(4), wr, 30*time.Second, 0)
			})
		})
	}
}

// To its followers, the entry seems to have been on its way for as long as the owner stood still.
func TestAnOwnerThatHasStoodStillShortensNoLife(t *testing.T) {
	tellOfALateOwner(t, 3600*time.Millisecond, func(s script, owner *machine, heal func()) {
		const stood = 1800 * time.Millisecond
		s.isolate(s.machine(3), stood+time.Second) // No other owner is elected meanwhile.
		wr := s.stampedBeforeSuspending(stood, 30*time.Second, owner)
		s.ask(owner, wr.copy(), wr)
		s.Less(s.ahead(s.ledgers[0].last.times.Time), -stood+100*time.Millisecond)
		owner.stop(killed)
		heal()
		s.lives(s.machine(4), wr, 30*time.Second, 2*stood)
	})
}

// stampedBeforeSuspending returns a write with a deadline, to be sent as the machines wake. With a later seq it would wait for their time.
func (s script) stampedBeforeSuspending(d, life time.Duration, machines ...*machine) *write {
	wr := s.stamped(machines[0])
	wr.request.Ops = append(wr.request.Ops, expireOp(uint32(life.Seconds())))
	for _, m := range machines {
		m.suspend(d, true)
	}
	s.runFor(d)
	wr.stamp.sent = s.now
	return wr
}

// The default window's grace covers any lateness at which an owner serves. That of a short window does not.
func TestAnIdFromALateOwnersTimeHasItsWholeWindow(t *testing.T) {
	const window = 15 * time.Second
	tellOfALateOwnerIn(t, window, 3600*time.Millisecond, func(s script, owner *machine, heal func()) {
		c := s.newClient()
		c.offset = int64(s.read(owner).Now) - s.now.Microseconds()
		wr := c.draft(s.keys[0])
		heal()
		s.runFor(wr.stamp.sent + window - time.Second/2 - s.now)
		if answer := s.ask(owner, wr.copy(), wr); answer.Outcome == api.Outcome_EXPIRED {
			s.violate(FullWindow, "%v gets %v within its window", wr, answer)
		}
	})
}
