package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

// An owner sleeps for 20 s with a write and a read in its sockets. When it
// wakes, it decides nothing itself and shows nothing from before its sleep.
func TestZombieOwner(t *testing.T) {
	tell(t, 3, func(s script) {
		zombie, follower, _ := s.cast()
		before := s.apply(zombie)
		queued := s.stamped(zombie)
		write := s.submitWrite(zombie, queued)
		zombie.process.pause(zombieTime)

		s.apply(follower)
		read := s.submit(zombie, recordRequest(s.keys[0]), nil, nil)
		s.response(read)
		s.response(write)
		s.NotEqual(int64(1), read.response.GetRecord().GetCounters()[counterField])

		s.Equal(api.Outcome_APPLIED, s.ask(follower, queued.copy(), queued).Outcome)
		s.Greater(queued.recorded.entry.term, before.recorded.entry.term)
		s.Equal(3, s.count(follower))
	})
}

// The waits are in simulated time, so they show the protocol's timers and no machine's speed.
func TestFailoverIsAPause(t *testing.T) {
	for _, failure := range []struct {
		name   string
		strike func(script, *machine)
		wait   time.Duration
	}{
		{"killed", func(_ script, m *machine) { m.stop(killed) }, 500 * time.Millisecond},
		{"silent", func(_ script, m *machine) { m.stop(powerCut) }, 2 * time.Second},
		{"cut off", func(s script, m *machine) { s.isolate(m, time.Minute) }, 2 * time.Second},
		{"stalled", func(_ script, m *machine) { m.stall(time.Minute) }, 2 * time.Second},
		{"stopping", func(s script, m *machine) { s.stopAsPlanned(m) }, 500 * time.Millisecond},
	} {
		t.Run(failure.name, func(t *testing.T) {
			tell(t, 5, func(s script) {
				owner, _, _ := s.cast()
				entry := s.others()[0]
				s.apply(entry)
				failure.strike(s, owner)
				for end := s.now + 3*time.Second; s.now < end; s.runFor(20 * time.Millisecond) {
					began := s.now
					s.apply(entry)
					s.LessOrEqual(s.now-began, failure.wait)
				}
			})
		})
	}
}

// A shard moves to three other machines and back. Its records and its horizon go with it.
func TestRetryAfterMigration(t *testing.T) {
	tell(t, 6, func(s script) {
		home, away := s.layout().Placements[0].Nodes, s.others()
		old := s.apply(away[0])
		s.runFor(s.shape.window * 6 / 5)
		first := s.apply(away[0])

		s.place(0, away[0].id, away[1].id, away[2].id)
		s.rest()
		s.replays(away[1], first)
		second := s.apply(away[2])

		s.place(0, home...)
		s.rest()
		s.replays(away[0], first)
		s.replays(away[0], second)
		s.Equal(api.Outcome_EXPIRED, s.ask(away[0], old.copy(), old).Outcome)
		s.Equal(api.Outcome_APPLIED, s.ask(away[0], old.lookUp(), old).Outcome)
		s.Equal(3, s.count(away[0]))
	})
}

func TestPowerLossEverywhere(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, follower, _ := s.cast()
		wr := s.apply(owner)
		s.cutPower()
		s.startAll()
		s.rest()
		s.replays(follower, wr)
		s.Equal(1, s.count(follower))
	})
}

// A write is on two disks. One goes back to an old copy, or is emptied, while
// the other is down. The two nodes that are up must not go on without the write.
func TestOldDiskWaitsForTheOnlyHolder(t *testing.T) {
	for name, harm := range map[string]func(*world, *machine){"copy": (*world).restoreCopy, "empty": (*world).emptyDisk} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s script) {
				holder, victim, absent := s.cast()
				absent.stop(killed)
				victim.backUp()
				wr := s.apply(holder)
				s.runFor(time.Second)
				holder.stop(powerCut)
				harm(s.world, victim)
				victim.start()
				absent.start()

				s.runFor(20 * time.Second)
				s.Nil(s.owner(0))
				s.Error(victim.process.core.Ready())

				holder.start()
				s.rest()
				s.replays(victim, wr)
			})
		})
	}
}

// A directory that was only moved is in doubt too, and so is a whole cluster that is restored from copies.
func TestCopiesOfAllDisksRecover(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		wr := s.apply(owner)
		s.cutPower()
		for _, m := range s.machines {
			m.disk.copies++
		}
		s.startAll()
		s.rest()
		s.replays(owner, wr)
		s.runFor(time.Second)
		for _, m := range s.machines {
			s.False(m.disk.identity().InDoubt)
		}
	})
}

// Wall clocks are stepped by an hour under a running cluster, and nodes restart with them.
func TestClockSteps(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(step.String(), func(t *testing.T) {
			tell(t, 3, func(s script) {
				owner, _, _ := s.cast()
				first, sent := s.apply(owner), s.now
				for _, m := range s.machines {
					m.setClock(step)
					s.runFor(time.Second)
					s.apply(m)
					m.restart(killed, 0)
					s.runFor(time.Second)
					s.rest()
				}
				s.runFor(sent + s.shape.window - s.now)
				s.replays(owner, first)
				s.runFor(s.shape.window / 5)
				s.Equal(api.Outcome_EXPIRED, s.ask(owner, first.copy(), first).Outcome)
			})
		})
	}
}
