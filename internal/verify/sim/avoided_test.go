package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

// In format 10 a refill beside a gone node keeps the lost voter, and promises not to move the shard to that node.

func init() {
	plantedBugs = append(plantedBugs, plantedBug{
		name: "refill-moves-to-an-avoided-node", breaks: SameEntries, script: "TestAvoidedNodeGetsNoMoveThatARebootCouldMiss",
		file: "engine/membership/refill.go",
		old:  " && !s.HasLoggedGroup(m) }", new: " && false }",
	}, plantedBug{
		name: "refill-is-trusted-past-its-end", breaks: SameEntries, script: "TestAvoidedNodeGetsNoMoveThatARebootCouldMiss",
		file: "engine/shard/refill.go",
		old:  " || w.Changing && (w.Logged == nil || !q.group.KeepsRefill(w.Logged))", new: "",
	})
}

// tellBesideAGoneNode plays a story in format 10, with one node outside the shard long dead.
func tellBesideAGoneNode(t *testing.T, story func(s script, gone *machine)) {
	shape := keepersShape(4)
	shape.format = newestFormat
	tellOn(t, shape, func(s script) {
		gone := s.others()[0]
		gone.stop(killed)
		s.listAsGone(gone, true)
		s.runFor(15 * time.Second)
		story(s, gone)
		s.listAsGone(gone, false)
	})
}

func TestReplacedDiskStandsInForADeadVoterBesideAGoneNode(t *testing.T) {
	tellBesideAGoneNode(t, func(s script, _ *machine) {
		owner, swapped, dead := s.cast()
		swap := s.replaceAndKeep(swapped, owner, dead)
		wr := s.apply(owner)
		dead.stop(powerCut)
		swap()
		swapped.start()
		s.runFor(2 * timeout.Longest)
		s.insist(s.keys[0])
		s.replays(swapped, wr)
	})
}

// One or both of the other voters reboot, when the owner has logged so many of the refill's later changes.
func TestRebootAtEachStepOfARefillWaitsForNoAvoidedNode(t *testing.T) {
	for name, rebooted := range map[string][]int{"the owner": {0}, "a follower": {1}, "both": {0, 1}, "all": {0, 1, 2}} {
		for steps, step := range []string{"during the copy", "at the promotion", "as the lost voter leaves"} {
			t.Run(name+" "+step, func(t *testing.T) {
				tellBesideAGoneNode(t, func(s script, _ *machine) {
					owner, refilled, follower := s.cast()
					wr := s.apply(owner)
					resume := s.beginRefill(refilled, owner, follower)
					s.runFor(time.Second)
					if begun := len(s.ledgers[0].groups); steps > 0 {
						resume()
						s.until("the change is logged", func() bool {
							changing := slices.ContainsFunc(owner.process.core.Replica(0).Log().Unapplied(), raftlog.Entry.ChangesMembers)
							return changing && len(s.ledgers[0].groups) >= begun+steps-1
						})
					}
					for _, i := range rebooted {
						[]*machine{owner, follower, refilled}[i].restart(powerCut, time.Second)
					}
					s.runFor(2 * timeout.Longest)
					s.insist(s.keys[0])
					resume()
					s.until("the refill has ended", func() bool { return s.survey().Settled(0) })
					s.Empty(s.ledgers[0].group().Refill)
					s.replays(refilled, wr)
				})
			})
		}
	}
}

func TestNodeThatIsListedAsGoneDuringARefillIsAvoidedToo(t *testing.T) {
	tellBesideAGoneNode(t, func(s script, gone *machine) {
		owner, refilled, follower := s.cast()
		s.listAsGone(gone, false)
		s.runFor(15 * time.Second)
		resume := s.beginRefill(refilled, owner, follower)
		s.listAsGone(gone, true)
		s.runFor(15 * time.Second)
		follower.restart(powerCut, time.Second)
		s.runFor(2 * timeout.Longest)
		s.insist(s.keys[0])
		resume()
	})
}

// The replaced disk runs again, the gone node returns, and the shard is to move there. Then the owner's disk and the catalog are put
// back, and the new disk takes the place of the replaced one again. The move must wait for the third voter, or that must tell of it.
func TestAvoidedNodeGetsNoMoveThatARebootCouldMiss(t *testing.T) {
	for name, logsTheEnd := range map[string]bool{"the third voter is away": false, "it has only logged the end of the refill": true} {
		t.Run(name, func(t *testing.T) {
			tellBesideAGoneNode(t, func(s script, holder *machine) {
				victim, swapped, away := s.cast()
				swap := s.replaceAndKeep(swapped, victim, away)
				stale := s.layout()
				victim.backUp()
				if swap(); logsTheEnd {
					swapped.start()
					s.untilAcknowledged(victim, away)
				}
				away.stop(killed) // It will be in no doubt, so only its word can hold the other back.
				swapped.start()
				holder.start()
				s.listAsGone(holder, false)
				s.place(0, victim.id, away.id, holder.id)
				deadline := s.now + 30*time.Second
				s.runUntil(func() bool {
					return s.now > deadline || swapped.process != nil && swapped.process.core.Replica(0) == nil
				})
				if moved := slices.Contains(s.ledgers[0].group().Nodes(), holder.id); !moved {
					s.False(logsTheEnd)
					s.insist(s.keys[0])
					away.start()
					s.until("the shard has moved", func() bool { return s.survey().Settled(0) })
					return
				}

				wr := s.apply(victim)
				for _, m := range []*machine{victim, swapped, holder} {
					m.stop(powerCut)
				}
				s.runFor(time.Second)
				swap()
				mend := s.putBackMap(stale, victim, away, swapped)
				away.start()
				swapped.start()
				s.runFor(time.Second)
				s.forgetMarks(victim)
				s.putBack(victim)
				victim.start()
				s.staysOwnerless()
				mend()
				s.waitsForHolder(wr, holder)
			})
		})
	}
}

// A promise that was called off must not outlast that, or the node could not replace a voter that dies later.
func TestAvoidedNodeReplacesAVoterThatDiesAfterTheRefillWasCalledOff(t *testing.T) {
	tellBesideAGoneNode(t, func(s script, gone *machine) {
		owner, swapped, third := s.cast()
		s.replaceAndKeep(swapped, owner, third)()
		swapped.start()
		s.until("the shard has settled", func() bool { return s.survey().Settled(0) })
		s.runFor(timeout.Longest)
		third.stop(powerCut)
		gone.start()
		s.listAsGone(gone, false)
		s.place(0, owner.id, swapped.id, gone.id)
		s.until("the shard has all its copies", func() bool { return s.lacksCopies() == nil })
	})
}

func TestNoGroupAvoidsANodeBeforeFormat10(t *testing.T) {
	tellOn(t, inBaseFormat(4), func(s script) {
		owner, refilled, follower := s.cast()
		gone := s.others()[0]
		s.listAsGone(gone, true)
		s.runFor(15 * time.Second)
		resume := s.beginRefill(refilled, owner, follower)
		s.False(s.layout().Formats.Uses(cluster.Format10))
		s.Empty(s.ledgers[0].group().Refill)
		resume()
		s.listAsGone(gone, false)
	})
}
