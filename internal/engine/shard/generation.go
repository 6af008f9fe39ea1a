package shard

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// Refounded returns the summary with which one disk starts a new generation of the shard
// from s's data. The caller has raised s.Times.Fence, as the data may lack decisions that clients have seen.
func (s Summary) Refounded(generation uint64, node cluster.NodeID, disk cluster.DiskID, now uint64) Summary {
	s.Group = membership.Refound(generation, node, disk)
	s.Replica, s.terms, s.archived = s.Group.Members[0].ID, nil, 0
	s.Applied.Term = max(s.Applied.Term+1, membership.FirstTerm(generation))
	// No cut by time may take the new generation for an earlier moment of the old.
	once.Resume(&s.Times, now)
	return s
}

func (r roster) superseded() bool {
	return r.state.Replica.Generation() < r.env.Map.Generation(r.state.Shard)
}

// Lineage is another after each restore or recovery. Clusters that were restored from one backup may be in the same generation.
func Lineage(clusterID string, generation uint64) uint64 {
	return xxhash.Sum64String(clusterID) + generation
}

func (r roster) lineage(generation uint64) uint64 { return Lineage(r.env.Map.ID, generation) }

// Superseded reports whether the shard has a later generation. The replica then only keeps its data.
func (r *Replica) Superseded() bool { return r.roster.superseded() }

// Retire ends the leadership of a replica that is superseded.
func (r *Replica) Retire() {
	r.leader.ownership.resign()
	if r.raft.Leads() {
		r.raft.StepDown()
	} else if r.raft.Leader() != 0 {
		r.raft.ForgetLeader()
	}
}

// askIfReplaced has the new generation's owner tell the replica when to delete itself.
func (r *Replica) askIfReplaced() {
	for _, node := range r.roster.peerNodes() {
		r.roster.tell(node, wire.Message{Kind: wire.IsMember, ID: uint64(r.state.Replica)})
	}
}

// Blank reports whether no client can have been told of anything that the replica holds.
func (r *Replica) Blank() bool { return r.state.blankWith(r.Log().Unapplied()) }

func (s *Summary) blankWith(unapplied []raftlog.Entry) bool {
	closed := s.Times.Fence == entry.Closed
	if !closed && (s.Highest != 0 || s.Times.Fence != 0) {
		return false
	}
	return !slices.ContainsFunc(unapplied, func(e raftlog.Entry) bool {
		if !hasWrites(e) {
			return false
		}
		reader := entry.Read(e.Data)
		return closed && reader.Times.Fence != entry.Closed || !closed && !onlyRolls(reader)
	})
}

// onlyRolls holds for all that an owner logs in an empty cluster, to which a restore first gives the old one's revocations.
func onlyRolls(reader entry.Reader) bool {
	for w := new(entry.Write); reader.Next(w); {
		if !once.IsOfRolls(w.Key) {
			return false
		}
	}
	return reader.Err() == nil
}

// Idle reports whether all that the replica has decided is in its applied state.
func (r *Replica) Idle() bool {
	owner := r.leader.ownership.owner
	return owner == nil || owner.Idle()
}

// countVoters keeps a new generation from serving until its majority is as large as that of a whole shard.
func (o *ownership) countVoters() {
	if o.owner != nil {
		o.owner.SetTooFew(o.tooFew())
	}
}

// TooFew reports whether the replica is of a new generation that can't serve yet. It may be a rehearsal's.
func (r *Replica) TooFew() bool { return r.roster.tooFew() }

func (r roster) tooFew() bool {
	voters := 0
	for _, m := range r.state.Group.Members {
		if m.Role == membership.Voter || m.Role == membership.Outgoing {
			voters++
		}
	}
	// A cluster may have fewer nodes than it wants replicas.
	whole := min(r.env.Map.ReplicasToOpen(r.state.Replica.Generation()), len(r.env.Map.Nodes))
	return r.state.Replica.Generation() > 0 && voters/2 < whole/2
}

// openIfRestored logs the fence, once the catalog says that all shards are whole.
func (o *ownership) openIfRestored() {
	if restore := o.env.Map.Restore; restore != nil && restore.Fence != 0 {
		o.owner.Open(restore.Fence)
	}
}
