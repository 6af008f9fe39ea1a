package survey

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

type ids = []cluster.NodeID

// fleet returns a survey of one shard, which n1 owns and which is where it should be. Node N runs on disk N.
func fleet(nodes int, voters ids, down ...cluster.NodeID) *Survey {
	m := &cluster.Map{Revision: 1, Formats: cluster.Formats{Required: cluster.Format9, InUse: cluster.Format9}}
	m.Shards, m.Placements = 1, []cluster.Placement{{Nodes: voters}}
	s := New(m)
	for id := cluster.NodeID(1); int(id) <= nodes; id++ {
		m.Nodes = append(m.Nodes, cluster.Node{ID: id, FoundingDisk: cluster.DiskID(id)})
		if !slices.Contains(down, id) {
			s.Add(cluster.Report{Node: id, Disk: cluster.DiskID(id), Revision: 1})
		}
	}
	m.FoundKeepers()
	s.Shards[0] = Shard{Owner: 1, OwnedShard: cluster.OwnedShard{Voters: voters, Settled: true}}
	for _, id := range voters {
		s.Shards[0].Disks = append(s.Shards[0].Disks, cluster.DiskID(id))
	}
	return s
}

func (s *Survey) changesKeepers() bool {
	_, changed := s.NextKeepers()
	return changed
}

func TestKeepersStayWhileANodeThatIsDownMayVote(t *testing.T) {
	drained := func(voters ids) *Survey {
		s := fleet(9, voters, 9)
		s.Map.Nodes[8].Draining = true
		return s
	}
	require.True(t, drained(ids{1, 2, 3}).changesKeepers())
	require.False(t, drained(ids{1, 2, 9}).changesKeepers())

	s := drained(ids{1, 2, 3})
	s.Add(cluster.Report{Node: 3, Disk: 103, Revision: 1})
	require.False(t, s.changesKeepers(), "the owner has yet to notice that a voter's disk is gone")

	s = drained(ids{1, 2, 3})
	s.Shards[0].Settled = false
	require.False(t, s.changesKeepers(), "a follower may not know yet that the node has left")
	s.Shards[0] = Shard{}
	require.False(t, s.changesKeepers(), "a placement does not say who votes")
	require.False(t, s.Spare()[9])
	s.Add(cluster.Report{Node: 9, Disk: 9, Revision: 1})
	require.True(t, s.changesKeepers(), "a stopped shard needs no statement if every node answers")
}

func TestDrainingNodeStaysOneOfFiveKeepersWhileItVotes(t *testing.T) {
	for voters, changes := range map[cluster.NodeID]bool{3: true, 5: false} {
		s := fleet(5, ids{1, 2, voters})
		s.Map.Nodes[4].Draining = true
		require.Equal(t, changes, s.changesKeepers())
	}
}

func TestRemovalWaitsOnlyForAChangeOfKeepersThatIsDue(t *testing.T) {
	s := fleet(9, ids{1, 2, 3})
	require.False(t, s.NeedsKeeper(9))
	s.Map.Nodes[8].Draining = true
	require.True(t, s.NeedsKeeper(9))
	s.Map.Keepers.List = s.Map.Keepers.List[:8]
	require.False(t, s.NeedsKeeper(9))

	s = fleet(9, ids{1, 2, 3}, 3)
	s.Map.Nodes[8].Draining = true
	require.False(t, s.changesKeepers())
	require.False(t, s.NeedsKeeper(9), "the others can keep the statements about n3")

	s.Map.Nodes[7].Draining, s.Map.Nodes[6].Draining = true, true
	require.True(t, s.NeedsKeeper(9), "too few would be left")
	require.True(t, s.changesKeepers())
	s.Shards[0].Behind = []cluster.DiskID{2}
	require.False(t, s.changesKeepers(), "n2 may have rebooted, and could not repeat its statement")
	require.True(t, s.NeedsKeeper(9))
}

// tend makes the edits that the balancer would, and reports whether there were any.
func (s *Survey) tend() (edited bool) {
	for next, changed := s.NextKeepers(); changed; next, changed = s.NextKeepers() {
		s.Map.Keepers, s.Map.Revision, edited = next, next.Revision, true
		for _, report := range s.Reports {
			report.Revision = next.Revision
			s.Add(report)
		}
	}
	return edited
}

func TestKeepersDoNotWearOutBesideADeadVoter(t *testing.T) {
	losses := map[string]func(*Survey, cluster.NodeID){
		"new disk": func(s *Survey, id cluster.NodeID) {
			s.Add(cluster.Report{Node: id, Disk: 100 + cluster.DiskID(id), Revision: s.Map.Revision})
		},
		"removed": func(s *Survey, id cluster.NodeID) {
			s.Map.Nodes = s.Map.Nodes[:id-1]
			delete(s.Reports, id)
		},
		"gone": func(s *Survey, id cluster.NodeID) {
			s.Map.Nodes[id-1].Gone = true
			delete(s.Reports, id)
		},
	}
	for name, lose := range losses {
		for nodes := 7; nodes <= 20; nodes++ {
			s, last := fleet(nodes, ids{1, 2, 3}, 3), cluster.NodeID(7)
			if name == "new disk" {
				last = 4
			}
			for id := cluster.NodeID(nodes); id >= last; id-- {
				lose(s, id)
				s.tend()
				list := s.Map.Keepers.List
				down := len(slices.DeleteFunc(slices.Clone(list), s.runs))
				require.LessOrEqual(t, down, 2, "%d nodes, n%d %s", nodes, id, name)
				require.True(t, cluster.OutlastAReboot(len(list)-down, len(list)), "%d nodes, n%d %s", nodes, id, name)
			}
		}
	}
}

func TestOneLostKeeperIsBorneWhileAnotherCouldBe(t *testing.T) {
	for nodes, changes := range map[int]bool{7: true, 8: true, 9: false} {
		s := fleet(nodes, ids{1, 2, 3}, 3)
		s.Add(cluster.Report{Node: 7, Disk: 107, Revision: 1})
		s.Shards[0].Behind = []cluster.DiskID{2}
		require.False(t, s.tend(), "n2 may have rebooted, and could not repeat its statement")
		s.Shards[0].Behind = nil
		require.Equal(t, changes, s.tend(), "%d nodes", nodes)
	}

	s := fleet(7, ids{1, 2, 3}, 7)
	s.Add(cluster.Report{Node: 3, Disk: 103, Revision: 1})
	s.Shards[0].Behind = []cluster.DiskID{3}
	require.False(t, s.tend(), "the dead node has no vote, so the wait ends with the refill")

	s = fleet(6, ids{1, 2, 3}, 6)
	s.Map.Nodes[5].Gone, s.Shards[0].Settled = true, false
	require.False(t, s.tend(), "a follower may not know yet that the node has left")
}

func TestShardIsExposedWhileAChangeOfKeepersIsDue(t *testing.T) {
	s := fleet(7, ids{1, 2, 3}, 3)
	for _, report := range s.Reports {
		report.Stated, report.Kept = map[cluster.NodeID][]uint32{3: {0}}, map[cluster.NodeID][]cluster.NodeID{1: {3}, 2: {3}}
		s.Add(report)
	}
	s.Add(cluster.Report{Node: 7, Disk: 107, Revision: 1})
	require.Equal(t, 1, s.Exposed())
	s.Map.Keepers.List[6].Disk = 107
	require.Zero(t, s.Exposed())
}

func TestShardIsExposedUntilMostKeepersHoldEachVotersStatement(t *testing.T) {
	s := fleet(5, ids{1, 2, 3}, 3)
	state := func(author cluster.NodeID, keepers ...cluster.NodeID) {
		report := s.Reports[author]
		report.Stated = map[cluster.NodeID][]uint32{3: {0}}
		s.Add(report)
		for _, id := range keepers {
			if report = s.Reports[id]; report.Kept == nil {
				report.Kept = map[cluster.NodeID][]cluster.NodeID{}
			}
			report.Kept[author] = ids{3}
			s.Add(report)
		}
	}
	state(1, 2, 4, 5)
	require.Equal(t, 1, s.Exposed())
	state(2, 1, 4)
	require.Equal(t, 1, s.Exposed())
	state(2, 5)
	require.Zero(t, s.Exposed())

	s = fleet(9, ids{1, 2, 3}, 9)
	require.Zero(t, s.Exposed())
	s.Add(cluster.Report{Node: 3, Disk: 103, Revision: 1})
	require.Equal(t, 1, s.Exposed(), "beside a lost disk, a replica asks every node")
}
