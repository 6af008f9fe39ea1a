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
// forgotten something, or has taken a message whose effect its log does not show yet. So it does amid a change of
// members: the two ends could go on under a new voter, which the statement would not tell of.
func (r *Replica) Position() (statement.Position, bool) {
	if !r.isWhole() || r.Superseded() || r.doubt.changing() || r.raft.HoldsMessages() || r.raft.HasUnsent() {
		return statement.Position{}, false
	}
	return statement.Position{
		Replica: r.state.Replica, Term: r.raft.Term(), Last: r.raft.Last(),
		Applied: r.state.Applied, Members: digestOf(&r.state.Group),
	}, true
}

// StatedAbout returns the nodes of the voters for which the replica could use its node's present statements after a reboot.
func (r *Replica) StatedAbout() (nodes []cluster.NodeID) {
	q := r.doubt.inquiry()
	for _, m := range q.group.Members {
		if m.Votes() && q.env.Statements.Has(m, q.state.Shard, q.state.Replica) && !q.removed(m.ID.Node()) && !q.hasReadmitted() {
			nodes = append(nodes, m.ID.Node())
		}
	}
	return nodes
}

// UnheardVoters returns those whose words the replica still asks for.
func (r *Replica) UnheardVoters() []membership.Member {
	if !r.Asks() {
		return nil
	}
	q := r.doubt.inquiry()
	return slices.DeleteFunc(slices.Clone(q.group.Members), func(m membership.Member) bool {
		return !m.Votes() || q.spoke(m) || m.ID == q.state.Replica
	})
}

// isWhole reports whether the replica has all that it ever acknowledged, and takes part.
func (r *Replica) isWhole() bool { return !r.InDoubt() && !r.doubt.silences() }

// catchesUpInPlace reports whether a replica that is found to lack what it acknowledged keeps its data. One in doubt
// already acts as if it had got as far as its owner. To set its disk aside beside a dead voter would end the shard's majority.
func (r *Replica) catchesUpInPlace() bool {
	return r.InDoubt() && r.roster.env.Map.Keepers.Revision != 0
}

func (r *Replica) listsComingVoters() bool {
	isNew := func(m membership.Member) bool {
		_, listed := r.state.Group.Member(m.ID)
		return m.Votes() && !listed
	}
	return !r.logHasMember(isNew)
}

func digestOf(g *membership.Group) uint64 { return xxhash.Sum64(g.Append(nil)) }

// statements returns a position for each of the absent nodes, or nil unless the replica may go on without them all.
//
// A statement covers only what this replica and one absent voter have decided by themselves. For all else the
// voters that did answer must know. So they must be a majority with this replica, and must have forgotten nothing.
func (q inquiry) statements(absent []cluster.NodeID) map[cluster.NodeID]statement.Position {
	if !q.env.Map.Keepers.InForce() || !q.hasMajorityPresent() || q.hasReadmitted() {
		return nil
	}
	var witnesses []cluster.NodeID
	for _, m := range q.group.Members {
		if m.Votes() && q.spoke(m) {
			witnesses = append(witnesses, m.ID.Node())
		}
	}
	found, changing := map[cluster.NodeID]statement.Position{}, false
	for _, m := range q.group.Members {
		node := m.ID.Node()
		switch w := q.words[node]; {
		case !m.Votes() || m.ID == q.state.Replica:
		case q.waived(node):
			return nil
		case q.spoke(m):
			if changing = changing || w.Changing; !w.Whole {
				return nil
			}
		case q.removed(node) || q.estranged(m):
			return nil // It has left the cluster, or it runs and may have a mark against ours.
		default:
			p, stated := q.env.Statements.Find(q.state.Shard, q.state.Replica, m, witnesses)
			if !stated || q.groupAt.Before(p.Applied) && p.Members != digestOf(&q.group) {
				return nil
			}
			found[node] = p
		}
	}
	if len(found) < len(absent) || changing && !q.coverChange(found) {
		return nil
	}
	return found
}

func (q inquiry) hasMajorityPresent() bool {
	return q.group.HasMajority(func(m membership.Member) bool { return q.spoke(m) || m.ID == q.state.Replica })
}

// hasReadmitted reports whether this disk may have gone on without a member in a copy of the cluster. Only an absent voter may be able to tell.
func (q inquiry) hasReadmitted() bool {
	readmitted := func(m membership.Member) bool { return slices.Contains(q.env.Identity.Readmitted, m.Disk) }
	return slices.ContainsFunc(slices.Concat(q.group.Members, q.state.Group.Members), readmitted)
}

// coverChange is for when a voter has logged a change of members, which may have committed. This replica may then have
// served under a learner that was promoted, even together with the absent voter. So all learners must answer as voters
// do, and nobody may have logged a vote for any further replica. Two absent voters could have made such a change by themselves.
// It reports whether all that holds, and raises the one statement to what the learners have logged.
func (q inquiry) coverChange(found map[cluster.NodeID]statement.Position) bool {
	for absent, p := range found {
		for _, m := range q.group.Members {
			switch w := q.words[m.ID.Node()]; {
			case m.ID == q.state.Replica || m.Votes() && m.ID.Node() == absent && !q.spoke(m):
			case !q.spoke(m) || !w.ListsVoters:
				return false // That is so of a second absent voter too.
			case !m.Votes() && p.Last.Before(w.Last):
				p.Last = w.Last
			}
		}
		found[absent] = p
	}
	return true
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
