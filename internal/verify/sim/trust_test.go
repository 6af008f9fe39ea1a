package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

func TestTrustSeeds(t *testing.T) {
	checkSeeds(t, TrustSeeds, defaultSeeds/5).checkReached(t, seedsToReachAll/5, TrustMarks...)
}

// trust turns the setting on, and returns once all nodes have it.
func (s script) trust() {
	s.until("disks are trusted", s.tryToTrust)
	s.until("all nodes know", func() bool { return s.oldestRevision() == s.layout().Revision })
	s.rest()
}

func TestTrustedMachinesRebootBesideADeadOne(t *testing.T) {
	tellOnEach(t, []int{3, 4}, func(s script) {
		s.trust()
		a, b, c := s.cast()
		wr := s.apply(a)
		c.stop(powerCut)
		for _, m := range []*machine{a, b} {
			s.rebootAndServe(m)
			s.Empty(m.process.core.Witnesses(), "the catalog's member waits")
		}
		s.replays(a, wr)

		// The machine that was away is needed at once.
		b.stop(powerCut)
		s.rebootAndServe(c)
		s.replays(c, wr)
	})
}

func TestTrustedClusterOutlastsALossOfPowerAndAMachine(t *testing.T) {
	tellOnEach(t, []int{3, 9}, func(s script) {
		s.trust()
		a, b, c := s.cast()
		s.isolate(b, time.Second)
		wr := s.apply(a)
		s.cutPower()
		for _, m := range append(s.others(), b, c) {
			m.start()
		}
		s.runFor(2 * time.Second) // A client needs the time.
		s.insist(s.keys[0])
		s.replays(b, wr)
	})
}

// loseAWriteOnA has a write commit without b, and stops the two that have it. The disk of a has a backup from before.
func (s script) loseAWriteOnA(a, b, c *machine) *write {
	b.stop(killed)
	wr := s.apply(a)
	a.stop(powerCut)
	c.stop(powerCut)
	return wr
}

// waitsForTheHolder demands that a and b serve nothing until c is back.
func (s script) waitsForTheHolder(a, b, c *machine, wr *write) {
	a.start()
	b.start()
	s.runFor(3 * time.Second)
	s.tempt(a)
	c.start()
	s.rest()
	s.replays(a, wr)
}

func TestTrustedDiskThatShowsItIsOldStillWaits(t *testing.T) {
	tellOnEach(t, []int{3}, func(s script) {
		s.trust()
		a, b, c := s.cast()
		a.backUp()
		wr := s.loseAWriteOnA(a, b, c)
		s.putBack(a)
		a.disk.copies++
		s.waitsForTheHolder(a, b, c, wr)
	})
}

func TestTrustedDiskThatIsEmptyStillWaits(t *testing.T) {
	tellOnEach(t, []int{3}, func(s script) {
		s.trust()
		a, b, c := s.cast()
		wr := s.loseAWriteOnA(a, b, c)
		s.wipe(a)
		s.waitsForTheHolder(a, b, c, wr)
	})
}

// The disk's own map still has the setting on, and no later map reaches it.
func TestDiskFromATimeOfTrustIsNotTrustedLater(t *testing.T) {
	tellOnEach(t, []int{3}, func(s script) {
		s.trust()
		a, b, c := s.cast()
		a.backUp()
		trusting, revision := a.layout, s.distrust()
		s.until("all nodes know", func() bool { return s.endsTrust(revision) })
		wr := s.loseAWriteOnA(a, b, c)
		s.putBack(a)
		a.layout, a.astray = trusting, true
		s.after(10*time.Second, func() { a.astray = false })
		s.waitsForTheHolder(a, b, c, wr)
	})
}

// The disk was put back while that was allowed, and only the dead machine can tell.
func TestTrustDoesNotBeginWhileANodeIsAway(t *testing.T) {
	tellOnEach(t, []int{3}, func(s script) {
		a, b, c := s.cast()
		a.backUp()
		wr := s.loseAWriteOnA(a, b, c)
		s.putBack(a)
		s.repeatUntil(s.tryToTrust, func() {})
		s.waitsForTheHolder(a, b, c, wr)
		s.until("disks are trusted", func() bool { return s.layout().Trust == cluster.DiskTrust{On: true, Announced: 2} })
	})
}
