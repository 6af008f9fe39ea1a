package shard

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/consensus"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

const (
	// briskTime is how long after each step of a move the owner looks for the
	// next at every poll, and not only at every tick.
	briskTime = time.Second
	// maxLag is how many entries a member may lack and still count as caught up.
	maxLag = 32
	// A member on a slower disk lacks more than that of a busy shard, however well it keeps up.
	// So for a move it is enough to have what was committed lagTicks ago, which is the longest sync that counts as sound.
	lagTicks = 3
	// maxDeparted bounds the replicas waiting to be told. Others ask again.
	maxDeparted = 8
	// statementTime is how long a new replica may take to leave its statement about an absent voter with the keepers.
	statementTime = 6 * timeout.Heartbeat
)

// move is an owner's part in changing its shard's members.
type move struct {
	roster
	raft      *consensus.Raft
	ownership *ownership
	transfer  *transfer
	tally     *tally

	// proposed is set while a change is in the log and not applied.
	proposed   bool
	briskUntil time.Duration
	// commits has the commit index at the last few ticks, oldest first. It is 0 for those before this term.
	commits [lagTicks]uint64
	// learntAt has when each learner was first found to have caught up, since the last change.
	learntAt map[membership.ReplicaID]time.Duration

	// unannounced is set from when a change is applied until entry settledAt is.
	// Before that, a restart may make the others forget that it committed.
	unannounced bool
	// departed replicas are told to delete themselves once entry settledAt is
	// applied. That entry carried the news that they are out to a majority.
	// Until then the rest might still need their votes.
	departed  []membership.ReplicaID
	settledAt uint64
}

func (m *move) hurry() { m.briskUntil = m.now() + briskTime }

func (m *move) isBrisk() bool { return m.now() < m.briskUntil }

func (m *move) endTerm() {
	*m = move{roster: m.roster, raft: m.raft, ownership: m.ownership, transfer: m.transfer, tally: m.tally}
}

// resume is for a new owner. The last may have stepped aside in the middle of a move.
func (m *move) resume() {
	m.proposed, m.briskUntil, m.departed, m.settledAt = false, 0, nil, m.state.Applied.Index+1
	if !m.plan().Settled {
		m.hurry()
	}
}

// settled reports whether the shard is where it should be, and its members know.
func (m *move) settled() bool { return m.plan().Settled && len(m.departed) == 0 && !m.unannounced }

func (m *move) plan() membership.Step {
	peers := m.env.Peers
	situation := membership.Situation{
		Group:     &m.state.Group,
		Owner:     m.state.Replica,
		Placement: m.env.Map.Placements[m.state.Shard],
		Disk: func(node cluster.NodeID) cluster.DiskID {
			if !peers.Live(node) {
				return 0
			}
			return peers.Disk(node)
		},
		CaughtUp: func(member membership.Member) bool { return m.holds(m.raft, member, m.recentCommit()) },
		Zone: func(id cluster.NodeID) string {
			node, _ := m.env.Map.Node(id)
			return node.Zone
		},
		GoneNodes: func() (gone []cluster.NodeID) {
			for _, n := range m.env.Map.Nodes {
				if n.Gone {
					gone = append(gone, n.ID)
				}
			}
			return gone
		},
		AvoidsGoneNodes: m.env.Map.Formats.Uses(cluster.Format10),
		HasLoggedGroup:  m.hasLoggedGroup,
		Unstated:        m.unstated(),
	}
	return situation.Plan()
}

// hasLoggedGroup goes by settledAt, which is past the last change.
func (m *move) hasLoggedGroup(member membership.Member) bool {
	logged := member.ID == m.state.Replica
	m.raft.EachProgress(func(id membership.ReplicaID, progress tracker.Progress) {
		logged = logged || id == member.ID && m.settledAt != 0 && progress.Match >= m.settledAt-1
	})
	return logged
}

func (m *move) tick() {
	copy(m.commits[:], m.commits[1:])
	m.commits[lagTicks-1] = m.raft.Log().Hard.Commit
}

// timeLearners starts a learner's time once it answers, since one that is still in doubt states nothing. It starts anew if the node has been away.
func (m *move) timeLearners() {
	for _, member := range m.state.Group.Members {
		at, timed := m.learntAt[member.ID]
		switch {
		case timed && !m.env.Peers.LiveFor(member.ID.Node(), m.now()-at):
			delete(m.learntAt, member.ID)
		case !timed && !member.Votes() && m.tally.vouchesFor(member, 0) && m.holds(m.raft, member, m.recentCommit()):
			if m.learntAt == nil {
				m.learntAt = map[membership.ReplicaID]time.Duration{}
			}
			m.learntAt[member.ID] = m.now()
			m.hurry()
		}
	}
}

// unstated is that of membership.Situation. A node counts as live for a while after its end, so it must also have shown that it ran for that time.
func (m *move) unstated() (learners []membership.ReplicaID) {
	for _, member := range m.state.Group.Members {
		at, timed := m.learntAt[member.ID]
		if !member.Votes() && len(m.env.Map.Keepers.List) > 0 && !(timed && m.env.Peers.AckedSince(member.ID.Node(), at+statementTime)) {
			learners = append(learners, member.ID)
		}
	}
	return learners
}

// recentCommit returns the oldest commit index that is remembered.
func (m *move) recentCommit() uint64 {
	return cmp.Or(cmp.Or(m.commits[:]...), m.raft.Log().Hard.Commit)
}

// caughtUp reports whether a member is live and has nearly all that its leader has committed.
func (r roster) caughtUp(leader *consensus.Raft, m membership.Member) bool {
	return r.holds(leader, m, leader.Log().Hard.Commit)
}

// holds reports whether a member is live and has the log nearly up to an index.
func (r roster) holds(leader *consensus.Raft, m membership.Member, index uint64) bool {
	caughtUp := m.ID == r.state.Replica
	leader.EachProgress(func(id membership.ReplicaID, progress tracker.Progress) {
		if id == m.ID && progress.State == tracker.StateReplicate && progress.Match+maxLag >= index {
			caughtUp = true
		}
	})
	return caughtUp && r.isLive(m)
}

// advance takes the owner's next step toward the shard's placement.
func (m *move) advance(ticksLed int) {
	m.tellDeparted()
	if m.proposed {
		return
	}
	m.timeLearners()
	switch step := m.plan(); {
	case step.Change != nil && !m.raft.MayChangeMembers():
		m.hurry()
	case step.Change != nil:
		m.proposed = m.raft.ProposeMembers(step.Change) == nil
	case step.StepAside:
		m.transfer.stepAside()
	case m.isBrisk() || m.transfer.isTimeToYield(ticksLed):
		m.transfer.yieldToPreferred(ticksLed)
	}
}

// applied follows up on a change that the leader has just applied.
func (m *move) applied(before *membership.Group) {
	m.hurry()
	clear(m.learntAt)
	m.proposed, m.unannounced, m.settledAt = false, true, m.raft.Last().Index+1
	for _, member := range before.Members {
		m.noteIfDeparted(member.ID)
	}
}

// noteIfDeparted makes the owner tell a replica that it was removed, if it was.
func (m *move) noteIfDeparted(id membership.ReplicaID) {
	if id.Generation() < m.state.Replica.Generation() && !m.plan().Settled {
		return // Until this generation has all its replicas, that one may be needed again.
	}
	if m.ownership.owns() && m.state.Group.Removed(id) && len(m.departed) < maxDeparted && !slices.Contains(m.departed, id) {
		m.departed = append(m.departed, id)
		m.hurry()
	}
}

func (m *move) tellDeparted() {
	switch {
	case len(m.departed) == 0 && !m.unannounced:
	case m.raft.Last().Index < m.settledAt:
		m.ownership.logTime()
	case m.state.Applied.Index >= m.settledAt:
		for _, id := range m.departed {
			if id.Node() != m.state.Replica.Node() {
				m.tell(id.Node(), wire.Message{Kind: wire.Removed, ID: uint64(id), Body: m.state.Past().append(nil)})
			}
		}
		m.departed, m.unannounced = nil, false
	}
}
