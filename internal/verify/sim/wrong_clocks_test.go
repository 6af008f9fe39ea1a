package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// These are the stories of journal/wrong-clocks.md.

// applyFor is apply for a record with so long to live.
func (s script) applyFor(m *machine, life time.Duration) *write {
	wr := s.stamped(m)
	wr.request.Ops = append(wr.request.Ops, expireOp(uint32(life.Seconds())))
	s.Equal(api.Outcome_APPLIED, s.ask(m, wr.copy(), wr).Outcome)
	return wr
}

func (s script) read(m *machine) *api.Response {
	return s.response(s.submit(m, recordRequest(s.keys[0]), nil, nil))
}

// keepsTimeUnderWrites is keepsTrueTime, while the owner logs its time.
func (s script) keepsTimeUnderWrites(via *machine, d time.Duration) {
	for end := s.now + d; s.now < end; s.keepsTrueTime(100 * time.Millisecond) {
		s.submitWrite(via, s.stamped(via))
	}
}

func TestOwnersClockIsSlewed(t *testing.T) {
	tell(t, 5, func(s script) {
		owner, follower, _ := s.cast()
		owner.slew(1 + 1./12)
		s.keepsTimeUnderWrites(follower, 20*time.Second)
		if ahead := int64(owner.process.clusterTime()) - s.trueTime(); ahead > 600_000 {
			s.violate(FullWindow, "the owner has strayed by %d µs", ahead)
		}
	})
}

func TestOwnersClockLeaps(t *testing.T) {
	tell(t, 5, func(s script) {
		owner, follower, _ := s.cast()
		first, next := s.applyFor(owner, day/2), s.stamped(owner)
		owner.leap(day, false)
		s.Equal(api.Outcome_APPLIED, s.ask(owner, next.copy(), next).Outcome)
		s.keepsTimeUnderWrites(follower, time.Second)
		s.replays(owner, first)
		s.Greater(s.count(owner), 2)
		s.clearDeadline(owner)
	})
}

func (s script) clearDeadline(m *machine) { s.applyFor(m, 0) }

// Two of five hold the shard's majority, hear nobody else, and go wrong together.
func TestCutOffOwnersClocksGoWrongTogether(t *testing.T) {
	for name, spoil := range map[string]func(*machine){
		"leap": func(m *machine) { m.leap(day, false) },
		"slew": func(m *machine) { m.slew(1.1) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, 5, func(s script) {
				owner, first, second := s.cast()
				wr := s.applyFor(owner, 31*time.Second)
				for _, m := range []*machine{owner, first} {
					spoil(m)
					for _, other := range append(s.others(), second) {
						s.cut(other, m, 30*time.Second)
						s.cut(m, other, 30*time.Second)
					}
				}
				// The checkers would object to EXPIRED, or to an erasure.
				s.runFor(29500 * time.Millisecond)
				s.submitWrite(owner, wr)
				s.Nil(s.read(owner).GetNotFound())
				s.keepsTrueTime(5 * time.Second)
			})
		})
	}
}

// The two that are left of four are slewed. The record has had its second, but the deadline that its client was told has not come.
func TestANewDeadlineWaitsForAllThatHalfMayHaveGained(t *testing.T) {
	shape := calmShape(4)
	shape.window = 2 * time.Minute
	tellOn(t, shape, func(s script) {
		owner, first, second := s.cast()
		for _, m := range append(s.others(), second) {
			m.stop(killed)
		}
		owner.slew(1.1)
		first.slew(1.1)
		s.runFor(30 * time.Second)
		s.applyFor(owner, time.Second)
		s.runFor(1500 * time.Millisecond)
		s.Nil(s.read(owner).GetNotFound())

		// The wait ends once most are heard.
		second.start()
		s.runFor(5 * time.Second)
		s.NotNil(s.read(owner).GetNotFound())
		s.startAll()
	})
}

// One node of five has run alone on a fast clock. Two start, and hear only that one. If they took its time, the three would bear it out.
func TestStartingNodesProveNoLeadThatTheirClocksDeny(t *testing.T) {
	tell(t, 5, func(s script) {
		fast, first, second := s.cast()
		s.applyFor(fast, 49*time.Second)
		for _, m := range append(s.others(), first, second) {
			m.stop(killed)
		}
		fast.slew(1.1)
		s.runFor(40 * time.Second)
		s.cut(first, second, 8*time.Second)
		s.cut(second, first, 8*time.Second)
		first.start()
		second.start()
		s.runFor(7 * time.Second)
		s.Nil(s.read(fast).GetNotFound())

		// They take the time once they hear each other.
		s.until("both have the time", func() bool { return first.process.hasSoundTime() && second.process.hasSoundTime() })
		s.startAll()
	})
}

// Five of eleven are enough for a panel.
func TestCutOffPanelsClocksGoWrongTogether(t *testing.T) {
	for name, spoil := range map[string]func(script, *machine){
		"slew": func(_ script, m *machine) { m.slew(1.1) },
		"small leaps": func(s script, m *machine) {
			for i := range time.Duration(20) {
				s.after(i*time.Second, func() { m.leap(time.Second/4, false) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, 11, func(s script) {
				owner, first, second := s.cast()
				s.applyFor(owner, 42*time.Second)
				for _, m := range append(s.others()[:3], owner, first) {
					spoil(s, m)
					for _, other := range append(s.others()[3:], second) {
						s.cut(other, m, 40*time.Second)
						s.cut(m, other, 40*time.Second)
					}
				}
				s.runFor(39500 * time.Millisecond)
				s.Nil(s.read(owner).GetNotFound())
			})
		})
	}
}

// The two that are left of five hold the shard's majority.
func TestLastOwnersArePausedTogether(t *testing.T) {
	for name, nodes := range map[string]int{"small": 5, "large": 11} {
		t.Run(name, func(t *testing.T) {
			shape := calmShape(nodes)
			shape.window = 2 * time.Minute
			tellOn(t, shape, func(s script) {
				owner, first, second := s.cast()
				for _, m := range append(s.others(), second) {
					m.stop(killed)
				}
				s.runFor(4 * time.Second)
				owner.process.pause(3 * time.Second)
				first.process.pause(3 * time.Second)
				s.runFor(5 * time.Second)
				s.appliesWithin(owner, 3*time.Second)
				s.startAll()
			})
		})
	}
}

// Two of five are cut off and leap. A client takes the time from their answer, and writes to a shard of the other three.
func TestALeapKeepsAClientsOrderInACut(t *testing.T) {
	for name, cutOff := range map[string]time.Duration{"joined again": 4 * time.Second, "still cut off": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			shape := calmShape(5)
			shape.shards, shape.window = 2, 5*time.Minute
			tellOn(t, shape, func(s script) {
				s.place(0, 1, 2, 3)
				s.place(1, 3, 4, 5)
				s.runFor(30 * time.Second)
				s.rest()
				few, most := s.machines[:2], s.machines[2:]
				first := s.stamped(few[0])
				for _, m := range few {
					for _, other := range most {
						s.cut(m, other, cutOff)
						s.cut(other, m, cutOff)
					}
					m.leap(5*time.Second, false)
				}
				s.runFor(3 * time.Second)
				told := s.response(s.submit(few[0], first.copy(), first, nil)).Now
				s.runFor(2 * time.Second)

				c := s.newClient()
				c.offset = int64(told) - s.now.Microseconds()
				second := c.draft(s.keys[1])
				c.issue(second)
				s.until("the second write is decided", func() bool { return second.recorded != nil })
				s.GreaterOrEqual(second.recorded.entry.times.Time, first.recorded.entry.times.Time)
			})
		})
	}
}

// A client whose own clock is fast waits only for a word from the other nodes.
func TestAFastClientIsServed(t *testing.T) {
	tell(t, 5, func(s script) {
		owner, follower, _ := s.cast()
		for _, limit := range []time.Duration{time.Second, timeout.Call} {
			c, began := s.newClient(), s.now
			c.offset = epoch + (1900 * time.Millisecond).Microseconds()
			wr := c.draft(s.keys[0])
			s.NotEqual(api.Outcome_UNKNOWN, s.ask(owner, wr.copy(), wr).Outcome)
			s.Less(s.now-began, limit)
			follower.stop(killed)
		}
	})
}

// The last two of five leap, and so does a client.
func TestNoClientVouchesForALeap(t *testing.T) {
	tell(t, 5, func(s script) {
		owner, first, second := s.cast()
		for _, m := range append(s.others(), second) {
			m.stop(killed)
		}
		s.runFor(4 * time.Second)
		owner.leap(time.Hour, false)
		first.leap(time.Hour, false)
		c := s.newClient()
		c.offset = epoch + time.Hour.Microseconds()
		for range 10 {
			s.runFor(500 * time.Millisecond)
			s.submitWrite(owner, c.draft(s.keys[0]))
			s.False(owner.process.core.Now().Sure())
		}
		s.startAll()
		s.runFor(5 * time.Second)
		s.keepsTrueTime(time.Second)
	})
}

func TestOneOfTwoIsSuspended(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, sleeper, absent := s.cast()
		absent.stop(killed)
		sleeper.suspend(30*time.Second, true)
		s.keepsTrueTime(32 * time.Second)
		s.appliesWithin(owner, time.Second)
	})
}

func TestOnlyRunningNodeIsSuspended(t *testing.T) {
	for name, mended := range map[string]bool{"wall clock set": true, "wall clock not set": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s script) {
				sleeper, first, second := s.cast()
				first.stop(killed)
				second.stop(killed)
				sleeper.suspend(30*time.Second, mended)
				s.runFor(30 * time.Second)
				s.startAll()
				s.keepsTrueTime(4 * time.Second)
			})
		})
	}
}

// A start of three of five, one on a slow clock, has to take the earliest. The other two settle it.
func TestTiedClocksFenceNothingUntilTheyAreSettled(t *testing.T) {
	tell(t, 5, func(s script) {
		slow, right, third := s.cast()
		s.cutPower()
		s.runFor(time.Minute)
		slow.setClock(-time.Hour)
		slow.start()
		right.start()
		third.start()
		s.runFor(timeout.Longest + time.Second)
		s.True(slow.process.core.Now().Sure())
		s.ErrorIs(slow.process.core.CheckFence(nil), clock.ErrTied)
		s.ErrorIs(right.process.core.CheckFence(nil), clock.ErrTied)
		s.awaitOwner()
		wr := s.apply(right)
		s.startAll()
		s.runFor(time.Second)
		s.keepsTrueTime(3 * time.Second)
		s.NoError(slow.process.core.CheckFence(nil))
		s.runFor(20 * time.Second)
		s.replays(right, wr)
	})
}

// applyBehind has two of three start after an outage, one on a slow clock, and applies a write while the time is held back.
func (s script) applyBehind(outage time.Duration) (wr *write, slow, right *machine) {
	slow, right, _ = s.cast()
	s.stopAll()
	s.runFor(outage)
	slow.setClock(-time.Hour)
	slow.start()
	right.start()
	s.awaitOwner()
	s.runFor(2 * time.Second)
	return s.apply(right), slow, right
}

func (s script) stopAll() {
	for _, m := range s.machines {
		m.stop(killed)
	}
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
				s.replays(slow, wr)

				at(shape.window * 3 / 2)
				s.restartAllOn(0)
				at(shape.keepOutcomes - time.Second)
				s.Equal(api.Outcome_EXPIRED, s.ask(slow, wr.copy(), wr).Outcome)
				s.Equal(api.Outcome_APPLIED, s.ask(slow, wr.lookUp(), wr).Outcome)
			})
		})
	}
}

// The owner ends a tie, on fast clocks, in a round in which it also answers EXPIRED. The checkers must see that jump like any other.
func TestAJumpBesideAnExpiredIdIsSeen(t *testing.T) {
	shape := calmShape(3)
	shape.window = 10 * time.Second
	tellOn(t, shape, func(s script) {
		old, slow, right := s.applyBehind(40 * time.Second)
		s.runFor(2 * shape.window)
		owner := s.owner(0)
		owner.setClock(time.Hour)
		s.runFor(time.Second)
		young := s.apply(owner)
		slow.setClock(time.Hour)
		right.setClock(time.Hour)
		for range 100 {
			owner.process.pause(20 * time.Millisecond)
			s.Equal(api.Outcome_EXPIRED, s.ask(owner, old.copy(), old).Outcome)
		}
		s.Greater(owner.process.ahead, 59*time.Minute)
		s.replays(owner, young)
		s.startAll()
	})
}

func TestATieCostsNoRecordItsLife(t *testing.T) {
	for name, end := range map[string]func(script){
		"the third returns": script.startAll,
		"all restart":       func(s script) { s.restartAllOn(0) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s script) {
				_, _, right := s.applyBehind(40 * time.Second)
				wr := s.applyFor(right, 80*time.Second)
				end(s)
				s.runFor(50 * time.Second)
				s.restartAllOn(0)
				s.runFor(wr.stamp.sent + 79*time.Second - s.now)
				s.NotNil(s.read(right).GetRecord())
				s.runFor(3 * time.Second)
				s.NotNil(s.read(right).GetNotFound())
			})
		})
	}
}

// tieWithoutOne has two of three start after an outage, one on a slow clock. The third runs on, cut off until healed.
func (s script) tieWithoutOne() (slow, right *machine, healed time.Duration) {
	const apart = 52 * time.Second
	slow, right, away := s.cast()
	for _, m := range []*machine{slow, right} {
		m.stop(killed)
		s.cut(m, away, apart)
		s.cut(away, m, apart)
	}
	healed = s.now + apart
	s.runFor(40 * time.Second)
	slow.setClock(-time.Hour)
	slow.start()
	right.start()
	return slow, right, healed
}

// stopInATie has those two give a record 70 s to live, and stop so long after. One then returns to the third.
func (s script) stopInATie(after time.Duration) (right *machine) {
	slow, right, healed := s.tieWithoutOne()
	s.until("both run", func() bool { return right.process.hasSoundTime() && s.owner(0) != nil })
	s.applyFor(s.owner(0), 70*time.Second)
	s.runFor(after)
	slow.stop(killed)
	right.stop(killed)
	s.runFor(healed - s.now)
	right.start()
	return right
}

func TestAShortTieCostsNoRecordItsLife(t *testing.T) {
	tell(t, 3, func(s script) {
		right := s.stopInATie(100 * time.Millisecond)
		s.runFor(40 * time.Second)
		s.NotNil(s.read(right).GetRecord())
		s.runFor(40 * time.Second)
		s.NotNil(s.read(right).GetNotFound())
		s.startAll()
	})
}

func TestALoneWitnessHidesNoLag(t *testing.T) {
	for first := range 3 {
		t.Run(fmt.Sprintf("n%d starts first", first+1), func(t *testing.T) {
			tell(t, 3, func(s script) {
				right := s.stopInATie(3 * time.Second)
				s.stopAll()
				for _, m := range s.machines {
					m.setClock(0)
				}
				s.machines[first].start()
				s.runFor(2 * time.Second)
				s.startAll()
				s.runFor(40 * time.Second)
				s.NotNil(s.read(right).GetRecord())
				s.runFor(40 * time.Second)
				s.NotNil(s.read(right).GetNotFound())
			})
		})
	}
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
		s.replays(right, wr)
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
				s.replays(right, wr)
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
		s.replays(right, wr)
	})
}

// One node stops just after a jump, and tells of it at a start of all, over two windows later.
// Its clock is still slow, so that start ends in a short jump. Ids are spared for that one alone.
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

// Three of five are in a tie, while two run on, cut off. At a start of all, the only one that tells of it is one that stopped two windows before its end.
func TestATieThatWentOnAgesNoId(t *testing.T) {
	tell(t, 5, func(s script) {
		const apart = 100 * time.Second
		slow, right, first := s.cast()
		for _, m := range []*machine{slow, right, first} {
			m.stop(killed)
			for _, away := range s.others() {
				s.cut(m, away, apart)
				s.cut(away, m, apart)
			}
		}
		healed := s.now + apart
		s.runFor(25 * time.Second)
		slow.setClock(-time.Hour)
		s.startAll()
		s.runFor(8 * time.Second)
		first.stop(killed)
		s.runFor(healed - s.now - time.Second)
		wr := s.apply(right)
		others := s.others()
		s.stopAll()
		slow.setClock(0)
		s.runFor(time.Second)
		first.start()
		for _, m := range others {
			m.start()
		}
		s.runFor(5 * time.Second)
		s.startAll()
		s.runFor(wr.stamp.sent + s.shape.window - time.Second - s.now)
		s.replays(right, wr)
	})
}

func TestSlightlySlowClocksCostNoRecordItsLife(t *testing.T) {
	tell(t, 3, func(s script) {
		m, _, _ := s.cast()
		s.stopAll()
		s.runFor(25 * time.Second)
		s.restartAllOn(-20 * time.Second)
		wr := s.applyFor(m, 30*time.Second)
		s.runFor(2 * time.Second)
		for _, m := range s.machines {
			m.setClock(0)
		}
		s.runFor(3 * time.Second)
		s.restartAllOn(0)
		s.runFor(wr.stamp.sent + 29*time.Second - s.now)
		s.NotNil(s.read(m).GetRecord())
		s.runFor(3 * time.Second)
		s.NotNil(s.read(m).GetNotFound())
	})
}

func TestOneFastClockMakesNoOutageAJump(t *testing.T) {
	tell(t, 3, func(s script) {
		right, fast, away := s.cast()
		away.stop(killed)
		fast.setClock(time.Hour)
		s.runFor(4 * time.Second)
		wr := s.applyFor(right, 15*time.Second)
		s.runFor(2 * time.Second)
		s.stopAll()
		s.runFor(s.shape.window * 3 / 2)
		s.restartAllOn(0)
		s.runFor(s.shape.window / 4)
		s.Equal(api.Outcome_EXPIRED, s.ask(right, wr.copy(), wr).Outcome)
		s.NotNil(s.read(right).GetNotFound())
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

// The clocks go back while a follower is away. It can't fence what the others did meanwhile, until it has met them again.
func TestClocksThatWentBackUnseenFenceNothing(t *testing.T) {
	tell(t, 5, func(s script) {
		owner, first, second := s.cast()
		second.stop(powerCut)
		s.runFor(10 * time.Second)
		s.cutPower()
		for _, m := range s.machines {
			if m.setClock(-time.Hour); m != owner && m != first {
				m.start()
			}
		}
		s.runFor(10 * time.Second)
		s.ErrorIs(second.process.core.CheckFence(nil), clock.ErrStepped)
		s.startAll()
		s.rest()
		s.runFor(time.Second)
		s.NoError(second.process.core.CheckFence(nil))
	})
}

// The time is ahead of mended clocks. One replica sleeps while the other two go on, and they are silent when it wakes.
func TestAWokenSurvivorRemembersWhatItMissed(t *testing.T) {
	for name, role := range map[string]int{"owner": 0, "follower": 1} {
		t.Run(name, func(t *testing.T) {
			tell(t, 7, func(s script) {
				s.restartAllOn(time.Hour)
				for _, m := range s.machines {
					m.setClock(0)
				}
				s.runFor(3 * time.Second)
				sleeper, first, second := s.cast()
				if role == 1 {
					sleeper, first = first, sleeper
				}
				for _, m := range s.others() {
					m.stop(killed)
				}
				sleeper.suspend(6*time.Minute, true)
				s.runFor(10 * time.Second)
				first.process.pause(6*time.Minute + 5*time.Second)
				second.process.pause(6*time.Minute + 5*time.Second)
				s.runFor(6*time.Minute - 15*time.Second)
				for _, m := range s.others() {
					m.start()
				}
				s.runFor(15 * time.Second)
				s.ErrorIs(sleeper.process.core.CheckFence(nil), clock.ErrStepped)
				s.rest()
				s.runFor(time.Second)
				s.NoError(sleeper.process.core.CheckFence(nil))
			})
		})
	}
}

func (s script) restartAllOn(step time.Duration) {
	s.cutPower()
	for _, m := range s.machines {
		m.setClock(step)
	}
	s.startAll()
	s.rest()
}

func TestStartOnFastClocksDestroysNothing(t *testing.T) {
	effort.SkipUnlessThorough(t)
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		wr := s.applyFor(owner, day/2)
		s.restartAllOn(2 * day)
		s.runFor(20 * time.Second)
		s.Equal(api.Outcome_UNKNOWN, s.ask(owner, wr.copy(), wr).Outcome)
		s.Equal(api.Outcome_APPLIED, s.ask(owner, wr.lookUp(), wr).Outcome)
		s.Equal(api.Outcome_UNKNOWN, s.read(owner).GetAnswer().GetOutcome())
		next := s.stamped(owner)
		s.Equal(api.Outcome_UNKNOWN, s.ask(owner, next.copy(), next).Outcome)

		// The mended clocks keep the record and the outcome, also after the trial and after one more start.
		s.restartAllOn(0)
		s.Equal(1, s.count(owner))
		s.replays(owner, wr)
		s.runFor(11 * time.Minute)
		s.restartAllOn(0)
		s.Equal(1, s.count(owner))
		s.Equal(api.Outcome_APPLIED, s.ask(owner, wr.lookUp(), wr).Outcome)
		s.clearDeadline(owner)
	})
}

func TestOrdinaryOutageEndsByItself(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		wr, unsent := s.applyFor(owner, 20*time.Second), s.stamped(owner)
		s.cutPower()
		s.runFor(time.Minute)
		s.startAll()
		s.rest()
		s.Equal(api.Outcome_UNKNOWN, s.ask(owner, unsent.copy(), unsent).Outcome)
		s.Equal(api.Cause_NEVER_ARRIVED, s.ask(owner, unsent.lookUp(), unsent).Cause)
		s.runFor(8 * time.Second)
		s.NotNil(s.read(owner).GetNotFound())
		s.Equal(api.Outcome_EXPIRED, s.ask(owner, wr.copy(), wr).Outcome)
	})
}

func TestADeadlineSetAfterAnOutageDoesNotWaitForIt(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, follower, _ := s.cast()
		s.cutPower()
		s.runFor(10 * time.Minute)
		s.startAll()
		s.rest()
		s.runFor(10 * time.Second)
		s.applyFor(owner, 2*time.Second)
		s.runFor(2500 * time.Millisecond)
		s.NotNil(s.read(owner).GetNotFound())

		// So does one whose shard has changed owner.
		s.applyFor(owner, 5*time.Second)
		owner.stop(killed)
		s.runFor(5500 * time.Millisecond)
		s.NotNil(s.read(follower).GetNotFound())
		owner.start()
		s.rest()

		// One that nobody asks for goes too.
		s.applyFor(owner, 2*time.Second)
		s.runFor(20 * time.Second)
		s.Zero(s.ledgerOf(s.keys[0]).record(s.keys[0]).expiresAt())
	})
}

func TestADeadlineSetBetweenTwoOutagesDoesNotWaitForTheFirst(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		s.restartAllOn(time.Hour)
		wr := s.applyFor(owner, 40*time.Second)
		s.runFor(30 * time.Second)
		s.restartAllOn(time.Hour)
		s.NotNil(s.read(owner).GetRecord())
		s.runFor(10 * time.Second)
		s.NotNil(s.read(owner).GetNotFound())
		s.Equal(api.Outcome_EXPIRED, s.ask(owner, wr.copy(), wr).Outcome)

		// It does wait for the second, and is kept if the clocks take that back.
		s.applyFor(owner, time.Minute)
		s.restartAllOn(2 * time.Hour)
		s.runFor(40 * time.Second)
		s.Equal(api.Cause_RESTORING, s.read(owner).GetAnswer().GetCause())
		s.restartAllOn(time.Hour)
		s.NotNil(s.read(owner).GetRecord())
		s.clearDeadline(owner)
	})
}

// The last node tells the time for a while, and can log no entry.
func TestStartOnSlowClocksResumesFromTheLastTimeTold(t *testing.T) {
	tell(t, 3, func(s script) {
		last, first, second := s.cast()
		first.stop(killed)
		second.stop(killed)
		s.runFor(40 * time.Second)
		wr := s.stamped(last)
		s.restartAllOn(-time.Hour)
		s.runFor(5 * time.Second)
		s.Equal(api.Outcome_APPLIED, s.ask(last, wr.copy(), wr).Outcome)
	})
}
