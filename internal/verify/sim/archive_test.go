package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// In these stories one replica is further behind the others than their summaries look back. Only the pages of format 9 can compare them.

func init() {
	plantedBugs = append(plantedBugs, plantedBug{
		name: "fork-far-back-is-not-asked-for", breaks: SameEntries, script: "TestOutrunCopyOfRemovedNodesKeepsItsHistory",
		file: "engine/shard/vouch.go",
		old:  "compared, traced = r.comparedSince(", new: "_, traced = r.comparedSince(",
	}, plantedBug{
		name: "fork-from-before-the-pages-goes-on", breaks: SameEntries, script: "TestCopyFromBeforeThePagesKeepsItsHistory",
		file: "engine/shard/compare.go",
		old:  "r.noteIfUnpaged(from, w)", new: "",
	})
}

func inNewestFormat(nodes int) shape {
	shape := calmShape(nodes)
	shape.format = newestFormat
	return shape
}

// The copy did without n1, and the disk of n2 has been replaced since.
func TestOutrunCopyFollowsNoVoterThatItDidWithout(t *testing.T) {
	tellForkOn(t, inNewestFormat(4), stopN3, rehearseOn(2, 3), func(s script, copied *world) {
		n3 := s.machine(3)
		s.moveAndWipe(1, 4, 3)
		s.outrun()
		s.bringBack(n3, copied, true)
		n3.start()
		last := n3.process.core.Replica(0).Log().Last()
		for range 2 {
			s.runFor(2 * timeout.Longest)
			s.serve()
			if leader, _ := n3.process.core.Replica(0).Leader(); leader != 0 {
				s.violate(SameEntries, "n3 follows the real owner with a copy's log")
			}
			s.Equal(last, n3.process.core.Replica(0).Log().Last())
			s.keepsItsHistory(n3)
			n3.restart(killed, 0)
		}
		s.giveUp(n3)
	})
}

func TestOutrunCopyOfRemovedNodesKeepsItsHistory(t *testing.T) {
	for name, to := range map[string][]cluster.NodeID{"as a member": {4, 5, 3}, "as one that was removed": {4, 5, 6}} {
		t.Run(name, func(t *testing.T) {
			tellForkOn(t, inNewestFormat(6), stopN3, rehearseOn(1, 2, 3), func(s script, copied *world) {
				n1, n2, n3 := s.cast()
				s.moveAndWipe(to...)
				s.destroy(n1)
				s.destroy(n2)
				s.outrun()
				s.outrun()
				s.bringBack(n3, copied, true)
				n3.start()
				s.keepsItsHistory(n3)
				s.giveUp(n3)
			})
		})
	}
}

// It is the copy that has been through many terms. It did without n3, and the real n1 has not run since, so those two have no marks against each other.
func TestOutrunRealReplicaWithstandsACopyThatDidWithoutIt(t *testing.T) {
	before := func(s script) {
		s.machine(1).stop(killed)
		s.machine(4).stop(killed)
	}
	elsewhere := func(s script) {
		rehearseOn(1, 2, 4)(s)
		s.moveAndWipe(1, 4, 3)
		s.outrun()
	}
	tellForkOn(t, inNewestFormat(4), before, elsewhere, func(s script, copied *world) {
		n1, n2, n3, n4 := s.machine(1), s.machine(2), s.machine(3), s.machine(4)
		wr := s.serve()
		s.divided = true
		n2.stop(powerCut)
		for _, m := range []*machine{n1, n4} {
			s.bringBack(m, copied, true)
			m.start()
		}
		s.keepsItsHistory(n3)
		s.giveUp(n1)
		s.giveUp(n4)
		s.divided = false
		s.startAll()
		s.rest()
		s.replays(n3, wr)
	})
}

// A sound replica needs no operator, whatever has become of the voters that it knows.
func TestOutrunSoundReplicaGoesOnByItself(t *testing.T) {
	for name, to := range map[string][]cluster.NodeID{"as a member": {4, 5, 3}, "as one that was removed": {4, 5, 6}} {
		for how, end := range map[string]ending{"restarted": killed, "rebooted": powerCut} {
			t.Run(how+" "+name, func(t *testing.T) {
				tellOn(t, inNewestFormat(6), func(s script) {
					s.place(0, 1, 2, 3)
					s.rest()
					n3 := s.machine(3)
					n3.stop(end)
					s.moveAndWipe(to...)
					s.outrun()
					n3.start()
					s.until("it is ready", func() bool { return n3.process.core.Ready() == nil })
					s.rest()
				})
			})
		}
	}
}

func TestOutrunReplicaThatDidWithoutAVoterGoesOnByItself(t *testing.T) {
	tellOn(t, inNewestFormat(4), func(s script) {
		s.place(0, 1, 2, 3)
		s.rest()
		n1, n2, n3 := s.machine(1), s.machine(2), s.machine(3)
		n1.stop(killed)
		n1.absent = true
		s.cutPower()
		n2.start()
		n3.start()
		s.serve()
		n3.stop(killed)
		n1.absent, n3.absent = false, true
		n1.start()
		s.machine(4).start()
		s.moveAndWipe(1, 4, 3)
		s.outrun()
		n3.absent = false
		n3.start()
		s.until("it is ready", func() bool { return n3.process.core.Ready() == nil })
	})
}

// upgrade finalizes an upgrade while a node is away, as is so for a disk that has been out of the cluster.
func (s script) upgrade() {
	s.edit(func(next *cluster.Map) {
		next.Formats = cluster.Formats{Required: cluster.NewestFormat, InUse: cluster.NewestFormat}
	})
	s.runFor(15 * time.Second)
}

// The copy was made over 32 terms before the upgrade, so no page reaches it.
func TestCopyFromBeforeThePagesKeepsItsHistory(t *testing.T) {
	for name, c := range map[string]struct {
		copied  []int
		to      []cluster.NodeID
		removed []cluster.NodeID
	}{
		"it did without a voter":        {[]int{2, 3}, []cluster.NodeID{1, 4, 3}, nil},
		"its voters were removed":       {[]int{1, 2, 3}, []cluster.NodeID{4, 5, 3}, []cluster.NodeID{1, 2}},
		"it has left the shard as well": {[]int{1, 2, 3}, []cluster.NodeID{4, 5, 6}, []cluster.NodeID{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			tellForkOn(t, inBaseFormat(2*len(c.copied)), stopN3, rehearseOn(c.copied...), func(s script, copied *world) {
				n3 := s.machine(3)
				s.moveAndWipe(c.to...)
				for _, id := range c.removed {
					s.destroy(s.machine(id))
				}
				s.outrun()
				s.upgrade()
				s.bringBack(n3, copied, true)
				n3.start()
				last := n3.process.core.Replica(0).Log().Last()
				s.runFor(4 * timeout.Longest)
				s.serve()
				if r := n3.process.core.Replica(0); r == nil || r.Log().Last() != last {
					s.violate(SameEntries, "%v has given up its history unasked", n3)
				} else if leader, _ := r.Leader(); leader != 0 && len(c.removed) == 0 {
					s.violate(SameEntries, "n3 follows the real owner with a copy's log")
				}
				s.NotEmpty(n3.process.core.Report().Waits)
				s.giveUp(n3)
			})
		})
	}
}

// A real disk that is as old looks the same. It needs an operator only if one of its voters is gone.
func TestSoundDiskFromBeforeThePagesGoesOn(t *testing.T) {
	for name, removed := range map[string]bool{"by itself": false, "with leave": true} {
		t.Run(name, func(t *testing.T) {
			tellOn(t, inBaseFormat(6), func(s script) {
				s.place(0, 1, 2, 3)
				s.rest()
				n3 := s.machine(3)
				if n3.stop(killed); removed {
					s.moveAndWipe(4, 5, 3)
					s.destroy(s.machine(1))
					s.destroy(s.machine(2))
				}
				s.outrun()
				s.upgrade()
				n3.start()
				s.runFor(4 * timeout.Longest)
				s.Equal(removed, s.doWithout(func(m *machine) bool { return m.id <= 2 }))
				s.until("it is ready", func() bool { return n3.process.core.Ready() == nil })
			})
		})
	}
}
