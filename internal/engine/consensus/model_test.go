package consensus

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// model is a plain instance of the Raft library, on the library's own storage. It is put in
// a replica's state when that enters the fast path, and is then given all that the replica is.
type model struct {
	*member
	node    *raft.RawNode
	storage *raft.MemoryStorage
	// startCommit is what was committed before. A leader's model may have to learn that anew.
	startCommit uint64

	// answers are those that a follower's model has just made.
	answers []wire.RaftMessage
	// streams has, for each follower that a leader sends entries to, how far it has.
	streams map[membership.ReplicaID]uint64
	// heartbeats has those sent at this tick, and silentTicks counts the ticks without any.
	heartbeats  []membership.ReplicaID
	silentTicks int
}

func newModel(m *member, was *raft.RawNode) *model {
	status, entries := was.Status(), m.entries()
	o := &model{member: m, storage: raft.NewMemoryStorage(), startCommit: status.GetCommit(), silentTicks: HeartbeatTicks - 1}
	if status.RaftState == raft.StateLeader {
		o.startAsLeader(status, entries)
	} else {
		o.start(status.HardState, entries)
		o.hear(status.Lead, pb.MsgHeartbeat, 0)
	}
	o.answers = nil
	o.compareStatus(status.BasicStatus)
	return o
}

func (o *model) start(hard *pb.HardState, entries []raftlog.Entry) {
	metadata := &pb.SnapshotMetadata{Index: &base.Index, Term: &base.Term, ConfState: o.group.ConfState()}
	o.check(o.storage.ApplySnapshot(&pb.Snapshot{Metadata: metadata}))
	o.check(o.storage.Append(raftlog.ToLibrary(entries)))
	o.check(o.storage.SetHardState(hard))
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(o.id), Storage: o.storage, Logger: panicsOnly{}, Applied: hard.GetCommit(),
		HeartbeatTick: HeartbeatTicks, ElectionTick: QuorumTicks, MaxSizePerMsg: math.MaxUint64, MaxInflightMsgs: 1 << 20,
	})
	o.check(err)
	o.node = node
}

// startAsLeader goes through the leader's term again: the election, each entry, and the acknowledgements.
func (o *model) startAsLeader(status raft.Status, entries []raftlog.Entry) {
	term := status.GetTerm()
	first := slices.IndexFunc(entries, func(e raftlog.Entry) bool { return e.Term == term })
	o.start(&pb.HardState{Term: new(term - 1), Commit: &base.Index}, entries[:first])
	o.check(o.node.Campaign())
	o.run()
	for _, voter := range o.voters() {
		o.hear(uint64(voter.id), pb.MsgVoteResp, 0)
	}
	for _, e := range entries[first+1:] {
		o.propose(e.Data)
	}
	o.streams = make(map[membership.ReplicaID]uint64)
	for id, progress := range status.Progress {
		if id != status.ID && progress.State == tracker.StateReplicate {
			o.streams[membership.ReplicaID(id)] = progress.Next - 1
			o.hear(id, pb.MsgAppResp, progress.Match)
		}
	}
	if status.LeadTransferee != 0 {
		o.node.TransferLeader(status.LeadTransferee)
	}
}

func (o *model) check(err error) { o.must(err == nil, "its model fails: %v", err) }

func (o *model) hear(from uint64, kind pb.MessageType, index uint64) {
	o.step(&wire.RaftMessage{Type: kind, From: from, To: uint64(o.id), Term: o.raft.Term(), Index: index})
}

func (o *model) step(m *wire.RaftMessage) {
	_ = o.node.Step(m.ToLibrary()) // It fails for a sender that has left.
	o.run()
}

func (o *model) propose(data []byte) {
	_ = o.node.Propose(data) // If it is dropped, the replica must drop it too.
	o.run()
}

func (o *model) run() {
	o.answers = nil
	for o.node.HasReady() {
		ready := o.node.Ready()
		o.check(o.storage.Append(ready.Entries))
		for _, m := range ready.Messages {
			o.answers = append(o.answers, wire.FromLibrary(m))
		}
		o.node.Advance(ready)
	}
}

func (o *model) commit() uint64 { return max(o.node.BasicStatus().GetCommit(), o.startCommit) }

func (o *model) match(id membership.ReplicaID) uint64 {
	return o.node.Status().Progress[uint64(id)].Match
}

func (o *model) termAt(index uint64) uint64 {
	term, err := o.storage.Term(index)
	o.check(err)
	return term
}

func (o *model) compareStatus(is raft.BasicStatus) {
	want := o.node.BasicStatus()
	same := is.GetTerm() == want.GetTerm() && is.GetVote() == want.GetVote() && is.SoftState == want.SoftState
	o.must(same && is.GetCommit() <= o.commit(), "its state is %+v, and the library's %+v", is, want)
}

// compare demands the library's term, vote, role, log and view of the followers.
func (o *model) compare() {
	hard := o.raft.log.Hard
	o.compareStatus(raft.BasicStatus{
		HardState: &pb.HardState{Term: &hard.Term, Vote: &hard.Vote, Commit: &hard.Commit},
		SoftState: raft.SoftState{Lead: uint64(o.raft.Leader()), RaftState: o.raft.Role()},
	})
	last, _ := o.storage.LastIndex()
	o.must(o.raft.Last() == raftlog.EntryID{Index: last, Term: o.termAt(last)}, "its log ends at %v, and the library's at %d", o.raft.Last(), last)
	o.compareEntries(o.raft.log.Unapplied())
	if !o.raft.Leads() {
		return
	}
	o.raft.EachProgress(func(id membership.ReplicaID, progress tracker.Progress) {
		if sent, streams := o.streams[id]; streams {
			o.must(progress.Match == o.match(id), "it counts %v at %d, and the library at %d", id, progress.Match, o.match(id))
			o.must(progress.Next == max(sent, progress.Match)+1, "it has lost track of what it sent to %v", id)
		}
	})
}

func (o *model) compareEntries(entries []raftlog.Entry) {
	for _, e := range entries {
		want, err := o.storage.Entries(e.Index, e.Index+1, math.MaxUint64)
		o.check(err)
		// A leader's model has the earlier changes of members as plain entries.
		same := e.Term == want[0].GetTerm() && string(e.Data) == string(want[0].Data)
		o.must(same, "its entry %v is not the library's", e.EntryID)
	}
}

// heldByFollowers reports whether the library has a majority's word for an entry without a leader's own.
func (o *model) heldByFollowers(index uint64) bool {
	holds := func(m membership.Member) bool { return m.ID != o.id && o.match(m.ID) >= index }
	return o.raft.Leads() && o.group.HasMajority(holds)
}

// advanced demands that all is applied that the library has committed, if this disk holds it or a majority of others do.
func (o *model) advanced() {
	want := base.Index
	for _, e := range o.entries() {
		if e.Index <= o.commit() && (o.durable.holds(e) || o.heldByFollowers(e.Index)) {
			want = e.Index
		}
	}
	o.must(o.raft.log.Applied() == want, "it has applied %d entries, and the library would have %d", o.raft.log.Applied(), want)
}

// taken follows a message that the replica took without falling back.
func (o *model) taken(m *wire.RaftMessage, advance bool) {
	if !advance {
		o.advanced()
	}
	if !o.raft.Leads() {
		for _, answer := range o.answers {
			o.must(answer.Type == pb.MsgAppResp, "it does not send %+v, and the library would", answer)
			o.owed = append(o.owed, owed{end: o.disk.End(), message: answer})
		}
		return
	}
	from := membership.ReplicaID(m.From)
	sent, streams := o.streams[from]
	o.must(m.Term == o.raft.Term(), "it takes a message of another term")
	o.must(m.Type == pb.MsgHeartbeatResp || m.Type == pb.MsgAppResp && !m.Reject && streams, "it takes %+v, which needs the library", *m)
	o.must(streams || !o.Live(from), "it leaves out %v, which is live and answers", from)
	if match := o.match(from); streams && o.HasRoom(from) && !o.wantsFetch && max(sent, match)-match < o.maxAhead() {
		o.must(max(sent, match) == o.raft.Last().Index, "it keeps entries from %v", from)
	}
}

// sent takes a message that the replica sends at once.
func (o *model) sent(m *wire.RaftMessage) {
	to := membership.ReplicaID(m.To)
	if !o.raft.Leads() {
		o.must(len(o.answers) > 0 && sameMessage(m, &o.answers[0]), "it sends %+v, and the library %+v", *m, o.answers)
		o.answers = o.answers[1:]
		return
	}
	o.must(m.Term == o.raft.Term() && m.Commit <= o.commit(), "it sends %+v, with the wrong term or commit", *m)
	if m.Type == pb.MsgHeartbeat {
		want := min(o.match(to), o.raft.log.Applied())
		o.must(m.Commit == want, "it tells %v of commit %d, and the library of %d", to, m.Commit, want)
		o.heartbeats = append(o.heartbeats, to)
		return
	}
	sent, streams := o.streams[to]
	sent = max(sent, o.match(to))
	o.must(streams && o.HasRoom(to) && sent-o.match(to) < o.maxAhead(), "it sends entries to %v, which should get none", to)
	o.must(m.Index == sent && m.LogTerm == o.termAt(sent) && len(m.Entries) > 0, "its append %+v does not follow entry %d", *m, sent)
	o.compareEntries(m.Entries)
	o.streams[to] = sent + uint64(len(m.Entries))
}

// ticked demands a heartbeat for every follower, as often as the library sends them.
func (o *model) ticked() {
	o.silentTicks++
	want := 0
	if o.silentTicks == HeartbeatTicks {
		want, o.silentTicks = len(o.group.Members)-1, 0
	}
	o.must(len(o.heartbeats) == want, "it sends heartbeats to %v, and should send %d", o.heartbeats, want)
	o.heartbeats = nil
}

func sameMessage(a, b *wire.RaftMessage) bool {
	return a.Type == b.Type && a.From == b.From && a.To == b.To && a.Term == b.Term &&
		a.Index == b.Index && a.Reject == b.Reject && string(a.Context) == string(b.Context)
}
