package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

// A replica falls back by starting the library as it would after a restart, from
// its log, and then putting it back in its role. The library takes all of that
// log to be on disk, so it hears from no peer until that is true.

// fallback is what a newly started library must be spared.
type fallback struct {
	// last is where the log ended.
	last uint64
	// holding is set until the disk has that much.
	holding bool
	held    []*pb.Message
}

// slowPath returns the library, for any call that may change it.
func (r *Raft) slowPath() *raft.RawNode {
	r.FallBack()
	return r.library
}

// FallBack leaves the fast path, if the replica is on it.
func (r *Raft) FallBack() {
	if !r.OnFastPath() {
		return
	}
	r.env.Fallbacks++
	r.fallback = fallback{last: r.Last().Index, holding: r.synced() < r.Last().Index}
	if r.Leads() {
		r.resumeAsLeader()
	} else {
		r.resumeAsFollower()
	}
}

// resumeAsFollower shows the library a heartbeat from the leader. One from replica 0 leaves it with none.
func (r *Raft) resumeAsFollower() {
	r.startLibrary(r.log.Hard)
	r.stepFrom(r.leader, pb.MsgHeartbeat, 0)
	r.library.Ready() // It holds only an answer to that heartbeat, and the role that we know.
}

// resumeAsLeader replays, in private, the election that this replica won. The
// library then adds an empty entry and finds out how far the followers have got.
func (r *Raft) resumeAsLeader() {
	hard := r.log.Hard
	r.startLibrary(raftlog.HardState{Term: hard.Term - 1, Commit: hard.Commit})
	r.step(&pb.Message{Type: pb.MsgTimeoutNow.Enum()})
	r.library.Ready() // It holds only the requests for votes, and the term and vote that are logged already.
	for _, m := range r.group.Members {
		r.stepFrom(m.ID, pb.MsgVoteResp, 0)
	}
	r.assertElected(hard.Term)
}

// stepOrHold gives a peer's message to the library, now or after the sync.
func (r *Raft) stepOrHold(m *pb.Message) {
	r.FallBack()
	// Or a message that follows our acknowledgement, as that of a transfer does, could find no room.
	r.releaseHeld()
	switch {
	case !r.fallback.holding:
		r.stepLibrary(m)
	case m.GetType() == pb.MsgPreVote || m.GetType() == pb.MsgPreVoteResp || m.GetType() == pb.MsgVote:
		// Pre-votes promise nothing, and a vote is synced after the log.
		r.stepLibrary(m)
	case !r.env.Limits.Reached(limit.HeldMessages, len(r.fallback.held)):
		r.fallback.held = append(r.fallback.held, m)
	}
}

// HoldsMessages reports whether any wait for that sync.
func (r *Raft) HoldsMessages() bool { return len(r.fallback.held) > 0 }

// releaseHeld gives the library the messages that waited, once the log that it started with is on disk.
func (r *Raft) releaseHeld() {
	f := &r.fallback
	if !f.holding {
		return
	}
	if r.synced() < f.last {
		r.awaitSync()
		return
	}
	held := f.held
	f.holding, f.held = false, nil
	for _, m := range held {
		r.stepLibrary(m)
	}
}
