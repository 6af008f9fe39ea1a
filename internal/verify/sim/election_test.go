package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// survivorsOf returns the other machines, in a random order.
func (s script) survivorsOf(dead *machine) []*machine {
	survivors := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == dead })
	s.dice.Shuffle(len(survivors), func(i, j int) { survivors[i], survivors[j] = survivors[j], survivors[i] })
	return survivors
}

func (s script) breakNews(dead *machine, to ...*machine) {
	for _, m := range to {
		m.process.input.Gone = append(m.process.input.Gone, dead.id)
		m.process.wake()
	}
}

func (s script) term(m *machine) uint64 { return m.process.core.Replica(0).Log().Hard.Term }

// electsWithin demands an owner in time, and returns it.
func (s script) electsWithin(limit time.Duration) *machine {
	began := s.now
	s.until("the shard has an owner", func() bool { return s.owner(0) != nil })
	if took := s.now - began; took > limit {
		s.violate(Liveness, "the election took %v", took)
	}
	return s.owner(0)
}

// Half of the survivors learn of the owner's death late, by any time up to a
// lease. One of them may lack the last entry.
func TestNewsOfADeathAtAnyDelay(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		for late := time.Duration(0); late < time.Second; late += 25 * time.Millisecond {
			t.Run(fmt.Sprintf("%d replicas, %v", replicas, late), func(t *testing.T) {
				shape := calmShape(replicas)
				shape.replicas = replicas
				tellOn(t, shape, func(s script) { newsComesLate(s, late) })
			})
		}
	}
}

func newsComesLate(s script, late time.Duration) {
	owner, _, _ := s.cast()
	s.apply(owner)
	s.runFor(time.Second + s.dice.upTo(100*time.Millisecond))
	if s.dice.chance(0.5) {
		s.cut(owner, s.survivorsOf(owner)[0], time.Second)
		s.apply(owner)
	}
	survivors := s.survivorsOf(owner)
	half := len(survivors) / 2

	owner.stop(powerCut)
	s.runFor(10 * time.Millisecond)
	s.breakNews(owner, survivors[:half]...)
	s.runFor(late)
	s.breakNews(owner, survivors[half:]...)
	s.electsWithin(100 * time.Millisecond)
}

// The second takes itself to be first in line too, and would win a tie. It hears of the death when the first has its pre-vote out.
func TestReplicaThatGrantsAPreVoteLetsTheCandidateWin(t *testing.T) {
	shape := calmShape(5)
	shape.replicas = 5
	tellOn(t, shape, func(s script) {
		owner, second, first, d, e := s.castOfFive()
		s.mislead(first, first.id, second.id, d.id, e.id, owner.id)
		s.mislead(second, second.id, first.id, d.id, e.id, owner.id)
		s.runFor(time.Second)
		owner.stop(powerCut)
		for _, hearers := range [][]*machine{{first}, {second}, {d, e}} {
			s.runFor(40 * time.Millisecond)
			s.breakNews(owner, hearers...)
		}
		if s.electsWithin(100*time.Millisecond) != first {
			s.violate(Liveness, "%v spoilt the election that it had agreed to", second)
		}
		s.putRight()
	})
}

// Two survivors each take themselves to be first in line, and campaign at the same moment.
func TestOneOfTwoRivalsWithdraws(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, first, second := s.cast()
		s.mislead(first, first.id, second.id, owner.id)
		s.mislead(second, second.id, first.id, owner.id)
		term := s.term(owner)
		owner.stop(killed)
		if s.term(s.electsWithin(250*time.Millisecond)) != term+1 {
			s.violate(Liveness, "the vote was split")
		}
		s.putRight()
	})
}

// A pre-vote waits so long for the disk that the replica that granted it campaigns after all.
func TestSplitVoteIsSoonRepeated(t *testing.T) {
	tell(t, 3, func(s script) {
		// An idle node has begun a sync by the time that the lead-in is over.
		const leadIn, stall = 350 * time.Millisecond, 200 * time.Millisecond
		owner, first, second := s.cast()
		if first.id > second.id {
			first, second = second, first
		}
		for _, m := range []*machine{first, second} {
			m.stalledUntil = s.now + leadIn + stall
		}
		s.runFor(leadIn)
		for _, m := range []*machine{first, second} {
			s.mislead(m, first.id, second.id, owner.id)
		}
		owner.stop(killed)
		s.electsWithin(stall + 250*time.Millisecond)
		s.putRight()
	})
}

// Two of five miss each other's pre-votes, and both ask for votes. In some timings each gets one of the other two.
func TestVoteSplitByTwoDeafRivalsIsSoonRepeated(t *testing.T) {
	shape := calmShape(5)
	shape.replicas = 5
	tellOn(t, shape, func(s script) {
		owner, _, _ := s.cast()
		rest := s.survivorsOf(owner)
		for i, rival := range rest[:2] {
			other := rest[1-i]
			s.mislead(rival, rival.id, other.id, rest[2].id, rest[3].id, owner.id)
			s.cut(rival, other, 20*time.Millisecond)
			rival.stalledUntil = s.now + 30*time.Millisecond
		}
		for _, voter := range rest[2:] {
			s.mislead(voter, rest[0].id, rest[1].id, rest[2].id, rest[3].id, owner.id)
		}
		owner.stop(killed)
		s.electsWithin(280 * time.Millisecond)
		s.putRight()
	})
}

// mislead shows one node a placement that the catalog does not have.
func (s script) mislead(m *machine, nodes ...cluster.NodeID) {
	layout := *s.layout()
	layout.Placements = []cluster.Placement{{Nodes: nodes, Revision: 1}}
	m.process.input.Map = &layout
}

// putRight gives the catalog's placement a revision beyond that of mislead.
func (s script) putRight() {
	for range 2 {
		s.place(0, s.layout().Placements[0].Nodes...)
	}
}
