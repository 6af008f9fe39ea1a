package sim

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

// The faults in this file reboot machines, and put their disks back, while a minority is away. They try package statement.

// Either of these may be added to a seed of any family. The cluster then has enough nodes for keepers.
const (
	// MinorityAway founds it with the newest format.
	MinorityAway = 3 * InNewestFormat
	// MinorityAwayInUpgrade finalizes an upgrade amid the faults, so a disk may be put back to before that.
	MinorityAwayInUpgrade = 4 * InNewestFormat
)

// AwayMarks are reached by such seeds.
var AwayMarks = []Mark{StatementUsed, KeepersChanged, OldKeepersRestored}

const OldKeepersRestored Mark = "a disk was put back to a map with other keepers"

// takeMinorityAway reshapes a run for those seeds.
func (s *shape) takeMinorityAway(d dice) {
	s.away, s.format = true, s.format-formatPlan(MinorityAway/InNewestFormat)+newestFormat
	s.nodes, s.replicas, s.shards = pick(d, 5, 5, 6, 7, 9), 3, min(s.shards, 3)
	if s.nodes >= 7 {
		s.replicas = pick(d, 3, 3, 5)
	}
	s.founders = max(s.nodes-pick(d, 0, 0, 0, 1), cluster.FewestKeepers)
	s.faultTime += 15 * time.Second
	// Statements are made and used only where most nodes work for some seconds, so most runs have little other trouble.
	if d.chance(0.7) {
		s.faultGap, s.ambush = pick(d, 10*time.Second, time.Minute), s.ambush/10
		s.loss, s.lateness, s.slowWork, s.lateWork = s.loss/5, s.lateness/5, s.slowWork/10, s.lateWork/10
	}
}

// startAway begins the faults of those seeds. A family whose own faults are mild can't stand a disk that is put back.
func (w *world) startAway() {
	switch {
	case !w.shape.away:
	case slices.Equal(w.shape.faults, mildFaults):
		w.after(w.dice.between(2*time.Second, 4*time.Second), w.rebootBesideAbsence)
	default:
		w.after(w.dice.between(2*time.Second, 4*time.Second), (&spells{world: w}).next)
	}
}

// rebootBesideAbsence takes a voter away, and soon reboots another of the same shard. It goes on for as long as other faults do.
func (w *world) rebootBesideAbsence() {
	if w.calm {
		return
	}
	_, players, others := w.drawBareMajority()
	if w.now >= w.shape.faultTime || len(others) == 0 {
		w.after(time.Second/2, w.rebootBesideAbsence)
		return
	}
	span, victim := w.dice.between(6*time.Second, 10*time.Second), pick(w.dice, players...)
	if absent := others[0]; w.dice.chance(0.5) {
		w.isolate(absent, span)
	} else {
		absent.restart(w.anyEnding(), span)
	}
	w.after(w.dice.between(2*time.Second, 4*time.Second), func() {
		if !w.calm {
			victim.restart(powerCut, w.dice.upTo(time.Second))
		}
	})
	w.after(span+w.dice.between(2*time.Second, 10*time.Second), w.rebootBesideAbsence)
}

// spells is a history that goes to and fro. In each spell one side of a split has the victim and a bare majority of
// shard 0's voters. Between spells the victim reboots, or goes back to how it was when an earlier spell began.
type spells struct {
	*world
	victim *machine
	sides  [][]*machine
	pasts  []past
}

// past is a machine's disk at some moment, with the map that was saved on it.
type past struct {
	disk   *disk
	image  image
	layout *cluster.Map
}

func (s *spells) next() {
	if s.calm || s.now >= s.shape.faultTime {
		return
	}
	placed := s.layout().Placements[0].Nodes
	if s.victim == nil || !s.victim.member || !slices.Contains(placed, s.victim.id) && !s.victim.disk.harmed {
		s.victim, s.sides, s.pasts = s.machine(pick(s.dice, placed...)), nil, nil
	}
	span := pick(s.dice, s.dice.between(time.Second/2, 3*time.Second), s.dice.between(3*time.Second, 6*time.Second), 5*time.Second)
	span = min(span, s.shape.faultTime-s.now)
	side := s.drawSide()
	s.logf("a spell begins, with %v on the side of %v", side, s.victim)
	s.splitOff(side, span)
	s.harmVictim()
	s.pasts = append(s.pasts, past{s.victim.disk, s.victim.disk.clone(s.dice, false), s.victim.layout})
	if s.dice.chance(0.15) {
		pick(s.dice, side...).restart(s.anyEnding(), s.dice.upTo(time.Second))
	}
	if s.dice.chance(0.2) {
		s.after(s.dice.between(0, span), func() { s.moveAndReboot(side) })
	}
	if s.dice.chance(0.07) {
		s.toggleDraining(s.anyMember())
	}
	s.after(s.dice.between(span/2, span), func() { s.writeAt(pick(s.dice, side...)) })
	s.after(span, s.next)
}

// drawSide often returns to the side before the last. Now and then it is the whole cluster, so that the keepers can change.
func (s *spells) drawSide() []*machine {
	side := []*machine{s.victim}
	placed, voters, share := s.layout().Placements[0].Nodes, s.shape.replicas/2, pick(s.dice, 0.4, 0.7, 1, 1, 1, 1)
	whole := s.dice.chance(0.1)
	for _, id := range s.shuffledNodes() {
		switch votes := slices.Contains(placed, id); {
		case id == s.victim.id:
		case whole, !votes && s.dice.chance(share):
			side = append(side, s.machine(id))
		case votes && voters > 0:
			side, voters = append(side, s.machine(id)), voters-1
		}
	}
	if n := len(s.sides); n > 0 && s.dice.chance(0.35) {
		side = s.sides[n-1]
	} else if n > 1 && s.dice.chance(0.6) {
		side = s.sides[n-2]
	}
	s.sides = append(s.sides, side)
	return side
}

// splitOff cuts the other machines off from a side, and stops a few of them. Some links between the two may stay.
func (s *spells) splitOff(side []*machine, span time.Duration) {
	leaks := pick(s.dice, 0, 0, 0.2)
	for _, other := range s.machines {
		if slices.Contains(side, other) {
			continue
		}
		if s.dice.chance(0.1) {
			other.restart(s.anyEnding(), span)
		}
		for _, m := range side {
			if !s.dice.chance(leaks) {
				s.cut(m, other, span)
				s.cut(other, m, span)
			}
		}
	}
}

func (s *spells) harmVictim() {
	m := s.victim
	if len(s.pasts) == 0 || s.dice.chance(0.4) {
		return
	}
	m.restart(powerCut, s.dice.upTo(time.Second/2))
	back := s.pasts[len(s.pasts)-1-pick(s.dice, 0, 0, s.dice.IntN(len(s.pasts)))]
	if back.disk != m.disk || back.layout == nil || s.dice.chance(0.25) || !s.mayHarm(m) {
		return
	}
	s.reach(BlocksRestored)
	s.logf("%v has its disk and its map rolled back", m)
	if back.layout.Keepers.Revision != m.layout.Keepers.Revision {
		s.reach(OldKeepersRestored)
	}
	m.disk.image, m.disk.harmed, m.layout = back.image.clone(s.dice, false), true, back.layout
}

// moveAndReboot moves a replica of shard 0 to the side, and may harm the victim as soon as some replica has logged a step of that.
func (s *spells) moveAndReboot(side []*machine) {
	nodes, to := slices.Clone(s.layout().Placements[0].Nodes), pick(s.dice, side...)
	seat := s.dice.IntN(len(nodes))
	if s.calm || !to.member || slices.Contains(nodes, to.id) || nodes[seat] == s.victim.id {
		return
	}
	nodes[seat] = to.id
	s.place(0, nodes...)
	changing := func(m *machine) bool {
		return m.process != nil && m.process.core != nil && m.process.core.Replica(0) != nil &&
			slices.ContainsFunc(m.process.core.Replica(0).Log().Unapplied(), raftlog.Entry.ChangesMembers)
	}
	steps, end := len(s.ledgers[0].groups)+s.dice.IntN(3), s.now+3*time.Second
	var watch func()
	watch = func() {
		if len(s.ledgers[0].groups) >= steps && slices.ContainsFunc(side, changing) && !s.calm {
			s.harmVictim()
		} else if s.now < end {
			s.after(s.shape.latency, watch)
		}
	}
	watch()
}

// toggleDraining changes nothing but the keepers, as no node that drains is one.
func (w *world) toggleDraining(m *machine) {
	w.edit(func(layout *cluster.Map) {
		for i, n := range layout.Nodes {
			layout.Nodes[i].Draining = n.ID == m.id && !n.Draining
		}
	})
}

// writeAt sends a node one write to shard 0, if the node can tell the time.
func (w *world) writeAt(m *machine) {
	if !w.calm && m.process != nil && m.process.core != nil && m.process.clusterTime() != 0 {
		c := w.newClient()
		c.offset = int64(m.process.clusterTime()) - w.now.Microseconds()
		w.submitWrite(m, c.draft(w.keys[0]))
	}
}
