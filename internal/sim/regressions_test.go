package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/membership"
)

// These are the bugs of journal/bugs.md. They are scripts because a seed tells
// another story after any change to the code. Each has a planted bug that undoes its fix.

// An owner hears of a new term in the same round as it gets a read, while its lease still holds.
func TestReadAtDeposedOwner(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, first, second := s.cast()
		s.apply(owner)
		owner.process.pause(500 * time.Millisecond)
		s.runFor(10 * time.Millisecond)
		for _, m := range []*machine{first, second} {
			m.process.input.Gone = append(m.process.input.Gone, owner.id)
		}
		s.Equal(1, s.count(owner))
	})
}

// All nodes start cold. The first two have logged nothing, and one has a clock that is an hour slow.
func TestColdStartBehindTheLog(t *testing.T) {
	tell(t, 5, func(s script) {
		owner, _, _ := s.cast()
		s.apply(owner)
		s.cutPower()
		early := s.others()
		early[0].setClock(-time.Hour)
		for _, m := range early {
			m.start()
		}
		s.runFor(3 * time.Second)
		s.startAll()
	})
}

// A copy is made of a disk, one write commits on it and on one other, and that
// other node dies before it has logged the first disk's latest mark.
func TestForgetfulWitness(t *testing.T) {
	tell(t, 3, func(s script) {
		witness, victim, absent := s.cast()
		absent.stop(killed)
		s.runFor(time.Second)
		victim.backUp()
		wr := s.apply(witness)
		witness.stop(killed)
		s.restoreCopy(victim)
		victim.start()
		absent.start()
		s.runFor(2 * time.Second)

		// The witness vouches for the disk, and then falls silent.
		witness.start()
		s.until("the disk is vouched for", func() bool { return victim.process == nil || victim.process.core.Trusted() })
		s.isolate(witness, 5*time.Second)
		s.runFor(5 * time.Second)
		s.awaitOwner()
		s.rest()
		s.replays(absent, wr)
	})
}

// The last step of a repair commits, and is applied only under the next owner.
// The moment that it is called settled, power fails and a second disk is lost.
func TestSettledSurvivesAnotherLoss(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, follower, lost := s.cast()
		s.wipe(lost)
		lost.start()
		group := func() *membership.Group { return s.ledgers[0].group() }
		s.until("the group is joint", func() bool { return group().Joint() })
		joint := owner.process.core.Replica(0).Summary().Applied.Index
		s.until("the last step is logged", func() bool { return owner.process.core.Replica(0).Log().Last().Index > joint })
		s.cut(follower, owner, time.Second)
		s.runFor(100 * time.Millisecond)
		s.cutPower()
		s.startAll()

		s.until("the shard is settled", func() bool {
			owner := s.owner(0)
			return owner != nil && owner.process.core.Replica(0).Describe().Settled
		})
		s.cutPower()
		s.wipe(follower)
	})
}
