package consensus

import (
	"math"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

const (
	maxFastFollowers = 4
)

// fastLeader is a leader's view of the followers that it sends entries
// to. That is all of them, but for those on nodes that are not live.
//
// Only an owner takes the fast path, so every entry that is not applied is of its own
// term, and may be committed by counting.
type fastLeader struct {
	count int
	// needed is how many followers make a majority with the leader.
	needed int
	all    [maxFastFollowers]follower

	ticks int
	// lastAtTick is where the log ended at the last tick that found nothing overdue, at tickedAt.
	lastAtTick uint64
	tickedAt   time.Duration
}

type follower struct {
	id membership.ReplicaID
	// match is how far its disk holds the log.
	match uint64
	// asked is set from a heartbeat until the next answer.
	asked bool
}

func (l *fastLeader) followers() []follower { return l.all[:l.count] }

func (l *fastLeader) find(id membership.ReplicaID) *follower {
	for i := range l.count {
		if l.all[i].id == id {
			return &l.all[i]
		}
	}
	return nil
}

// planFastLeader returns false unless a majority is in step, and nothing else needs the library.
func (r *Raft) planFastLeader(now time.Duration) (lead fastLeader, ok bool) {
	members, last := r.group.Members, r.Last().Index
	if len(members) > 1+maxFastFollowers {
		return lead, false
	}
	ok = true
	r.EachProgress(func(id membership.ReplicaID, progress tracker.Progress) {
		m, _ := r.group.Member(id)
		sentAll := progress.State == tracker.StateReplicate && progress.Next == last+1
		switch {
		case m.Role != membership.Voter:
			ok = false
		case id == r.self:
		case sentAll && last-progress.Match < uint64(r.env.Limits.Of(limit.AheadEntries)+1)/2:
			lead.all[lead.count] = follower{id: id, match: progress.Match}
			lead.count++
		case r.host.Live(id):
			// It lags, and only the library can bring it up to date.
			ok = false
		}
	})
	lead.needed, lead.lastAtTick, lead.tickedAt = len(members)/2, last, now
	return lead, ok && lead.count >= lead.needed
}

// replicate logs an entry and sends it. It returns false if a follower is too far behind for that.
func (r *Raft) replicate(data []byte) bool {
	last, followers := r.Last(), r.fast.lead.followers()
	for _, f := range followers {
		if r.env.Limits.Reached(limit.AheadEntries, int(last.Index-f.match)) {
			return false
		}
	}
	id := raftlog.EntryID{Index: last.Index + 1, Term: r.Term()}
	entries := []*pb.Entry{raftlog.NewEntry(id, pb.EntryNormal, slices.Clone(data))}
	r.env.Batch.Append(r.log, entries)
	r.markLog(0)

	m := wire.RaftMessage{
		Type:    pb.MsgApp,
		Term:    id.Term,
		LogTerm: last.Term,
		Index:   last.Index,
		Commit:  r.log.Hard.Commit,
		Entries: entries,
	}
	for _, f := range followers {
		m.To = uint64(f.id)
		r.send(m)
	}
	return true
}

// step takes a follower's answer, unless it is a refusal or from one that was left out.
func (l *fastLeader) step(m *wire.RaftMessage) bool {
	f := l.find(membership.ReplicaID(m.From))
	switch {
	case f == nil || m.Reject:
		return false
	case m.Type == pb.MsgAppResp:
		f.match = max(f.match, m.Index)
	case m.Type != pb.MsgHeartbeatResp:
		return false
	}
	f.asked = false
	return true
}

// reached returns how far enough followers hold the log to make a majority with the leader.
func (l *fastLeader) reached() uint64 {
	if l.needed == 0 {
		return math.MaxUint64
	}
	var matches [maxFastFollowers]uint64
	for i, f := range l.followers() {
		matches[i] = f.match
	}
	slices.Sort(matches[:l.count])
	return matches[l.count-l.needed]
}

// tickFast sends heartbeats. It returns false if anything has gone a whole tick unanswered.
func (r *Raft) tickFast(now time.Duration) bool {
	lead := &r.fast.lead
	overdue := func(f follower) bool { return f.asked || f.match < lead.lastAtTick }
	unexcused := func(f follower) bool { return overdue(f) && !r.host.Excuses(f.id, lead.tickedAt, f.asked) }
	if slices.ContainsFunc(lead.followers(), unexcused) {
		return false
	}
	if !slices.ContainsFunc(lead.followers(), overdue) {
		lead.lastAtTick, lead.tickedAt = r.Last().Index, now
	}
	lead.ticks++
	if lead.ticks%HeartbeatTicks != 1 {
		return true
	}
	for _, m := range r.group.Members {
		// A heartbeat may tell a follower only of commits that it is known to hold.
		commit := uint64(0)
		if f := lead.find(m.ID); f != nil {
			f.asked, commit = true, min(f.match, r.log.Hard.Commit)
		}
		r.sendHeartbeat(m.ID, commit)
	}
	return true
}
