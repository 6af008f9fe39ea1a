package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// These are the stories of journal/finding-the-owner.md.

func (s script) appliesWithin(m *machine, limit time.Duration) {
	if answer, took := s.timed(m); answer.Outcome != api.Outcome_APPLIED || took > limit {
		s.violate(Liveness, "%v answers after %v: %v", m, took, answer)
	}
}

// ownerDiesDuringAMove sends the shard to three nodes that do not get it for a long while.
func ownerDiesDuringAMove(t *testing.T, limit time.Duration, holdUp func(script, *machine)) {
	shape := calmShape(9)
	tellOn(t, shape, func(s script) {
		owner, _, _ := s.cast()
		others := s.others()
		targets, bystander := others[:3], others[3]
		for _, m := range s.machines {
			s.apply(m)
		}
		for _, m := range targets {
			holdUp(s, m)
		}
		s.place(0, targets[0].id, targets[1].id, targets[2].id)
		for _, m := range s.machines {
			m.refreshLayout()
		}
		s.runFor(600 * time.Millisecond)
		owner.stop(killed)
		for _, m := range slices.Concat([]*machine{bystander}, targets) {
			if m.process != nil {
				s.appliesWithin(m, limit)
			}
		}
	})
}

func TestOwnerDiesWhileItsShardIsCopied(t *testing.T) {
	ownerDiesDuringAMove(t, 250*time.Millisecond, func(_ script, m *machine) { m.workDelay = 20 * time.Second })
}

func TestOwnerDiesWhileItsShardIsPlacedOnDeadNodes(t *testing.T) {
	ownerDiesDuringAMove(t, time.Second, func(_ script, m *machine) { m.stop(killed) })
}

// The README's first minute: one of three nodes is killed, and a survivor gets one try. A busy
// machine may stop either survivor for longer than a lease, at any moment around that.
func TestSurvivorAnswersThoughTheMachineStalls(t *testing.T) {
	tell(t, 3, func(s script) {
		for range 10 {
			owner, _, _ := s.cast()
			survivors := s.survivorsOf(owner)
			asked, stalled := survivors[0], pick(s.dice, survivors...)
			s.apply(owner)
			stalled.process.pause(s.dice.between(time.Second, 2500*time.Millisecond))
			s.runFor(s.dice.between(0, 500*time.Millisecond))
			owner.stop(killed)
			s.appliesWithin(asked, timeout.Longest)
			owner.start()
			s.rest()
		}
	})
}

// A node that wakes has heard from nobody for a while, and that says nothing about the others.
func TestNodeThatWakesTurnsNobodyAway(t *testing.T) {
	tell(t, 3, func(s script) {
		for _, m := range s.machines {
			m.process.pause(s.dice.between(time.Second, 3*time.Second))
			s.appliesWithin(m, timeout.Longest)
			s.rest()
		}
	})
}
