package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// The differential test shows that the fast path does nothing that the library would not.
// These show when it is taken, kept and left, which the library has no opinion on.

// calmRig returns three voters on the fast path, the leader first.
func calmRig(t *testing.T) (r *rig, leader, first, second *member) {
	r = newRig(t, 3)
	leader, first, second = r.members[0], r.members[1], r.members[2]
	leader.campaign()
	r.settle(r.voters()...)
	r.pass(2*HeartbeatTicks, r.voters()...)
	for _, m := range r.voters() {
		require.True(t, m.raft.OnFastPath())
	}
	return r, leader, first, second
}

func (m *member) write(count, size int, among ...*member) {
	for range count {
		require.NoError(m.t, m.propose(size))
		m.settle(among...)
	}
}

func (m *member) lag() uint64 { return uint64(len(m.chosen) - m.applied) }

func TestCalmShardNeverFallsBack(t *testing.T) {
	for _, voters := range []int{1, 2, 3, 5} {
		r := newRig(t, voters)
		leader := r.members[0]
		leader.campaign()
		r.settle(r.voters()...)
		for range 30 {
			r.pass(1, r.voters()...)
			leader.write(2, 100, r.voters()...)
			require.NoError(t, leader.propose(100)) // This one is under way at the tick.
			require.False(t, leader.wantsFetch)
			require.Empty(t, leader.env.unsynced, "a leader on the fast path promises nothing")
		}
		for _, m := range r.voters() {
			require.True(t, m.raft.OnFastPath())
			require.Zero(t, m.env.Fallbacks)
		}
	}
}

// A loser's request for a vote has the term of the winner, and names a last entry as an append does.
func TestLateRequestForAVoteIsNoAppend(t *testing.T) {
	r, _, first, second := calmRig(t)
	last := first.raft.Last()
	r.deliver(wire.RaftMessage{Type: pb.MsgVote, From: uint64(second.id), To: uint64(first.id), Term: last.Term, Index: last.Index, LogTerm: last.Term})
	require.False(t, first.raft.OnFastPath())
}

// This is figure 8 of the Raft paper: a majority holds an entry of an earlier term, and yet it may be overwritten.
func TestNewLeaderDoesNotCountEntriesOfEarlierTerms(t *testing.T) {
	r, old, next, behind := calmRig(t)
	r.limits.Set(limit.MessageBytes, 1)
	old.away = true
	for range 2 {
		require.NoError(t, old.propose(10))
	}
	r.settle(next)
	for _, m := range slices.Clone(r.sent) {
		if m.To == uint64(next.id) && m.Type == pb.MsgApp && m.Index == next.raft.Last().Index {
			r.deliver(m)
		}
	}
	earlier := next.raft.Last()
	next.campaign(behind)
	for step := 0; len(r.chosen) < int(earlier.Index); step++ {
		require.Less(t, step, 100)
		next.sync(len(next.unsynced))
		behind.sync(len(behind.unsynced))
		m := r.flying[0]
		r.flying = r.flying[1:]
		if m.To != uint64(old.id) {
			r.deliver(m)
		}
		next.advance()
		next.tryFastPath() // Its model would not commit what it does.
	}
}

func TestAppendMustNameTheLastEntrysTerm(t *testing.T) {
	r, old, next, other := calmRig(t)
	next.campaign(other)
	r.settle(next, other)
	next.raft.Heartbeat(old.id)
	r.deliver(r.flying[0]) // The old leader adds an entry as it falls back, and then steps down.
	old.tryFastPath()
	require.True(t, old.raft.OnFastPath())

	last := next.raft.Last()
	require.Equal(t, old.raft.Last().Index, last.Index)
	r.deliver(wire.RaftMessage{Type: pb.MsgApp, From: uint64(next.id), To: uint64(old.id), Term: last.Term, Index: last.Index, LogTerm: last.Term})
	require.False(t, old.raft.OnFastPath())
}

func TestAppendCommitsNoFurtherThanItReaches(t *testing.T) {
	r, leader, first, _ := calmRig(t)
	r.limits.Set(limit.MessageBytes, 1)
	first.full = true
	leader.write(3, 10, r.voters()...)
	first.full = false
	leader.wantsFetch = true
	leader.fetch()
	r.deliver(r.flying[0])
	first.advance()
	r.settle(first) // It would wait for its disk to hold entries that it does not have.
	require.EqualValues(t, 2, first.lag())
}

func TestOldHeartbeatTakesBackNoCommit(t *testing.T) {
	r, leader, first, second := calmRig(t)
	old := r.sent[slices.IndexFunc(r.sent, func(m wire.RaftMessage) bool { return m.Type == pb.MsgHeartbeat && m.To == uint64(first.id) })]
	sent := len(r.sent)
	leader.write(2, 1, leader, second)
	for _, m := range slices.Clone(r.sent[sent:]) {
		if m.To == uint64(first.id) {
			r.deliver(m)
		}
	}
	r.deliver(old)
	first.sync(len(first.unsynced))
	require.EqualValues(t, 1, first.lag())
}

func TestLeaderOfFiveCommitsAheadOfItsDisk(t *testing.T) {
	r := newRig(t, 5)
	leader, followers := r.members[0], r.voters()[1:]
	leader.campaign()
	r.settle(r.voters()...)
	r.pass(2*HeartbeatTicks, r.voters()...)
	deliverAll := func() {
		for ; len(r.flying) > 0; r.flying = r.flying[1:] {
			r.deliver(r.flying[0])
		}
	}
	require.NoError(t, leader.propose(1))
	deliverAll()
	for i, follower := range followers[:3] {
		require.Len(t, leader.raft.log.Unapplied(), 1, "%d followers are no majority", i)
		follower.sync(len(follower.unsynced))
		deliverAll()
	}
	require.Empty(t, leader.raft.log.Unapplied())
	require.Less(t, leader.raft.Readable(), leader.raft.log.Applied(), "the last follower must not be sent it from the disk yet")

	leader.fallBack()
	require.True(t, leader.raft.fallback.holding, "the library would take the entry to be on disk")
}

func TestLeaderIsAdvancedOnlyForACommit(t *testing.T) {
	r, leader, _, _ := calmRig(t)
	leader.write(1, 1, r.voters()...)
	ack := r.sent[len(r.sent)-1]
	require.False(t, leader.raft.Step(&ack))
}

func TestSyncThatNobodyWaitsForCostsNothing(t *testing.T) {
	r, leader, first, _ := calmRig(t)
	require.NoError(t, leader.propose(1))
	r.deliver(r.flying[0])
	first.sync(len(first.unsynced))
	r.deliver(r.flying[len(r.flying)-1])
	leader.advance()
	synced := leader.durable.end
	require.Zero(t, leader.env.Due(synced), "the leader waits for its own disk")
	leader.env.Synced(synced, nil, nil)
	require.Equal(t, 1, leader.env.Due(leader.disk.End()))
	leader.sync(len(leader.unsynced))
	require.Zero(t, leader.env.Due(leader.disk.End()+1))

	r.settle(r.voters()...)
	require.NoError(t, leader.propose(1))
	r.deliver(r.flying[0])
	require.Zero(t, first.env.Due(first.durable.end), "the follower's acknowledgement waits for its disk")
}

func TestFollowerWithoutRoomIsFedLater(t *testing.T) {
	r, leader, first, _ := calmRig(t)
	first.full = true
	for range 5 {
		leader.write(10, 1, r.voters()...)
		r.pass(1, r.voters()...)
	}
	require.EqualValues(t, 50, first.lag())
	first.full = false
	r.pass(2*HeartbeatTicks+1, r.voters()...)
	require.Zero(t, first.lag())
	require.Zero(t, leader.env.Fallbacks+first.env.Fallbacks)
}

func TestALaggingFollowersMessagesFitItsLinkAndTheLimit(t *testing.T) {
	const size, entries = 10 << 10, 60
	for name, portion := range map[string]int{"a thin link": 2*size + size/2, "a wide link": 1 << 30} {
		t.Run(name, func(t *testing.T) {
			r, leader, first, _ := calmRig(t)
			leader.model, leader.portionsAsked = nil, 0 // The model knows no portions.
			first.full, first.portion = true, portion
			for range entries {
				require.NoError(t, leader.raft.Propose(make([]byte, size)))
			}
			require.Zero(t, leader.portionsAsked, "a follower that keeps up costs no question")

			first.full, r.flying = false, nil
			require.NoError(t, leader.raft.Propose(nil))
			most := 0
			for _, m := range r.flying {
				if m.To == uint64(first.id) {
					most = max(most, len(m.Entries))
				}
			}
			require.InDelta(t, min(portion, r.limits.Of(limit.MessageBytes))/size, most, 1, "a message ends with the entry that fills it")
		})
	}
}

func TestSilentFollowerIsSentOnlySoMuch(t *testing.T) {
	r, leader, first, _ := calmRig(t)
	leader.model = nil // It would take long over so many entries.
	for range r.maxAhead() + 10 {
		require.NoError(t, leader.raft.Propose(nil))
	}
	sent := 0
	for _, m := range r.flying {
		if m.To == uint64(first.id) {
			sent += len(m.Entries)
		}
	}
	require.EqualValues(t, r.maxAhead(), sent)
}

func TestLeaderFallsBackForAnUnansweredHeartbeat(t *testing.T) {
	r, leader, _, second := calmRig(t)
	r.pass(HeartbeatTicks+1, leader, second)
	require.NotZero(t, leader.env.Fallbacks)
}

func TestSlowFollowerIsExcusedForAWhile(t *testing.T) {
	r, leader, first, second := calmRig(t)
	first.slow = true
	for range 2 {
		for range excuseTime/tick - 2 {
			leader.tick()
			leader.write(1, 1, leader, second)
		}
		require.Zero(t, leader.env.Fallbacks)
		// What seemed lost was only late.
		for _, m := range r.sent {
			if m.To == uint64(first.id) && m.Type == pb.MsgApp && m.Index == first.raft.Last().Index {
				r.deliver(m)
			}
		}
		r.settle(r.voters()...)
		leader.tick()
		r.settle(r.voters()...)
	}
	for range excuseTime/tick + 3 {
		leader.write(1, 1, leader, second)
		r.pass(1, leader)
	}
	require.NotZero(t, leader.env.Fallbacks)
}

func TestFollowerThatAnswersNoHeartbeatIsNotExcusedForEver(t *testing.T) {
	r, leader, first, second := calmRig(t)
	first.slow = true
	for range excuseTime/tick + 2*HeartbeatTicks {
		leader.tick()
		r.settle(leader, second)
	}
	require.NotZero(t, leader.env.Fallbacks)
}

func TestFollowerThatIsAwayIsLeftOut(t *testing.T) {
	r, leader, first, second := calmRig(t)
	first.away = true
	r.pass(4*HeartbeatTicks, leader, second)
	require.True(t, leader.raft.OnFastPath())

	answer := wire.RaftMessage{Type: pb.MsgHeartbeatResp, From: uint64(first.id), To: uint64(leader.id), Term: leader.raft.Term()}
	r.deliver(answer)
	require.True(t, leader.raft.OnFastPath(), "its disk may have stalled")
	first.away = false
	r.deliver(answer)
	require.False(t, leader.raft.OnFastPath())
	r.flying = nil
	r.pass(2*HeartbeatTicks, leader, second)
	require.False(t, leader.raft.OnFastPath(), "the library has yet to find where the follower's log ends")
}

func TestLearnerThatAwaitsASnapshotIsLeftOut(t *testing.T) {
	r, leader, first, lost := calmRig(t)
	learner := r.members[3]
	lost.away = true
	leader.toggleLearner()
	r.pass(4*HeartbeatTicks, leader, first)
	require.False(t, leader.raft.OnFastPath(), "only the library can find out what it has")

	learner.full = true
	r.pass(2*HeartbeatTicks, leader, first)
	fallbacks := leader.env.Fallbacks
	leader.write(3, 1, leader, first)
	r.pass(4*HeartbeatTicks, leader, first)
	require.True(t, leader.raft.OnFastPath())
	require.Equal(t, fallbacks, leader.env.Fallbacks)
	require.Empty(t, leader.raft.log.Unapplied(), "two voters of three are a majority")

	learner.full = false
	leader.raft.SnapshotInstalled(learner.id, base.Index)
	r.pass(4*HeartbeatTicks, leader, first, learner)
	require.Zero(t, learner.lag())
	learner.full = true
	r.pass(2, leader, first, learner)
	require.False(t, leader.raft.OnFastPath(), "it takes entries by now")
}

// A restored shard begins with one voter. The rig fails a replica that applies what no majority has synced.
func TestLoneVoterCommitsNothingUnsyncedWhenASnapshotIsInstalled(t *testing.T) {
	r := newRig(t, 1)
	leader, learner := r.members[0], r.members[1]
	leader.campaign()
	r.settle(leader)
	learner.full = true
	leader.toggleLearner()
	r.pass(4*HeartbeatTicks, leader)

	require.True(t, leader.raft.OnFastPath())
	require.NoError(t, leader.propose(1))
	leader.raft.SnapshotInstalled(learner.id, base.Index)
	leader.advance()
	require.NotEmpty(t, leader.raft.log.Unapplied())

	learner.full = false
	r.pass(4*HeartbeatTicks, leader, learner)
	require.Empty(t, leader.raft.log.Unapplied())
	require.Zero(t, learner.lag())
}

func TestLeaderWithoutALeaseKeepsTheLibrary(t *testing.T) {
	for _, away := range [][]int{{0}, {1, 2}} {
		r, leader, _, _ := calmRig(t)
		for _, i := range away {
			r.members[i].away = true
		}
		leader.fallBack()
		r.pass(2, r.voters()...)
		require.False(t, leader.raft.OnFastPath())
	}
}

func TestLeaderThatStepsDownFollowsNobody(t *testing.T) {
	_, leader, _, _ := calmRig(t)
	leader.raft.StepDown()
	leader.advance()
	require.Zero(t, leader.raft.library.BasicStatus().Lead)
}

// A leader is cut off and logs entries that another then overwrites. It leads again, with a shorter log than it fell back with.
func TestMembersMayChangeAfterALogWasCutShort(t *testing.T) {
	r, leader, first, second := calmRig(t)
	leader.write(20, 1, leader)
	leader.fallBack()
	first.campaign(second)
	r.settle(first, second)
	first.raft.Heartbeat(leader.id)
	r.settle(r.voters()...)
	leader.campaign(second)
	r.settle(leader, second)
	require.True(t, leader.raft.Leads())
	require.True(t, leader.raft.MayChangeMembers())
}

func TestPreVotesWaitForNoDisk(t *testing.T) {
	r, leader, first, second := calmRig(t)
	require.NoError(t, leader.propose(1))
	for _, m := range slices.Clone(r.flying) {
		r.deliver(m)
	}
	first.campaign(second)
	r.flying = slices.DeleteFunc(r.flying, func(m wire.RaftMessage) bool { return m.Type != pb.MsgPreVote || m.To != uint64(second.id) })
	r.deliver(r.flying[0])
	require.Len(t, r.flying, 2)
	r.deliver(r.flying[1])
	require.Equal(t, leader.raft.Term()+1, first.raft.Term())
}

func TestMessagesHeldForTheDiskAreBoundedAndKept(t *testing.T) {
	r, leader, first, _ := calmRig(t)
	require.NoError(t, leader.propose(1))
	r.deliver(r.flying[0])
	first.fallBack()
	r.flying = nil
	maxHeld := r.limits.Of(limit.HeldMessages)
	for range maxHeld + 10 {
		r.deliver(wire.RaftMessage{Type: pb.MsgHeartbeat, From: uint64(leader.id), To: uint64(first.id), Term: leader.raft.Term()})
		first.tryFastPath()
	}
	require.Empty(t, r.flying)
	first.sync(len(first.unsynced))
	require.Len(t, r.flying, 1+maxHeld, "the acknowledgement, and the answers to the heartbeats")
}

// The sync may end, and the acknowledgement be answered, before the replica is next advanced.
func TestMessageAfterTheSyncIsNotLostBehindThoseHeld(t *testing.T) {
	r, leader, first, _ := calmRig(t)
	require.NoError(t, leader.propose(1))
	r.deliver(r.flying[0])
	first.fallBack()
	message := wire.RaftMessage{Type: pb.MsgHeartbeat, From: uint64(leader.id), To: uint64(first.id), Term: leader.raft.Term()}
	for range r.limits.Of(limit.HeldMessages) {
		r.deliver(message)
	}
	first.durable, first.unsynced = first.unsynced[len(first.unsynced)-1], nil
	first.env.Synced(first.durable.end, func(_ uint32, ack *wire.RaftMessage) { first.acknowledge(ack) }, func(uint32) {})

	message.Type = pb.MsgTimeoutNow
	r.deliver(message)
	require.Equal(t, leader.raft.Term()+1, first.raft.Term(), "it was told to take over")
}

func TestHeartbeatTellsOfNoEntryThatOnlyOneDiskHolds(t *testing.T) {
	r, leader, first, _ := calmRig(t)
	for leader.raft.lead.ticks%HeartbeatTicks != 0 {
		r.pass(1, r.voters()...)
	}
	committed := leader.raft.Last().Index
	require.NoError(t, leader.propose(1))
	r.deliver(r.flying[0])
	first.sync(len(first.unsynced))
	r.deliver(r.flying[len(r.flying)-1])
	require.Equal(t, committed+1, leader.raft.lead.find(first.id).match)

	sent := len(r.sent)
	leader.tick()
	require.True(t, leader.raft.OnFastPath())
	heartbeat := r.sent[sent]
	require.Equal(t, pb.MsgHeartbeat, heartbeat.Type)
	require.EqualValues(t, first.id, heartbeat.To)
	require.Equal(t, committed, heartbeat.Commit)
}

// A failover among slow disks would take one more sync.
func TestRequestForAVoteWaitsForNoSync(t *testing.T) {
	r, leader, first, second := calmRig(t)
	require.NoError(t, leader.propose(1))
	r.deliver(r.flying[0])
	first.raft.ForgetLeader()
	first.advance()

	last := first.raft.Last()
	r.deliver(wire.RaftMessage{Type: pb.MsgVote, From: uint64(second.id), To: uint64(first.id), Term: last.Term + 1, Index: last.Index, LogTerm: last.Term})
	require.True(t, first.raft.fallback.holding, "its entry is not on disk yet")
	require.EqualValues(t, second.id, first.raft.library.BasicStatus().GetVote())
}
