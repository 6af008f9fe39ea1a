package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

func init() {
	plantedBugs = append(plantedBugs, plantedBug{
		name: "reboot-passes-over-any-gone-node", breaks: SameEntries, script: "TestDiskGoesBackAndAFormerMemberIsEmpty",
		file: "engine/shard/inquiry.go",
		old:  "range q.env.Map.Nodes {", new: "range q.env.Map.Present(0) {",
	})
}

// beginRefill gives a voter an empty disk, and returns once the others have made it a learner. Its snapshot is held up.
func (s script) beginRefill(refilled *machine, others ...*machine) (resume func()) {
	held := true
	for _, m := range others {
		m.holdsStream = func(*stream) bool { return held }
	}
	s.wipe(refilled)
	refilled.start()
	s.until("the refill has begun", func() bool {
		return !slices.ContainsFunc(others, func(m *machine) bool {
			_, begun := m.process.core.Replica(0).Summary().Group.On(refilled.id, refilled.disk.id)
			return !begun
		})
	})
	return func() { held = false }
}

// The owner has logged the learner's promotion, and needs the rebooted voter to commit it.
func TestRebootDuringAPromotionWaitsForNoLongDeadNode(t *testing.T) {
	tell(t, 4, func(s script) {
		owner, refilled, follower := s.cast()
		dead := s.others()[0]
		dead.stop(powerCut)
		s.listAsGone(dead, true)
		s.runFor(15 * time.Second)
		resume := s.beginRefill(refilled, owner, follower)
		resume()
		s.until("the promotion is logged", func() bool {
			return slices.ContainsFunc(owner.process.core.Replica(0).Log().Unapplied(), raftlog.Entry.ChangesMembers)
		})
		follower.restart(powerCut, time.Second)
		s.runFor(2 * timeout.Longest)
		s.insist(s.keys[0])
		s.listAsGone(dead, false)
	})
}

// The refill proves nothing about a move that only the voter who is done without has seen.
func TestRebootDuringARefillWaitsForAGoneNodeIfNoOtherVoterAnswers(t *testing.T) {
	tell(t, 5, func(s script) {
		victim, refilled, away := s.cast()
		holder := s.others()[0]
		s.beginRefill(refilled, victim, away)
		holder.stop(powerCut)
		away.stop(powerCut) // So the lost voter can't be removed.
		s.listAsGone(holder, true)
		s.runFor(15 * time.Second)
		victim.restart(powerCut, time.Second)
		s.staysOwnerless()
		victim.process.core.DoWithout(away.id)
		s.staysOwnerless()
		s.ErrorContains(victim.process.core.Ready(), holder.String())
		s.listAsGone(holder, false)
		victim.holdsStream, away.holdsStream = nil, nil
	})
}

func TestRebootDuringARefillWaitsForNoLongDeadNode(t *testing.T) {
	for name, rebooted := range map[string][]int{"the owner": {0}, "a follower": {1}, "both": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			tell(t, 4, func(s script) {
				owner, refilled, follower := s.cast()
				dead := s.others()[0]
				wr := s.apply(owner)
				dead.stop(powerCut)
				s.listAsGone(dead, true)
				s.runFor(15 * time.Second)
				resume := s.beginRefill(refilled, owner, follower)
				s.apply(owner)
				s.runFor(time.Second)
				for _, i := range rebooted {
					[]*machine{owner, follower}[i].restart(powerCut, time.Second)
				}
				s.runFor(2 * timeout.Longest)
				s.insist(s.keys[0])
				resume()
				s.until("the refill has ended", func() bool { return s.survey().Settled(0) })
				s.replays(refilled, wr)
				s.listAsGone(dead, false)
			})
		})
	}
}
