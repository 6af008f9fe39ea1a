package core

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/admission"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/route"
	"github.com/parcelwise/waybill/internal/engine/shard"
)

// slot is one shard on this node: always a router, and sometimes a replica.
type slot struct {
	lane    *lane
	replica *shard.Replica
	// lastReplica is the latest that this disk has held. No earlier one may ever be made here.
	lastReplica membership.ReplicaID
	shard       uint32
	// These are set while the slot is in its lane's list of that name.
	dirty, restless bool
	// waitsSince is set while the slot is in a link's backlog.
	waitsSince time.Duration

	router *route.Router
	queue  admission.Shard
	// loading counts the reads of the store under way. The shard's data must stay until they end.
	loading int
	// replacing is set while the store swaps the shard's data.
	replacing bool
	// trimTo, unless 0, is a position that the next tick trims the log to. Trimming all at once would hold up a round.
	trimTo uint64
	// ownerlessSince is when the replica was first seen to know of no owner, or 0.
	ownerlessSince time.Duration
	// behind is set from when the replica may have fallen behind, until it is seen to have caught up.
	behind bool
	// witnessed is what an owner on another node has told this one, for a forced recovery.
	witnessed shard.TermStarts
	// tracing has the nodes whose questions wait for a read of old terms.
	tracing []cluster.NodeID
}

// hasOwner reports whether the replica owns its shard, or follows another.
func (s *slot) hasOwner() bool {
	leader, _ := s.replica.Leader()
	return s.replica.Owns() || leader != 0 && !s.replica.Leads()
}

// start gives the slot a replica.
func (s *slot) start(summary shard.Summary, log *raftlog.Log) {
	env := &s.lane.shards
	if len(log.Unapplied()) == 0 {
		// The shared log may know nothing of this log yet.
		env.Raft.Batch.Restate(log)
	}
	s.replica, s.lastReplica = shard.New(env, summary, log), summary.Replica
	s.router.Local = s
	env.Regrouped = true
	if s.replica.Fenced() {
		s.lane.core.standing.health.fenced = true // The next check may be a second away.
	}
	s.touch()
}

// stop takes the replica away, and routes its calls elsewhere.
func (s *slot) stop() {
	replica := s.replica
	replica.Close()
	s.replica, s.router.Local = nil, nil
	s.settleCalls(replica.TakeReturned())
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
		s.settleCalls(replica.TakeReturned())
		s.router.Update()
		if replica.HasNewCalls() {
			s.touch()
		}
	}
	s.lane.core.turns.noteOwned(s.shard, s.Owns())
	s.noteTimers()
}

// noteTimers has the slot polled, if it has any running.
func (s *slot) noteTimers() {
	if !s.restless && s.hasTimers() {
		s.restless = true
		s.lane.restless = append(s.lane.restless, s)
	}
}

func (s *slot) hasTimers() bool {
	return s.router.Busy() || s.replica != nil && s.replica.HasTimers()
}

func (s *slot) poll(changed bool) {
	if replica := s.flushedReplica(); replica != nil {
		replica.Poll(changed)
	}
	if s.router.Busy() {
		s.router.Poll()
	}
	s.touch()
}

func (s *slot) tick() {
	if replica := s.flushedReplica(); replica != nil {
		if s.trimTo != 0 {
			replica.Log().Trim(s.trimTo)
			s.trimTo = 0
		}
		replica.Tick()
		s.touch()
	}
}

// flushedReplica flushes the replica if need be. Its timers go by its role, which is known as of its last flush.
func (s *slot) flushedReplica() *shard.Replica {
	if s.replica != nil && s.dirty {
		s.replica.Flush()
	}
	return s.replica
}
