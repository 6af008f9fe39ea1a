package membership_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
)

var allNodes = []cluster.NodeID{1, 2, 3, 4, 5, 6, 7}

// shard follows its plan, and puts each change to the real Raft library.
type shard struct {
	membership.Situation
	disks   map[cluster.NodeID]cluster.DiskID
	down    map[cluster.NodeID]bool
	lagging map[cluster.NodeID]bool
	raft    *raft.RawNode
	// someGone is set while the map lists a gone node.
	someGone bool
	// highest is the highest replica id so far.
	highest membership.ReplicaID
}

func newShard(t *rapid.T, replicas int) *shard {
	s := &shard{disks: map[cluster.NodeID]cluster.DiskID{}, down: map[cluster.NodeID]bool{}, lagging: map[cluster.NodeID]bool{}}
	layout := &cluster.Map{Founding: [][]cluster.NodeID{allNodes[:replicas]}}
	for _, node := range allNodes {
		s.disks[node] = cluster.DiskID(node)
		layout.Nodes = append(layout.Nodes, cluster.Node{ID: node, FoundingDisk: s.disks[node]})
	}
	group := membership.Found(layout, 0)
	s.Group, s.Owner, s.Placement, s.highest = &group, group.Members[0].ID, group.Placement, group.Members[replicas-1].ID
	s.Disk = func(node cluster.NodeID) cluster.DiskID {
		if s.down[node] {
			return 0
		}
		return s.disks[node]
	}
	s.CaughtUp = func(m membership.Member) bool { return s.up(m) && !s.lagging[m.ID.Node()] }
	s.Zone = func(node cluster.NodeID) string { return string(rune('a' + (node-1)%3)) }
	s.GoneNodes = func() []cluster.NodeID {
		if s.someGone {
			return []cluster.NodeID{6, 7}
		}
		return nil
	}
	s.HasLoggedGroup = s.CaughtUp

	storage := raft.NewMemoryStorage()
	founded := &pb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: group.ConfState()}
	require.NoError(t, storage.ApplySnapshot(&pb.Snapshot{Metadata: founded}))
	var err error
	s.raft, err = raft.NewRawNode(&raft.Config{ID: 1, ElectionTick: 2, HeartbeatTick: 1, MaxInflightMsgs: 1, Storage: storage, Logger: quiet{}})
	require.NoError(t, err)
	return s
}

type quiet struct{ raft.Logger }

func (quiet) Infof(string, ...any) {}

func (s *shard) up(m membership.Member) bool { return s.Disk(m.ID.Node()) == m.Disk }

// advance takes one step, and reports whether the shard is settled.
func (s *shard) advance(t *rapid.T) bool {
	step := s.Plan()
	if step.StepAside {
		heirs := slices.DeleteFunc(slices.Clone(s.Group.Members), func(m membership.Member) bool {
			return m.ID == s.Owner || !m.Votes() || m.Role == membership.Outgoing || !s.CaughtUp(m)
		})
		if len(heirs) > 0 {
			s.Owner = rapid.SampledFrom(heirs).Draw(t, "heir").ID
		}
	}
	if step.Change != nil {
		s.check(t, step.Change)
		s.Group = step.Change
	}
	return step.Settled
}

func (s *shard) check(t *rapid.T, next *membership.Group) {
	change := s.Group.ChangeTo(next)
	require.NoError(t, s.raft.ApplyConfChange(change).Equivalent(next.ConfState()))
	carried, err := membership.Changed(change)
	require.NoError(t, err)
	require.Equal(t, *next, carried)

	require.True(t, next.HasMajority(s.up), "those that are up can still decide")
	require.False(t, next.Removed(s.Owner), "the owner steps aside before it is removed")
	require.Equal(t, s.Placement, next.Placement)
	for _, m := range next.Members {
		switch was, known := s.Group.Member(m.ID); {
		case !known:
			require.Greater(t, m.ID, s.highest, "no id is used twice")
			require.Equal(t, membership.Learner, m.Role)
			require.False(t, s.Group.Refill.Avoids(m.ID.Node()))
			s.highest = m.ID
		case m.Votes() && !was.Votes():
			require.True(t, s.CaughtUp(m) && next.Joint(), "a vote is earned, and comes by way of a joint group")
		case m.Role == membership.Outgoing:
			lost := s.disks[m.ID.Node()] != m.Disk
			require.True(t, lost || !slices.Contains(s.Placement.Nodes, m.ID.Node()), "being down is no reason to go")
		}
	}
	voters := len(next.ConfState().Voters)
	for _, m := range s.Group.Members {
		if m.Role == membership.Voter && next.Removed(m.ID) {
			require.True(t, s.someGone && s.disks[m.ID.Node()] != m.Disk, "only a lost voter leaves early, and only beside a gone node")
			require.Equal(t, len(s.Group.ConfState().Voters)/2, voters/2, "a majority takes as many disks as before")
			voters++
		}
	}
	require.GreaterOrEqual(t, voters, min(len(s.Group.ConfState().Voters), len(s.Placement.Nodes)), "a move never thins the shard out")
}

// Whatever happens in the middle of a move, each step is safe, and the shard ends on its latest placement.
func TestPlanIsSafeAndArrives(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size, anyNode := rapid.SampledFrom([]int{3, 5}), rapid.SampledFrom(allNodes)
		s := newShard(t, size.Draw(t, "replicas"))
		s.AvoidsGoneNodes = rapid.Bool().Draw(t, "format 10")
		// harm is undone if it takes the owner or the majority, without which nobody plans.
		harm := func(t *rapid.T, do, undo func(cluster.NodeID)) {
			node := anyNode.Draw(t, "node")
			if do(node); node == s.Owner.Node() || !s.Group.HasMajority(s.up) {
				undo(node)
			}
		}
		toggle := func(node cluster.NodeID) { s.down[node] = !s.down[node] }
		t.Repeat(map[string]func(*rapid.T){
			"advance": func(t *rapid.T) {
				for range rapid.IntRange(1, 4).Draw(t, "steps") {
					s.advance(t)
				}
			},
			"place": func(t *rapid.T) {
				nodes := rapid.Permutation(allNodes).Draw(t, "nodes")[:size.Draw(t, "replicas")]
				s.Placement = cluster.Placement{Nodes: nodes, Revision: s.Placement.Revision + 1}
			},
			"lag":           func(t *rapid.T) { s.lagging[anyNode.Draw(t, "node")] = rapid.Bool().Draw(t, "lags") },
			"list as gone":  func(t *rapid.T) { s.someGone = rapid.Bool().Draw(t, "gone") },
			"stop or start": func(t *rapid.T) { harm(t, toggle, toggle) },
			"wipe": func(t *rapid.T) {
				harm(t, func(node cluster.NodeID) { s.disks[node] += 10 }, func(node cluster.NodeID) { s.disks[node] -= 10 })
			},
		})

		clear(s.down)
		clear(s.lagging)
		for steps := 0; !s.advance(t); steps++ {
			// A refill's promise can't end without the disk of each other voter. The shard must then be placed on other nodes.
			lost := func(m membership.Member) bool {
				return m.Votes() && !s.up(m) && m.ID.Node() != s.Group.Refill.Successor.Node()
			}
			if steps == 25 && slices.ContainsFunc(s.Placement.Nodes, s.Group.Refill.Avoids) && slices.ContainsFunc(s.Group.Members, lost) {
				s.Placement, steps = cluster.Placement{Nodes: allNodes[:len(s.Placement.Nodes)], Revision: s.Placement.Revision + 1}, 0
			}
			require.Less(t, steps, 50, "stuck at %+v, for %v", *s.Group, s.Placement)
		}
		var nodes []cluster.NodeID
		for _, m := range s.Group.Members {
			require.True(t, m.Role == membership.Voter && s.up(m))
			nodes = append(nodes, m.ID.Node())
		}
		require.ElementsMatch(t, s.Placement.Nodes, nodes)
		require.Empty(t, s.Group.Refill)

		// A placement that called for no change is not recorded, so only those older than the last change are ignored.
		if acted := s.Group.Placement; acted.Revision > 0 {
			s.Placement = cluster.Placement{Nodes: allNodes[:3], Revision: acted.Revision - 1}
			require.Equal(t, acted, s.Target())
		}
	})
}

// Between two placements that each survive the loss of a zone, so does every step, whoever catches up first.
func TestNoStepOfAMoveCrowdsAZone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replicas := rapid.SampledFrom([]int{3, 5}).Draw(t, "replicas")
		s := newShard(t, replicas)
		t.Repeat(map[string]func(*rapid.T){
			"advance": func(t *rapid.T) {
				for range rapid.IntRange(1, 6).Draw(t, "steps") {
					s.advance(t)
					for _, zone := range []string{"a", "b", "c"} {
						elsewhere := func(m membership.Member) bool { return s.Zone(m.ID.Node()) != zone }
						require.True(t, s.Group.HasMajority(elsewhere), "%v needs zone %s", s.Group.Members, zone)
					}
				}
			},
			"place": func(t *rapid.T) {
				var nodes []cluster.NodeID
				held := map[string]int{}
				for _, node := range rapid.Permutation(allNodes).Draw(t, "nodes") {
					if held[s.Zone(node)]++; held[s.Zone(node)] <= replicas/2 {
						nodes = append(nodes, node)
					}
				}
				s.Placement = cluster.Placement{Nodes: nodes[:replicas], Revision: s.Placement.Revision + 1}
			},
			"lag": func(t *rapid.T) {
				s.lagging[rapid.SampledFrom(allNodes).Draw(t, "node")] = rapid.Bool().Draw(t, "lags")
			},
		})
	})
}

func TestAVoterThatIsDownGoesFirstWhateverItsZone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newShard(t, 3)
		s.Placement = cluster.Placement{Nodes: []cluster.NodeID{4, 5, 3}, Revision: 1}
		s.down[2], s.lagging[5] = true, true
		for range 10 {
			s.advance(t)
		}
		require.Equal(t, 1, s.Group.Spare(s.up))
	})
}

// A move that begins during the refill must not leave the shard on two voters for longer than the refill takes.
func TestThePlaceOfAVoterThatLeftEarlyIsFilledFirst(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newShard(t, 3)
		s.someGone, s.disks[2] = true, 12
		s.advance(t)
		require.Len(t, s.Group.ConfState().Voters, 2)
		s.Placement = cluster.Placement{Nodes: []cluster.NodeID{1, 2, 4}, Revision: 1}
		s.lagging[4] = true
		for range 10 {
			s.advance(t)
		}
		require.Len(t, s.Group.ConfState().Voters, 3)
	})
}
