package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// In these stories no disk is left that has run in both histories, so only the ids of the terms show the fork.

// moveAndWipe has the original serve, and then moves its shard. The disks that it leaves are emptied.
func (s script) moveAndWipe(to ...cluster.NodeID) {
	s.serve()
	s.place(0, to...)
	for _, m := range s.machines[:2] {
		if m.id != to[0] {
			s.until("it has left", func() bool { return m.process.core.Replica(0) == nil })
			s.giveUp(m)
		}
	}
}

// keepsItsHistory lets the others meet a node, whose replica must stay as it is. Both sides must then tell of the fork.
func (s script) keepsItsHistory(m *machine) {
	last := m.process.core.Replica(0).Log().Last()
	s.runFor(4 * timeout.Longest)
	if r := m.process.core.Replica(0); r == nil || r.Log().Last() != last {
		s.violate(SameEntries, "%v has given up its history unasked", m)
	}
	s.NotZero(m.accuser())
	s.NotZero(s.machine(m.accuser()).accuser())
	s.True(s.machine(m.accuser()).process.core.Report().LogsDiffer)
}

func TestCopyThatMeetsOnlyNewDisksKeepsItsHistory(t *testing.T) {
	for name, story := range map[string]struct {
		nodes  int
		copies []int
		to     []cluster.NodeID
	}{
		"as a member":                        {5, []int{1, 2, 3}, []cluster.NodeID{4, 5, 3}},
		"as one that was removed":            {6, []int{1, 2, 3}, []cluster.NodeID{4, 5, 6}},
		"beside a voter that it did without": {4, []int{2, 3}, []cluster.NodeID{1, 4, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			tellFork(t, story.nodes, stopN3, rehearseOn(story.copies...), func(s script, copied *world) {
				n3 := s.machine(3)
				s.moveAndWipe(story.to...)
				wr := s.serve()
				s.bringBack(n3, copied, true)
				n3.start()
				s.keepsItsHistory(n3)
				s.insist(s.keys[0])
				s.replays(s.owner(0), wr)
				s.giveUp(n3)
			})
		})
	}
}

// The copy has moved the shard to n4 and n5, without n3. That has the last replica of the original.
func TestLastRealReplicaWithstandsACopysNewMembers(t *testing.T) {
	before := func(s script) {
		s.machine(4).stop(killed)
		s.machine(5).stop(killed)
	}
	elsewhere := func(s script) {
		rehearseOn(1, 2, 4, 5)(s)
		s.moveAndWipe(4, 5, 3)
		s.serve()
	}
	tellFork(t, 5, before, elsewhere, func(s script, copied *world) {
		n1, n2, n3 := s.cast()
		wr := s.serve()
		s.divided = true
		for _, m := range []*machine{n1, n2} {
			m.stop(powerCut)
		}
		for _, m := range s.machines[3:] {
			s.bringBack(m, copied, true)
			m.start()
		}
		s.awaitThat("n3 does without both, or has found the fork", func() bool {
			return s.doWithout(func(m *machine) bool { return m == n1 || m == n2 }) || n3.accuser() != 0
		})
		s.keepsItsHistory(n3)
		for _, m := range s.machines[3:] {
			s.giveUp(m)
		}
		s.divided = false
		s.startAll()
		s.rest()
		s.replays(n3, wr)
	})
}

// The copy's only write is not applied after the restart, so no summary has its term's id.
func TestCopyWithOneWriteKeepsItsHistory(t *testing.T) {
	writeOnce := func(s script) {
		s.leave(true, s.machines[:3]...)
		s.startAll()
		s.runFor(timeout.Longest)
		s.apply(s.owner(0))
		n3 := s.machine(3).process.core.Replica(0)
		s.until("n3 has it", func() bool { return n3.Log().Last() == s.owner(0).process.core.Replica(0).Log().Last() })
		s.runFor(timeout.Heartbeat)
	}
	tellFork(t, 6, stopAll, writeOnce, func(s script, copied *world) {
		n3 := s.machine(3)
		for _, m := range s.machines[:3] {
			m.start()
		}
		s.serve()
		n3.stop(killed)
		for _, m := range s.machines[3:] {
			m.start()
		}
		s.moveAndWipe(4, 5, 6)
		s.bringBack(n3, copied, true)
		n3.start()
		s.keepsItsHistory(n3)
		s.giveUp(n3)
	})
}

// outrun has the shard go through more terms than a replica can look back on.
func (s script) outrun() {
	for range 40 {
		s.awaitOwner()
		s.owner(0).restart(killed, 0)
		s.runFor(timeout.Longest)
	}
}

func TestCopyThatNoTermLooksBackOnKeepsItsHistory(t *testing.T) {
	for name, to := range map[string][]cluster.NodeID{"as a member": {4, 5, 3}, "as one that was removed": {4, 5, 6}} {
		for how, withItsMachine := range map[string]bool{"restarted": true, "rebooted": false} {
			t.Run(how+" "+name, func(t *testing.T) {
				tellForkOn(t, inBaseFormat(6), stopN3, rehearseOn(1, 2, 3), func(s script, copied *world) {
					n1, n2, n3 := s.cast()
					s.moveAndWipe(to...)
					s.outrun()
					s.bringBack(n3, copied, withItsMachine)
					n3.start()
					last := n3.process.core.Replica(0).Log().Last()
					s.runFor(4 * timeout.Longest)
					s.NotNil(n3.process.core.Replica(0))
					s.Equal(last, n3.process.core.Replica(0).Log().Last())
					s.Equal([]cluster.Wait{{For: n1.id, Shards: []uint32{0}}, {For: n2.id, Shards: []uint32{0}}}, n3.process.core.Report().Waits)
					s.giveUp(n3)
				})
			})
		}
	}
}

// A sound replica looks the same, so an operator must be able to let it go on.
func TestReplicaThatNoTermLooksBackOnGoesOnWithLeave(t *testing.T) {
	for name, to := range map[string][]cluster.NodeID{"as a member": {4, 5, 3}, "as one that was removed": {4, 5, 6}} {
		for how, end := range map[string]ending{"restarted": killed, "rebooted": powerCut} {
			t.Run(how+" "+name, func(t *testing.T) {
				tellOn(t, inBaseFormat(6), func(s script) {
					s.place(0, 1, 2, 3)
					s.rest()
					n1, n2, n3 := s.cast()
					n3.stop(end)
					s.moveAndWipe(to...)
					s.outrun()
					n3.start()
					s.runFor(4 * timeout.Longest)
					s.True(s.doWithout(func(m *machine) bool { return m == n1 || m == n2 }))
				})
			})
		}
	}
}

// Old peers that are down vouch for nothing, unlike those that run on new disks.
func TestRestartedReplicaThatNoTermLooksBackOnNamesItsDeadPeers(t *testing.T) {
	for name, to := range map[string][]cluster.NodeID{"as a member": {4, 5, 3}, "as one that was removed": {4, 5, 6}} {
		t.Run(name, func(t *testing.T) {
			tellOn(t, inBaseFormat(6), func(s script) {
				s.place(0, 1, 2, 3)
				s.rest()
				n1, n2, n3 := s.cast()
				n3.stop(killed)
				s.serve()
				s.place(0, to...)
				s.until("both have left", func() bool { return n1.process.core.Replica(0) == nil && n2.process.core.Replica(0) == nil })
				s.outrun()
				n1.stop(killed)
				n2.stop(killed)
				n3.start()
				s.runFor(4 * timeout.Longest)
				s.True(s.doWithout(func(m *machine) bool { return m == n1 || m == n2 }))
				s.until("it is ready", func() bool { return n3.process.core.Ready() == nil })
				n1.start()
				n2.start()
			})
		})
	}
}

// missTerms has n3 away while its shard leaves n1 and n2, those lose their disks, and the shard outruns it.
func (s script) missTerms(leave func(script, *machine, time.Duration), meanwhile func()) {
	const absence = 80 * timeout.Longest
	s.place(0, 1, 2, 3)
	s.rest()
	back := s.now + absence
	leave(s, s.machine(3), absence)
	s.moveAndWipe(4, 5, 3)
	meanwhile()
	s.outrun()
	s.Less(s.now, back)
	s.runFor(back - s.now + 4*timeout.Longest)
}

func TestRunningReplicaThatNoTermLooksBackOnGoesOnWithLeave(t *testing.T) {
	for _, name := range []string{"paused", "cut off"} {
		t.Run(name, func(t *testing.T) {
			tellOn(t, inBaseFormat(6), func(s script) {
				s.missTerms(absences[name], func() {})
				s.True(s.doWithout(func(m *machine) bool { return m.id <= 2 }))
			})
		})
	}
}

func TestReplicaThatNoTermLooksBackOnWaitsForNoRemovedNode(t *testing.T) {
	for name, leave := range absences {
		t.Run(name, func(t *testing.T) {
			tell(t, 6, func(s script) {
				s.missTerms(leave, func() {
					s.destroy(s.machine(1))
					s.destroy(s.machine(2))
				})
				s.Empty(s.machine(3).process.core.Report().Waits)
				s.NoError(s.machine(3).process.core.Ready())
			})
		})
	}
}

// No copy exists, and no disk is harmed.
func TestOutrunReplicaServesBesideADeadVoter(t *testing.T) {
	tellOn(t, inBaseFormat(3), func(s script) {
		n1, _, n3 := s.cast()
		n3.stop(killed)
		s.outrun()
		n1.stop(killed)
		n3.start()
		s.runFor(2 * timeout.Longest)
		s.insist(s.keys[0])
	})
}
