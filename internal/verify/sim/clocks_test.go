package sim

import (
	"testing"
	"time"
)

// These are the stories of journal/minority-clocks.md.

const day = 24 * time.Hour

// keepsTrueTime runs for a while, and demands that no node's cluster time strays meanwhile.
func (s script) keepsTrueTime(d time.Duration) {
	for end := s.now + d; s.now < end; s.runFor(100 * time.Millisecond) {
		slowest, fastest := s.clusterTimes()
		off := time.Duration(max(int64(fastest)-s.trueTime(), s.trueTime()-int64(slowest))) * time.Microsecond
		if fastest != 0 && off > 200*time.Millisecond {
			s.violate(TrueTime, "a minority of the clocks has put cluster time off by %v", off)
		}
	}
}

// Two of five nodes have clocks that are a day off, and are first back after an outage. The rest come one by one.
func wrongClocksStartFirst(t *testing.T, off, gap time.Duration) {
	tell(t, 5, func(s script) {
		owner, first, _ := s.cast()
		s.cutPower()
		for _, m := range []*machine{owner, first} {
			m.setClock(off)
			m.start()
		}
		s.keepsTrueTime(3 * time.Second)
		for _, m := range s.machines {
			m.start()
			s.keepsTrueTime(gap)
		}
	})
}

func TestFastClocksStartFirst(t *testing.T) { wrongClocksStartFirst(t, day, 6*time.Second) }

func TestSlowClocksStartFirst(t *testing.T) { wrongClocksStartFirst(t, -day, 500*time.Millisecond) }

// Three of seven nodes hold the only shard, so they hear only each other unless they ask. Their clocks go wrong.
func TestWrongClocksThatHoldAllTheData(t *testing.T) {
	tell(t, 7, func(s script) {
		owner, first, second := s.cast()
		for _, m := range []*machine{owner, first, second} {
			m.setClock(day)
			for _, other := range s.others() {
				s.cut(other, m, 30*time.Second)
			}
		}
		s.keepsTrueTime(35 * time.Second)
		s.cutPower()
		s.startAll()
		s.keepsTrueTime(10 * time.Second)
	})
}

// One node is down while the cluster grows from three to five. It and one other are first back after an outage, on fast clocks. They are half only by its old map.
func TestAnOldMapMakesNoMinorityHalf(t *testing.T) {
	shape := calmShape(5)
	shape.founders = 3
	tellOn(t, shape, func(s script) {
		stale, other := s.machine(3), s.machine(2)
		stale.stop(killed)
		stale.astray = true
		s.join(s.machine(4))
		s.join(s.machine(5))
		s.runFor(11 * time.Second)
		s.stopAll()
		for _, m := range []*machine{stale, other} {
			m.setClock(day)
			m.start()
		}
		s.keepsTrueTime(5 * time.Second)
		s.Len(stale.process.core.Map().Nodes, 3)
		stale.astray = false
		s.startAll()
		s.keepsTrueTime(5 * time.Second)
	})
}
