// Package survey asks every node for its report, and puts the answers together
// into one picture of where shards really are. It needs no catalog.
package survey

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// timeout is how long a node has to answer.
const timeout = time.Second

// Reporter asks one node for its report.
type Reporter interface {
	Report(context.Context, cluster.Node) (cluster.Report, error)
}

// Survey is what the nodes of one map said.
type Survey struct {
	Map *cluster.Map
	// Reports lacks the nodes that did not answer.
	Reports map[cluster.NodeID]cluster.Report
	// Failed has those of them that said why they can't start.
	Failed map[cluster.NodeID]cluster.DiskError
	// Shards is indexed by shard.
	Shards []Shard
	// Seating are the nodes whose seats in the catalog are not known to be filled, and SeatsLacking
	// counts the seats that no node has. Both come from CountSeats.
	Seating      []cluster.NodeID
	SeatsLacking int
}

// Shard is a shard as its owner sees it. Owner is zero if no node claims it.
type Shard struct {
	Owner cluster.NodeID
	cluster.OwnedShard
}

// New returns a survey that no node has answered yet.
func New(m *cluster.Map) *Survey {
	return &Survey{
		Map: m, Shards: make([]Shard, m.Shards),
		Reports: map[cluster.NodeID]cluster.Report{}, Failed: map[cluster.NodeID]cluster.DiskError{},
	}
}

// Take surveys the nodes of m.
func Take(ctx context.Context, reporter Reporter, m *cluster.Map) *Survey {
	s := New(m)
	var mu sync.Mutex
	Ask(ctx, m, func(ctx context.Context, node cluster.Node) {
		report, err := reporter.Report(ctx, node)
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			s.Add(report)
		} else if why, ok := errors.AsType[cluster.DiskError](err); ok {
			s.Failed[node.ID] = why
		}
	})
	return s
}

// Ask calls ask for all the nodes of m side by side, each with its time to answer.
func Ask(ctx context.Context, m *cluster.Map, ask func(context.Context, cluster.Node)) {
	var calls errgroup.Group
	calls.SetLimit(128)
	for _, node := range m.Nodes {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			ask(ctx, node)
			return nil
		})
	}
	_ = calls.Wait()
}

// Add believes, of two nodes that claim a shard, the one with the later term.
func (s *Survey) Add(report cluster.Report) {
	s.Reports[report.Node] = report
	for _, owned := range report.Owned {
		if int(owned.Shard) < len(s.Shards) && owned.Term >= s.Shards[owned.Shard].Term {
			s.Shards[owned.Shard] = Shard{Owner: report.Node, OwnedShard: owned}
		}
	}
}

// FilledFrom returns a copy in which shards are as a slightly earlier survey saw them, if that was better. While many change
// hands, every survey catches some between owners, or with one that has yet to hear from a follower. But not the same ones.
func (s *Survey) FilledFrom(earlier *Survey) *Survey {
	filled := *s
	filled.Shards = slices.Clone(s.Shards)
	for i, shard := range earlier.Shards {
		if now := s.Shards[i]; s.Answered(shard.Owner) && (now.Owner == 0 || now.Term > shard.Term && len(now.Behind) > len(shard.Behind)) {
			filled.Shards[i] = shard
		}
	}
	return &filled
}

// Answered reports whether a node answered.
func (s *Survey) Answered(id cluster.NodeID) bool {
	_, ok := s.Reports[id]
	return ok
}

// Now returns the median of the cluster times that nodes reported, or 0 if none knew it.
func (s *Survey) Now() uint64 { return s.median(func(r cluster.Report) uint64 { return r.Now }) }

// Ahead returns the median of how far they found that time ahead of their wall clocks.
func (s *Survey) Ahead() uint64 { return s.median(func(r cluster.Report) uint64 { return r.Ahead }) }

func (s *Survey) median(of func(cluster.Report) uint64) uint64 {
	var times []uint64
	for _, report := range s.Reports {
		if report.Now != 0 {
			times = append(times, of(report))
		}
	}
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[(len(times)-1)/2]
}

// Placed reports whether a shard is where the map says that it should be, whatever has become of its replicas there.
func (s *Survey) Placed(shard int) bool {
	return s.Shards[shard].Settled && s.Shards[shard].Revision == s.Map.Placements[shard].Revision
}

// Arriving lists the nodes of a shard's placement that don't vote in it yet.
func (s *Survey) Arriving(shard int) (nodes []cluster.NodeID) {
	seen := s.Shards[shard]
	for _, id := range s.Map.Placements[shard].Nodes {
		if seen.Owner != 0 && (!slices.Contains(seen.Voters, id) || slices.Contains(seen.Learners, id)) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

// Departing lists the voters of a shard that its placement lacks.
func (s *Survey) Departing(shard int) []cluster.NodeID {
	placed := s.Map.Placements[shard].Nodes
	return slices.DeleteFunc(slices.Clone(s.Shards[shard].Voters), func(id cluster.NodeID) bool { return slices.Contains(placed, id) })
}

// NoRoom lists the nodes of a shard's placement that it waits for, as their disks can't take it.
func (s *Survey) NoRoom(shard int) (nodes []cluster.NodeID) {
	placement := s.Map.Placements[shard]
	for _, id := range placement.Nodes {
		if revision, ok := s.Reports[id].NoRoomFor[uint32(shard)]; ok && revision == placement.Revision && !s.Whole(shard) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

// Voters is the one source of who votes in a shard. Only an owner knows that, so it is unknown just when the shard has stopped.
func (s *Survey) Voters(shard int) (nodes []cluster.NodeID, known bool) {
	return s.Shards[shard].Voters, s.Shards[shard].Owner != 0
}

// Spare returns the nodes that every shard is known to do without.
func (s *Survey) Spare() map[cluster.NodeID]bool {
	spare, needed, allKnown := map[cluster.NodeID]bool{}, s.Needed(), s.Ownerless() == 0
	for _, n := range s.Map.Nodes {
		spare[n.ID] = allKnown && needed[n.ID] == 0
	}
	return spare
}

// Needed counts, for each node, the shards that it is placed in or known to be part of. A count of 0 does not show that it is Spare.
func (s *Survey) Needed() map[cluster.NodeID]int {
	needed := map[cluster.NodeID]int{}
	for i, shard := range s.Shards {
		nodes := slices.Concat(s.Map.Placements[i].Nodes, shard.Voters, shard.Learners)
		slices.Sort(nodes)
		for _, id := range slices.Compact(nodes) {
			needed[id]++
		}
	}
	return needed
}

// Ownerless counts the shards that no node claims.
func (s *Survey) Ownerless() (count int) {
	for shard := range s.Shards {
		if _, known := s.Voters(shard); !known {
			count++
		}
	}
	return count
}
