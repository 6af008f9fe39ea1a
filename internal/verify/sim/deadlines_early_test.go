package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

// In these stories an entry's time is too early, and neither its maker nor the next owner can know that.

// The owner's lag looks like time on the way, and the rest of the rise fits in the odometer's slack.
func TestAnOwnerWithASlowWallClockShortensNoLife(t *testing.T) {
	tell(t, 5, func(s script) {
		owner, heir, third := s.cast()
		fourth, fifth := s.others()[0], s.others()[1]
		s.stopAll()
		s.runFor(3 * time.Second)
		owner.setClock(-1700 * time.Millisecond)
		heir.setClock(-900 * time.Millisecond)
		for _, m := range []*machine{owner, heir, fourth} {
			m.start()
		}
		s.until("the slowest owns the shard", func() bool { return s.owner(0) == owner })
		s.runFor(4 * time.Second)
		delay := func(d time.Duration) {
			for _, from := range s.machines {
				s.network[from.id][owner.id].late = d
			}
		}
		for d := time.Duration(0); d <= 800*time.Millisecond; d += 50 * time.Millisecond {
			delay(d)
			s.runFor(300 * time.Millisecond)
		}
		fifth.start()
		s.runFor(6 * time.Second)
		s.applyFor(owner, time.Hour)
		lag := -s.ahead(owner.process.clusterTime())
		s.Greater(lag, 1500*time.Millisecond)
		wr := s.applyFor(owner, 20*time.Second)
		owner.stop(killed)
		delay(0)
		third.start()
		s.lives(heir, wr, 20*time.Second, lag)
	})
}

// The heir must not take the lag of a voter's time for its vote's time on the way.
func TestAVoterWithASlowWallClockShortensNoLife(t *testing.T) {
	tell(t, 5, func(s script) {
		const slow = 2600 * time.Millisecond
		owner, heir, third := s.cast()
		s.stopAll()
		s.runFor(4 * time.Second)
		owner.setClock(-slow)
		for _, m := range []*machine{owner, heir, s.others()[0]} {
			m.start()
		}
		s.until("the slowest owns the shard", func() bool { return s.owner(0) == owner })
		s.runFor(4 * time.Second)
		delay := func(d time.Duration) {
			for _, from := range s.machines {
				s.network[from.id][owner.id].late = d
			}
		}
		for d := time.Duration(0); d <= slow; d += 50 * time.Millisecond {
			delay(d)
			s.runFor(300 * time.Millisecond)
		}
		s.others()[1].start()
		s.runFor(8 * time.Second)
		s.applyFor(owner, time.Hour)
		s.Greater(-s.ahead(owner.process.clusterTime()), 1500*time.Millisecond)
		wr := s.applyFor(owner, 20*time.Second)
		s.cut(heir, owner, 6*time.Second)
		s.runFor(10 * time.Second)
		owner.stop(killed)
		delay(0)
		third.start()
		s.lives(heir, wr, 20*time.Second, putOffBy(0))
	})
}

func TestAPauseAndAWrongBootClockShortenNoLife(t *testing.T) {
	tell(t, 5, func(s script) {
		const pause = 5 * time.Second
		owner, heir, third := s.cast()
		s.applyFor(owner, time.Hour)
		s.isolate(third, 4*time.Second)
		s.runFor(4 * time.Second)
		s.part(pause+time.Second, owner, heir)
		wr := s.stampedBeforeSuspending(pause, 30*time.Second, owner, heir)
		s.Equal(api.Outcome_APPLIED, s.ask(owner, wr.copy(), wr).Outcome)
		s.Less(s.ahead(s.ledgers[0].last.times.Time), -pause+time.Second)
		owner.stop(killed)
		heir.stop(killed)
		heir.aliveAt -= 100 * time.Second
		s.runFor(time.Second)
		s.startAll()
		s.lives(heir, wr, 30*time.Second, putOffBy(time.Second))
	})
}
