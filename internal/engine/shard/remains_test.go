package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

func TestAFormerLeadersWordSettlesOnlyLogsThatAgreeWithIt(t *testing.T) {
	at := func(index, term uint64) raftlog.EntryID { return raftlog.EntryID{Index: index, Term: term} }
	for name, c := range map[string]struct {
		all       []Remains
		surest    int
		committed uint64
	}{
		"its own log":          {[]Remains{{Applied: 7, Last: at(10, 3), Led: at(9, 3)}}, 0, 9},
		"a later leader's":     {[]Remains{{Applied: 7, Last: at(10, 4), Led: at(9, 3)}}, 0, 9},
		"one that it lost":     {[]Remains{{Applied: 7, Last: at(8, 3), Led: at(9, 3)}}, 0, 8},
		"a longer follower's":  {[]Remains{{Applied: 7, Last: at(8, 3), Led: at(9, 3)}, {Applied: 7, Last: at(10, 3)}}, 1, 9},
		"an earlier term's":    {[]Remains{{Applied: 7, Last: at(8, 3), Led: at(9, 3)}, {Applied: 7, Last: at(10, 2)}}, 0, 8},
		"one that was applied": {[]Remains{{Applied: 10, Last: at(11, 4), Led: at(9, 3)}}, 0, 10},
	} {
		surest, committed := Surest(c.all, 0)
		require.Equal(t, c.surest, surest, name)
		require.Equal(t, c.committed, committed, name)
	}
}

// A move from 2 to 4 has committed, and 1 and 2 are gone. A voter that has not heard of its end still needs one of those.
func TestAShardIsLostIfNoVoterCanWinByTheMembersThatItKnows(t *testing.T) {
	group := func(roles ...membership.Role) (g membership.Group) {
		for i, role := range roles {
			g.Members = append(g.Members, membership.Member{ID: membership.ReplicaID(i + 1), Role: role})
		}
		return g
	}
	const voter, learner = membership.Voter, membership.Learner
	joint, moved := group(voter, membership.Outgoing, voter, membership.Incoming, learner), group(voter, learner, voter, voter, learner)
	for name, c := range map[string]struct {
		knows, longest int
		lost           bool
	}{
		"only a learner knows":         {5, 5, true},
		"the shorter log's voter does": {3, 4, true},
		"the longer log's voter does":  {4, 4, false},
	} {
		var all []Remains
		for id := 3; id <= 5; id++ {
			r := Remains{Replica: membership.ReplicaID(id), Group: joint, Applied: 8}
			if r.Last.Index = 10; id == c.longest {
				r.Last.Index++
			}
			if id == c.knows {
				r.Group, r.Applied = moved, 10
			}
			all = append(all, r)
		}
		_, lost := Survivor(all, 0)
		require.Equal(t, c.lost, lost, name)
	}
}

func TestEveryLookChoosesTheSameCopyWithHoles(t *testing.T) {
	badBlock := Remains{Replica: 1, Damaged: true}
	first, second := Remains{Replica: 2, Damaged: true, LacksOnlyEvents: true}, Remains{Replica: 3, Damaged: true, LacksOnlyEvents: true}
	for _, answers := range [][]Remains{{badBlock, first, second}, {second, badBlock, first}} {
		all := AllButEvents(answers)
		best, _ := Survivor(all, 0)
		require.Equal(t, first.Replica, all[best].Replica)
	}
}
