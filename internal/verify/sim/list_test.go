package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/model/entry"
)

func (s script) listedShard() uint32 { return api.ShardOf(s.keys[0], s.shape.shards) }

// proveForList returns how far the replica had applied when it got its proof, or 0 if it got none.
func (s script) proveForList(m *machine) (p *core.Proving, applied uint64) {
	p = &core.Proving{Waiting: []uint32{s.listedShard()}, Times: map[uint32]entry.Times{}}
	for began := s.now; len(p.Waiting) > 0 && s.now-began < time.Second; s.runFor(time.Millisecond) {
		m.process.between(func() {
			if m.process.core.Prove(p); len(p.Times) > 0 && applied == 0 {
				applied = s.appliedAt(m)
			}
		})
	}
	return p, applied
}

func (s script) appliedAt(m *machine) uint64 {
	return m.process.core.Source(s.listedShard()).Summary().Applied.Index
}

func TestAnyReplicaCatchesUpForAList(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		for _, m := range s.machines {
			for range 3 {
				s.apply(owner)
				acknowledged := s.appliedAt(owner)
				_, applied := s.proveForList(m)
				s.GreaterOrEqual(applied, acknowledged)
			}
		}
	})
}

// Its lease still runs, and its last proof is a moment old.
func TestAReplicaThatIsCutOffServesNoList(t *testing.T) {
	tell(t, 3, func(s script) {
		m := pick(s.dice, s.machines...)
		s.apply(m)
		_, applied := s.proveForList(m)
		s.NotZero(applied)
		s.isolate(m, 5*time.Second)
		if _, applied = s.proveForList(m); applied != 0 {
			s.violate(StrongReads, "%v serves a list while it is cut off", m)
		}
	})
}

func TestAListNoticesThatItsReplicaHasLeft(t *testing.T) {
	tell(t, 4, func(s script) {
		owner, stays, leaves := s.cast()
		s.apply(owner)
		p, applied := s.proveForList(leaves)
		s.True(applied != 0 && leaves.process.core.Kept(p))
		s.place(0, owner.id, stays.id, s.others()[0].id)
		s.runFor(time.Minute)
		s.Nil(leaves.process.core.Source(0))
		if leaves.process.core.Kept(p) {
			s.violate(StrongReads, "%v lists a shard that has left it", leaves)
		}
	})
}

// The store may by then have deadlines that count from after the skip, and the list would show those too early.
func TestAListNoticesThatItsShardHasSkippedTime(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		s.applyFor(owner, time.Hour)
		p, applied := s.proveForList(owner)
		s.apply(owner)
		s.True(applied != 0 && p.Skipped() == nil)
		for _, m := range s.machines {
			m.process.pause(5 * time.Second)
		}
		s.runFor(6 * time.Second)
		s.rest()
		s.clearDeadline(owner)
		s.rest()
		if p.Skipped() == nil {
			s.violate(StrongReads, "%v lists deadlines by the time that was skipped before the pause", owner)
		}
	})
}
