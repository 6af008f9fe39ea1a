package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// One voter's node changes between two disks, another's disk is put back, and links are cut, all at random. A node that never held
// the shard stays dead, so no lost voter is taken on trust. The shard may then stop for good, but it must lose no write.
func TestNoSwapOfDisksBesideADeadNodeLosesAWrite(t *testing.T) {
	t.Parallel()
	for seed := range 4 * timings {
		d := newDice(seed)
		result := newWorld(keepersShape(pick(d, 7, 8, 9)), d, nil).play(func(w *world) {
			s := script{world: w, Assertions: require.New(t)}
			s.runFor(2 * time.Second)
			s.rest()
			s.swapAndPutBack()
		})
		require.Nil(t, result.Failure, "seed %d: %v", seed, result.Failure)
	}
}

func (s script) swapAndPutBack() {
	a, swapped, c := s.cast()
	s.lose(s.others()[0])
	swap := s.replaceAndKeep(swapped, a, c)
	for _, m := range s.machines {
		m.holdsStream = func(*stream) bool { return true }
	}
	for range 8 {
		s.heal()
		if s.dice.chance(0.6) {
			swap()
			s.after(pick(s.dice, 0, toState), swapped.start)
		}
		if s.dice.chance(0.6) {
			s.sever(c, a, swapped)
		}
		for _, k := range s.others() {
			if s.dice.chance(0.15) {
				s.sever(a, k)
			}
		}
		a.backUp()
		for range 1 + s.dice.IntN(5) {
			s.writeAt(a)
			s.runFor(time.Second)
		}
		if s.dice.chance(0.5) {
			if a.stop(powerCut); s.dice.chance(0.7) {
				s.putBack(a)
			}
			a.start()
		}
	}
	s.heal()
	s.tryWrites(a)
}
