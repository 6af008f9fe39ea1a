package shard

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/cluster"
	"github.com/parcelwise/waybill/internal/codec"
	"github.com/parcelwise/waybill/internal/lease"
	"github.com/parcelwise/waybill/internal/membership"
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
	// notBefore lets a replica that has our pre-vote go first.
	notBefore time.Duration
	// withdrawn is set when we give way to a rival, until we stand again.
	withdrawn bool

	// early is a pre-vote that came while our leader still seemed live. Its
	// sender may simply have learnt of a death before us, by up to a lease.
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
		if r.now()-e.earlyAt < lease.Duration {
			r.stepElection(early)
		}
	}

	if !r.mayStand() {
		e.standAt = 0
		return
	}
	if e.standAt == 0 {
		e.standAt, e.backoff = r.now()+time.Duration(r.rank())*stagger, firstBackoff
	}
	if r.now() < max(e.standAt, e.notBefore) {
		return
	}
	e.standAt, e.withdrawn = r.nextTry(), false
	e.backoff = min(2*e.backoff, maxBackoff)
	_ = r.library().Campaign() // It fails only for a replica that has no vote.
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

// giveElectionTime keeps this replica from disturbing an election that is under way.
func (r *Replica) giveElectionTime() {
	e := &r.election
	e.backoff = max(e.backoff, firstBackoff)
	e.standAt = r.nextTry()
}

// nextTry keeps a replica from trying again in step with a rival that it gives way to, and that cannot
// win. Rank alone cannot: those that see different members or placements may have the same.
func (r *Replica) nextTry() time.Duration {
	backoff := r.election.backoff
	mixed := xxhash.Sum64(codec.AppendUint(codec.AppendUint(nil, r.state.Replica), r.log.Hard.Term))
	jitter := time.Duration(mixed % uint64(backoff/2+1))
	return r.now() + backoff + jitter + time.Duration(r.rank())*stagger/2
}
