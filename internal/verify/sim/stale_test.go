package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

// These are the stories of journal/stale-reads.md.

func (s script) planStaleCount(maxStale time.Duration) func(*machine) *attempt {
	return s.planStaleRead(recordRequest(s.keys[0]), maxStale)
}

// servesAlone reports whether a stale read that is sent to one node is answered by another's replica, and not by the owner.
func (s script) servesAlone(asked, replica *machine, maxStale time.Duration) bool {
	before := replica.process.core.Stats().StaleServed
	s.NotNil(s.response(s.planStaleCount(maxStale)(asked)).GetRecord())
	return replica.process.core.Stats().StaleServed == before+1
}

func TestIdleShardHasProofsBeforeItsFirstRead(t *testing.T) {
	tell(t, 3, func(s script) {
		s.apply(s.machines[0])
		s.runFor(s.dice.between(10*time.Second, 30*time.Second))
		for _, m := range s.machines {
			s.True(s.servesAlone(m, m, 6*time.Second))
		}
	})
}

func TestOneReadKeepsAllReplicasFresh(t *testing.T) {
	shape := calmShape(3)
	shape.shards = 4
	tellOn(t, shape, func(s script) {
		m, other := pick(s.dice, s.machines...), s.keys[len(s.keys)-1]
		s.NotSame(s.ledgerOf(s.keys[0]), s.ledgerOf(other))
		s.response(s.planStaleRead(recordRequest(other), time.Second)(m))
		s.runFor(time.Second)
		for range 10 {
			s.apply(m)
			s.runFor(s.dice.between(time.Second, 3*time.Second))
			s.True(s.servesAlone(m, m, time.Second))
		}
	})
}

func TestStaleReadStaysInItsZone(t *testing.T) {
	tell(t, 5, func(s script) {
		_, _, near := s.cast()
		asked := s.others()[0]
		s.edit(func(layout *cluster.Map) {
			layout.Nodes[near.id-1].Zone, layout.Nodes[asked.id-1].Zone = "home", "home"
		})
		s.apply(asked)
		s.runFor(8 * time.Second)
		s.True(s.servesAlone(asked, near, 10*time.Second))
		s.False(s.servesAlone(asked, near, time.Millisecond))

		near.process.pause(3 * time.Second)
		began := s.now
		s.False(s.servesAlone(asked, near, 10*time.Second))
		s.Less(s.now-began, 300*time.Millisecond)
	})
}

// Each replica in turn misses a write, and is read the moment that it is back.
func TestStaleReadAfterAnAbsence(t *testing.T) {
	tell(t, 3, func(s script) {
		const maxStale, absence = time.Second, 5 * time.Second
		away := pick(s.dice, s.machines...)
		for _, leave := range []func(){
			func() { away.process.pause(absence) },
			func() { away.suspend(absence, true) },
			func() { away.suspend(absence, false) },
		} {
			s.apply(away)
			s.response(s.planStaleCount(maxStale)(away))
			s.runFor(time.Second)
			s.True(s.servesAlone(away, away, maxStale))
			s.isolate(away, absence+time.Second)
			leave()
			s.apply(s.survivorsOf(away)[0])
			send := s.planStaleCount(maxStale)
			s.runFor(maxStale)
			s.response(send(away))
			s.runFor(absence)
			s.rest()
		}
	})
}

// Each round ends only a roomful of them, so to wait between rounds would keep an idle node overloaded.
func TestOverloadedNodeDoesNotGatherWhileStaleReadsLackRoom(t *testing.T) {
	tell(t, 3, func(s script) {
		m := s.machines[0]
		s.apply(m)
		s.runFor(8 * time.Second)
		runBehind := func() {
			m.process.input.Unread = true
			m.process.wake()
			s.runFor(s.shape.pace)
		}
		for range 500 {
			runBehind()
		}
		s.True(m.process.core.Gathers())
		for range 1000 {
			s.planStaleRead(historyRequest(&api.HistoryRequest{Key: s.keys[0], Field: historyField, From: 1, Limit: 1}), time.Hour)(m)
		}
		runBehind()
		s.True(m.process.core.Pressure().Overloaded)
		s.False(m.process.core.Gathers())
	})
}
