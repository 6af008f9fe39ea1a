package consensus

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

const maxFastFollowers = 4

// fastLeader is a leader's view of the followers that it sends entries
// to. That is all of them, but for those that are not live, and learners that wait for a snapshot.
type fastLeader struct {
	count int
	// needed is how many followers make a majority with the leader.
	needed int
	// commitByFollowers is how far they are a majority without it. A slow sync of its own holds none of that up.
	commitByFollowers uint64
	all               [maxFastFollowers]follower

	ticks int
}

type follower struct {
	id membership.ReplicaID
	// sent is how far it has been sent the log, and match how far its disk holds that.
	sent, match uint64
	// tickedAt is the time of the last tick that found it not overdue, and sentAtTick what sent was then.
	tickedAt   time.Duration
	sentAtTick uint64
	// asked is set from a heartbeat at tickedAt until the next answer.
	asked bool
}

// isFull reports whether a follower must acknowledge some entries before it is sent more.
func (r *Raft) isFull(f *follower) bool {
	return r.env.Limits.Reached(limit.AheadEntries, int(f.sent-f.match))
}

func (f follower) isOverdue() bool { return f.asked || f.match < f.sentAtTick }

func (l *fastLeader) find(id membership.ReplicaID) *follower {
	for i := range l.count {
		if l.all[i].id == id {
			return &l.all[i]
		}
	}
	return nil
}

// planFastLeader returns false unless the leader has a live majority that takes its entries, and nothing else needs the library.
func (r *Raft) planFastLeader(now time.Duration) bool {
	lead, members := &r.lead, r.group.Members
	appliedTerm, _ := r.log.Term(r.log.Applied())
	if appliedTerm != r.Term() || r.library.BasicStatus().LeadTransferee != 0 || len(members) > 1+maxFastFollowers {
		return false
	}
	ordinary, live, voters := true, 0, len(members)
	r.EachProgress(func(id membership.ReplicaID, progress tracker.Progress) {
		m, _ := r.group.Member(id)
		switch {
		case m.Role == membership.Learner && progress.State != tracker.StateReplicate && r.host.AwaitsSnapshot(id):
			// While a node is refilled, every shard has one of these until its turn comes.
			voters--
		case m.Role != membership.Voter:
			ordinary = false
		case id == r.self():
		case progress.State == tracker.StateReplicate:
			lead.all[lead.count] = follower{id: id, sent: progress.Next - 1, match: progress.Match, tickedAt: now, sentAtTick: progress.Next - 1}
			lead.count++
			if r.host.Live(id) {
				live++
			}
		case r.host.Live(id):
			// Only the library can find where its log parts from ours.
			ordinary = false
		}
	})
	lead.needed = voters / 2
	// One without a lease keeps the library, which alone can make it step down.
	return ordinary && live >= lead.needed && r.host.Live(r.self())
}

// replicate logs an entry and sends it.
func (r *Raft) replicate(data []byte) {
	id := raftlog.EntryID{Index: r.Last().Index + 1, Term: r.Term()}
	r.env.Batch.Append(&r.log, []raftlog.Entry{{EntryID: id, Data: data}})
	lead := &r.lead
	for i := range lead.count {
		r.feed(&lead.all[i])
	}
	r.countCommit()
}

// feed sends a follower the entries that it has not been sent, for as long as there is room.
func (r *Raft) feed(f *follower) {
	for f.sent < r.Last().Index && !r.isFull(f) && r.host.HasRoom(f.id) {
		size := r.env.Limits.Of(limit.MessageBytes)
		if f.sent+1 < r.Last().Index {
			size = min(size, r.host.Portion(f.id))
		}
		entries := r.entries(f.sent+1, r.Last().Index+1, uint64(size))
		if len(entries) == 0 {
			return
		}
		m := r.env.compose(pb.MsgApp, r.self(), f.id, r.Term())
		m.LogTerm, _ = r.log.Term(f.sent)
		m.Index, m.Commit, m.Entries = f.sent, r.log.Hard.Commit, entries
		r.host.Send(m)
		f.sent += uint64(len(entries))
	}
}

// takeAnswer takes a follower's answer, unless it is a refusal or from one that was left out.
func (r *Raft) takeAnswer(m *wire.RaftMessage) bool {
	from := membership.ReplicaID(m.From)
	f := r.lead.find(from)
	switch {
	case f == nil:
		// One whose disk has stalled may still answer heartbeats, and the library could do nothing for it.
		return m.Type == pb.MsgHeartbeatResp && !r.host.Live(from)
	case m.Type == pb.MsgAppResp && !m.Reject:
		// It may acknowledge more than we know to have sent, as that was before the last fall back.
		f.match, f.sent = max(f.match, m.Index), max(f.sent, m.Index)
		r.countCommit()
	case m.Type != pb.MsgHeartbeatResp:
		return false
	}
	f.asked = false
	r.feed(f)
	return true
}

// countCommit commits what enough followers hold to make a majority with the leader.
// The leader's own copy may not be synced yet, so what rests on that must wait until it is.
func (r *Raft) countCommit() {
	lead := &r.lead
	if lead.needed == 0 {
		r.commit = r.Last().Index
	}
	for i := range lead.count {
		index := lead.all[i].match
		holders := lead.holders(index)
		if holders >= lead.needed {
			r.commit = max(r.commit, index)
		}
		if holders > lead.needed {
			lead.commitByFollowers = max(lead.commitByFollowers, index)
		}
	}
}

// holders counts the followers whose disks hold an entry.
func (l *fastLeader) holders(index uint64) (count int) {
	for i := range l.count {
		if l.all[i].match >= index {
			count++
		}
	}
	return count
}

// tickFast sends heartbeats. It returns false if anything has gone a whole tick unanswered.
func (r *Raft) tickFast(now time.Duration) bool {
	lead := &r.lead
	for i := range lead.count {
		switch f := &lead.all[i]; {
		case !f.isOverdue():
			f.tickedAt, f.sentAtTick = now, f.sent
		case !r.host.Excuses(f.id, f.tickedAt):
			return false
		}
	}
	lead.ticks++
	if lead.ticks%HeartbeatTicks != 1 {
		return true
	}
	for _, m := range r.group.Members {
		// A heartbeat may tell a follower only of commits that it is known to hold.
		commit := uint64(0)
		if f := lead.find(m.ID); f != nil {
			f.asked, commit = f.asked || f.tickedAt == now, min(f.match, r.log.Hard.Commit)
		}
		r.sendHeartbeat(m.ID, commit)
	}
	return true
}
