package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// A voter's disk has been replaced, and a node that never held the shard is dead. A statement about the lost disk spares the wait for that node.

func TestRebootDuringARefillWaitsForNoUnrelatedNode(t *testing.T) {
	for _, off := range []time.Duration{0, toState} {
		t.Run(fmt.Sprint("the refilled node is off for ", off), func(t *testing.T) {
			tellOnEach(t, []int{7, 9}, func(s script) {
				a, refilled, c := s.cast()
				wr := s.apply(a)
				s.lose(s.others()[0])
				refilled.stop(powerCut)
				s.runFor(off)
				resume := s.beginRefill(refilled, a, c)
				s.runFor(toState)
				for _, m := range []*machine{a, c, s.others()[1], a} {
					s.Zero(s.balancersSurvey().Exposed())
					s.rebootAndServe(m)
					s.runFor(time.Second)
				}
				resume()
				s.until("the refill has ended", func() bool { return s.survey().Settled(0) })
				s.replays(refilled, wr)
			})
		})
	}
}

// The rebooted node opens its link to the new disk while it is in doubt, and so can't repeat what it had stated.
func TestStatementOutlastsTheStartOfANewDisk(t *testing.T) {
	tellOnEach(t, []int{9}, func(s script) {
		a, refilled, _ := s.cast()
		s.lose(s.others()[0], refilled)
		s.giveUp(refilled)
		s.rebootAndServe(a)
	})
}

// Unlike an early removal, the statement does not cost the old disk its vote.
func TestReplacedDiskCountsAgainBesideAnUnrelatedDeadNode(t *testing.T) {
	tellOnEach(t, []int{9}, func(s script) {
		a, swapped, c := s.cast()
		s.lose(s.others()[0])
		swap := s.replaceAndKeep(swapped, a, c)
		wr := s.apply(a)
		s.lose(c)
		swap()
		swapped.start()
		s.runFor(2 * timeout.Longest)
		s.insist(s.keys[0])
		s.replays(swapped, wr)
	})
}

// The replaced disk runs again, and tries to commit a write with a, which c misses. Then a's disk goes back, and the new disk
// returns. The keepers that a could not reach still have its partial statement.
func TestReplacedDiskIsHeardOnlyOnceItsStatementIsWithdrawn(t *testing.T) {
	for reached := range 6 {
		t.Run(fmt.Sprint(reached, " keepers"), func(t *testing.T) {
			tellOn(t, keepersShape(9), func(s script) {
				a, swapped, c := s.cast()
				dead, keepers := s.others()[0], s.others()[1:]
				s.lose(dead)
				swap := s.replaceAndKeep(swapped, a, c)
				s.sever(c, a)
				s.sever(a, keepers[reached:]...)
				a.backUp()
				swap()
				a.holdsStream = func(*stream) bool { return true }
				swapped.start()
				s.runFor(time.Second / 5)
				s.sever(c, swapped)
				s.tryWrites(a)
				a.stop(powerCut)
				swap()
				swapped.start()
				s.forget(a)
				s.mendByOldDisk(swapped, swap)
			})
		})
	}
}

// mendByOldDisk ends a story in which only the replaced disk may have the last writes.
func (s script) mendByOldDisk(swapped *machine, swap func()) {
	swap()
	swapped.start()
	s.runFor(2 * timeout.Longest)
}

// The refill has ended, and the keepers still hold a's statement about the old disk. The new disk commits a write with a, and dies.
func TestPartialStatementIsNotAboutTheNewDisk(t *testing.T) {
	shape := keepersShape(9)
	shape.balanced = true // So the keepers stay as they are.
	tellOn(t, shape, func(s script) {
		a, refilled, c := s.cast()
		resume := s.beginRefill(refilled, a, c)
		s.runFor(toState)
		resume()
		s.rest()
		s.sever(c, a, refilled)
		a.backUp()
		s.apply(a)
		s.forget(a, refilled)
	})
}
