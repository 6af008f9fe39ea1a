package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// The copy of n2 lacks the end of a run, and owns up to that before n4, which is behind both histories.
// n1 and n5 have the very same mark of it. They must not take that for passed, as the copy did without them.
func TestCopyOwnsUpToNoNodeThatItDidWithout(t *testing.T) {
	shape := calmShape(5)
	shape.replicas = 5
	before := func(s script) {
		stopN3(s)
		s.machine(4).stop(powerCut)
	}
	elsewhere := func(s script) {
		rehearseOn(2, 3, 4)(s)
		for range 3 { // The copy's terms are later, so it would win.
			stopAll(s)
			s.startAll()
			s.serve()
		}
	}
	tellForkOn(t, shape, before, elsewhere, func(s script, copied *world) {
		n1, n2, n3, n4, n5 := s.machine(1), s.machine(2), s.machine(3), s.machine(4), s.machine(5)
		wr := s.serve()
		s.cut(n2, n1, time.Second)
		s.cut(n2, n5, time.Second)
		n4.start()
		s.runFor(time.Second)
		s.bringBack(n2, copied, true)
		s.bringBack(n3, copied, true)
		s.startAll()
		s.runFor(2 * timeout.Longest)
		s.submitWrite(n1, s.stamped(n1))
		s.runFor(2 * timeout.Longest)
		s.NotZero(n2.accuser())
		s.giveUp(n2)
		s.giveUp(n3)
		s.awaitThat("the real disks go on", func() bool {
			return !s.doWithout(func(m *machine) bool { return m == n2 || m == n3 }) && s.owner(0) != nil
		})
		s.replays(n1, wr)
	})
}

// Only n4 goes on by the word of a run of n3, which itself still waits. The others see a later run, and then the disk is put back.
func TestOldDiskOwnsUpToTheIdleRunsThatItLost(t *testing.T) {
	shape := calmShape(4)
	shape.shards = 3
	tellOn(t, shape, func(s script) {
		n1, n2, victim, witness := s.machine(1), s.machine(2), s.machine(3), s.machine(4)
		s.place(0, 1, 2, 4)
		s.place(1, 1, 2, 3)
		s.place(2, 1, 3, 4)
		s.rest()
		victim.backUp()
		s.cut(victim, n1, 4*time.Second)
		s.cut(victim, n2, 4*time.Second)
		victim.restart(powerCut, 0)
		s.cut(witness, n1, 2*time.Second)
		witness.restart(powerCut, 0)
		s.runFor(3500 * time.Millisecond)
		witness.stop(killed)
		victim.restart(powerCut, time.Second)
		s.runFor(4 * time.Second)
		victim.stop(powerCut)
		s.putBack(victim)
		victim.start()
		s.runFor(5 * time.Second)
		witness.start()
		s.runFor(2 * timeout.Longest)
	})
}

func TestSeedsThatJudgedADiskWrongly(t *testing.T) {
	for _, seed := range []uint64{RealStoreSeeds + 990247, ForkSeeds + 21001354, ForkSeeds + 22004745, ForkSeeds + 23000719, ForkSeeds + 24000758} {
		require.Nil(t, Run(seed, nil).Failure)
	}
	for _, seed := range []uint64{11012482, 22001483, 22007010, 31000728} {
		require.Nil(t, Run(MinorityAway+seed, nil).Failure)
	}
	for _, seed := range []uint64{31000018, 31000118, 31000136, 31000214, 32000178} {
		require.Nil(t, Run(ForkSeeds+MinorityAway+seed, nil).Failure)
	}
	for _, seed := range []uint64{24001303, 24001596, 24001863, 24001935} {
		require.Nil(t, Run(ForkSeeds+Darkness+seed, nil).Failure)
	}
}
