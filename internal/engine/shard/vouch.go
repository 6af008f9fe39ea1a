package shard

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// Marks are between disks, so a member that is newer than a copy of the cluster can't tell that copy's replicas from the
// real ones. But a majority of a replica's own voters has one that can. So it goes by those, whoever leads now.

// MayHaveForked reports whether the replica must not make way for a snapshot of the replica next, or for a tombstone (0).
// Those may come from a member of another history, which has no mark against this disk.
func (r *Replica) MayHaveForked(next membership.ReplicaID) bool {
	d := &r.doubt
	return !r.Superseded() && (!d.isVouched() || (d.asking || next != r.state.Replica) && slices.ContainsFunc(r.state.Group.Members, d.inquiry().estranged))
}

// estranged reports whether a voter may have a mark against the disk. One that was removed will never send the packet that could clear it.
func (q inquiry) estranged(m membership.Member) bool {
	return m.Votes() && q.env.Peers.Estranged(m.ID.Node()) && !q.removed(m.ID.Node())
}

// isVouched keeps a copy's replica from following members that are newer than the copy, and so have no mark against it.
func (d *doubt) isVouched() bool {
	d.vouched = d.vouched || d.active || d.state.Group.HasMajority(d.agreesWith) || len(d.unweighed()) == 0
	return d.vouched
}

func (d *doubt) agreesWith(m membership.Member) bool {
	return d.env.Peers.Agreed(m.ID.Node()) != 0 && d.env.Peers.Mark(m.ID.Node()).Disk == m.Disk
}

// unweighed returns the nodes of its own voters that may yet have a mark against the disk.
func (d *doubt) unweighed() (nodes []cluster.NodeID) {
	for _, m := range d.state.Group.Members {
		if node := m.ID.Node(); m.Votes() && d.env.Peers.Agreed(node) == 0 && d.mayReturn(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Seconds reports whether the shard has a voter on a run's disk, and if so whether the replica has yet to go on, while all the other voters heed
// that run with whole logs. In a copy the shard could have served only with some of those, which would then be behind or forked too.
func (r *Replica) Seconds(node cluster.NodeID, run identity.Mark) (shared, seconded bool) {
	q := r.doubt.inquiry()
	witness, _ := q.group.On(node, run.Disk)
	if !witness.Votes() {
		return false, false
	}
	others := slices.DeleteFunc(slices.Clone(q.group.Members), func(m membership.Member) bool {
		return !m.Votes() || m == witness || m.ID == r.state.Replica
	})
	objects := func(m membership.Member) bool {
		w := q.words[m.ID.Node()]
		i := slices.Index(w.Group.Nodes(), node)
		return !q.spoke(m) || w.Cut || i < 0 || w.Agreed[i] != run.Boot.Nonce
	}
	return true, q.asking && len(others) > 0 && !slices.ContainsFunc(others, objects)
}

// Fork is a run of a node that is of another history.
type Fork struct {
	Node cluster.NodeID
	Run  identity.Mark
}

// MeetsFork reports whether a node's replica is of another history, and if so has that node ignored.
func (r *Replica) MeetsFork(node cluster.NodeID, theirs Past) bool {
	forked := r.forksFrom(theirs)
	if forked {
		r.ignore(node)
	}
	return forked
}

func (r *Replica) ignore(node cluster.NodeID) {
	env := r.roster.env
	env.Forks = append(env.Forks, Fork{node, env.Peers.Mark(node)})
}

// Withstands reports whether a snapshot, or the news of the replica's removal, is or may be of another history. If it is, it asks
// those who may have sent it for their words, so that both sides learn of the fork. So does one that their word may vouch for,
// and one that their list of terms does not reach, as a word can go further back.
func (r *Replica) Withstands(theirs Past, senders ...cluster.NodeID) bool {
	forked := r.forksFrom(theirs)
	compared, traced := true, true
	if theirs.outruns(r.doubt.past()) {
		compared, traced = r.comparedSince(theirs.terms[len(theirs.terms)-1].number, senders)
	}
	if r.strangers.untraced = !traced; compared && !forked && r.doubt.isVouched() {
		return r.LacksWitnesses()
	}
	for _, node := range senders {
		if node != r.state.Replica.Node() && r.roster.listed(node) {
			r.doubt.askHowFar(node)
		}
	}
	return forked || !compared
}

// lostWitnesses returns the replica's other voters, if none of their disks has weighed ours, and the ids of terms can't make up for that.
// Nothing then tells it from the last replica of another history, so only an operator may give it up: by doing without them, or removing them.
func (r *Replica) lostWitnesses() (nodes []cluster.NodeID) {
	needsAll := r.isUnpaged()
	if !r.strangers.untraced && !needsAll || !r.roster.votes() {
		return nil
	}
	for _, m := range r.state.Group.Members {
		switch {
		case !m.Votes() || m.ID == r.state.Replica, needsAll && r.doubt.agreesWith(m):
		case r.doubt.agreesWith(m):
			return nil
		case (needsAll || r.roster.mayReturn(m.ID.Node())) && !slices.Contains(r.strangers.excused, m.ID.Node()):
			nodes = append(nodes, m.ID.Node())
		}
	}
	return nodes
}

// LacksWitnesses reports whether the replica refuses snapshots for want of those. It may have heard an owner all along.
func (r *Replica) LacksWitnesses() bool { return len(r.lostWitnesses()) > 0 }

// DoWithout keeps an operator's leave until the next snapshot comes. The node's own ends at once if the other runs on a new disk.
func (r *Replica) DoWithout(node cluster.NodeID) {
	if slices.Contains(r.lostWitnesses(), node) {
		r.strangers.excused = append(r.strangers.excused, node)
	}
}

func (r *Replica) forksFrom(theirs Past) bool {
	forked := r.doubt.past().forksFrom(theirs)
	r.strangers.misled = r.strangers.misled || forked
	return forked
}

// forgetFalseGoal drops the commit index that a leader of another history has told of, once that is heard no more. The replica would never reach it.
func (r *Replica) forgetFalseGoal() {
	if r.strangers.misled && !r.HearsStranger() {
		r.strangers.misled, r.goal, r.told, r.commits = false, 0, 0, commits{}
	}
}
