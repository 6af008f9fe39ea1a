package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// Host is the replica that a Raft serves. It has the state machine, and all that depends on leases.
type Host interface {
	// Send passes on a message, and may change but not keep it.
	Send(m *wire.RaftMessage)
	// Apply takes an entry that is committed, and synced on this node too.
	// For a change of members it must call ApplyChange.
	Apply(e *pb.Entry)
	// RoleChanged follows a change of Role or Leader, before any more entries are applied.
	RoleChanged(was raft.StateType)
	// MayVote screens a request for a vote, an answer to a pre-vote, or a leader's offer of its place.
	MayVote(m *pb.Message) bool
	// NeedsOldEntries says that a follower lacks entries that are no longer in memory.
	NeedsOldEntries()

	// Live reports whether a member is in contact and has a working disk.
	Live(id membership.ReplicaID) bool
	// Excuses reports whether a follower that has answered nothing sent since a time may only be slow.
	Excuses(id membership.ReplicaID, since time.Duration, owesHeartbeat bool) bool
	// HurriesPreVotes reports whether answers to pre-votes should not wait for a sync.
	HurriesPreVotes() bool
}

// Env is what the Rafts on one goroutine share, and where they leave work for the disk.
type Env struct {
	Limits *limit.Table

	Batch raftlog.Batch
	// Unsynced must be handed back once everything in Batch so far is synced.
	Unsynced []Unsynced
	// Fallbacks counts the times that a replica left the fast path.
	Fallbacks uint64

	// outgoing is scratch space, so that a message costs no allocation.
	outgoing wire.RaftMessage
}

// Raft is one replica's part in its shard's Raft group.
type Raft struct {
	env  *Env
	host Host
	log  *raftlog.Log
	self membership.ReplicaID
	// group has the members as of the last applied entry.
	group *membership.Group

	// role and leader are as of the last Advance.
	role   raft.StateType
	leader membership.ReplicaID
	closed bool

	// library is nil while the replica is on the fast path.
	library  *raft.RawNode
	fast     fastPath
	fallback fallback
	// probing is set when the library's next empty appends are more than news of a commit.
	probing bool
}

// Start makes r a follower that knows of no leader. The host keeps group up to date.
func (r *Raft) Start(env *Env, host Host, log *raftlog.Log, group *membership.Group) {
	*r = Raft{env: env, host: host, log: log, self: membership.ReplicaID(log.Replica), group: group}
	r.startLibrary(log.Hard)
}

// Close makes the replica ignore the syncs that it still waits for.
func (r *Raft) Close() { r.closed, r.role = true, raft.StateFollower }

// Log returns the replica's log, which only the Raft may add to.
func (r *Raft) Log() *raftlog.Log { return r.log }

// Term returns the replica's term.
func (r *Raft) Term() uint64 { return r.log.Hard.Term }

// Last returns the id of the last entry in the log.
func (r *Raft) Last() raftlog.EntryID { return r.log.Last() }

// Role returns what the replica is in its term.
func (r *Raft) Role() raft.StateType { return r.role }

// Leads reports whether the replica is the leader.
func (r *Raft) Leads() bool { return r.role == raft.StateLeader }

// Leader returns the leader of the replica's term, or 0 if it knows of none.
func (r *Raft) Leader() membership.ReplicaID { return r.leader }

// Step takes a message from another replica.
func (r *Raft) Step(m *wire.RaftMessage) {
	if !r.OnFastPath() || !r.stepFast(m) {
		r.stepOrHold(m.ToLibrary())
	}
}

// Propose copies data into a new entry. It fails unless the replica leads.
func (r *Raft) Propose(data []byte) error {
	if r.OnFastPath() && r.Leads() && r.replicate(data) {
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
		return r.applyFast()
	}
	if !r.library.HasReady() {
		return false
	}
	r.handle(r.library.Ready())
	return true
}

// HasUnsent reports whether a proposal may be waiting for Advance to send it.
func (r *Raft) HasUnsent() bool { return !r.OnFastPath() && r.library.HasReady() }

// Heartbeat sends a member a heartbeat out of turn. The replica must lead.
func (r *Raft) Heartbeat(to membership.ReplicaID) { r.sendHeartbeat(to, 0) }

func (r *Raft) sendHeartbeat(to membership.ReplicaID, commit uint64) {
	r.send(wire.RaftMessage{Type: pb.MsgHeartbeat, To: uint64(to), Term: r.Term(), Commit: commit})
}

func (r *Raft) send(m wire.RaftMessage) {
	m.From = uint64(r.self)
	r.env.outgoing = m
	r.host.Send(&r.env.outgoing)
}

func (r *Raft) apply(entries []*pb.Entry) {
	for _, e := range entries {
		r.host.Apply(e)
	}
	r.log.Release(entries[len(entries)-1].GetIndex())
}

// Unsynced holds a replica's votes and acknowledgements, its own included,
// which may count only once what they speak of is on disk.
type Unsynced struct {
	raft      *Raft
	responses []*pb.Message
	// mark takes their place if the replica was on the fast path.
	mark mark
}

// Shard returns the shard that the responses are about.
func (u Unsynced) Shard() uint32 { return u.raft.log.Shard }

// Synced delivers the responses, and reports whether the replica may have work for Advance.
func (u Unsynced) Synced() (advance bool) {
	r := u.raft
	if r.closed {
		return false
	}
	if u.responses == nil {
		return r.markSynced(u.mark)
	}
	for _, m := range u.responses {
		advance = r.deliver(m) || advance
	}
	return advance
}
