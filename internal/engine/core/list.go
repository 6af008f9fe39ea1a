package core

import (
	"time"

	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// A Proving gets proofs for many shards, so that a list may read them from the store. Package list has the rules.
type Proving struct {
	// Waiting has the shards that may yet get one, and Times the applied times of those that have.
	Waiting []uint32
	Times   map[uint32]entry.Times

	since  time.Duration
	proven []provenReplica
}

type provenReplica struct {
	shard   uint32
	replica *shard.Replica
}

// Prove is called between rounds, again and again while shards are waiting. The proofs are for the moment of the first call.
func (c *Core) Prove(p *Proving) {
	if p.since == 0 {
		p.since = c.proofClock.Now
	}
	waiting := p.Waiting[:0]
	for _, id := range p.Waiting {
		s, replica := c.slots[id], c.Source(id)
		switch {
		case replica == nil || c.now.Stale:
		case replica.ProvenSince(p.since):
			p.Times[id], p.proven = replica.Summary().Times, append(p.proven, provenReplica{id, replica})
		case s.hasOwner():
			s.lane.shards.ProofTime = c.proofClock.Now // The lane has not run yet in this round.
			if waiting = append(waiting, id); replica.SeekProof(p.since) {
				s.touch()
			}
		}
	}
	p.Waiting = waiting
}

// Kept reports whether the replicas that were proven are all still there, and so has their data been.
func (c *Core) Kept(p *Proving) bool {
	for _, was := range p.proven {
		if c.slots[was.shard].replica != was.replica {
			return false
		}
	}
	return true
}

// Skipped returns the shards that have skipped time since they were proven. It is called between rounds.
func (p *Proving) Skipped() (shards []uint32) {
	for _, was := range p.proven {
		if was.replica.Summary().Times.Skipped != p.Times[was.shard].Skipped {
			shards = append(shards, was.shard)
		}
	}
	return shards
}
