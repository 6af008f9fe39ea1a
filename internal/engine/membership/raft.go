package membership

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// ConfState returns the group in Raft's terms.
func (g *Group) ConfState() *pb.ConfState {
	conf := &pb.ConfState{AutoLeave: new(false)}
	joint := g.Joint()
	for _, m := range g.Members {
		id := uint64(m.ID)
		if m.Role == Learner {
			conf.Learners = append(conf.Learners, id)
		}
		if m.Role == Voter || m.Role == Incoming {
			conf.Voters = append(conf.Voters, id)
		}
		if joint && (m.Role == Voter || m.Role == Outgoing) {
			conf.VotersOutgoing = append(conf.VotersOutgoing, id)
		}
	}
	return conf
}

// ChangeTo returns the Raft change that turns g into next, which must be one
// planned step away. The change carries next, for Changed to read.
func (g *Group) ChangeTo(next *Group) *pb.ConfChangeV2 {
	change := &pb.ConfChangeV2{Context: next.Append(nil)}
	if g.Joint() {
		// To Raft, a change with nothing in it ends the joint state.
		return change
	}
	add := func(kind pb.ConfChangeType, id ReplicaID) {
		change.Changes = append(change.Changes, &pb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(uint64(id))})
	}
	for _, m := range next.Members {
		switch _, known := g.Member(m.ID); {
		case !known:
			add(pb.ConfChangeAddLearnerNode, m.ID)
		case m.Role == Incoming:
			add(pb.ConfChangeAddNode, m.ID)
		case m.Role == Outgoing:
			add(pb.ConfChangeRemoveNode, m.ID)
		}
	}
	for _, m := range g.Members {
		if next.Removed(m.ID) {
			add(pb.ConfChangeRemoveNode, m.ID)
		}
	}
	if len(change.Changes) == 0 {
		// Only Refill changes, so this names a voter that has its vote already.
		add(pb.ConfChangeAddNode, next.Members[slices.IndexFunc(next.Members, Member.Votes)].ID)
	}
	if next.Joint() {
		change.Transition = pb.ConfChangeTransitionJointExplicit.Enum()
	}
	return change
}

// Changed returns the group that a change leads to.
func Changed(change *pb.ConfChangeV2) (Group, error) {
	r := codec.NewReader(change.GetContext())
	group := ReadGroup(&r)
	return group, r.Err()
}
