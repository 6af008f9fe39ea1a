package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

// In these stories clocks go wrong around an id. It keeps its result for a window, and one that has expired stays so.

// keepsResult is replays after a change of owner. The time may have leapt unseen, so the result may come with EXPIRED.
func (s script) keepsResult(m *machine, wr *write) {
	answer := s.ask(m, wr.copy(), wr)
	if answer.Outcome == api.Outcome_EXPIRED {
		answer = answer.Original
	}
	if answer == nil || !agree(answer, wr.recorded.answer) {
		s.violate(FullWindow, "a retry of %v gets %v after %v", wr, answer, s.now-wr.stamp.sent)
	}
}

// applyBehind has two of three start after an outage, one on a slow clock, and applies a write while the time is held back.
func (s script) applyBehind(outage time.Duration) (wr *write, slow, right *machine) {
	slow, right, _ = s.cast()
	s.stopAll()
	s.runFor(outage)
	s.hideStop(s.machines...)
	slow.setClock(-time.Hour)
	slow.start()
	right.start()
	s.awaitOwner()
	s.runFor(2 * time.Second)
	return s.apply(right), slow, right
}

func TestATieCostsNoIdItsWindowOrItsOutcome(t *testing.T) {
	for name, end := range map[string]func(s script, slow, right *machine){
		"the third returns": func(s script, _, _ *machine) { s.startAll() },
		"the third returns, and all restart": func(s script, _, _ *machine) {
			s.startAll()
			s.runFor(3 * time.Second)
			s.restartAllOn(0)
		},
		"all restart": func(s script, _, _ *machine) { s.restartAllOn(0) },
		"the slow one is mended, and starts with the third": func(s script, slow, right *machine) {
			s.stopAll()
			slow.setClock(0)
			for _, m := range s.machines {
				if m != right {
					m.start()
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			shape := calmShape(3)
			shape.keepOutcomes = 90 * time.Second
			tellOn(t, shape, func(s script) {
				wr, slow, right := s.applyBehind(40 * time.Second)
				at := func(age time.Duration) { s.runFor(wr.stamp.sent + age - s.now) }
				end(s, slow, right)
				at(shape.window - time.Second)
				if s.keepsResult(slow, wr); name == "the third returns" {
					s.replays(slow, wr)
				}

				at(shape.window * 3 / 2)
				s.restartAllOn(0)
				at(shape.keepOutcomes - time.Second)
				s.Equal(api.Outcome_EXPIRED, s.ask(slow, wr.copy(), wr).Outcome)
				s.Equal(api.Outcome_APPLIED, s.ask(slow, wr.lookUp(), wr).Outcome)
			})
		})
	}
}

// The time jumps by a minute under one owner, as the third node ends a tie.
func TestAJumpAgesNoIdAndRevivesNone(t *testing.T) {
	shape := calmShape(3)
	shape.window = 10 * time.Second
	tellOn(t, shape, func(s script) {
		old, _, _ := s.applyBehind(time.Minute)
		s.runFor(2 * shape.window)
		owner := s.owner(0)
		young, unsent := s.apply(owner), s.stamped(owner)
		s.startAll()
		for range 100 {
			owner.process.pause(20 * time.Millisecond)
			s.Equal(api.Outcome_EXPIRED, s.ask(owner, old.copy(), old).Outcome)
		}
		s.keepsTrueTime(young.stamp.sent + shape.window - time.Second - s.now)
		for _, wr := range []*write{young, unsent} {
			if answer := s.ask(owner, wr.copy(), wr); answer.Outcome != api.Outcome_APPLIED {
				s.violate(FullWindow, "%v gets %v within its window", wr, answer)
			}
		}

		// Ids from after the jump have no more than their own window.
		later := s.apply(owner)
		s.runFor(shape.window * 6 / 5)
		s.Equal(api.Outcome_EXPIRED, s.ask(owner, later.copy(), later).Outcome)
	})
}

// A node is cut off in a tie, whose end it misses. It tells no time meanwhile, and an id that it stamped just before has its window.
func TestAJumpThatIsMissedAgesNoId(t *testing.T) {
	const apart = 15 * time.Second
	tell(t, 3, func(s script) {
		_, _, third := s.cast()
		_, slow, late := s.applyBehind(40 * time.Second)
		wr := s.stamped(late)
		s.part(apart, late)
		third.start()
		slow.setClock(0)
		s.runFor(apart - time.Second)
		s.False(late.process.tellsTime())
		s.runFor(wr.stamp.sent + s.shape.window - 2*time.Second - s.now)
		s.Equal(api.Outcome_APPLIED, s.ask(late, wr.copy(), wr).Outcome)
	})
}

func TestALoneWitnessAgesNoId(t *testing.T) {
	tell(t, 3, func(s script) {
		slow, right, healed := s.tieWithoutOne()
		s.runFor(7 * time.Second)
		wr := s.apply(right)
		slow.setClock(0)
		s.runFor(3 * time.Second)
		s.stopAll()
		s.runFor(healed - s.now)
		s.startAll()
		s.runFor(wr.stamp.sent + s.shape.window - time.Second - s.now)
		s.keepsResult(right, wr)
	})
}

func TestALoneWitnessAgesNoIdLongAfterTheJump(t *testing.T) {
	const outage, apart = 6 * time.Second, 32 * time.Second
	for first := range 3 {
		t.Run(fmt.Sprintf("n%d starts first", first+1), func(t *testing.T) {
			tell(t, 3, func(s script) {
				slow, right, away := s.cast()
				for _, m := range []*machine{slow, right} {
					m.stop(killed)
					s.cut(m, away, apart)
					s.cut(away, m, apart)
				}
				healed := s.now + apart
				s.runFor(outage)
				slow.setClock(-time.Hour)
				slow.start()
				right.start()
				s.runFor(7 * time.Second)
				wr := s.apply(right)
				slow.setClock(0)
				s.runFor(healed - s.now)
				s.stopAll()
				s.machines[first].start()
				s.runFor(time.Second / 2)
				s.startAll()
				s.runFor(wr.stamp.sent + s.shape.window - time.Second - s.now)
				s.keepsResult(right, wr)
			})
		})
	}
}

// The time jumps, and is still over a window behind. By the clock of the one that ran on, that jump ended long ago.
func TestAHalfMendedClockAgesNoId(t *testing.T) {
	tell(t, 3, func(s script) {
		const outage, apart = 80 * time.Second, 92 * time.Second
		slow, right, away := s.cast()
		for _, m := range []*machine{slow, right} {
			m.stop(killed)
			s.cut(m, away, apart)
			s.cut(away, m, apart)
		}
		healed := s.now + apart
		s.runFor(outage)
		s.hideStop(slow, right)
		slow.setClock(-time.Hour)
		s.startAll()
		s.runFor(7 * time.Second)
		wr := s.apply(right)
		slow.setClock(-55 * time.Second)
		s.runFor(healed - s.now)
		s.stopAll()
		slow.setClock(0)
		away.start()
		right.start()
		s.runFor(3 * time.Second)
		s.startAll()
		s.runFor(wr.stamp.sent + s.shape.window - time.Second - s.now)
		s.keepsResult(right, wr)
	})
}

// One node stops just after a jump, and is back at a start of all, over two windows later. Its clock is still slow, so that start ends in another.
func TestAnOldJumpRevivesNoId(t *testing.T) {
	tell(t, 3, func(s script) {
		_, slow, right := s.applyBehind(40 * time.Second)
		s.startAll()
		s.runFor(3 * time.Second)
		slow.stop(killed)
		s.runFor(s.shape.window)
		wr := s.apply(right)
		s.runFor(s.shape.window * 3 / 2)
		s.Equal(api.Outcome_EXPIRED, s.ask(right, wr.copy(), wr).Outcome)
		s.stopAll()
		slow.start()
		right.start()
		s.awaitOwner()
		s.runFor(2 * time.Second)
		s.startAll()
		s.runFor(3 * time.Second)
		s.rest()
		s.Equal(api.Outcome_EXPIRED, s.ask(right, wr.copy(), wr).Outcome)
	})
}

func TestAnOldTieRevivesNoId(t *testing.T) {
	for name, restart := range map[string]bool{"the others run on": false, "all start": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s script) {
				fast, away, third := s.tieOnAFastClock(40 * time.Second)
				wr := s.apply(fast)
				s.runFor(s.shape.window * 3 / 2)
				s.Equal(api.Outcome_EXPIRED, s.ask(fast, wr.copy(), wr).Outcome)
				if restart {
					s.stopAll()
				}
				away.start()
				fast.start()
				s.runFor(5 * time.Second)
				third.start()
				s.runFor(3 * time.Second)
				s.Equal(api.Outcome_EXPIRED, s.ask(fast, wr.copy(), wr).Outcome)
			})
		})
	}
}

// An outage counts towards the window, also if a clock was fast as it began. A record is late by its length.
func TestOneFastClockMakesNoOutageAJump(t *testing.T) {
	tell(t, 3, func(s script) {
		right, fast, away := s.cast()
		away.stop(killed)
		fast.setClock(time.Hour)
		s.runFor(4 * time.Second)
		wr, unsent := s.applyFor(right, 15*time.Second), s.stamped(right)
		s.runFor(2 * time.Second)
		s.stopAll()
		down := s.shape.window * 3 / 2
		s.runFor(down)
		s.restartAllOn(0)
		s.Equal(api.Outcome_EXPIRED, s.ask(right, wr.copy(), wr).Outcome)
		s.Equal(api.Outcome_EXPIRED, s.ask(right, unsent.copy(), unsent).Outcome)
		s.Equal(api.Cause_NEVER_ARRIVED, s.ask(right, unsent.lookUp(), unsent).Cause)
		s.lives(right, wr, down+15*time.Second, putOffBy(0))
	})
}

func TestStartOnFastClocksLosesNoResult(t *testing.T) {
	shape := calmShape(3)
	shape.keepOutcomes = 90 * time.Second
	tellOn(t, shape, func(s script) {
		owner, _, _ := s.cast()
		wr := s.apply(owner)
		s.restartAllOn(2 * day)
		s.keepsResult(owner, wr)
		s.apply(owner)

		s.restartAllOn(0)
		s.runFor(wr.stamp.sent + shape.window - time.Second - s.now)
		s.keepsResult(owner, wr)
		s.runFor(wr.stamp.sent + shape.keepOutcomes - time.Second - s.now)
		s.apply(owner)
		s.Equal(api.Outcome_APPLIED, s.ask(owner, wr.lookUp(), wr).Outcome)
	})
}

// Outages follow each other faster than outcomes are dropped. Those must not pile up.
func TestOutcomesGoThoughOutagesKeepComing(t *testing.T) {
	shape := calmShape(3)
	shape.window, shape.keepOutcomes = 10*time.Second, 20*time.Second
	tellOn(t, shape, func(s script) {
		owner, _, _ := s.cast()
		var writes []*write
		for i := range time.Duration(12) {
			s.restartAllOn(i * time.Hour)
			for range 8 {
				writes = append(writes, s.apply(owner))
				s.runFor(time.Second)
			}
		}
		if wr := writes[len(writes)/3]; s.ask(owner, wr.lookUp(), wr).Outcome != api.Outcome_EXPIRED {
			s.violate(FullWindow, "the outcome of %v is kept after %v", wr, s.now-wr.stamp.sent)
		}
	})
}

func TestSteeringCostsNoOutcomeItsTime(t *testing.T) {
	shape := calmShape(1)
	shape.window, shape.keepOutcomes = 2*time.Second, 100*time.Second
	tellOn(t, shape, func(s script) {
		m := s.machines[0]
		wr := s.apply(m)
		m.setClock(1500 * time.Millisecond)
		s.runFor(shape.keepOutcomes - time.Second/4)
		s.apply(m)
		s.Equal(api.Outcome_APPLIED, s.ask(m, wr.lookUp(), wr).Outcome)
	})
}
