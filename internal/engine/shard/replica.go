package shard

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/owner"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// TickInterval is how often Tick must be called. Leases do the quick work, so ticks can be rare.
const TickInterval = 500 * time.Millisecond

// Replica is one member of a shard.
type Replica struct {
	env *Env
	log *raftlog.Log
	// state is the summary of all that has been applied.
	state Summary

	// Raft runs in the library, or, while raft is nil, in steady.
	raft   *raft.RawNode
	steady steady
	waking waking
	// probing is set when Raft's next empty appends are more than news of a commit.
	probing bool
	// wantsFetch is set from when the replica joins Env.Fetchers until its fetch is over.
	wantsFetch bool

	// role and leader are as of the last Flush.
	role   raft.StateType
	leader membership.ReplicaID
	// A leader keeps a reign, and any other replica an election.
	reign    reign
	election election
	// inherited is the last term that a leader's hand-over began here.
	inherited uint64
	yielding  yielding

	// owner is nil unless the replica reigns.
	owner *owner.Owner
	calls calls

	// doubt is nil unless the disk may be an old copy.
	doubt *doubt
	// goal is the leader's commit index when we first heard from it.
	goal   uint64
	closed bool
}

// New starts a replica from its applied state and its log.
func New(env *Env, state Summary, log *raftlog.Log) *Replica {
	r := &Replica{env: env, log: log, state: state}
	env.Time = max(env.Time, state.Times.Time)
	r.startLibrary(log.Hard)
	if env.Doubted {
		r.doubt = &doubt{asking: true}
	}
	return r
}

// Summary describes the replica's applied state.
func (r *Replica) Summary() *Summary { return &r.state }

// Log returns the replica's log.
func (r *Replica) Log() *raftlog.Log { return r.log }

// Leader returns the node that leads the shard and its term. The node is 0 if none is known.
func (r *Replica) Leader() (cluster.NodeID, uint64) { return r.leader.Node(), r.log.Hard.Term }

// Step takes a message from another replica.
func (r *Replica) Step(m *wire.RaftMessage) {
	if m.To != uint64(r.state.Replica) || r.silenced() {
		return
	}
	switch m.Type {
	case pb.MsgApp:
		if r.env.Owners.Congested && len(m.Entries) > 0 {
			return
		}
		r.heardLeader(m.Term, m.Commit)
	case pb.MsgHeartbeat:
		// A heartbeat's commit index is one that this replica has acknowledged.
		if m.Commit > r.log.Last().Index {
			r.fail(fmt.Errorf("%w: shard %d lacks entries that it acknowledged", identity.ErrStale, r.state.Shard))
			return
		}
		r.heardLeader(m.Term, m.LeaderCommit)
	case pb.MsgHeartbeatResp:
		r.takeHeartbeatAnswer(m)
	}
	if r.isSteady() && r.stepSteady(m) {
		return
	}
	r.stepOrHold(m.ToLibrary())
}

func (r *Replica) heardLeader(term, leaderCommit uint64) {
	if term < r.log.Hard.Term {
		return
	}
	r.election.silentTicks = 0
	if r.goal == 0 {
		r.goal = leaderCommit
	}
}

// Poll acts on the leases and on short timers. It must be called when some
// node's standing has changed, and every few tens of milliseconds while HasTimers.
func (r *Replica) Poll(changed bool) {
	if r.doubt != nil {
		r.pollDoubt()
	}
	if r.role == raft.StateLeader {
		r.pollReign(changed)
	} else if changed || !r.election.settled {
		r.pollElection()
	}
}

// HasTimers reports whether a short timer is running.
func (r *Replica) HasTimers() bool {
	if r.doubt != nil {
		return true
	}
	if r.role != raft.StateLeader {
		return !r.election.settled
	}
	return r.reign.handOver.underWay() || r.env.Leaving || r.now() < r.reign.move.briskUntil
}

// Tick drives the slow timers.
func (r *Replica) Tick() {
	r.steady.due = true
	if r.role == raft.StateLeader {
		r.tickReign()
	} else {
		r.tickElection()
	}
}

// Ready reports whether the replica has caught up with a leader and has a full
// vote. In a joint group it has not: the voter that it replaces still counts.
func (r *Replica) Ready() bool {
	if r.state.Group.Joint() {
		return false
	}
	if r.role == raft.StateLeader {
		return r.owner != nil
	}
	return r.votes() && r.leader != 0 && r.goal != 0 && r.state.Applied.Index >= r.goal
}

func (r *Replica) votes() bool {
	self, _ := r.state.Group.Member(r.state.Replica)
	return self.Votes()
}

// Close ends the replica. Its calls are then in TakeReturned.
func (r *Replica) Close() {
	r.resign()
	r.closed, r.role = true, raft.StateFollower
}

func (r *Replica) now() time.Duration { return r.env.Owners.Now.Mono }

func (r *Replica) fail(err error) {
	if r.env.Err == nil {
		r.env.Err = err
	}
}
