package sim

import (
	"testing"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// In these stories one replica is further behind the others than their summaries look back. Only the pages of format 9 can compare them.

func init() {
	plantedBugs = append(plantedBugs, plantedBug{
		name: "fork-far-back-is-not-asked-for", breaks: SameEntries, script: "TestOutrunCopyOfRemovedNodesKeepsItsHistory",
		file: "engine/shard/vouch.go",
		old:  "compared, traced = r.comparedSince(", new: "_, traced = r.comparedSince(",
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
