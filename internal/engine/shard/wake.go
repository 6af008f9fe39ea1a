package shard

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

// A steady replica wakes the Raft library as it would after a restart, from its
// log, and then puts it back in its role. The library takes all of that log to
// be on disk, so it hears from no peer until that is true.

// maxHeld bounds the messages that wait for the disk. More are lost, as on any network.
const maxHeld = 64

// waking is what the library must be spared while it is newly woken.
type waking struct {
	// last is where the log ended.
	last uint64
	held []*pb.Message
}

// library returns the library, for any call that may change it.
func (r *Replica) library() *raft.RawNode {
	r.wake()
	return r.raft
}

// wake ends the replica's steady spell, if it is in one.
func (r *Replica) wake() {
	if !r.isSteady() {
		return
	}
	r.env.Stats.Wakes++
	r.waking.last = r.log.Last().Index
	if r.role == raft.StateLeader {
		r.wakeAsLeader()
	} else {
		r.wakeAsFollower()
	}
}

func (r *Replica) wakeAsFollower() {
	r.startLibrary(r.log.Hard)
	r.stepFrom(r.leader, pb.MsgHeartbeat, 0)
	r.raft.Ready() // It holds only an answer to that heartbeat, and the role that we know.
}

// wakeAsLeader replays, in private, the election that this replica won. The
// library then adds an empty entry and finds out how far the followers have got.
func (r *Replica) wakeAsLeader() {
	hard := r.log.Hard
	r.startLibrary(raftlog.HardState{Term: hard.Term - 1, Commit: hard.Commit})
	r.step(&pb.Message{Type: pb.MsgTimeoutNow.Enum()})
	r.raft.Ready() // It holds only the requests for votes, and the term and vote that are logged already.
	for _, m := range r.state.Group.Members {
		r.stepFrom(m.ID, pb.MsgVoteResp, 0)
	}
}

// awaitsSync reports whether the library counts entries that are not on disk yet.
func (r *Replica) awaitsSync() bool { return r.steady.synced < r.waking.last }

// stepOrHold gives a peer's message to the library, now or after the sync.
func (r *Replica) stepOrHold(m *pb.Message) {
	r.wake()
	switch {
	case !r.awaitsSync():
		r.stepLibrary(m)
	case len(r.waking.held) < maxHeld:
		r.waking.held = append(r.waking.held, m)
	}
}

// releaseHeld reports whether it gave the library any message.
func (r *Replica) releaseHeld() bool {
	held := r.waking.held
	if r.awaitsSync() || len(held) == 0 {
		return false
	}
	r.waking.held = nil
	for _, m := range held {
		r.stepLibrary(m)
	}
	return true
}

// mayChangeMembers reports whether the library would accept a change of members.
// Until it has applied the log that it woke with, it drops one without a word.
// That log may have been cut short since, by another leader.
func (r *Replica) mayChangeMembers() bool {
	r.wake()
	return r.state.Applied.Index >= min(r.waking.last, r.log.Last().Index)
}
