package core

import (
	"cmp"
	"fmt"

	"github.com/parcelwise/waybill/internal/cluster"
	"github.com/parcelwise/waybill/internal/identity"
	"github.com/parcelwise/waybill/internal/membership"
	"github.com/parcelwise/waybill/internal/raftlog"
	"github.com/parcelwise/waybill/internal/route"
	"github.com/parcelwise/waybill/internal/shard"
	"github.com/parcelwise/waybill/internal/wire"
)

// slot is one shard on this node: always a router, and sometimes a replica.
type slot struct {
	lane  *lane
	shard uint32
	// These are set while the slot is in its lane's list of that name.
	dirty, restless, lingers bool

	router  *route.Router
	replica *shard.Replica
	// loading counts the reads of the store under way. The shard's data must stay until they end.
	loading int
	// lastReplica is the latest that this disk has held. No earlier one may ever be made here.
	lastReplica membership.ReplicaID
}

// start gives the slot a replica.
func (s *slot) start(summary shard.Summary, log *raftlog.Log) {
	env := &s.lane.shards
	if len(log.Unapplied()) == 0 {
		// The shared log may know nothing of this log yet.
		env.Batch.Restate(log)
	}
	s.replica, s.lastReplica = shard.New(env, summary, log), summary.Replica
	s.router.Local = s.replica
	env.Regrouped = true
	s.touch()
}

// stop takes the replica away, and routes its calls elsewhere.
func (s *slot) stop() {
	replica := s.replica
	replica.Close()
	s.replica, s.router.Local = nil, nil
	s.router.Return(replica.TakeReturned())
	s.lane.shards.Regrouped = true
	s.touch()
}

// touch has the slot flushed before the lane's run ends.
func (s *slot) touch() {
	if !s.dirty {
		s.dirty = true
		s.lane.dirty = append(s.lane.dirty, s)
	}
}

func (s *slot) flush() {
	s.dirty = false
	if replica := s.replica; replica != nil {
		replica.Flush()
		s.router.Return(replica.TakeReturned())
		s.router.Update()
		if replica.HasNewCalls() {
			s.touch()
		} else if opened, ok := replica.Lingering(); ok && !s.lingers {
			s.lingers = true
			s.lane.lingering = append(s.lane.lingering, lingering{slot: s, opened: opened})
		}
	}
	if !s.restless && s.hasTimers() {
		s.restless = true
		s.lane.restless = append(s.lane.restless, s)
	}
}

func (s *slot) hasTimers() bool {
	return s.router.Busy() || s.replica != nil && s.replica.HasTimers()
}

func (s *slot) poll(changed bool) {
	if replica := s.settledReplica(); replica != nil {
		replica.Poll(changed)
	}
	if s.router.Busy() {
		s.router.Poll()
	}
	s.touch()
}

func (s *slot) tick() {
	if replica := s.settledReplica(); replica != nil {
		replica.Tick()
		s.touch()
	}
}

// settledReplica flushes the replica if need be. Its timers go by its role, which is known as of its last flush.
func (s *slot) settledReplica() *shard.Replica {
	if s.replica != nil && s.dirty {
		s.replica.Flush()
	}
	return s.replica
}

func (s *slot) receive(from cluster.NodeID, trusted bool, m *wire.Message) {
	s.touch()
	switch m.Kind {
	case wire.Forward:
		s.router.Forwarded(from, m.ID, m.Request)
	case wire.Reply:
		s.router.Replied(from, m.ID, m.Response)
	case wire.WhoOwns:
		s.router.Asked(from)
	case wire.Owner:
		s.router.Told(from, route.Hint{Node: m.Node, Term: m.Term})
	case wire.HowFar:
		if trusted {
			s.tellHowFar(from, m.ID)
		}
	case wire.StillLeads:
		if replica := s.settledReplica(); replica == nil || !replica.Reassure(membership.ReplicaID(m.ID)) {
			s.lane.shards.Outbox.Send(from, &wire.Message{Kind: wire.LeadsNot, Shard: s.shard, ID: m.ID, Term: m.Term})
		}
	case wire.Raft:
		if trusted && membership.ReplicaID(m.Raft.From).Node() == from {
			s.step(&m.Raft)
		}
	default:
		if trusted && s.replica != nil {
			s.receiveFromReplica(from, m)
		}
	}
}

// step passes on a message from another replica. One for a replica that this
// disk has held and knows nothing of proves that the disk went back in time.
// That replica may have voted, so it can only be replaced, as on a lost disk.
func (s *slot) step(m *wire.RaftMessage) {
	env, to := &s.lane.shards, membership.ReplicaID(m.To)
	if to > s.lastReplica && m.HeldBy == s.lane.core.config.Identity.Disk {
		env.Err = cmp.Or(env.Err, fmt.Errorf("%w: it lacks replica %v of shard %d", identity.ErrStale, to, s.shard))
	} else if s.replica != nil {
		s.replica.Step(m)
	}
}

func (s *slot) tellHowFar(to cluster.NodeID, id uint64) {
	answer := wire.Message{Kind: wire.ThisFar, Shard: s.shard, ID: id}
	if s.replica != nil {
		answer.Term, answer.Last = s.replica.HowFar()
	} else if s.lane.core.storeJobs.running {
		// The replica may only be stopped for a snapshot. The question will come again.
		return
	}
	s.lane.shards.Outbox.Send(to, &answer)
}

func (s *slot) receiveFromReplica(from cluster.NodeID, m *wire.Message) {
	switch id := membership.ReplicaID(m.ID); m.Kind {
	case wire.ThisFar:
		if m.ID == s.lane.shards.Nonce {
			s.replica.ToldHowFar(from, m.Term, m.Last)
		}
	case wire.LeadsNot:
		s.settledReplica().ToldLeadsNot(from, m.Term)
	case wire.IsMember:
		s.replica.AskedIfMember(id)
	case wire.Removed:
		// This is the only proof on which a replica is deleted. What the catalog says is not.
		if id == s.replica.Summary().Replica {
			s.lane.removals = append(s.lane.removals, shard.Tombstone(s.shard, id))
		}
	}
}
