package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// These are the stories of journal/slow-is-not-dead.md.

// The only other replica is out of reach for longer than a lease, with writes and a read in progress.
func TestLapsedLeaseOnlySuspendsAnOwner(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, follower, absent := s.cast()
		absent.stop(killed)
		s.runFor(2 * time.Second)
		s.apply(owner)
		before, term := owner.process.core.Stats(), s.term(owner)

		follower.process.pause(s.dice.between(1500*time.Millisecond, 3*time.Second))
		attempts := []*attempt{s.submitWrite(owner, s.stamped(owner)), s.submitWrite(owner, s.stamped(owner))}
		read := s.submit(owner, recordRequest(s.keys[0]), nil, nil)
		for _, a := range attempts {
			s.Equal(api.Outcome_APPLIED, s.response(a).GetAnswer().GetOutcome())
		}
		s.NotNil(s.response(read).GetRecord())
		s.Equal(3, s.count(owner))

		s.runFor(2 * time.Second)
		after := owner.process.core.Stats()
		s.Equal(before.Suspensions+1, after.Suspensions)
		s.Equal(term, s.term(owner))
		s.Equal(before.Ownerships, after.Ownerships)
		s.Equal(before.Fallbacks, after.Fallbacks)
	})
}

// While an owner is suspended, another changes the record. The first then leads again, and must have forgotten it.
func TestNewTermEndsASuspendedOwner(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, first, _ := s.cast()
		s.apply(owner)
		s.isolate(owner, 2*time.Second)
		s.runFor(1500 * time.Millisecond)
		s.apply(first)
		s.rest()
		s.apply(owner)
		s.Equal(3, s.count(owner))
	})
}

// Of five replicas two are dead, and the owner reaches only one. That one can be elected, with the owner's vote.
func TestSuspendedOwnerVotes(t *testing.T) {
	tell(t, 5, func(s script) {
		s.place(0, 1, 2, 3, 4, 5)
		s.rest()
		s.machine(4).stop(killed)
		s.machine(5).stop(killed)
		s.cut(s.machine(1), s.machine(3), forGood)
		s.runFor(timeout.Longest)
		if s.owner(0) != s.machine(2) {
			s.violate(Liveness, "the one replica with a majority does not own the shard after 4 s")
		}
	})
}

// An owner is cut off, its shard moves away, and the other members' nodes are destroyed.
func TestSuspendedOwnerLearnsThatItWasRemoved(t *testing.T) {
	tell(t, 6, func(s script) {
		owner, first, second := s.cast()
		others := s.others()
		s.isolate(owner, forGood)
		s.place(0, others[0].id, others[1].id, others[2].id)
		s.until("the shard has moved", func() bool { return first.process.core.Replica(0) == nil && second.process.core.Replica(0) == nil })
		s.destroy(first)
		s.destroy(second)
	})
}

// drag lets a machine's disk work only once in each period, for a while.
func (s script) drag(m *machine, period, d time.Duration) {
	for at := time.Duration(0); at < d; at += period {
		s.after(at, func() { m.stall(period - 10*time.Millisecond) })
	}
}

func (s script) elections() (sum uint64) {
	for _, m := range s.machines {
		sum += m.process.core.Stats().Elections
	}
	return sum
}

func TestSlowDiskGivesUpItsShardsOnce(t *testing.T) {
	tellOn(t, manyShards(12), func(s script) {
		slow := s.owner(0)
		owned, before := slow.process.core.Stats().Owned, s.elections()
		s.drag(slow, 200*time.Millisecond, 40*time.Second)
		s.offer(s.machines, 10, 5*time.Second)
		if kept := slow.process.core.Stats().Owned; kept > 0 {
			s.violate(Liveness, "%v owns %d shards after 5 s", slow, kept)
		}
		s.offer(s.machines, 10, 34*time.Second)
		if moves := s.elections() - before; moves != owned {
			s.violate(Liveness, "%d shards have changed their owner %d times", owned, moves)
		}
	})
}

func TestNobodyMovesIfMostDisksAreSlow(t *testing.T) {
	tellOn(t, manyShards(12), func(s script) {
		before := s.elections()
		for _, m := range s.survivorsOf(nil)[:2+s.dice.IntN(2)] {
			s.drag(m, 400*time.Millisecond, 10*time.Second)
		}
		s.offer(s.machines, 20, 12*time.Second)
		if moves := s.elections() - before; moves > 0 {
			s.violate(Liveness, "owners have changed %d times", moves)
		}
	})
}

// The link to one follower carries a fraction of the writes. The other is enough for a majority.
func TestFollowerOnASlowLinkHoldsNothingUp(t *testing.T) {
	tellOn(t, manyShards(1), func(s script) {
		owner, laggard, _ := s.cast()
		s.runFor(2 * time.Second)
		before := owner.process.core.Stats()
		s.slow(owner, laggard, 20_000, 8*time.Second)
		for end := s.now + 7*time.Second; s.now < end; {
			s.appliesWithin(owner, timeout.Heartbeat)
			if queue := s.network[owner.id][laggard.id].busyUntil - s.now; queue > timeout.Contact {
				s.violate(Liveness, "packets queue on the slow link for %v", queue)
			}
		}
		if owner.process.core.Stats().Fallbacks != before.Fallbacks {
			s.violate(Liveness, "a slow link has made the owner fall back")
		}
	})
}
