package shard

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/consensus"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// transfer is a leader's part in leadership transfers.
type transfer struct {
	roster
	raft      *consensus.Raft
	ownership *ownership
	repair    *repair

	// until is set while Raft tries one.
	until time.Duration
	// next is the earliest time for another try.
	next time.Duration
	// unwilling has the members whose last answer to a heartbeat said that they would refuse.
	unwilling []membership.ReplicaID

	// The rest outlasts the term.

	// inherited is the last term that a transfer to this replica began.
	inherited uint64
	// yieldAt and yieldPause hold back transfers that are only for the sake of preference. A successor that was
	// too late may still depose its leader, and yet lose. That leader would then be elected, and yield again, for ever.
	yieldAt, yieldPause time.Duration
	// abdicateAt is the earliest time to do that again.
	abdicateAt time.Duration
}

func (t *transfer) underWay() bool { return t.until != 0 }

func (t *transfer) inherit(term uint64) { t.inherited = term }

func (t *transfer) endTerm() {
	if t.underWay() {
		t.yieldAt, t.yieldPause = 0, 0
	}
	t.until, t.next, t.unwilling = 0, 0, nil
}

func (t *transfer) noteAnswer(from membership.ReplicaID, unwilling bool) {
	t.unwilling = slices.DeleteFunc(t.unwilling, func(id membership.ReplicaID) bool { return id == from })
	if unwilling {
		t.unwilling = append(t.unwilling, from)
	}
}

// stepAside passes the shard to the best member that can take it now.
func (t *transfer) stepAside() {
	for _, m := range t.byPreference() {
		if m.ID != t.state.Replica && t.canTakeOver(m) {
			t.begin(m)
			return
		}
	}
}

// yieldToPreferred passes the shard to the node that should own it, once that is fit for it.
func (t *transfer) yieldToPreferred(ticksLed int) {
	preferred, peers := t.heir(), t.env.Peers
	if preferred == t.state.Replica.Node() {
		return
	}
	// Two nodes that see the catalog at different moments may prefer each other.
	justInherited := t.raft.Term() == t.inherited && ticksLed < int(timeout.Probation/timeout.Tick)
	if justInherited || t.now() < t.yieldAt {
		return
	}
	// The next owner would send its own copy, from the start.
	if len(t.repair.begun) > 0 && !t.isSlow(t.state.Replica.Node()) {
		return
	}
	// A node that answers or syncs late would take so long that a transfer cost more than it gained.
	quick := peers.Delay(preferred) < timeout.Election || t.isSlow(t.state.Replica.Node()) && !t.isSlow(preferred)
	m, ok := t.state.Group.On(preferred, peers.Disk(preferred))
	if ok && quick && t.canTakeOver(m) && !slices.Contains(t.unwilling, m.ID) {
		t.begin(m)
	}
}

// mayAbdicate reports whether the leader has bad links, and others can elect a better one without it.
func (t *transfer) mayAbdicate() bool {
	badLinks := t.env.Peers.Remote() || t.isStranded(t.state.Replica.Node())
	return badLinks && t.now() >= t.abdicateAt && !t.isSlow(t.heir()) && !t.needs(t.state.Replica)
}

// abdicate leaves the shard as a crash would. A transfer would take several round trips of the bad links, to a
// successor that they may not even feed. If the others fail, this replica is elected again, and then tries that.
func (t *transfer) abdicate() {
	t.abdicateAt = t.now() + timeout.Memory
	for _, m := range t.state.Group.Members {
		if m.ID != t.state.Replica {
			t.tell(m.ID.Node(), wire.Message{Kind: wire.LeadsNot, ID: uint64(m.ID), Term: t.raft.Term()})
		}
	}
	t.ownership.resign()
	t.raft.StepDown()
}

// isTimeToYield spreads out the return of a node's shards. All at once they would stall it, as its caches are cold:
// each shard's are warm before many more arrive. A shard that misses its turn waits for the next, so none come in a rush.
func (t *transfer) isTimeToYield(ticksLed int) bool {
	hasTurn := func(every time.Duration) bool {
		return (uint32(ticksLed)+t.mixedShard())%uint32(every/timeout.Tick) == 0
	}
	const quick = timeout.Probation / 2
	if t.isSlow(t.state.Replica.Node()) {
		return true
	} else if !hasTurn(quick) {
		return false
	}
	// The survivors of a failover share its shards out quickly. Nor is there a reason to wait with a shard that nobody has used.
	home := t.target().Nodes
	return t.ownership.load == 0 || len(home) == 0 || t.heir() != home[0] || t.wouldRelieve(home[0]) || hasTurn(timeout.Return(t.env.Map.Shards))
}

// wouldRelieve reports whether calls queue here while a node has time to spare. They then wait longer than cold caches would make them.
// The rush ends by itself, once that node's rounds take as long as ours.
func (t *transfer) wouldRelieve(node cluster.NodeID) bool {
	peers := t.env.Peers
	return t.env.Owners.Overloaded && peers.Pace(node).Round < peers.Pace(t.state.Replica.Node()).Round
}

func (t *transfer) canTakeOver(m membership.Member) bool {
	return m.Role != membership.Outgoing && t.couldOwn(m) && t.caughtUp(t.raft, m)
}

// begin resigns first, as Raft drops proposals during a transfer. The calls
// in progress are parked, and reach the next owner as retries.
func (t *transfer) begin(to membership.Member) {
	if t.now() < t.next {
		return
	}
	t.ownership.resign()
	// We may have to sync before the successor is told.
	takes := t.env.Peers.Delay(t.state.Replica.Node()) + t.env.Peers.Delay(to.ID.Node())
	t.until = t.now() + timeout.Scaled(timeout.Election, takes)
	t.raft.TransferLeadership(to.ID)
}

// poll gives up a transfer that has taken too long.
func (t *transfer) poll() {
	if t.now() < t.until {
		return
	}
	t.raft.AbortTransfer()
	t.until, t.next = 0, t.now()+timeout.Contact
	t.yieldPause = min(2*t.yieldPause+timeout.Contact, timeout.Stuck)
	t.yieldAt = t.next + t.yieldPause
}
