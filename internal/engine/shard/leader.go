package shard

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/tracker"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/consensus"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// leader is the leader state: the parts that work while the replica leads, and their clock.
type leader struct {
	roster
	raft *consensus.Raft

	ownership ownership
	transfer  transfer
	move      move
	repair    repair
	tally     tally

	ticks int
	// quietTicks have passed with no request, no entry, no lagging member and no change of leases.
	quietTicks int
	lastAtTick uint64
	// lapsedTicks have passed without a lease.
	lapsedTicks int
}

func (l *leader) init(roster roster, raft *consensus.Raft) {
	l.roster, l.raft = roster, raft
	l.ownership = ownership{roster: roster, raft: raft}
	l.transfer = transfer{roster: roster, raft: raft, ownership: &l.ownership, repair: &l.repair}
	l.move = move{roster: roster, raft: raft, ownership: &l.ownership, transfer: &l.transfer, tally: &l.tally}
	l.repair = repair{roster: roster, raft: raft, move: &l.move}
	l.tally = tally{roster: roster, raft: raft}
}

// reset is for when the replica begins or ceases to lead.
func (l *leader) reset() {
	l.ownership.endTerm()
	l.transfer.endTerm()
	l.move.endTerm()
	l.repair.endTerm()
	l.tally.endTerm()
	l.ticks, l.quietTicks, l.lapsedTicks = 0, 0, 0
}

// maybeOwn makes the leader the owner, if it can be and no other replica should.
func (l *leader) maybeOwn() {
	if l.ownership.suspended {
		if l.holdsLease() {
			l.ownership.resume()
		}
		return
	}
	if l.transfer.underWay() || !l.ownership.mayBegin() {
		return
	}
	// To serve for a moment would fill this node's cache in vain, and send clients to the wrong node.
	// But among the survivors of a failover it is the lesser evil: a second election would double the wait.
	if home := l.target().Nodes; len(home) > 0 && l.heir() == home[0] {
		l.transfer.yieldToPreferred(l.ticks)
	}
	if l.transfer.underWay() {
		return
	}
	l.ownership.begin()
	l.move.resume()
	l.tellTerms()
}

func (l *leader) hasTimers() bool {
	return l.transfer.underWay() || l.env.Leaving || l.move.isBrisk() || l.ownership.hasReaders()
}

func (l *leader) poll(changed bool) {
	if changed {
		l.quietTicks = 0
		l.ownership.feedFollowers()
	}
	switch {
	case l.transfer.underWay():
		l.transfer.poll()
	case !l.ownership.owns():
		// Flush makes it the owner, if the lease is back.
	case changed && !l.holdsLease():
		l.ownership.suspend()
	case l.env.Leaving:
		l.transfer.stepAside()
	case changed && l.transfer.mayAbdicate():
		l.transfer.abdicate()
	case l.move.isBrisk():
		l.move.advance(l.ticks)
	}
	if l.ownership.hasReaders() {
		l.ownership.owner.Poll()
	}
}

func (l *leader) tick() {
	if !l.ownership.owns() && !l.holdsLease() {
		l.tickWithoutLease()
		return
	}
	l.tally.tick()
	l.lapsedTicks = 0
	l.ticks++
	l.quietTicks++
	// Followers hear of the last entry's commit only by a heartbeat, so a new entry ends the quiet too.
	if last := l.raft.Last().Index; l.ownership.requests > 0 || last != l.lastAtTick || !l.allInStep() {
		l.quietTicks, l.lastAtTick = 0, last
	}
	// Heartbeats are most of an idle node's work, so a quiet shard's clock runs at half speed.
	// So does that of one whose majority is slow to answer them, or whose links have better things to carry.
	due := l.quietTicks < consensus.QuorumTicks || l.quietTicks%2 == 0
	if l.majorityDelay() > timeout.Tick || l.env.Peers.LinksLate() {
		due = l.ticks%2 == 0
	}
	if due {
		l.raft.Tick(l.now())
	}
	if l.quietTicks == 0 {
		l.repair.wishForSnapshots(l.ticks)
	}
	l.ownership.tick()
	if l.ownership.owns() {
		l.move.advance(l.ticks)
		l.repeatTerms()
	}
	l.move.tick()
}

// tickWithoutLease leaves Raft alone, as the lease is likely to come back. But the
// members may have moved on long ago, and only a follower asks whether it still is one.
func (l *leader) tickWithoutLease() {
	l.lapsedTicks++
	if l.lapsedTicks >= int(timeout.Longest/timeout.Tick) {
		l.raft.StepDown()
	}
}

// allInStep reports whether every member has the whole log.
func (l *leader) allInStep() bool {
	inStep, last := true, l.raft.Last().Index
	l.raft.EachProgress(func(_ membership.ReplicaID, progress tracker.Progress) {
		inStep = inStep && progress.Match == last
	})
	return inStep
}

// regrouped follows up on a change of members that the leader has just applied.
func (l *leader) regrouped(before *membership.Group) {
	l.move.applied(before)
	l.ownership.countVoters()
	for _, m := range l.state.Group.Members {
		if _, known := before.Member(m.ID); !known {
			l.repair.wishForSnapshot(m)
		}
	}
}

// completeHeartbeat adds to a heartbeat what is not Raft's.
func (l *leader) completeHeartbeat(m *wire.RaftMessage) {
	m.Context = binary.LittleEndian.AppendUint64(l.env.number[:0], l.ownership.confirmations.asked)
	m.LeaderCommit = l.raft.Log().Hard.Commit
	// A member gets a vote, or a commit index, only after it has acknowledged something.
	if member, _ := l.state.Group.Member(membership.ReplicaID(m.To)); member.Votes() || m.Commit > 0 {
		m.HeldBy = member.Disk
	}
}

// takeHeartbeatAnswer takes from an answer what is not for Raft, and reports whether that has confirmed any reads.
func (l *leader) takeHeartbeatAnswer(m *wire.RaftMessage) (confirmed bool) {
	from := membership.ReplicaID(m.From)
	_, member := l.state.Group.Member(from)
	if member && l.raft.Leads() && m.Term == l.raft.Term() && len(m.Context) == numberSize {
		l.transfer.noteAnswer(from, m.Unwilling)
		l.tally.noteAnswer(from)
		confirmed = l.ownership.confirm(from, binary.LittleEndian.Uint64(m.Context))
	}
	// The library would take the number for one of its own.
	m.Context = nil
	return confirmed
}

func (l *leader) takeAcknowledgement(m *wire.RaftMessage) {
	if l.raft.Leads() && m.Term == l.raft.Term() {
		l.tally.noteAnswer(membership.ReplicaID(m.From))
	}
}

func (l *leader) describe(counts func(membership.Member) bool) cluster.OwnedShard {
	owned := cluster.OwnedShard{
		Shard:    l.state.Shard,
		Term:     l.raft.Term(),
		Settled:  l.move.settled(),
		Revision: l.target().Revision,
		Load:     l.ownership.load,

		Generation: l.state.Replica.Generation(),
		Fence:      l.state.Times.Fence,
	}
	if l.ownership.owner != nil {
		owned.FollowUps, owned.Closed = l.ownership.owner.FollowUps(), !l.ownership.owner.Serves()
	}
	for _, m := range l.state.Group.Members {
		if m.Votes() {
			owned.Voters, owned.Disks = append(owned.Voters, m.ID.Node()), append(owned.Disks, m.Disk)
			if !counts(m) {
				owned.Behind = append(owned.Behind, m.Disk)
			}
		} else {
			owned.Learners = append(owned.Learners, m.ID.Node())
		}
	}
	return owned
}
