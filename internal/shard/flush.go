package shard

import (
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/internal/codec"
	"github.com/parcelwise/waybill/internal/entry"
	"github.com/parcelwise/waybill/internal/membership"
	"github.com/parcelwise/waybill/internal/raftlog"
	"github.com/parcelwise/waybill/internal/record"
	"github.com/parcelwise/waybill/internal/wire"
)

// Unsynced holds a replica's votes and acknowledgements, its own included,
// which may count only once what they speak of is on disk.
type Unsynced struct {
	Replica   *Replica
	responses []*pb.Message
	// mark takes their place if the replica was steady.
	mark steadyMark
}

// Synced delivers the responses, and reports whether the replica must be flushed.
func (u Unsynced) Synced() (flush bool) {
	r := u.Replica
	if r.closed {
		return false
	}
	if u.mark.spell != 0 {
		return r.markSynced(u.mark)
	}
	for _, m := range u.responses {
		switch {
		case m.GetTo() != uint64(r.state.Replica):
			r.sendForLibrary(m)
		case !r.isSteady():
			r.step(m)
			flush = true
		}
	}
	return flush
}

// Flush proposes what the owner has decided, and carries out all that Raft asks for.
func (r *Replica) Flush() {
	r.newCalls = false
	if r.isSteady() {
		r.applySteady()
	}
	for r.propose(); !r.isSteady() && r.raft.HasReady(); r.propose() {
		r.handle(r.raft.Ready())
	}
	if r.role == raft.StateLeader && r.owner == nil {
		r.maybeReign()
	}
	if r.steady.due && !r.isSteady() {
		r.maybeSettle()
	}
	r.steady.due = false
}

func (r *Replica) handle(ready raft.Ready) {
	// An owner whose term has ended must be gone before other leaders' entries are applied.
	if soft := ready.SoftState; soft != nil {
		r.changeRole(soft.RaftState, membership.ReplicaID(soft.Lead))
	}
	for _, e := range ready.CommittedEntries {
		r.probing = r.probing || e.GetType() != pb.EntryNormal
	}
	probing := r.probing
	r.probing = false

	for _, m := range ready.Messages {
		switch m.GetType() {
		case pb.MsgStorageAppend:
			r.append(m)
		case pb.MsgStorageApply:
			r.apply(m.Entries)
			for _, response := range m.Responses {
				r.step(response)
			}
		case pb.MsgApp:
			// News of a commit would double a shard's messages. It can wait for
			// the next entry or heartbeat, as followers answer nobody.
			if len(m.Entries) > 0 || probing {
				r.sendForLibrary(m)
			}
		case pb.MsgVote:
			// The others' votes are enough to win. A winner that had not synced the
			// term could lead it again after a crash, with another log.
			r.env.Unsynced = append(r.env.Unsynced, Unsynced{Replica: r, responses: []*pb.Message{m}})
		case pb.MsgHeartbeat:
			// One from before the library stepped down would go out under the wrong term.
			if r.role == raft.StateLeader {
				r.sendHeartbeat(membership.ReplicaID(m.GetTo()), m.GetCommit())
			}
		default:
			r.sendForLibrary(m)
		}
	}
}

func (r *Replica) sendForLibrary(m *pb.Message) {
	r.send(new(wire.FromLibrary(m)))
}

func (r *Replica) send(m *wire.RaftMessage) {
	self := r.state.Replica
	m.From = uint64(self)
	// Raft leaves these fields unused. See learnCommit and yieldToPreferred.
	switch m.Type {
	case pb.MsgPreVote, pb.MsgPreVoteResp:
		m.Context = codec.AppendUint(codec.AppendUint(nil, r.state.Applied.Index), r.state.Applied.Term)
	case pb.MsgHeartbeatResp:
		m.Reject = !r.mayTakeOver()
	}
	to := membership.ReplicaID(m.To).Node()
	// A node that we have not heard from has not yet had its say about our disk.
	if r.env.Peers.Answered(to) && to != self.Node() {
		r.env.Outbox.Send(to, &wire.Message{Kind: wire.Raft, Shard: r.state.Shard, Raft: *m})
	}
}

// append writes new entries and votes to the shared log.
func (r *Replica) append(m *pb.Message) {
	voted := false
	if m.Term != nil {
		hard := raftlog.HardState{Term: m.GetTerm(), Vote: m.GetVote(), Commit: m.GetCommit()}
		voted = hard.Term != r.log.Hard.Term || hard.Vote != r.log.Hard.Vote
		r.log.Hard = hard
	}
	if voted || len(m.Entries) > 0 {
		r.env.Batch.Append(r.log, m.Entries)
	}
	if len(m.Responses) > 0 {
		r.env.Unsynced = append(r.env.Unsynced, Unsynced{Replica: r, responses: m.Responses})
	}
}

// apply takes entries that are committed, and synced on this node too.
func (r *Replica) apply(entries []*pb.Entry) {
	for _, e := range entries {
		r.state.Applied = raftlog.EntryID{Index: e.GetIndex(), Term: e.GetTerm()}
		var err error
		switch {
		case e.GetType() != pb.EntryNormal:
			err = r.applyChange(e.Data)
		case len(e.Data) > 0:
			err = r.applyWrites(e.Data)
		}
		if err != nil {
			// Checksums passed, so the entry is from a newer version or a bug.
			// Skipping it would make this replica differ from the others.
			panic(fmt.Sprintf("shard %d cannot apply entry %d: %v", r.state.Shard, e.GetIndex(), err))
		}
	}
	r.env.Stats.EntriesApplied += uint64(len(entries))
	r.log.Release(r.state.Applied.Index)
}

// applyWrites stores the effects that the owner decided. A follower decides nothing.
func (r *Replica) applyWrites(data []byte) error {
	reader := entry.Read(data)
	for w := &r.env.write; reader.Next(w); {
		r.state.Highest = max(r.state.Highest, w.Seq)
		r.state.Expiring = r.state.Expiring || record.Marked(w.Head)
	}
	if err := reader.Err(); err != nil {
		return err
	}
	r.state.Times = reader.Times
	r.env.Time = max(r.env.Time, reader.Times.Time)
	r.env.Store.Apply(r.state.Shard, data)
	if r.owner != nil {
		r.owner.Applied()
	}
	return nil
}

func (r *Replica) applyChange(data []byte) error {
	change := &pb.ConfChangeV2{}
	if err := proto.Unmarshal(data, change); err != nil {
		return err
	}
	group, err := membership.Changed(change)
	if err != nil {
		return err
	}
	if err := r.driven().ApplyConfChange(change).Equivalent(group.ConfState()); err != nil {
		return err
	}
	before := r.state.Group
	r.state.Group = group
	r.env.Regrouped = true
	if r.role == raft.StateLeader {
		r.regrouped(&before)
	}
	return nil
}
