package shard

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/owner"
)

// reign is what a replica keeps while it leads. It is cleared when the term ends.
type reign struct {
	ticks int
	// quietTicks have passed with no request, no lagging member and no change of leases.
	quietTicks    int
	confirmations confirmations

	// requests counts calls since the last tick, and load is their smoothed rate.
	requests int
	load     float64

	handOver handOver
	move     move
	// sending has the members that a snapshot is wished for or on its way to.
	sending []membership.ReplicaID
}

func (r *Replica) changeRole(role raft.StateType, leader membership.ReplicaID) {
	if role != r.role && (role == raft.StateLeader || r.role == raft.StateLeader) {
		r.resign()
		if r.reign.handOver.underWay() {
			r.yielding = yielding{}
		}
		r.reign = reign{}
		r.election.silentTicks = 0
		if role == raft.StateLeader {
			r.env.Stats.Elections++
			r.election = election{}
		}
	}
	if role == raft.StateCandidate && r.role != role {
		r.giveElectionTime()
	}
	r.role, r.leader = role, leader
	r.election.settled = false
}

// maybeReign makes the leader the owner, once its whole log is applied. That
// includes an entry of its own term, and so all that any owner acknowledged.
func (r *Replica) maybeReign() {
	applied := r.state.Applied
	if applied != r.log.Last() || applied.Term != r.log.Hard.Term || r.reign.handOver.underWay() || !r.holdsLease() {
		return
	}
	// To serve for a moment would fill this node's cache in vain, and send clients to the wrong node.
	r.yieldToPreferred()
	if r.reign.handOver.underWay() {
		return
	}
	start := owner.Applied{Times: r.state.Times, Highest: r.state.Highest, Expiring: r.state.Expiring}
	r.owner = owner.New(&r.env.Owners, r.state.Shard, start)
	r.reign.move = move{unannounced: r.reign.move.unannounced, settledAt: applied.Index + 1}
	if !r.situation().Plan().Settled {
		// The last owner may have stepped aside in the middle of a move.
		r.PlacedAnew()
	}
	r.env.Stats.Reigns++
}

// holdsLease counts no member whose disk has stalled: a majority that rests on one commits nothing.
func (r *Replica) holdsLease() bool {
	return r.env.Peers.Live(r.state.Replica.Node()) && r.state.Group.HasMajority(r.isLive)
}

func (r *Replica) resign() {
	if r.owner != nil {
		r.calls.returned = append(r.calls.returned, r.owner.Resign()...)
		r.owner = nil
	}
}

func (r *Replica) pollReign(changed bool) {
	reign := &r.reign
	if changed {
		reign.quietTicks = 0
	}
	switch {
	case reign.handOver.underWay():
		if r.now() >= reign.handOver.until {
			r.abandonHandOver()
		}
	case r.owner == nil:
		// Flush starts the reign, if the lease is back.
	case changed && !r.holdsLease():
		r.resign()
		r.wake() // Only the library can make a leader step down.
	case r.env.Leaving:
		r.stepAside()
	case r.now() < reign.move.briskUntil:
		r.advanceMove()
	}
}

func (r *Replica) tickReign() {
	reign := &r.reign
	reign.ticks++
	reign.quietTicks++
	if reign.requests > 0 || !r.allInStep() {
		reign.quietTicks = 0
	}
	// Heartbeats are most of an idle node's work, so a quiet shard's clock runs at half speed.
	// So does that of one with slow disks, where answers to heartbeats may be held until a sync.
	due := reign.quietTicks < quorumTicks || reign.quietTicks%2 == 0
	if r.needsSlowDisk() {
		due = reign.ticks%2 == 0
	}
	if due {
		r.tickRaft()
	}

	const smoothing = 0.25
	reign.load += smoothing * (float64(reign.requests)/TickInterval.Seconds() - reign.load)
	reign.requests = 0

	if reign.quietTicks == 0 {
		r.wishForSnapshots()
	}
	if r.owner != nil {
		r.owner.Tick()
		r.advanceMove()
	}
}

func (r *Replica) tickRaft() {
	if r.isSteady() && r.tickSteadyLead() {
		return
	}
	r.library().Tick()
}

// allInStep reports whether every member has the whole log.
func (r *Replica) allInStep() bool {
	inStep, last := true, r.log.Last().Index
	r.eachProgress(func(_ membership.ReplicaID, progress tracker.Progress) {
		inStep = inStep && progress.Match == last
	})
	return inStep
}

// Leads reports whether the replica is its shard's Raft leader.
func (r *Replica) Leads() bool { return r.role == raft.StateLeader }

// Owns reports whether the replica is its shard's owner.
func (r *Replica) Owns() bool { return r.owner != nil }

// Remembered returns the number of clients that the owner holds in memory.
func (r *Replica) Remembered() int { return r.owner.Remembered() }

// Describe returns the shard as its owner sees it.
func (r *Replica) Describe() cluster.OwnedShard {
	situation := r.situation()
	owned := cluster.OwnedShard{
		Shard:    r.state.Shard,
		Term:     r.log.Hard.Term,
		Settled:  situation.Plan().Settled && len(r.reign.move.departed) == 0 && !r.reign.move.unannounced,
		Revision: situation.Target().Revision,
		Load:     r.reign.load,
	}
	for _, m := range r.state.Group.Members {
		if m.Votes() {
			owned.Voters = append(owned.Voters, m.ID.Node())
		} else {
			owned.Learners = append(owned.Learners, m.ID.Node())
		}
	}
	return owned
}
