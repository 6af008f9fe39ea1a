package shard

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/consensus"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

// logHasMember reports whether a member passes a test, in the applied group or in any that the log has after it.
func (r *Replica) logHasMember(test func(membership.Member) bool) bool {
	passes := func(e raftlog.Entry) bool {
		if !e.ChangesMembers() {
			return false
		}
		_, next, _ := consensus.ReadChange(&e) // One that can't be read adds nobody.
		return slices.ContainsFunc(next.Members, test)
	}
	return slices.ContainsFunc(r.state.Group.Members, test) || slices.ContainsFunc(r.Log().Unapplied(), passes)
}

// HasVoterOn reports whether the log gives a vote to a member on a disk.
func (r *Replica) HasVoterOn(disk cluster.DiskID) bool {
	return r.logHasMember(func(m membership.Member) bool { return m.Votes() && m.Disk == disk })
}
