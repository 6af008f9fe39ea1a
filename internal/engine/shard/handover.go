package shard

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/engine/membership"
)

const (
	// handOverTime bounds how long a shard goes without an owner for the sake of a hand-over.
	// The successor must sync twice, so one with a slow disk gets slowHandOverTime.
	handOverTime, slowHandOverTime = 300 * time.Millisecond, 2 * time.Second
	// handOverPause follows one that failed.
	handOverPause = time.Second
	// A preferred node that fails to take over is asked ever more seldom, down to this.
	maxYieldPause = 30 * time.Second
	// probation is how long the preferred node must be live before it gets its shards back.
	probation = 2 * time.Second
	// returnTime is how long it then takes to get them all.
	returnTime = 2 * time.Second
)

// handOver is what a leader keeps for passing its place on.
type handOver struct {
	// until is set while Raft tries to.
	until time.Duration
	// next is the earliest time for another try.
	next time.Duration
	// unwilling has the members whose last answer to a heartbeat said that they would refuse.
	unwilling []membership.ReplicaID
}

// yielding holds back hand-overs that are only for the sake of preference. It outlasts the term: a successor that
// was too late may still depose its leader, and yet lose. That leader would then be elected, and yield again, for ever.
type yielding struct {
	next, pause time.Duration
}

func (h *handOver) underWay() bool { return h.until != 0 }

func (h *handOver) noteAnswer(from membership.ReplicaID, unwilling bool) {
	h.unwilling = slices.DeleteFunc(h.unwilling, func(id membership.ReplicaID) bool { return id == from })
	if unwilling {
		h.unwilling = append(h.unwilling, from)
	}
}

// stepAside hands the shard to the best member that can take it now.
func (r *Replica) stepAside() {
	for _, m := range r.byPreference() {
		if m.ID != r.state.Replica && r.canTakeOver(m) {
			r.handOverTo(m)
			return
		}
	}
}

// yieldToPreferred hands the shard to the node that should own it, once that is fit for it.
func (r *Replica) yieldToPreferred() {
	preferred, peers := r.heir(), r.env.Peers
	if preferred == r.state.Replica.Node() {
		return
	}
	// Two nodes that see the catalog at different moments may prefer each other.
	h := &r.reign.handOver
	justInherited := r.log.Hard.Term == r.inherited && r.reign.ticks < int(probation/TickInterval)
	if justInherited || r.now() < r.yielding.next {
		return
	}
	// A node that answers or syncs late would take so long that a hand-over cost more than it gained.
	quick := peers.Prompt(preferred) && !peers.Condition(preferred).Slow
	m, ok := r.state.Group.On(preferred, peers.Disk(preferred))
	if ok && quick && r.canTakeOver(m) && !slices.Contains(h.unwilling, m.ID) {
		r.handOverTo(m)
	}
}

// isTurnToYield spreads out the return of a node's shards. All at once they would stall it, as its caches are cold.
func (r *Replica) isTurnToYield() bool {
	const turns = uint32(returnTime / TickInterval)
	return (uint32(r.reign.ticks)+r.mixedShard())%turns == 0
}

// mayTakeOver reports whether this replica would accept a hand-over. Standing
// without a majority in reach would only depose an owner that has one.
func (r *Replica) mayTakeOver() bool {
	return !r.env.Leaving && !r.doubts(r.log.Last()) && r.holdsLease()
}

func (r *Replica) canTakeOver(m membership.Member) bool {
	return m.Role != membership.Outgoing && r.couldOwn(m) && r.caughtUp(m)
}

// handOverTo resigns first, as Raft drops proposals during a transfer. The calls
// in progress are parked, and reach the next owner as retries.
func (r *Replica) handOverTo(to membership.Member) {
	if r.now() < r.reign.handOver.next {
		return
	}
	r.resign()
	r.reign.handOver.until = r.now() + handOverTime
	if r.env.Peers.Condition(to.ID.Node()).Slow {
		r.reign.handOver.until = r.now() + slowHandOverTime
	}
	r.probing = true
	r.library().TransferLeader(uint64(to.ID))
}

func (r *Replica) abandonHandOver() {
	// A transfer to the leader itself ends the one in progress.
	r.library().TransferLeader(uint64(r.state.Replica))
	h := &r.reign.handOver
	h.until, h.next = 0, r.now()+handOverPause
	r.yielding.pause = min(2*r.yielding.pause+handOverPause, maxYieldPause)
	r.yielding.next = h.next + r.yielding.pause
}
