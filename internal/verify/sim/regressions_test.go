package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/shard"
)

// These are the bugs of journal/bugs.md. They are scripts because a seed tells
// another story after any change to the code. Nearly all have a planted bug that undoes the fix.

// An owner hears of a new term in the same round as it gets a read, while its lease still holds.
func TestReadAtDeposedOwner(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, first, second := s.cast()
		s.apply(owner)
		owner.process.pause(500 * time.Millisecond)
		s.runFor(10 * time.Millisecond)
		for _, m := range []*machine{first, second} {
			m.process.input.Gone = append(m.process.input.Gone, owner.id)
		}
		s.Equal(1, s.count(owner))
	})
}

// All nodes start cold. The first two know nothing of the latest entries, and one has a clock that is an hour slow.
func TestColdStartBehindTheLog(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, slow, empty := s.cast()
		slow.stop(killed)
		s.runFor(4 * s.shape.window)
		s.apply(owner)
		s.cutPower()
		s.wipe(empty)
		slow.setClock(-time.Hour)
		slow.start()
		empty.start()
		s.runFor(timeout.Longest + 2*time.Second)
	})
}

// A copy is made of a disk, one write commits on it and on one other, and that
// other node dies before it has logged the first disk's latest mark.
func TestForgetfulWitness(t *testing.T) {
	tell(t, 3, func(s script) {
		witness, victim, absent := s.cast()
		absent.stop(killed)
		s.runFor(time.Second)
		victim.backUp()
		wr := s.apply(witness)
		witness.stop(killed)
		s.restoreCopy(victim)
		victim.start()
		absent.start()
		s.runFor(2 * time.Second)

		// The witness vouches for the disk, and then falls silent.
		witness.start()
		s.until("the disk is vouched for", func() bool { return victim.process == nil || victim.process.core.Trusted() })
		s.isolate(witness, 5*time.Second)
		s.runFor(5 * time.Second)
		s.awaitOwner()
		s.rest()
		s.replays(absent, wr)
	})
}

// The last step of a repair commits, and is applied only under the next owner.
// The moment that it is called settled, power fails and a second disk is lost.
func TestSettledSurvivesAnotherLoss(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, follower, lost := s.cast()
		s.wipe(lost)
		lost.start()
		group := func() *membership.Group { return s.ledgers[0].group() }
		s.until("the group is joint", func() bool { return group().Joint() })
		joint := owner.process.core.Replica(0).Summary().Applied.Index
		s.until("the last step is logged", func() bool { return owner.process.core.Replica(0).Log().Last().Index > joint })
		s.cut(follower, owner, time.Second)
		s.runFor(100 * time.Millisecond)
		s.cutPower()
		s.startAll()

		s.until("the shard is settled", func() bool {
			owner := s.owner(0)
			return owner != nil && owner.process.core.Replica(0).Describe().Settled
		})
		s.cutPower()
		s.wipe(follower)
	})
}

// A candidate's disk stalls, and it loses power just after the others' votes could have made it leader.
func TestCandidateForgetsItsTerm(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, first, second := s.cast()
		s.runFor(time.Second)
		term := owner.process.seen[0].term
		s.cutPower()
		s.startAll()
		// The preferred owner campaigns first. A disk that stalled any sooner would keep it from showing the others its terms.
		s.until("the owner campaigns", func() bool { return owner.process.seen[0].term > term })
		s.Equal([]uint64{term, term}, []uint64{first.process.seen[0].term, second.process.seen[0].term}, "another node has campaigned first")
		owner.stall(time.Second)
		s.until("the others have voted", func() bool { return first.process.seen[0].term > term && second.process.seen[0].term > term })
		// What it sends as leader is lost, so its log stays as good as theirs.
		s.cut(owner, first, 100*time.Millisecond)
		s.cut(owner, second, 100*time.Millisecond)
		s.runFor(20 * time.Millisecond)
		s.cutPower()
		owner.stalledUntil = 0
		s.startAll()
	})
}

// An owner's read of a history is slow, and meanwhile the shard moves away and is deleted.
func TestSlowReadOfDeletedShard(t *testing.T) {
	tell(t, 4, func(s script) {
		owner, first, second := s.cast()
		s.apply(owner)
		history := &api.HistoryRequest{Key: s.keys[0], Field: historyField}
		s.submit(owner, &api.Request{Request: &api.Request_History{History: history}}, nil, nil)
		owner.workDelay = 5 * time.Second
		s.runFor(100 * time.Millisecond)
		owner.workDelay = 0
		s.place(0, first.id, second.id, s.others()[0].id)
		s.runFor(6 * time.Second)
	})
}

// A node loses power before its first round. A disk in doubt could not go on without every peer.
func TestDeathBeforeTheFirstSyncCastsNoDoubt(t *testing.T) {
	tell(t, 3, func(s script) {
		_, follower, _ := s.cast()
		s.wipe(follower)
		follower.start()
		follower.stop(powerCut)
		follower.start()
		if follower.disk.identity().InDoubt {
			s.violate(HealthyDisks, "%v doubts its disk", follower)
		}
	})
}

// Rounds take nearly a beat each, and the owner's reads of its store take longer than a call may wait.
func TestSlowRoundsDoNotStretchTicks(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		s.shape.pace = 24 * time.Millisecond
		s.shape.forgetting = 1
		// Input wakes the node just before each beat is due.
		s.every(time.Millisecond, func() { owner.process.wake() })
		owner.workDelay = 6 * time.Second
		for range 5 {
			wr := s.stamped(owner)
			began := s.now
			s.Equal(api.Cause_TIMED_OUT, s.ask(owner, wr.copy(), wr).Cause)
			if waited := s.now - began; waited > timeout.Call+timeout.Tick+100*time.Millisecond {
				s.violate(OneReply, "a time-out comes more than a tick late, after %v", waited)
			}
			s.runFor(s.dice.between(2*time.Second, 3*time.Second))
		}
		owner.workDelay = 0
	})
}

// Of five replicas, the owner reaches two, and one of those has a stalled disk. The three healthy ones must take over.
func TestOwnerLeansOnAStalledDisk(t *testing.T) {
	tell(t, 5, func(s script) {
		s.place(0, 1, 2, 3, 4, 5)
		s.rest()
		s.machine(2).stall(forGood)
		s.cut(s.machine(1), s.machine(4), forGood)
		s.cut(s.machine(1), s.machine(5), forGood)
		s.insist(s.keys[0])
	})
}

// A follower gives up on its leader and hears from it again in the same round, as it wakes from a pause.
// It must still know whom Raft follows: a learner that does not can never be freed to vote.
func TestLeaderForgottenAndHeardInOneRound(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, follower, _ := s.cast()
		for range 4 {
			follower.process.pause(1500 * time.Millisecond)
			follower.process.input.Silent = append(follower.process.input.Silent, owner.id)
			s.until("the follower has woken", func() bool { return follower.process.earliest > follower.process.pausedUntil })
			packets := len(follower.process.input.Packets)
			if leader, _ := follower.process.core.Replica(0).Leader(); packets == 0 && leader != owner.id {
				s.violate(Liveness, "%v has heard its leader, and knows of none", follower)
			}
			s.rest()
		}
	})
}

// Two candidates each take themselves to be first in line, as their catalogs differ, and split every vote.
func TestCandidatesInStep(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, first, second := s.cast()
		s.shape.pace, s.shape.latency = 25*time.Millisecond, 30*time.Millisecond
		for _, pair := range [][2]*machine{{first, second}, {second, first}} {
			layout := *s.layout()
			layout.Placements = []cluster.Placement{{Nodes: []cluster.NodeID{pair[0].id, pair[1].id, owner.id}, Revision: 1}}
			pair[0].process.input.Map = &layout
		}
		owner.stop(killed)
		s.insist(s.keys[0])
		s.place(0, owner.id, first.id, second.id)
		s.place(0, owner.id, first.id, second.id)
	})
}

// Only the replica that is being removed hears that its removal has committed,
// and it has the longest log. Then the owner's disk is lost.
func TestOnlyTheRemovedReplicaKnows(t *testing.T) {
	tell(t, 4, func(s script) {
		owner, staying, leaving := s.cast()
		coming := s.others()[0]
		last := func(m *machine) uint64 { return m.process.core.Replica(0).Log().Last().Index }
		s.place(0, owner.id, staying.id, coming.id)
		s.until("the group is joint", func() bool { return s.ledgers[0].group().Joint() })
		joint := last(owner)
		s.until("the last step is sent", func() bool { return last(owner) > joint })
		s.cut(owner, staying, forGood)
		s.cut(owner, coming, forGood)
		s.submitWrite(owner, s.stamped(leaving))
		s.runFor(100 * time.Millisecond)
		s.wipe(owner)
	})
}

// Of five replicas one is dead, and the owner of an idle shard reaches only one other.
func TestLeaderWithoutLeaseLetsGo(t *testing.T) {
	tell(t, 5, func(s script) {
		s.place(0, 1, 2, 3, 4, 5)
		s.rest()
		s.runFor(s.dice.between(5*time.Second, 10*time.Second))
		s.machine(3).stop(powerCut)
		s.cut(s.machine(1), s.machine(4), forGood)
		s.cut(s.machine(1), s.machine(5), forGood)
		s.runFor(6 * time.Second)
		if s.owner(0) == nil {
			s.violate(Liveness, "three healthy replicas have no owner after 6 s")
		}
	})
}

// Nodes that hold no shard start cold, on wall clocks that are an hour fast, while the others are out of reach.
func TestIdleNodesTakeTheOwnersTime(t *testing.T) {
	tell(t, 7, func(s script) {
		s.place(0, 1, 2, 3)
		s.rest()
		idle := s.others()
		for _, m := range idle {
			m.setClock(time.Hour)
			m.restart(killed, 0)
			for _, holder := range s.machines[:3] {
				s.cut(holder, m, 15*time.Second)
			}
		}
		s.runFor(18 * time.Second)
		if slowest, fastest := s.clusterTimes(); fastest-slowest > uint64(time.Second.Microseconds()) {
			s.violate(Liveness, "the nodes' times stay %d µs apart", fastest-slowest)
		}
	})
}

// A follower misses one write. The owner then checkpoints and restarts, and must still have that entry to send.
func TestRestartedOwnerCatchesAFollowerUpFromItsLog(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, laggard, absent := s.cast()
		laggard.stop(killed)
		wr := s.apply(owner)
		s.until("the owner has checkpointed", func() bool {
			_, checkpoint := owner.disk.store.Crash()
			summary, err := shard.DecodeSummary(checkpoint.Summaries[0].Data)
			return err == nil && summary.Highest == wr.request.Seq
		})
		owner.stop(killed)
		absent.stop(killed)
		owner.start()
		laggard.start()
		s.awaitOwner()
		s.replays(laggard, wr)
		s.Zero(owner.process.core.Stats().SnapshotsSent)
		absent.start()
	})
}

// A learner installs its snapshot, and no peer hears its mark after that. Then its disk goes back to before the snapshot.
func TestDiskForgetsAWholeReplica(t *testing.T) {
	tell(t, 4, func(s script) {
		owner, staying, leaving := s.cast()
		coming := s.others()[0]
		s.place(0, owner.id, staying.id, coming.id)
		s.until("the learner is a member", func() bool { return len(s.ledgers[0].group().Members) == 4 })
		coming.backUp()
		s.until("the snapshot is installed", func() bool { return coming.process.core.Replica(0) != nil })
		s.cut(coming, staying, time.Second)
		s.cut(coming, leaving, time.Second)
		// The answer to a snapshot has a stream of its own, so it gets through while packets are lost.
		s.shape.loss = 1
		s.until("the owner has that answer", func() bool { return owner.process.core.Stats().SnapshotsSent > 0 })
		s.restoreCopy(coming)
		s.shape.loss = 0
		coming.start()
	})
}

// A busy owner of five replicas is in contact with two followers, and one of those has
// a stalled disk. The other sees nothing wrong, and has the vote that the rest need.
func TestFollowerLetsGoOfALeaderWithoutLease(t *testing.T) {
	tell(t, 5, func(s script) {
		s.place(0, 1, 2, 3, 4, 5)
		s.rest()
		owner := s.machine(1)
		s.every(200*time.Millisecond, func() {
			if s.machine(2).stalledUntil > s.now {
				s.submitWrite(owner, s.stamped(owner))
			}
		})
		s.machine(2).stall(forGood)
		s.cut(s.machine(4), owner, forGood)
		s.cut(owner, s.machine(5), forGood)
		s.runFor(2500 * time.Millisecond)
		if next := s.owner(0); next == nil || next == owner {
			s.violate(Liveness, "three healthy replicas have no owner after 2.5 s")
		}
	})
}

// All that a quiet shard's owner sends is lost for a moment, several times over. No lease lapses.
func TestQuietShardOutlastsALostHeartbeat(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, first, second := s.cast()
		_, term := owner.process.core.Replica(0).Leader()
		for range 8 {
			s.runFor(6 * time.Second)
			// The later losses take what the owner sends once it knows of the first.
			for range 4 {
				s.cut(owner, first, 450*time.Millisecond)
				s.cut(owner, second, 450*time.Millisecond)
				s.runFor(time.Second)
			}
			s.runFor(250 * time.Millisecond)
		}
		if _, now := owner.process.core.Replica(0).Leader(); now != term {
			s.violate(Liveness, "a live owner was deposed")
		}
	})
}

// Only the owner knows that a learner's promotion has committed. The next leader's
// first entry reaches only that learner, and then the next leader's disk is lost.
func TestOnlyTheOthersKnowOfAPromotion(t *testing.T) {
	tell(t, 4, func(s script) {
		owner, staying, leaving := s.cast()
		coming := s.others()[0]
		last := func(m *machine) raftlog.EntryID { return m.process.core.Replica(0).Log().Last() }
		s.place(0, owner.id, staying.id, coming.id)
		s.until("the learner exists", func() bool { return coming.process.core.Replica(0) != nil })
		s.until("the promotion is sent", func() bool {
			return slices.ContainsFunc(owner.process.core.Replica(0).Log().Unapplied(), raftlog.Entry.ChangesMembers)
		})
		for _, m := range []*machine{staying, leaving, coming} {
			s.cut(owner, m, forGood)
		}
		term := last(owner).Term
		s.until("a vote is asked for", func() bool { return leaving.process.seen[0].term > term })
		s.cut(staying, leaving, forGood)
		s.cut(staying, owner, forGood)
		s.until("the learner has the longest log", func() bool { return last(coming).Term > term })
		s.wipe(staying)
	})
}

// An old copy of a disk has made up for all that it lost. Then a packet arrives that shows it to have been old.
func TestLateWitnessOfAMendedDisk(t *testing.T) {
	tell(t, 3, func(s script) {
		witness, victim, absent := s.cast()
		absent.stop(killed)
		s.runFor(time.Second)
		victim.backUp()
		s.apply(witness)
		// The next packet shows the victim's latest mark, which the witness has not logged.
		witness.stall(forGood)
		s.runFor(2 * timeout.Heartbeat)
		late := core.Packet{From: witness.id, Data: s.network[witness.id][victim.id].last}
		witness.stop(powerCut)
		witness.stalledUntil = 0
		s.restoreCopy(victim)
		s.startAll()
		s.rest()
		s.until("the doubt is lifted", func() bool { return !victim.disk.identity().InDoubt })

		victim.disk.harmed = false
		victim.process.input.Packets = append(victim.process.input.Packets, late)
		s.runFor(time.Second)
	})
}

// An owner on the fast path is cut off and logs entries that another leader then overwrites.
// It leads again, with a shorter log than it last fell back with, and must replace a lost disk.
func TestMembersChangeAfterALogWasCutShort(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		last := func() raftlog.EntryID { return owner.process.core.Replica(0).Log().Last() }
		s.runFor(2 * time.Second)
		s.isolate(owner, 3*time.Second)
		for range 20 {
			s.submitWrite(owner, s.stamped(owner))
			s.runFor(10 * time.Millisecond)
		}
		long := last()
		s.until("the log is cut short", func() bool { return last().Index < long.Index })
		s.wipe(s.owner(0))
	})
}

// Three of four nodes start cold on fast wall clocks while the fourth is out of reach, and can log nothing.
// One of them then starts again and hears only the fourth, which makes two camps of two.
func TestEvenCampsAgreeOnTheTime(t *testing.T) {
	tell(t, 4, func(s script) {
		owner, first, second := s.cast()
		idle := s.others()[0]
		for _, m := range []*machine{first, second, idle} {
			m.setClock(time.Hour)
			m.stop(killed)
			s.cut(owner, m, 2*time.Second)
		}
		first.stall(2 * time.Second)
		s.startAll()
		s.runFor(1900 * time.Millisecond)
		for _, m := range []*machine{second, idle} {
			s.cut(m, first, 3*time.Second)
			s.cut(owner, m, 3*time.Second)
		}
		first.restart(killed, 0)
		s.runFor(6 * time.Second)
		if slowest, fastest := s.clusterTimes(); fastest-slowest > uint64(time.Second.Microseconds()) {
			s.violate(Liveness, "the nodes' times stay %d µs apart", fastest-slowest)
		}
	})
}

// The follower that should campaign first learns of the owner's death only after the other has.
func TestLateNewsOfADeathSplitsNoVote(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, first, second := s.cast()
		if s.dice.between(0, time.Second) < time.Second/2 {
			first, second = second, first
		}
		s.apply(owner)
		s.runFor(time.Second)
		owner.stop(powerCut)
		s.runFor(10 * time.Millisecond)
		first.process.input.Gone = append(first.process.input.Gone, owner.id)
		s.runFor(250 * time.Millisecond)
		second.process.input.Gone = append(second.process.input.Gone, owner.id)
		s.runFor(230 * time.Millisecond)
		if s.owner(0) == nil {
			s.violate(Liveness, "the shard has no owner half a second after the death")
		}
	})
}

// The store finds no record for one copy of a late write. Before the owner hears so, another copy applies and its client is forgotten.
func TestSearchOfTheStoreOutlivesTheClientsMemory(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		remembered := func() int { return owner.process.core.Replica(0).Remembered() }
		late := s.stamped(owner)
		s.runFor(time.Millisecond)
		s.apply(owner)
		s.until("the later write's client is forgotten", func() bool { return remembered() == 0 })

		owner.resultDelay = timeout.Call - 200*time.Millisecond
		first := s.submitWrite(owner, late)
		s.runFor(50 * time.Millisecond)
		owner.resultDelay = 0
		s.Equal(api.Outcome_APPLIED, s.ask(owner, late.copy(), late).Outcome)
		s.Equal(api.Outcome_APPLIED, s.response(first).GetAnswer().Outcome)
	})
}

// The owner has room for one call in progress, and a write arrives before the one that it follows.
func TestHeldWriteLeavesRoomForItsPredecessor(t *testing.T) {
	shape := calmShape(3)
	shape.limits[limit.OwnerCalls] = 2
	tellOn(t, shape, func(s script) {
		owner, _, _ := s.cast()
		c := s.newClient()
		c.offset = int64(owner.process.clusterTime()) - s.now.Microseconds()
		first, second := c.draft(s.keys[0]), c.draft(s.keys[0])
		second.request.After = first.request.Seq
		held := s.submitWrite(owner, second)
		s.runFor(100 * time.Millisecond)
		s.ask(owner, first.copy(), first)
		if s.response(held).GetAnswer().Cause == api.Cause_WAITING {
			s.violate(Liveness, "%v has kept out the write that it waited for", second)
		}
	})
}
