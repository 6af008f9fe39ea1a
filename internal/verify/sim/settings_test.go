package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

func TestSettingSeeds(t *testing.T) {
	checkSeeds(t, SettingSeeds, defaultSeeds/5).checkReached(t, seedsToReachAll/5, SettingMarks...)
}

func TestOutcomesAreKeptForLongerWithoutARestart(t *testing.T) {
	shape := calmShape(3)
	shape.window, shape.keepOutcomes = 3*time.Second, 3*time.Second
	tellOn(t, shape, func(s script) {
		owner, _, _ := s.cast()
		gone := s.apply(owner)
		s.runFor(6 * time.Second)
		kept := s.apply(owner)
		s.configure("keep-outcomes", "1m")
		owner.refreshLayout()
		s.runFor(20 * time.Second)
		s.Equal(api.Outcome_APPLIED, s.ask(owner, kept.lookUp(), kept).Outcome)
		s.Equal(api.Outcome_EXPIRED, s.ask(owner, gone.lookUp(), gone).Outcome)
		s.Equal(api.Outcome_EXPIRED, s.ask(owner, gone.copy(), gone).Outcome)
	})
}

func TestFailoverPrefersTheOwnerZones(t *testing.T) {
	shape := calmShape(3)
	shape.shards, shape.zoned = 8, true
	tellOn(t, shape, func(s script) {
		s.configure("owner-zones", "a,c")
		for shard := range uint32(shape.shards) {
			s.place(shard, 1, 2, 3)
		}
		s.settle()
		s.machine(1).stop(killed)
		s.runFor(5 * time.Second)
		for shard := range uint32(shape.shards) {
			if owner := s.owner(shard); owner != s.machine(3) {
				s.violate(Liveness, "shard %d is owned by %v, outside the owner zones", shard, owner)
			}
		}
	})
}

// A voter's last run never heard this node, so the two had not agreed when it was destroyed.
func TestARemovedNodeKeepsNoReplicaFromBeingDeleted(t *testing.T) {
	tell(t, 5, func(s script) {
		owner, leaver, doomed := s.cast()
		s.cut(leaver, doomed, forGood)
		doomed.restart(killed, time.Second)
		s.runFor(5 * time.Second)
		s.place(0, owner.id, doomed.id, s.others()[0].id)
		s.runFor(5 * time.Second)
		s.destroy(doomed)
	})
}

// The shard has three voters already, so no change of its members follows.
func TestRecoveredShardOpensOnceFewerReplicasAreWanted(t *testing.T) {
	shape := calmShape(5)
	shape.replicas, shape.window = 5, 15*time.Second
	tellOn(t, shape, func(s script) {
		s.apply(s.machine(1))
		for _, m := range s.machines[2:] {
			s.wipe(m)
		}
		s.startAll()
		s.runFor(5 * time.Second)
		s.place(0, 1, 2, 3)
		s.recoverLost()
		s.runFor(30 * time.Second)
		replica := s.owner(0).process.core.Replica(0)
		s.True(replica.Fenced())
		s.configure("replicas", "3")
		s.shape.replicas = 3
		s.awaitMap()
		s.runFor(3 * time.Second)
		s.False(replica.Fenced())
		s.apply(s.machine(1))
	})
}
