package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// In these stories half of the nodes run throughout, so the odometer must lose next to nothing.

// lostTime returns all that the odometer has skipped, or holds against the next loss, as of a new entry.
func (s script) lostTime() time.Duration {
	s.awaitOwner()
	s.apply(s.owner(0))
	times := s.ledgers[0].last.times
	return micros(times.Skipped + uint64(times.Excess))
}

func (s script) hasLostNoTime() {
	if lost := s.lostTime(); lost > 50*time.Millisecond {
		s.violate(OnTime, "the odometer has lost %v", lost)
	}
}

func TestFaultsOfEachNodeInTurnPutOffNoDeadline(t *testing.T) {
	for name, fault := range map[string]func(script, *machine, time.Duration){
		"pause":   func(_ script, m *machine, d time.Duration) { m.process.pause(d) },
		"cut":     func(s script, m *machine, d time.Duration) { s.isolate(m, d) },
		"restart": func(_ script, m *machine, d time.Duration) { m.restart(killed, d) },
	} {
		for _, d := range []time.Duration{600 * time.Millisecond, 1050 * time.Millisecond, 3 * time.Second, 12 * time.Second} {
			t.Run(fmt.Sprint(name, " ", d), func(t *testing.T) {
				tell(t, 3, func(s script) {
					s.applyFor(s.owner(0), time.Hour)
					for turn := range 6 {
						fault(s, s.machines[turn%3], d)
						s.runFor(d + time.Second)
						s.rest()
						s.hasLostNoTime()
					}
					s.clearDeadline(s.owner(0))
				})
			})
		}
	}
}

// It gets the idle shard's last entry as it wakes, and the owner then dies. Only the third node's vote can tell it that entry's age.
func TestALaggardThatTakesOverAtOncePutsOffNoDeadline(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, laggard, third := s.cast()
		laggard.process.pause(4 * time.Second)
		wr := s.applyFor(owner, time.Minute)
		s.runFor(4*time.Second + 50*time.Millisecond)
		owner.stop(killed)
		s.hasLostNoTime()
		s.lives(third, wr, time.Minute, 0)
	})
}

// A voter whose log ends with an old entry must not lend its age to a newer one, or a start on fast clocks would pass for time.
// A further write saves the heir's knowledge that the deadline has committed, so it has no other reason to count from later.
func TestTheAgeOfAnEarlierEntryShortensNoLife(t *testing.T) {
	for _, further := range []bool{false, true} {
		t.Run(fmt.Sprint(further), func(t *testing.T) {
			tell(t, 3, func(s script) {
				owner, heir, behind := s.cast()
				s.apply(owner)
				s.runFor(time.Second)
				s.isolate(behind, 21*time.Second)
				s.runFor(20 * time.Second)
				wr := s.applyFor(owner, 30*time.Second)
				if further {
					s.apply(owner)
				}
				for _, m := range []*machine{owner, heir} {
					m.stop(killed)
					m.setClock(time.Hour)
					m.start()
				}
				s.until("it has the wrong time", heir.process.tellsTime)
				owner.stop(killed)
				s.lives(heir, wr, 30*time.Second, putOffBy(0))
			})
		})
	}
}

// Off the fast path, the log shows a new entry only at the round's end. Until then it seems to end with the one whose age is told.
func TestAnAgeThatComesJustAfterANewEntryShortensNoLife(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, heir, third := s.cast()
		s.applyFor(owner, time.Hour)
		s.runFor(3500 * time.Millisecond)
		heir.stop(killed)
		heir.start()
		s.until("it has the time", heir.process.tellsTime)
		s.runFor(50 * time.Millisecond)
		heir.process.pause(200 * time.Millisecond)
		s.runFor(100 * time.Millisecond)
		s.read(owner)
		wr := s.applyFor(owner, 30*time.Second)
		s.runFor(20 * time.Millisecond)
		slices.Reverse(heir.process.input.Packets)
		s.runFor(200 * time.Millisecond)
		for _, m := range []*machine{owner, third} {
			m.stop(killed)
			m.setClock(time.Hour)
			m.start()
		}
		s.lives(heir, wr, 30*time.Second, putOffBy(0))
	})
}
