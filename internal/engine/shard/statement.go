package shard

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/statement"
)

// A replica in doubt may take a statement in place of an absent voter's word: see package statement.

// Position returns how far the replica has got, for a statement. It returns false if the replica may have
// forgotten something, or has taken a message whose effect its log does not show yet.
func (r *Replica) Position() (statement.Position, bool) {
	if !r.isWhole() || r.Superseded() || r.raft.HoldsMessages() || r.raft.HasUnsent() {
		return statement.Position{}, false
	}
	return statement.Position{
		Replica: r.state.Replica, Term: r.raft.Term(), Last: r.raft.Last(),
		Applied: r.state.Applied, Members: digestOf(&r.state.Group),
	}, true
}

// isWhole reports whether the replica has all that it ever acknowledged, and takes part.
func (r *Replica) isWhole() bool { return !r.InDoubt() && !r.doubt.silences() }

func digestOf(g *membership.Group) uint64 { return xxhash.Sum64(g.Append(nil)) }

// statements returns a position for each of the absent nodes, or nil unless the replica may go on without them all.
//
// A statement covers only what this replica and one absent voter have decided by themselves. For all else the
// voters that did answer must know. So they must be a majority with this replica, and must have forgotten nothing.
// Nor may they have logged a change of members, under which this replica could have served with a voter that it has not asked.
func (q inquiry) statements(absent []cluster.NodeID) map[cluster.NodeID]statement.Position {
	present := func(m membership.Member) bool { return q.spoke(m) || m.ID == q.state.Replica }
	if len(absent) == 0 || !q.env.Map.Keepers.InForce() || !q.group.HasMajority(present) {
		return nil
	}
	found := map[cluster.NodeID]statement.Position{}
	for _, m := range q.group.Members {
		node := m.ID.Node()
		switch w := q.words[node]; {
		case !m.Votes() || m.ID == q.state.Replica:
		case q.waived(node):
			return nil
		case q.spoke(m):
			if !w.Whole || w.Changing {
				return nil
			}
		case q.forgot(m) || q.estranged(m):
			return nil // It has lost its disk, or it runs and may have a mark against ours.
		default:
			p, stated := q.env.Statements.Find(q.state.Shard, q.state.Replica, m.ID)
			if !stated || q.groupAt.Before(p.Applied) && p.Members != digestOf(&q.group) {
				return nil
			}
			found[node] = p
		}
	}
	if len(found) < len(absent) {
		return nil
	}
	return found
}

// statedBeyond returns the absent nodes whose statements tell of more than a log that ends at last.
func (v verdict) statedBeyond(last raftlog.EntryID) (nodes []cluster.NodeID) {
	for node, p := range v.stated {
		if last.Before(p.Last) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// withStatements raises what the words have told to what the statements do.
func (v verdict) withStatements(term uint64, last raftlog.EntryID) (uint64, raftlog.EntryID) {
	for _, p := range v.stated {
		if term = max(term, p.Term); last.Before(p.Last) {
			last = p.Last
		}
	}
	return term, last
}

// lessStated leaves out the disks of the voters that statements stand in for. The replica has given up nothing that
// those may have, so they are not skipped. If they were, a disk that has gone back and caught up would be taken for a fork.
func (q inquiry) lessStated(v verdict, disks []cluster.DiskID) []cluster.DiskID {
	return slices.DeleteFunc(disks, func(disk cluster.DiskID) bool {
		return slices.ContainsFunc(q.group.Members, func(m membership.Member) bool {
			_, stated := v.stated[m.ID.Node()]
			return stated && m.Disk == disk
		})
	})
}
