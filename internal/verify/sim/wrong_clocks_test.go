package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/clock"
)

// These stories are about who tells the time, and which. Those about what it destroys are in deadlines_test.go and window_test.go.

// keepsTimeUnderWrites is keepsTrueTime, while the owner logs its time.
func (s script) keepsTimeUnderWrites(via *machine, d time.Duration) {
	for end := s.now + d; s.now < end; s.keepsTrueTime(100 * time.Millisecond) {
		s.submitWrite(via, s.stamped(via))
	}
}

func (s script) stopAll() {
	for _, m := range s.machines {
		m.stop(killed)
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

// part cuts some machines off from all others, both ways.
func (s script) part(d time.Duration, few ...*machine) {
	for _, m := range few {
		for _, other := range s.machines {
			if !slices.Contains(few, other) {
				s.cut(m, other, d)
				s.cut(other, m, d)
			}
		}
	}
}

// leaveRunning stops all but so many machines. Those that it leaves start with the shard's owner and one follower.
func (s script) leaveRunning(count int) (running, stopped []*machine) {
	owner, first, second := s.cast()
	all := slices.Concat([]*machine{owner, first}, s.others(), []*machine{second})
	for _, m := range all[count:] {
		m.stop(killed)
	}
	return all[:count], all[count:]
}

// refusesAll demands that a node tells no time, and serves no call.
func (s script) refusesAll(m *machine) {
	c := s.newClient()
	c.offset = epoch
	wr := c.draft(s.keys[0])
	if m.process.tellsTime() || s.ask(m, wr.copy(), wr).Outcome != api.Outcome_UNKNOWN || s.read(m).GetAnswer().GetOutcome() != api.Outcome_UNKNOWN {
		s.violate(TrueTime, "%v serves without half of the nodes", m)
	}
}

// servesWithin demands that a node tells the time and applies a write.
func (s script) servesWithin(m *machine, limit time.Duration) {
	end := s.now + limit
	s.runUntil(func() bool { return m.process.tellsTime() || s.now > end })
	if !m.process.tellsTime() {
		s.violate(TrueTime, "%v tells no time after %v", m, limit)
	}
	s.appliesWithin(m, end-s.now)
}

// The few that run hold the shard's majority. The others may be down, or may have recovered the shard.
func TestFewerThanHalfServeNothing(t *testing.T) {
	for name, fault := range map[string]func(s script, owner, follower *machine){
		"the others stop": func(s script, _, _ *machine) {},
		"after an outage": func(s script, owner, follower *machine) {
			owner.restart(killed, time.Second)
			follower.restart(killed, time.Second)
		},
		"after a pause": func(s script, owner, follower *machine) {
			owner.process.pause(3 * time.Second)
			follower.process.pause(3 * time.Second)
		},
		"after a restart on a slow clock": func(s script, _, follower *machine) {
			follower.setClock(-700 * time.Millisecond)
			follower.restart(killed, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, 5, func(s script) {
				running, stopped := s.leaveRunning(2)
				fault(s, running[0], running[1])
				s.runFor(5 * time.Second)
				s.refusesAll(running[0])

				// One more is enough, though it holds nothing, and the same fault then stops nobody.
				stopped[0].start()
				s.servesWithin(running[0], 4*time.Second)
				fault(s, running[0], running[1])
				s.runFor(3100 * time.Millisecond)
				s.servesWithin(running[0], 3*time.Second)
			})
		})
	}
}

func TestHalfServeAfterAnOutageThoughOneClockIsSlow(t *testing.T) {
	for nodes, half := range map[int]int{4: 2, 7: 4, 11: 6} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			tell(t, nodes, func(s script) {
				running, _ := s.leaveRunning(half)
				running[1].setClock(-700 * time.Millisecond)
				for _, m := range running {
					m.restart(killed, 2*time.Second)
				}
				s.runFor(2100 * time.Millisecond)
				s.servesWithin(running[0], s.shape.scale()*3*time.Second)
			})
		})
	}
}

func TestLastOwnersArePausedTogether(t *testing.T) {
	for nodes, half := range map[int]int{5: 3, 11: 6} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			tell(t, nodes, func(s script) {
				running, _ := s.leaveRunning(half)
				s.runFor(4 * time.Second)
				for _, m := range running {
					m.process.pause(3 * time.Second)
				}
				s.runFor(5 * time.Second)
				s.appliesWithin(running[0], 3*time.Second)
			})
		})
	}
}

func TestOwnersClockIsSlewed(t *testing.T) {
	tell(t, 5, func(s script) {
		owner, follower, _ := s.cast()
		owner.slew(1 + 1./12)
		s.keepsTimeUnderWrites(follower, 20*time.Second)
		if ahead := int64(owner.process.clusterTime()) - s.trueTime(); ahead > 600_000 {
			s.violate(TrueTime, "the owner has strayed by %d µs", ahead)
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

func TestSmallLeapsDoNotAddUp(t *testing.T) {
	shape := calmShape(3)
	shape.latency = 50 * time.Millisecond
	for _, leap := range []time.Duration{900 * time.Millisecond, 1800 * time.Millisecond} {
		t.Run(leap.String(), func(t *testing.T) {
			tellOn(t, shape, func(s script) {
				owner, follower, _ := s.cast()
				for apart := 5 * time.Millisecond; apart < 200*time.Millisecond; apart += 15 * time.Millisecond {
					for range 4 {
						owner.leap(leap, true)
						s.submitWrite(owner, s.stamped(follower))
						s.runFor(apart)
						if p := owner.process; p.tellsTime() && s.ahead(p.clusterTime()) > 3*time.Second {
							s.violate(TrueTime, "one clock has put the time of %v ahead by %v", owner, s.ahead(p.clusterTime()))
						}
					}
					// Others may be misled by the ages of the rows that it passes on, but not for long.
					s.runFor(1500 * time.Millisecond)
					s.keepsTrueTime(time.Second / 2)
				}
			})
		})
	}
}

// Fewer than half hold the shard's majority, hear nobody else, and go wrong together.
func TestCutOffOwnersClocksGoWrongTogether(t *testing.T) {
	for name, spoil := range map[string]func(script, *machine){
		"leap": func(_ script, m *machine) { m.leap(day, false) },
		"slew": func(_ script, m *machine) { m.slew(1.1) },
		"small leaps": func(s script, m *machine) {
			for i := range time.Duration(20) {
				s.after(i*time.Second, func() { m.leap(time.Second/4, false) })
			}
		},
	} {
		for _, nodes := range []int{5, 11} {
			t.Run(fmt.Sprint(name, " of ", nodes), func(t *testing.T) {
				tell(t, nodes, func(s script) {
					owner, first, _ := s.cast()
					few := append(s.others()[:nodes/2-2], owner, first)
					wr := s.applyFor(owner, 31*time.Second)
					for _, m := range few {
						spoil(s, m)
					}
					s.part(29*time.Second, few...)
					s.runFor(20 * time.Second)
					s.refusesAll(owner)
					// The checkers would object to EXPIRED, or to an erasure.
					s.runFor(wr.stamp.sent + 29500*time.Millisecond - s.now)
					s.submitWrite(owner, wr)
					s.Nil(s.read(owner).GetNotFound())
					s.keepsTrueTime(5 * time.Second)
				})
			})
		}
	}
}

// One node of five has run alone on a fast clock. Two start, and hear only that one.
func TestStartingNodesTakeNoLeadFromOne(t *testing.T) {
	tell(t, 5, func(s script) {
		fast, first, second := s.cast()
		s.applyFor(fast, 49*time.Second)
		s.leaveRunning(1)
		fast.slew(1.1)
		s.runFor(40 * time.Second)
		s.cut(first, second, 8*time.Second)
		s.cut(second, first, 8*time.Second)
		first.start()
		second.start()
		s.keepsTrueTime(7 * time.Second)
		s.Nil(s.read(fast).GetNotFound())
		s.until("both have the time", func() bool { return first.process.hasSoundTime() && second.process.hasSoundTime() })
		s.clearDeadline(fast)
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
			s.False(owner.process.tellsTime())
		}
		s.startAll()
		s.runFor(5 * time.Second)
		s.keepsTrueTime(time.Second)
	})
}

// Nothing tells which of the two is right, so they go on from the earlier time until the third is back.
func TestOneOfTwoIsSuspended(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, sleeper, absent := s.cast()
		absent.stop(killed)
		sleeper.suspend(30*time.Second, true)
		s.runFor(32 * time.Second)
		s.appliesWithin(owner, time.Second)
		wr := s.apply(owner)
		absent.start()
		s.runFor(time.Second)
		s.keepsTrueTime(s.shape.window - 2*time.Second)
		s.keepsResult(owner, wr)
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

// All wall clocks are stepped under a running cluster. Its time follows by a hundredth, and no more.
func TestSteppedClocksAreFollowedSlowly(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		t.Run(step.String(), func(t *testing.T) {
			tell(t, 3, func(s script) {
				for _, m := range s.machines {
					m.setClock(step)
				}
				s.runFor(100 * time.Second)
				_, now := s.clusterTimes()
				if followed := s.ahead(now) * (step / time.Hour); followed < time.Second/2 || followed > 1200*time.Millisecond {
					s.violate(TrueTime, "the time has followed by %v in 100 s", followed)
				}
			})
		})
	}
}

// The time that a cluster has reached stands, though its idle shard has not logged it, and it starts again on slow clocks.
func TestStartOnSlowClocksResumesFromTheLog(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		s.runFor(40 * time.Second)
		next := s.stamped(owner)
		s.restartAllOn(-time.Hour)
		if _, now := s.clusterTimes(); s.ahead(now) < -10*time.Second {
			s.violate(TrueTime, "the time has gone back by %v", -s.ahead(now))
		}
		s.runFor(5 * time.Second)
		s.Equal(api.Outcome_APPLIED, s.ask(owner, next.copy(), next).Outcome)
	})
}

// An owner's clock leaps, and it logs a write and dies. Its heir answers the retry before its own time has come that far.
func TestAnHeirAnswersWithNoTimeBeforeTheEntrys(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		wr := s.stamped(owner)
		owner.leap(900*time.Millisecond, false)
		s.Equal(api.Outcome_APPLIED, s.ask(owner, wr.copy(), wr).Outcome)
		owner.stop(killed)
		s.awaitOwner()
		heir := s.owner(0)
		s.Equal(api.Outcome_APPLIED, s.ask(heir, wr.copy(), wr).Outcome)
		s.Less(heir.process.clusterTime(), wr.recorded.entry.times.Time)
	})
}

// An owner's clock leaps. A client takes the time from its answer, and writes to another's shard.
func TestALeapKeepsAClientsOrderInACut(t *testing.T) {
	for _, leap := range []time.Duration{900 * time.Millisecond, 5 * time.Second} {
		t.Run(leap.String(), func(t *testing.T) {
			shape := calmShape(5)
			shape.shards, shape.window = 2, 5*time.Minute
			tellOn(t, shape, func(s script) {
				s.place(0, 1, 2, 3)
				s.place(1, 3, 4, 5)
				s.runFor(time.Second)
				s.rest()
				first := s.stamped(s.machine(1))
				for _, m := range s.machines[:2] {
					m.leap(leap, false)
				}
				told := s.response(s.submitWrite(s.machine(1), first)).Now

				c := s.newClient()
				c.offset = int64(told) - s.now.Microseconds()
				second := c.draft(s.keys[1])
				s.response(s.submitWrite(s.machine(3), second))
				if second.recorded.entry.times.Time < first.recorded.entry.times.Time {
					s.violate(WholeCuts, "%v is logged before %v, whose answer it followed", second, first)
				}
			})
		})
	}
}

// A client takes its seq from a clock of its own, which is fast. Its write waits for that time. Without a lineage it waits only for a word from all nodes, or for 2 s.
func TestAFastClientIsServed(t *testing.T) {
	shape := calmShape(5)
	shape.window = time.Hour
	tellOn(t, shape, func(s script) {
		owner, _, _ := s.cast()
		for _, running := range []int{5, 3} {
			s.leaveRunning(running)
			s.runFor(5 * time.Second)
			for _, id := range []struct {
				fast, waits time.Duration
				lineage     string
			}{
				{time.Second, time.Second, ""},
				{25 * time.Second, 2 * time.Second, ""},
				{2500 * time.Millisecond, 2500 * time.Millisecond, s.layout().LineageName().String()},
			} {
				c, began := s.newClient(), s.now
				c.offset = epoch + id.fast.Microseconds()
				wr := c.draft(s.keys[0])
				wr.request.Ops, wr.request.Lineage = wr.request.Ops[:2], id.lineage
				wr.request.Ops[1].GetAdd().Max = nil
				s.Equal(api.Outcome_APPLIED, s.ask(owner, wr.copy(), wr).Outcome)
				if running == 5 && id.lineage == "" {
					id.waits = 0
				}
				s.InDelta(id.waits, s.now-began, float64(300*time.Millisecond))
			}
		}
	})
}

// Among ten nodes a leap could have given such a seq.
func TestAFastClientWaitsNoLongerAmongManyNodes(t *testing.T) {
	shape := calmShape(10)
	shape.window = time.Hour
	tellOn(t, shape, func(s script) {
		s.others()[0].stop(killed)
		s.runFor(5 * time.Second)
		c, began := s.newClient(), s.now
		c.offset = epoch + (15 * time.Second).Microseconds()
		wr := c.draft(s.keys[0])
		wr.request.Ops, wr.request.Lineage = wr.request.Ops[:2], ""
		wr.request.Ops[1].GetAdd().Max = nil
		s.Equal(api.Outcome_APPLIED, s.ask(s.owner(0), wr.copy(), wr).Outcome)
		s.InDelta(2*time.Second, s.now-began, float64(300*time.Millisecond))
	})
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
		s.True(slow.process.tellsTime())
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
