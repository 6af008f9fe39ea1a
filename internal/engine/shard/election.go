package shard

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// Followers are never ticked inside Raft, whose timers are slow and random.
// They stand for election when the leader's lease lapses, in an agreed order.
// Beneath that, a follower that hears nothing from its own leader for long
// enough stands whatever the leases say.
const (
	// calmTime is how long a majority must have been live before anyone
	// stands. A node that has just woken hears its peers come back one by one.
	calmTime = 250 * time.Millisecond

	// After this many silent ticks even a quiet shard's heartbeat is late, and a follower asks for one.
	askTicks = 5
	// After this many it gives up on its leader.
	forgetTicks = 7
	// After this many it stands whatever the leases say.
	fallbackTicks = 9
)

type election struct {
	silentTicks int
	// settled means that a live leader is known, and only a change of standing can alter that.
	settled bool
	turn    turn

	// early is a pre-vote that came while our leader still seemed live. Its
	// sender may simply have learnt of a death before us, by up to a lease.
	early   *pb.Message
	earlyAt time.Duration
}

func (r *Replica) leaderIsLive() bool {
	return r.leader != 0 && r.env.Peers.Live(r.leader.Node()) && r.election.silentTicks < forgetTicks
}

func (r *Replica) tickElection() {
	r.election.silentTicks++
	if ticks := r.election.silentTicks; ticks >= forgetTicks && ticks%heartbeatTicks == 0 {
		r.askIfMember()
	}
	if r.election.silentTicks >= askTicks && r.leaderIsLive() {
		r.askLeader()
	}
	r.pollElection()
}

// askIfMember is how a replica that was removed while it was away finds out.
func (r *Replica) askIfMember() {
	for _, node := range r.peerNodes() {
		r.env.Outbox.Send(node, &wire.Message{Kind: wire.IsMember, Shard: r.state.Shard, ID: uint64(r.state.Replica)})
	}
}

// peerNodes returns the other nodes that hold the shard or should.
func (r *Replica) peerNodes() []cluster.NodeID {
	nodes := slices.Clone(r.env.Map.Placements[r.state.Shard].Nodes)
	for _, m := range r.state.Group.Members {
		nodes = append(nodes, m.ID.Node())
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node cluster.NodeID) bool { return node == r.state.Replica.Node() })
}

func (r *Replica) pollElection() {
	e := &r.election
	e.settled = r.leaderIsLive()
	if e.settled {
		e.turn.cancel()
		return
	}
	if r.leader != 0 {
		r.forgetLeader()
	}
	if early := e.early; early != nil {
		e.early = nil
		if r.now()-e.earlyAt < timeout.Contact {
			r.stepElection(early)
		}
	}

	if !r.mayStand() {
		e.turn.cancel()
		return
	}
	if !e.turn.planned() {
		e.turn.plan(r.now(), r.rank())
	}
	if e.turn.due(r.now()) {
		e.turn.take(r.now(), r.place())
		_ = r.library().Campaign() // It fails only for a replica that has no vote.
	}
}

func (r *Replica) forgetLeader() {
	_ = r.library().ForgetLeader() // It fails only with lease-based reads, which are off.
	// Raft reports only changes. If it heard the same leader again before the
	// next flush, it would report nothing, and follow a leader that we know nothing of.
	r.Flush()
}

func (r *Replica) mayStand() bool {
	if !r.votes() || r.silenced() || r.doubts(r.log.Last()) {
		return false
	}
	if r.election.silentTicks >= fallbackTicks {
		return true
	}
	self, peers := r.state.Replica.Node(), r.env.Peers
	calm := func(m membership.Member) bool { return peers.LiveFor(m.ID.Node(), calmTime) }
	return peers.LiveFor(self, calmTime) && !r.env.Leaving && r.state.Group.HasMajority(calm)
}

// giveElectionTime keeps this replica from disturbing an election that is under way.
func (r *Replica) giveElectionTime() {
	from := r.now()
	if r.needsSlowDisk() {
		from += slowVoteTime
	}
	r.election.turn.backOff(from, r.place())
}

func (r *Replica) place() place {
	return place{rank: r.rank(), replica: r.state.Replica, term: r.log.Hard.Term}
}
