package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// The copy has moved the shard too, to empty disks. So its replica takes the real members for its own, or for ones that it has removed.
func TestCopyThatMovedItsShardAcknowledgesNothingToNewMembers(t *testing.T) {
	for name, to := range map[string][]cluster.NodeID{"to the same nodes": {4, 5, 3}, "to others": {6, 7, 3}} {
		t.Run(name, func(t *testing.T) {
			elsewhere := func(s script) {
				s.leave(true, s.machines[:3]...)
				s.replaceAbsent()
				s.startAll()
				s.serve()
				s.place(0, to...)
				s.rest()
				for range 100 {
					s.apply(s.owner(0))
				}
				s.runFor(time.Second)
			}
			// In the newest format this copy would not serve, as most of its keepers have empty disks.
			tellForkOn(t, inBaseFormat(7), stopN3, elsewhere, func(s script, copied *world) {
				n1, n2, n3 := s.cast()
				s.serve()
				s.place(0, 4, 5, 3)
				s.until("both have left", func() bool { return n1.process.core.Replica(0) == nil && n2.process.core.Replica(0) == nil })
				s.giveUp(n1)
				s.giveUp(n2)
				s.bringBack(n3, copied, true)
				n3.start()
				s.runFor(2 * timeout.Longest)
				wr := s.serve()
				s.cut(s.machine(4), s.machine(5), 3*timeout.Longest)
				s.cut(s.machine(5), s.machine(4), 3*timeout.Longest)
				s.runFor(4 * timeout.Longest)
				s.serve()
				s.replays(s.machine(4), wr)
				s.giveUp(n3)
			})
		})
	}
}

// n4 comes back from a copy that did without n1, and moved the shard from n3 to n4. The real n4 has been stopped
// since. So it and n1 have no marks against each other, and are a majority of the copy's voters. They are cut off from the others.
func TestMemberThatACopyAddedOverrulesNobody(t *testing.T) {
	elsewhere := func(s script) {
		rehearseOn(2, 3, 4)(s)
		s.place(0, 2, 4, 1)
		s.until("n3 has left", func() bool { return s.machine(3).process.core.Replica(0) == nil })
		for range 12 { // A replica declines a snapshot that is not ahead of its log.
			s.serve()
		}
	}
	tellFork(t, 4, func(s script) { s.machine(4).stop(killed) }, elsewhere, func(s script, copied *world) {
		n1, n2, n3 := s.cast()
		n4 := s.machine(4)
		wr := s.serve()
		s.bringBack(n4, copied, true)
		for _, m := range []*machine{n2, n3} {
			s.isolate(m, 3*timeout.Longest)
		}
		n4.start()
		s.runFor(timeout.Longest)
		n4.process.core.Replica(0).ToldLost(n1.process.core.Replica(0).Summary().Replica, raftlog.EntryID{})
		n4.process.core.Replica(0).AskedToMend(n1.process.core.Replica(0).Summary().Replica, 0)
		s.runFor(timeout.Longest)
		s.submitWrite(n4, s.stamped(n4))
		s.runFor(3 * timeout.Longest)
		s.giveUp(n4)
		s.awaitOwner()
		s.replays(n1, wr)
	})
}

// Such a member wins a term that the real voters know nothing of, so they may elect a leader for it too. Its append is forged here.
func TestMemberThatACopyAddedLeadsTheSameTerm(t *testing.T) {
	tell(t, 4, func(s script) {
		owner, follower, _ := s.cast()
		s.apply(owner)
		s.runFor(2 * timeout.Tick)
		follower.process.between(func() {
			r := follower.process.core.Replica(0)
			last := r.Log().Last()
			r.Step(&wire.RaftMessage{
				Type: pb.MsgApp, From: 4<<16 | uint64(s.others()[0].id), To: uint64(r.Summary().Replica), Term: last.Term,
				Index: last.Index, LogTerm: last.Term, Entries: []raftlog.Entry{{EntryID: raftlog.EntryID{Index: last.Index + 1, Term: last.Term}}},
			})
		})
		s.runFor(timeout.Heartbeat)
		s.apply(owner)
	})
}

// A sound replica looks the same as n1 there, if it was cut off during a move. It says whom it waits for.
func TestReplicaThatWasCutOffFromAMoveWaitsForAReferee(t *testing.T) {
	tell(t, 4, func(s script) {
		stays, leaves, away := s.cast()
		joins := s.others()[0]
		s.isolate(away, 3*timeout.Longest)
		s.place(0, joins.id, stays.id, away.id)
		s.until("the replica is deleted", func() bool { return leaves.process.core.Replica(0) == nil })
		s.giveUp(leaves)
		stays.stop(killed)
		s.runFor(5 * timeout.Longest)
		s.True(away.process.core.DoWithout(stays.id))
		s.insist(s.keys[0])
	})
}

// The copy did without n1, so only n2 can show the fork. The shard then moves from n2 to a node that was not in the copy.
func TestCopyWaitsForAWitnessThatHasLeftItsShard(t *testing.T) {
	tellFork(t, 4, stopN3, rehearseOn(2, 3), func(s script, copied *world) {
		n1, n2, n3 := s.cast()
		wr := s.serve()
		s.bringBack(n3, copied, true)
		n3.start()
		s.runFor(timeout.Longest)
		s.place(0, 1, 4, 3)
		s.until("n2 has left", func() bool {
			_, member := n1.process.core.Replica(0).Summary().Group.On(n2.id, n2.disk.id)
			return !member
		})
		for range 3 { // The copy goes by the real members once those have later terms.
			n1.restart(killed, 0)
			s.runFor(timeout.Longest)
		}
		s.offerSnapshot(n3)
		s.runFor(timeout.Longest)
		s.insist(s.keys[0])
		s.replays(n1, wr)
		s.giveUp(n3)
	})
}
