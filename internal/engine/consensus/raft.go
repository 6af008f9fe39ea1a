package consensus

import (
	"fmt"
	"time"
	"unsafe"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// Host is the replica that a Raft serves. It has the state machine, and all that depends on leases.
type Host interface {
	// Send passes on a message, and may change but not keep it.
	Send(m *wire.RaftMessage)
	// Apply takes entries that are committed. Unless the replica leads, they are synced on this node too.
	// For a change of members it must call ApplyChange.
	Apply(entries []raftlog.Entry)
	// RoleChanged follows a change of Role or Leader, before any more entries are applied.
	RoleChanged(was raft.StateType)
	// MayVote screens a request for a vote or a pre-vote, the answer to one, or a leader's offer of its place.
	MayVote(m *pb.Message) bool
	// NeedsOldEntries says that a follower lacks entries that are no longer in memory.
	NeedsOldEntries()

	// Live reports whether a member is in contact and has a working disk.
	Live(id membership.ReplicaID) bool
	// AwaitsSnapshot reports whether a member is to be sent a snapshot. If that is installed, the host calls SnapshotInstalled.
	AwaitsSnapshot(id membership.ReplicaID) bool
	// HasRoom reports whether a follower may be sent more entries now. If not, the
	// fast path asks again at the next proposal or answer, or at SendMore.
	HasRoom(id membership.ReplicaID) bool
	// Portion returns how many bytes of entries one message to a follower should have at most.
	Portion(id membership.ReplicaID) int
	// Excuses reports whether a follower that has answered nothing sent since a time is only slow, or away.
	Excuses(id membership.ReplicaID, since time.Duration) bool
}

// Raft is one replica's part in its shard's Raft group. Its fields are in the order that gives the fast path the fewest cache lines.
type Raft struct {
	env *Env
	// library is nil while the replica is on the fast path.
	library *raft.RawNode
	// role and leader are as of the last Advance.
	role   raft.StateType
	leader membership.ReplicaID
	// waits is set while the replica is in Env.waiting.
	waits  bool
	closed bool
	// probing is set when the library's next empty appends are more than news of a commit.
	probing bool

	host Host
	// commit is how far the fast path has committed the log, once this node's disk holds it too. Only then does it become the log's.
	commit uint64
	log    raftlog.Log

	fallback fallback
	// lead is for a leader on the fast path.
	lead fastLeader
	// group has the members as of the last applied entry.
	group *membership.Group

	ballot ballot
}

// Start makes r a follower that knows of no leader. It takes over the log, which must
// be on disk. The host keeps group up to date.
func (r *Raft) Start(env *Env, host Host, log *raftlog.Log, group *membership.Group) {
	*r = Raft{env: env, host: host, log: *log, group: group}
	r.startLibrary(log.Hard)
}

func (r *Raft) self() membership.ReplicaID { return membership.ReplicaID(r.log.Replica) }

// Close makes the replica ignore the syncs that it still waits for.
func (r *Raft) Close() { r.closed, r.role = true, raft.StateFollower }

// Log returns the replica's log, which only the Raft may add to.
func (r *Raft) Log() *raftlog.Log { return &r.log }

// Term returns the replica's term.
func (r *Raft) Term() uint64 { return r.log.Hard.Term }

// Last returns the id of the last entry in the log.
func (r *Raft) Last() raftlog.EntryID { return r.log.Last() }

// Readable returns how far applied entries can be read back. A leader may apply one before its own disk has it.
func (r *Raft) Readable() uint64 { return min(r.log.Applied(), r.synced()) }

// Role returns what the replica is in its term.
func (r *Raft) Role() raft.StateType { return r.role }

// Leads reports whether the replica is the leader.
func (r *Raft) Leads() bool { return r.role == raft.StateLeader }

// Leader returns the leader of the replica's term, or 0 if it knows of none.
func (r *Raft) Leader() membership.ReplicaID { return r.leader }

// Step takes a message from another replica, and reports whether Advance should follow soon.
// A follower on the fast path never needs that: it applies what it learns to be committed at once.
func (r *Raft) Step(m *wire.RaftMessage) (advance bool) {
	if r.OnFastPath() && r.stepFast(m) {
		return r.Leads() && r.commit > r.log.Applied()
	}
	r.stepOrHold(m.ToLibrary())
	return true
}

// Propose copies data into a new entry. It fails unless the replica leads.
func (r *Raft) Propose(data []byte) error {
	if r.OnFastPath() && r.Leads() {
		r.replicate(data)
		return nil
	}
	return r.slowPath().Propose(data)
}

// Tick drives a leader's heartbeats, and its stepping down if no majority answers them.
func (r *Raft) Tick(now time.Duration) {
	if !r.OnFastPath() || !r.tickFast(now) {
		r.slowPath().Tick()
	}
}

// Advance carries out one batch of work, and returns false if there was none.
func (r *Raft) Advance() bool {
	if r.OnFastPath() {
		return r.commit > r.log.Applied() && r.applyFast(r.lead.commitByFollowers)
	}
	r.releaseHeld()
	if !r.library.HasReady() {
		return false
	}
	r.handle(r.library.Ready())
	return true
}

// Committed returns the entries that Advance may be about to apply, once it has heard of a commit. It is for prefetching.
func (r *Raft) Committed(commit uint64) []raftlog.Entry {
	if !r.OnFastPath() {
		return nil
	}
	return r.log.Unapplied()[:min(max(r.commit, commit), r.Last().Index)-r.log.Applied()]
}

// Prefetch fetches what the fast path needs of r, and PrefetchLead what a leader of three needs besides.
func (r *Raft) Prefetch() { prefetch.From(r, unsafe.Offsetof(r.log)+raftlog.BusyBytes) }

func (r *Raft) PrefetchLead() {
	if r != nil {
		prefetch.Between(&r.lead, &r.lead.all[2])
	}
}

// HasUnsent reports whether a proposal may be waiting for Advance to send it.
func (r *Raft) HasUnsent() bool { return !r.OnFastPath() && r.library.HasReady() }

// Heartbeat sends a member a heartbeat out of turn. The replica must lead.
func (r *Raft) Heartbeat(to membership.ReplicaID) { r.sendHeartbeat(to, 0) }

func (r *Raft) sendHeartbeat(to membership.ReplicaID, commit uint64) {
	m := r.env.compose(pb.MsgHeartbeat, r.self(), to, r.Term())
	m.Commit = commit
	r.host.Send(m)
}

func (r *Raft) apply(entries []raftlog.Entry) {
	r.host.Apply(entries)
	r.log.Release(r.log.Applied() + uint64(len(entries)))
}

// entries returns none if the first is no longer in memory, and then has it fetched.
func (r *Raft) entries(lo, hi, maxSize uint64) []raftlog.Entry {
	entries := r.log.Entries(lo, hi, maxSize)
	if len(entries) == 0 {
		r.host.NeedsOldEntries()
	}
	return entries
}

// assertElected stops a node whose library has lost the election that it replays. It would otherwise act as a leader that it is not.
func (r *Raft) assertElected(term uint64) {
	if status := r.library.BasicStatus(); status.RaftState != raft.StateLeader || status.GetTerm() != term {
		panic(fmt.Sprintf("the leader of term %d lost its own election, and is a %v in term %d", term, status.RaftState, status.GetTerm()))
	}
}
