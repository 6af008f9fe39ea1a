package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

// jumpWithoutAnOwner has the four nodes outside the shard restart on later clocks, so that the time jumps.
func (s script) jumpWithoutAnOwner(witness *machine, to time.Duration) {
	for _, m := range s.others() {
		m.setClock(to)
		m.restart(killed, 0)
		s.runFor(time.Second)
	}
	s.until("the time has jumped", func() bool { return s.ahead(witness.process.clusterTime()) > to-time.Minute })
}

func (s script) keepsItsWindow(m *machine, wr *write) {
	s.Less(s.now-wr.stamp.sent, s.shape.window)
	if answer := s.ask(m, wr.copy(), wr); answer.Outcome != api.Outcome_APPLIED {
		s.violate(FullWindow, "%v gets %v within its window", wr, answer)
	}
}

func TestSeveralJumpsBetweenOwnersAgeNoId(t *testing.T) {
	shape := calmShape(7)
	shape.window = time.Minute
	tellOn(t, shape, func(s script) {
		owner, first, second := s.cast()
		first.stop(killed) // It then lacks the write, and can't be elected.
		young := s.apply(owner)
		second.stop(killed)
		s.until("the shard has no owner", func() bool { return s.owner(0) == nil })
		s.jumpWithoutAnOwner(owner, time.Hour)
		s.jumpWithoutAnOwner(owner, 2*time.Hour)
		first.start()
		s.awaitOwner()
		s.keepsItsWindow(owner, young)
		second.start()
	})
}

func tellInFormat10(t *testing.T, story func(script)) {
	shape := calmShape(3)
	shape.format = newestFormat
	tellOn(t, shape, story)
}

func TestAStartOnFastClocksAgesNoIdIfTheMachinesStayedUp(t *testing.T) {
	tellInFormat10(t, func(s script) {
		owner, first, _ := s.cast()
		young, unsent := s.apply(owner), s.stamped(owner)
		s.stopAll()
		owner.setClock(24 * time.Hour)
		first.setClock(24 * time.Hour)
		s.runFor(3 * time.Second)
		s.startAll()
		s.rest()
		s.Greater(s.ahead(owner.process.clusterTime()), 23*time.Hour)
		s.keepsItsWindow(owner, young)
		s.keepsItsWindow(owner, unsent)
		s.runFor(young.stamp.sent + s.shape.window*6/5 - s.now)
		s.Equal(api.Outcome_EXPIRED, s.ask(owner, young.copy(), young).Outcome)
	})
}

func TestNoOutagePassesForAJump(t *testing.T) {
	const outage = 2 * time.Minute
	for name, meanwhile := range map[string]func(s script){
		"all are stopped": func(s script) { s.runFor(outage) },
		"each runs alone": func(s script) {
			for _, m := range s.machines {
				m.start()
				s.runFor(outage / 3)
				m.stop(killed)
			}
		},
		"all reboot, and each then runs alone": func(s script) {
			s.startAll()
			s.cutPower()
			s.runFor(outage)
			for _, m := range s.machines {
				m.start()
				s.runFor(2 * time.Second)
				m.stop(killed)
			}
		},
		"all reboot": func(s script) {
			s.startAll()
			s.cutPower()
			s.runFor(outage)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellInFormat10(t, func(s script) {
				owner, _, _ := s.cast()
				s.runFor(2 * outage)
				old := s.apply(owner)
				s.stopAll()
				meanwhile(s)
				s.startAll()
				s.rest()
				s.Equal(api.Outcome_EXPIRED, s.ask(owner, old.copy(), old).Outcome)
			})
		})
	}
}
