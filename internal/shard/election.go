package shard

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/cluster"
	"github.com/parcelwise/waybill/internal/codec"
	"github.com/parcelwise/waybill/internal/membership"
	"github.com/parcelwise/waybill/internal/raftlog"
	"github.com/parcelwise/waybill/internal/wire"
)

// Followers are never ticked inside Raft, whose timers are slow and random.
// They stand for election when the leader's lease lapses, in an agreed order.
// Beneath that, a follower that hears nothing from its own leader for long
// enough stands whatever the leases say.
const (
	// stagger separates candidates, so that the first usually wins alone.
	stagger = 150 * time.Millisecond
	// A candidate tries again after firstBackoff, and then ever more slowly, so
	// that votes on slow disks have time to arrive.
	firstBackoff = 300 * time.Millisecond
	maxBackoff   = 2 * time.Second
	// calmTime is how long a majority must have been live before anyone
	// stands. A node that has just woken hears its peers come back one by one.
	calmTime = 250 * time.Millisecond

	// After this many silent ticks even a quiet shard's heartbeat is late, and a follower asks for one.
	askTicks = 5
	// After this many it gives up on its leader.
	forgetTicks = 7
	// After this many it stands whatever the leases say.
	fallbackTicks = 9
)

type election struct {
	silentTicks int
	// settled means that a live leader is known, and only a change of standing can alter that.
	settled bool
	// standAt is when to stand next, or 0.
	standAt time.Duration
	backoff time.Duration

	// early is a pre-vote that came while our leader still seemed live. Its
	// sender may simply have learnt of a death a moment before us.
	early   *pb.Message
	earlyAt time.Duration
}

func (r *Replica) leaderIsLive() bool {
	return r.leader != 0 && r.env.Peers.Live(r.leader.Node()) && r.election.silentTicks < forgetTicks
}

func (r *Replica) tickElection() {
	r.election.silentTicks++
	if ticks := r.election.silentTicks; ticks >= forgetTicks && ticks%heartbeatTicks == 0 {
		r.askIfMember()
	}
	if r.election.silentTicks >= askTicks && r.leaderIsLive() {
		r.askLeader()
	}
	r.pollElection()
}

// askIfMember is how a replica that was removed while it was away finds out.
func (r *Replica) askIfMember() {
	for _, node := range r.peerNodes() {
		r.env.Outbox.Send(node, &wire.Message{Kind: wire.IsMember, Shard: r.state.Shard, ID: uint64(r.state.Replica)})
	}
}

// peerNodes returns the other nodes that hold the shard or should.
func (r *Replica) peerNodes() []cluster.NodeID {
	nodes := slices.Clone(r.env.Map.Placements[r.state.Shard].Nodes)
	for _, m := range r.state.Group.Members {
		nodes = append(nodes, m.ID.Node())
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node cluster.NodeID) bool { return node == r.state.Replica.Node() })
}

func (r *Replica) pollElection() {
	e := &r.election
	e.settled = r.leaderIsLive()
	if e.settled {
		e.standAt = 0
		return
	}
	if r.leader != 0 {
		r.forgetLeader()
	}
	if early := e.early; early != nil {
		e.early = nil
		if r.now()-e.earlyAt < firstBackoff {
			r.answerEarly(early)
		}
	}

	if !r.mayStand() {
		e.standAt = 0
		return
	}
	if e.standAt == 0 {
		e.standAt, e.backoff = r.now()+time.Duration(r.rank())*stagger, firstBackoff
	}
	if r.now() < e.standAt {
		return
	}
	e.standAt = r.nextTry()
	e.backoff = min(2*e.backoff, maxBackoff)
	_ = r.library().Campaign() // It fails only for a replica that has no vote.
}

// answerEarly answers a replica that has stood already. If that one can win,
// this one lets it, even out of turn: standing now would split the vote.
func (r *Replica) answerEarly(preVote *pb.Message) {
	e := &r.election
	theirs := raftlog.EntryID{Index: preVote.GetIndex(), Term: preVote.GetLogTerm()}
	if !theirs.Before(r.log.Last()) {
		e.standAt, e.backoff = r.now()+time.Duration(1+r.rank())*stagger, firstBackoff
	}
	r.stepElection(preVote)
}

func (r *Replica) forgetLeader() {
	_ = r.library().ForgetLeader() // It fails only with lease-based reads, which are off.
	// Raft reports only changes. If it heard the same leader again before the
	// next flush, it would report nothing, and follow a leader that we know nothing of.
	r.Flush()
}

func (r *Replica) mayStand() bool {
	if !r.votes() || r.silenced() || r.doubts(r.log.Last()) {
		return false
	}
	if r.election.silentTicks >= fallbackTicks {
		return true
	}
	self, peers := r.state.Replica.Node(), r.env.Peers
	calm := func(m membership.Member) bool { return peers.LiveFor(m.ID.Node(), calmTime) }
	return peers.LiveFor(self, calmTime) && !r.env.Leaving && r.state.Group.HasMajority(calm)
}

// rank counts the candidates that should stand before this one.
func (r *Replica) rank() int {
	rank := 0
	for _, m := range r.byPreference() {
		if m.ID == r.state.Replica {
			break
		}
		if r.couldOwn(m) {
			rank++
		}
	}
	return rank
}

// byPreference returns the members with the preferred owner first. The rest
// take turns from shard to shard, so that a dead node's shards are shared out.
func (r *Replica) byPreference() []membership.Member {
	members := r.state.Group.Members
	turn := int(r.state.Shard * 0x9e3779b1 >> 16) // Placements repeat with the shard's number, so mix it.
	target := r.situation().Target().Nodes
	order := func(m membership.Member) int {
		switch i := slices.Index(target, m.ID.Node()); {
		case i < 0:
			return len(target) + 1
		case i == 0:
			return 0
		default:
			return 1 + (i+turn)%(len(target)-1)
		}
	}
	return slices.SortedStableFunc(slices.Values(members), func(a, b membership.Member) int { return order(a) - order(b) })
}

func (r *Replica) couldOwn(m membership.Member) bool {
	return m.Votes() && r.isLive(m) && !r.env.Peers.Condition(m.ID.Node()).Leaving
}

// isLive reports whether the member's node is live on the member's own disk.
func (r *Replica) isLive(m membership.Member) bool {
	return r.env.Peers.Live(m.ID.Node()) && r.env.Peers.Disk(m.ID.Node()) == m.Disk
}

// stepElection takes another replica's request for a vote, or a leader's offer of its place.
func (r *Replica) stepElection(m *pb.Message) {
	e := &r.election
	if m.GetType() == pb.MsgTimeoutNow {
		if r.mayTakeOver() {
			r.giveElectionTime()
			r.step(m)
		}
		return
	}

	if r.role != raft.StateLeader && r.leader != 0 && m.GetTerm() > r.log.Hard.Term {
		// A leader that stands for election has lost its place, perhaps by restarting.
		if !r.leaderIsLive() || m.GetFrom() == uint64(r.leader) {
			r.forgetLeader()
		} else if m.GetType() == pb.MsgPreVote {
			e.early, e.earlyAt = m, r.now()
			r.askLeader()
			return
		}
	}

	if m.GetType() == pb.MsgPreVote {
		r.learnCommit(m)
	}

	theirs := raftlog.EntryID{Index: m.GetIndex(), Term: m.GetLogTerm()}
	switch behindUs := theirs.Before(r.log.Last()); {
	case !behindUs && r.doubts(theirs):
		return
	case behindUs && r.role == raft.StateFollower:
		// It cannot have our vote, so there is no point in waiting for its turn to pass.
		e.standAt, e.backoff = r.now(), firstBackoff
	case !behindUs && m.GetType() == pb.MsgVote:
		r.giveElectionTime()
	}
	r.step(m)
}

// commitNews is the context of a pre-vote or of its answer, for learnCommit at the other end.
func (r *Replica) commitNews() []byte {
	news := codec.AppendUint(nil, r.state.Applied.Index)
	return codec.AppendUint(news, r.state.Applied.Term)
}

// learnCommit takes from a pre-vote, or a refusal of one, the news that a change of members has
// committed. Without it the replica with the longest log may be unable to stand,
// and refuse for ever a vote that the others need. It may have been removed,
// which only it knows, or promoted, which only they know.
func (r *Replica) learnCommit(m *pb.Message) {
	context := codec.NewReader(m.Context)
	applied := raftlog.EntryID{Index: context.Uint(), Term: context.Uint()}
	isNews := func(e *pb.Entry) bool {
		return e.GetType() != pb.EntryNormal && e.GetIndex() > r.log.Hard.Commit && e.GetIndex() <= applied.Index
	}
	if context.Err() != nil || r.leader != 0 || !r.log.Contains(applied) || !slices.ContainsFunc(r.log.Unapplied(), isNews) {
		return
	}
	// Raft takes a commit index only from a leader, so the sender stands in for one for a moment.
	r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: m.From, To: m.To, Term: new(r.log.Hard.Term), Commit: &applied.Index})
	r.forgetLeader()
}

// giveElectionTime keeps this replica from disturbing an election that is under way.
func (r *Replica) giveElectionTime() {
	e := &r.election
	e.backoff = max(e.backoff, firstBackoff)
	e.standAt = r.nextTry()
}

// nextTry keeps two candidates from trying again in step for ever. Rank alone
// cannot: those that see different members or placements may have the same.
func (r *Replica) nextTry() time.Duration {
	backoff := r.election.backoff
	mixed := xxhash.Sum64(codec.AppendUint(codec.AppendUint(nil, r.state.Replica), r.log.Hard.Term))
	jitter := time.Duration(mixed % uint64(backoff/2+1))
	return r.now() + backoff + jitter + time.Duration(r.rank())*stagger/2
}
