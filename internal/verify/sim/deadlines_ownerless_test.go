package sim

import (
	"testing"
	"time"
)

// In these stories all three replicas of a shard restart, while the other four nodes run on.

// The entry's time and the replicas' notes are all too early by the suspension.
func TestReplicasThatStoodStillBeforeTheirStopShortenNoLife(t *testing.T) {
	tell(t, 7, func(s script) {
		owner, first, second := s.cast()
		replicas := []*machine{owner, first, second}
		delay := func(d time.Duration) {
			for _, from := range s.machines {
				for _, to := range replicas {
					if from != owner && from != first && from != second {
						s.network[from.id][to.id].late = d
					}
				}
			}
		}
		delay(5 * time.Second)
		wr := s.stampedBeforeSuspending(3*time.Second, time.Hour, replicas...)
		s.ask(owner, wr.copy(), wr)
		lag := -s.ahead(s.ledgers[0].last.times.Time)
		for _, m := range replicas {
			m.stop(killed)
		}
		delay(0)
		s.runFor(20 * time.Second)
		s.startAll()
		s.rest()
		if lost := s.lostTime(); lag < 2*time.Second || lost < lag-100*time.Millisecond {
			s.violate(OnTime, "the entry's time lagged by %v, and the odometer has left out %v", lag, lost)
		}
		s.clearDeadline(s.owner(0))
	})
}

// Nobody has run on here, so no boot clock may bear out a start on fast wall clocks.
func TestBootClocksThatLeapInAnOutageShortenNoLife(t *testing.T) {
	tell(t, 3, func(s script) {
		owner := s.owner(0)
		wr := s.applyFor(owner, time.Minute)
		for _, m := range s.machines {
			m.stop(killed)
			m.setClock(time.Hour)
			m.aliveAt -= time.Hour
		}
		s.startAll()
		s.lives(owner, wr, time.Minute, putOffBy(0))
	})
}
