package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

// In these stories clocks go wrong around a record with a deadline. It never goes early, and is late only by the time in which no half of the nodes ran.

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

func (s script) clearDeadline(m *machine) { s.applyFor(m, 0) }

// lives demands that the record is there a second before its life is over, and gone a second after it may be.
func (s script) lives(m *machine, wr *write, life, mayBeLate time.Duration) {
	s.runFor(wr.stamp.sent + life - 1100*time.Millisecond - s.now)
	if s.read(m).GetRecord() == nil {
		s.violate(OnTime, "a record is not served %v into its life of %v", s.now-wr.stamp.sent, life)
	}
	s.runFor(wr.stamp.sent + life + mayBeLate + time.Second - s.now)
	if s.read(m).GetNotFound() == nil {
		s.violate(OnTime, "a record is not gone %v after its life of %v", s.now-wr.stamp.sent-life, life)
	}
}

// putOffBy is how late an outage may make a record: by its length, the start, and the time since its idle shard last logged.
func putOffBy(down time.Duration) time.Duration { return down + 8*time.Second }

// A new owner has counted since it got the last entry. One that has restarted is told its age.
func TestAFailoverPutsOffNoDeadline(t *testing.T) {
	for name, down := range map[string]time.Duration{"the owner stays down": forGood, "it comes back": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s script) {
				owner, follower, _ := s.cast()
				wr := s.applyFor(owner, time.Minute)
				s.runFor(9 * time.Second)
				owner.restart(powerCut, down)
				s.lives(follower, wr, time.Minute, 0)
			})
		})
	}
}

// Each return to a node that has just started costs a few heartbeats. That is added up unseen, until it passes a second.
func TestManyFailoversPutOffADeadlineByLittleEach(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, follower, _ := s.cast()
		s.applyFor(owner, time.Hour)
		first := s.read(follower).GetRecord().ExpiresAt
		lost := func() time.Duration {
			times := follower.process.core.Replica(0).Summary().Times
			return time.Duration(times.Skipped+uint64(times.Excess)) * time.Microsecond
		}
		for range 12 {
			before, term := lost(), follower.process.core.Replica(0).Summary().Applied.Term
			owner.restart(killed, 3*time.Second)
			s.runFor(2 * time.Second)
			s.apply(follower) // The new owner logs the time with it.
			s.Greater(follower.process.core.Replica(0).Summary().Applied.Term, term)
			s.Less(lost()-before, 100*time.Millisecond, "the failover itself")
			s.runFor(28 * time.Second)
		}
		s.Less(time.Duration(s.read(follower).GetRecord().ExpiresAt-first)*time.Microsecond, 12*time.Second/2)
		s.clearDeadline(follower)
	})
}

func TestNoStartOnWrongClocksCostsARecordItsLife(t *testing.T) {
	for name, steps := range map[string][3]time.Duration{
		"most are fast": {2 * time.Minute, 2 * time.Minute, 0},
		"all are fast":  {2 * day, 2 * day, 2 * day},
		"all are slow":  {-time.Hour, -time.Hour, -time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s script) {
				owner, _, _ := s.cast()
				wr := s.applyFor(owner, 90*time.Second)
				s.stopAll()
				for i, m := range s.machines {
					m.setClock(steps[i])
				}
				s.startAll()
				s.rest()
				s.Equal(1, s.count(owner), "it is served at once")
				s.lives(owner, wr, 90*time.Second, putOffBy(0))
			})
		})
	}
}

func TestMendedClocksCostNoRecordItsLife(t *testing.T) {
	for _, off := range []time.Duration{-20 * time.Second, -2500 * time.Millisecond, time.Hour} {
		t.Run(off.String(), func(t *testing.T) {
			tell(t, 3, func(s script) {
				m, _, _ := s.cast()
				s.stopAll()
				s.runFor(25 * time.Second)
				s.restartAllOn(off)
				wr := s.applyFor(m, 30*time.Second)
				s.runFor(2 * time.Second)
				for _, m := range s.machines {
					m.setClock(0)
				}
				s.runFor(3 * time.Second)
				s.restartAllOn(0)
				s.lives(m, wr, 30*time.Second, putOffBy(0))
			})
		})
	}
}

func TestAnOutagePutsOffADeadlineByItsLength(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		wr := s.applyFor(owner, 20*time.Second)
		s.cutPower()
		s.runFor(time.Minute)
		s.startAll()
		s.rest()
		// A read shows the deadline as it is now.
		left := s.ahead(s.read(owner).GetRecord().GetExpiresAt())
		s.InDelta(19*time.Second, left, float64(2*time.Second))
		s.lives(owner, wr, s.now+left-wr.stamp.sent, 0)
	})
}

func TestNoReadAfterAnOutageShowsADeadlineThatHasPassed(t *testing.T) {
	tell(t, 3, func(s script) {
		m, _, _ := s.cast()
		s.applyFor(m, 20*time.Second)
		s.stopAll()
		s.runFor(time.Minute)
		for _, m := range s.machines {
			m.start()
		}
		for end := s.now + 10*time.Second; s.now < end; s.runFor(time.Millisecond) {
			if response := s.read(m); response.GetRecord() != nil {
				s.Greater(response.GetRecord().ExpiresAt, response.Now)
			}
		}
		s.clearDeadline(m)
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
		s.Zero(s.ledgerOf(s.keys[0]).record(s.keys[0]).deadline().due)
	})
}

func TestADeadlineSetBetweenTwoOutagesDoesNotWaitForTheFirst(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		s.restartAllOn(time.Hour)
		wr := s.applyFor(owner, 40*time.Second)
		s.runFor(30 * time.Second)
		s.restartAllOn(2 * time.Hour)
		s.lives(owner, wr, 40*time.Second, putOffBy(0))
	})
}

// The two that are left of four are slewed, and nothing tells that from time. The record gains a tenth at most.
func TestHalfOnFastClocksShortenALifeByThatMuch(t *testing.T) {
	tell(t, 4, func(s script) {
		running, _ := s.leaveRunning(2)
		for _, m := range running {
			m.slew(1.1)
		}
		s.runFor(30 * time.Second)
		s.lives(running[0], s.applyFor(running[0], 22*time.Second), 20*time.Second, 0)
	})
}

func TestOneFastClockShortensNoLife(t *testing.T) {
	for name, spoil := range map[string]func(script, *machine){
		"slew": func(_ script, m *machine) { m.slew(1.1) },
		"slew, while its peers restart in turn": func(s script, m *machine) {
			_, first, second := s.cast()
			m.slew(1.1)
			for i := range time.Duration(10) {
				s.after((1+i)*25*time.Second, func() { [...]*machine{first, second}[i%2].restart(killed, time.Second) })
			}
		},
		"small leaps": func(s script, m *machine) {
			for i := range time.Duration(50) {
				s.after(i*time.Second, func() { m.leap(time.Second/2, true) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s script) {
				owner, _, _ := s.cast()
				// Cluster time is then steered ahead as well.
				for _, m := range s.machines {
					m.setClock(time.Hour)
				}
				wr := s.applyFor(owner, 5*time.Minute)
				spoil(s, owner)
				s.lives(owner, wr, 5*time.Minute, time.Second)
			})
		})
	}
}

// All machines leap at once, as when they wake from a suspension that their clocks have counted, or a hypervisor is wrong.
func TestALeapOfAllErasesNothing(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		wr := s.applyFor(owner, 30*time.Second)
		for _, m := range s.machines {
			m.leap(time.Hour, false)
		}
		s.lives(owner, wr, 30*time.Second, 2*time.Second)
	})
}

// All machines stand still, and only their wall clocks are told. To the nodes that is a step of those clocks.
func TestAnUnnoticedSuspensionOnlyPutsThingsOff(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		wr := s.applyFor(owner, 10*time.Second)
		for _, m := range s.machines {
			m.suspend(45*time.Second, true)
		}
		s.runFor(46 * time.Second)
		s.replays(owner, wr)
		s.lives(owner, wr, 55*time.Second, 0)
		s.runFor(s.shape.window * 6 / 5)
		s.Equal(api.Outcome_EXPIRED, s.ask(owner, wr.copy(), wr).Outcome)
	})
}

// One machine stands still while the others are down. They then come and go in turn.
func TestOnePausedMachinePutsOffNoMoreThanTheOutage(t *testing.T) {
	tell(t, 3, func(s script) {
		paused, first, second := s.cast()
		wr := s.applyFor(paused, 35*time.Second)
		s.runFor(4 * time.Second)
		down := s.now
		s.leaveRunning(1)
		paused.suspend(20*time.Second, false)
		s.runFor(20 * time.Second)
		for _, m := range []*machine{first, second} {
			m.start()
			s.until("it has the time", m.process.tellsTime)
			m.stop(killed)
		}
		s.startAll()
		s.rest()
		s.lives(first, wr, 35*time.Second, s.now-down)
	})
}

func TestATieCostsNoRecordItsLife(t *testing.T) {
	for name, c := range map[string]struct {
		end  func(script)
		late time.Duration
	}{
		"the third returns": {script.startAll, 0},
		"all restart":       {func(s script) { s.restartAllOn(0) }, putOffBy(0)},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s script) {
				_, _, right := s.applyBehind(40 * time.Second)
				wr := s.applyFor(right, 80*time.Second)
				c.end(s)
				s.lives(right, wr, 80*time.Second, c.late)
			})
		})
	}
}

// One of the only two that run has a slow clock, which runs slow too. A record is late by a twelfth at most.
func TestASlowNodeInATiePutsOffADeadlineByItsRate(t *testing.T) {
	tell(t, 3, func(s script) {
		_, slow, right := s.applyBehind(10 * time.Second)
		slow.slew(1 - 1./12)
		s.lives(right, s.applyFor(right, 55*time.Second), 55*time.Second, 6*time.Second)
	})
}

// tieOnAFastClock has two of three start, one on a fast clock. The other stops, and misses the end of that.
func (s script) tieOnAFastClock(off time.Duration) (fast, away, third *machine) {
	fast, away, third = s.cast()
	s.stopAll()
	fast.setClock(off)
	fast.start()
	away.start()
	s.runFor(7 * time.Second)
	away.stop(killed)
	fast.setClock(0)
	third.start()
	s.runFor(10 * time.Second)
	return fast, away, third
}

func TestANodeThatMissedTheEndOfATiePutsOffNoDeadline(t *testing.T) {
	for name, late := range map[string]time.Duration{"the others run on": 0, "all start": putOffBy(0)} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s script) {
				fast, away, third := s.tieOnAFastClock(time.Minute)
				wr := s.applyFor(fast, 30*time.Second)
				s.runFor(10 * time.Second)
				if late != 0 {
					s.stopAll()
				}
				s.startAll()
				s.rest()
				s.apply(fast)
				s.place(0, away.id, fast.id, third.id)
				s.lives(away, wr, 30*time.Second, late)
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
	s.hideStop(slow, right)
	slow.setClock(-time.Hour)
	slow.start()
	right.start()
	return slow, right, healed
}

// Two give a record its life in a tie, and stop. One returns to the third, which has run on, or all start anew.
func TestAShortTieCostsNoRecordItsLife(t *testing.T) {
	for _, after := range []time.Duration{0, 100 * time.Millisecond, 3 * time.Second} {
		for first := range 4 {
			t.Run(fmt.Sprint(after, " ", first), func(t *testing.T) {
				tell(t, 3, func(s script) {
					slow, right, healed := s.tieWithoutOne()
					s.until("both run", func() bool {
						return right.process.hasSoundTime() && s.owner(0) != nil && s.owner(0).process.tellsTime()
					})
					wr := s.applyFor(s.owner(0), 70*time.Second)
					s.runFor(after)
					stopped := s.now
					slow.stop(killed)
					right.stop(killed)
					s.runFor(healed - s.now)
					if right.start(); first > 0 {
						s.stopAll()
						slow.setClock(0)
						s.machines[first-1].start()
						s.runFor(2 * time.Second)
						s.startAll()
					}
					s.lives(right, wr, 70*time.Second, putOffBy(s.now-stopped))
				})
			})
		}
	}
}

// followsUp demands that a new write's follow-ups to the record are done at once.
func (s script) followsUp(m *machine) {
	s.shape.followUps = 1
	wr := s.addFollowUps(s.stamped(m))
	for _, then := range wr.request.Then {
		then.Key = s.keys[0]
	}
	wr.request.Key = s.keys[1]
	s.Equal(api.Outcome_APPLIED, s.ask(m, wr.copy(), wr).Outcome)
	s.runFor(time.Second)
	if owed := s.ledgers[0].books.owed[0]; len(owed) > 0 {
		s.violate(Liveness, "%v is not done after a second", owed[0])
	}
}

func TestADeadlineHoldsUpNoFollowUp(t *testing.T) {
	t.Run("that passes in an outage", func(t *testing.T) {
		tell(t, 3, func(s script) {
			owner, _, _ := s.cast()
			s.applyFor(owner, time.Hour)
			s.restartAllOn(2 * time.Hour)
			s.followsUp(owner)
			s.clearDeadline(owner)
		})
	})
	t.Run("that passes with half down", func(t *testing.T) {
		tell(t, 4, func(s script) {
			running, _ := s.leaveRunning(2)
			s.runFor(125 * time.Second)
			s.applyFor(running[0], time.Second)
			s.runFor(1300 * time.Millisecond)
			s.followsUp(running[0])
		})
	})
}

// It gets the idle shard's last entry seconds after that was made.
func TestAnOwnerThatCaughtUpLatePutsOffNoDeadline(t *testing.T) {
	tellOn(t, keepingNoLog(), func(s script) {
		owner, laggard, third := s.cast()
		held := true
		holds := func(*stream) bool { return held }
		s.awaitSnapshot(holds)
		owner.holdsStream, third.holdsStream = holds, holds
		s.place(0, laggard.id, owner.id, third.id)
		s.runFor(time.Second)
		wr := s.applyFor(owner, time.Minute)
		s.runFor(3 * time.Second)
		held = false
		s.lives(third, wr, time.Minute, 0)
		s.Same(laggard, s.owner(0))
	})
}
