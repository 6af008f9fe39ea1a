package sim

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/balancer"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/placement"
	"github.com/parcelwise/waybill/internal/engine/membership"
)

// In these stories the real balancer edits the map, and machines reboot at the steps of a repair beside a dead one.
// Whenever `status` would give no warning, the shards must serve again unaided.

const replaceAfter = 10 * time.Second

func balancedShape(nodes int) shape {
	shape := keepersShape(nodes)
	shape.shards, shape.zoned, shape.balanced, shape.pace = 8, true, true, 5*time.Millisecond
	return shape
}

// startBalancer returns once the balancer has nothing left to move.
func (s script) startBalancer() {
	round := balancer.Offline(balancer.Config{ReplaceAfter: replaceAfter, MovesPerNode: 1, Logger: slog.New(slog.DiscardHandler)})
	seats, editedAt := placement.Seats(s.layout().Nodes, nil, placement.SeatCount(s.layout())), s.now
	s.every(250*time.Millisecond, func() {
		state := &catalog.State{Map: *s.layout(), Seats: seats}
		state.Nodes, state.Placements = slices.Clone(state.Nodes), slices.Clone(state.Placements)
		if !s.calm && round(time.Time{}.Add(s.now), state, s.balancersSurvey()) {
			seats, editedAt = state.Seats, s.now
			s.edit(func(layout *cluster.Map) {
				layout.Nodes, layout.Placements, layout.Keepers = state.Nodes, state.Placements, state.Keepers
			})
		}
	})
	s.awaitThat("the balancer rests", func() bool { return s.now > editedAt+4*time.Second && s.unrest() == nil })
}

// steps counts the edits of the map and the changes of members.
func (s script) steps() int {
	steps := len(s.layouts)
	for _, l := range s.ledgers {
		steps += len(l.groups)
	}
	return steps
}

// fellowsOf returns the running machines that share a shard with one.
func (s script) fellowsOf(m *machine) (fellows []*machine) {
	for _, l := range s.ledgers {
		group := l.group()
		for _, id := range group.Nodes() {
			if other := s.machine(id); slices.Contains(group.Nodes(), m.id) && other != m && other.process != nil {
				fellows = append(fellows, other)
			}
		}
	}
	return fellows
}

func (s script) replicasOn(m *machine) (held []membership.ReplicaID) {
	for _, l := range s.ledgers {
		if replica := m.process.core.Replica(l.shard); replica != nil {
			held = append(held, replica.Summary().Replica)
		}
	}
	return held
}

func (s script) allServe() bool {
	seen := s.balancersSurvey()
	return seen.All(seen.Serves)
}

// holdCopies makes those wait that can, or a repair would be over after one reboot. It replaces any earlier hold.
func (s script) holdCopies() (resume func()) {
	held := true
	for _, m := range s.machines {
		m.holdsStream = func(sent *stream) bool { return held && !sent.urgent }
	}
	return func() { held = false }
}

// rebootIfCovered reboots a machine unless `status` would warn, and demands that every shard serves again.
// Now and then the disk comes back as it was a moment before, without a write that it has acknowledged.
func (s script) rebootIfCovered(m *machine, whileOff ...func()) bool {
	if s.balancersSurvey().Exposed() > 0 {
		return false
	}
	old := s.dice.chance(0.3) && s.mayHarm(m)
	if old {
		held := s.replicasOn(m)
		m.backUp()
		s.writeAt(m)
		s.runFor(50 * time.Millisecond)
		if s.balancersSurvey().Exposed() > 0 {
			return false
		}
		old = slices.Equal(held, s.replicasOn(m)) // A disk that lacks a whole replica is set aside, and so is a second dead node.
	}
	resume := s.holdCopies()
	if m.stop(powerCut); old {
		s.putBack(m)
	}
	for _, act := range whileOff {
		act()
	}
	s.runFor(pick(s.dice, 0, time.Second, 5*time.Second))
	m.start()
	s.awaitThat(fmt.Sprintf("every shard serves after the reboot of %v", m), s.allServe)
	resume()
	s.awaitThat("its doubt ends", func() bool { return m.process != nil && !m.process.directory.Identity.Doubted() })
	return true
}

// rebootThroughout reboots a fellow of one machine as soon as `status` allows, and then at most steps of a repair, until that is done.
func (s script) rebootThroughout(of *machine, done func() bool, whileFirstIsOff ...func()) {
	fellows := s.fellowsOf(of)
	s.awaitThat("`status` allows a reboot", func() bool {
		s.False(done(), "`status` allowed no reboot during the repair")
		return s.rebootIfCovered(pick(s.dice, fellows...), whileFirstIsOff...)
	})
	for deadline := s.now + 5*time.Minute; !done(); {
		s.Less(s.now, deadline, "the repair does not end")
		next, limit := s.steps()+1+s.dice.IntN(2), s.now+3*time.Second
		s.runUntil(func() bool { return s.steps() >= next || s.now > limit })
		if still := s.fellowsOf(of); len(still) > 0 {
			fellows = still
		}
		s.rebootIfCovered(pick(s.dice, fellows...))
	}
}

func (s script) isEmptied(m *machine) func() bool {
	return func() bool { return s.balancersSurvey().Spare()[m.id] }
}

func tellBalanced(t *testing.T, sizes []int, story func(s script, dead *machine)) {
	for _, nodes := range sizes {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			tellOn(t, balancedShape(nodes), func(s script) {
				s.startBalancer()
				_, _, dead := s.cast()
				s.lose(dead)
				story(s, dead)
				s.edit(func(layout *cluster.Map) {
					for i := range layout.Nodes {
						layout.Nodes[i].Gone = false
					}
				})
			})
		})
	}
}

func TestMachinesRebootThroughoutARebuild(t *testing.T) {
	tellBalanced(t, []int{5, 7, 9}, func(s script, dead *machine) {
		s.rebootThroughout(dead, func() bool { return s.layout().Nodes[dead.id-1].Gone })
		s.awaitThat("the dead node is no keeper", func() bool {
			keepers := s.layout().Keepers
			return !keepers.Changing && !slices.ContainsFunc(keepers.List, func(k cluster.Keeper) bool { return k.Node == dead.id })
		})
	})
}

// The operator's command comes while a machine is off. It must not take the protection away.
func TestMachinesRebootThroughoutARemoval(t *testing.T) {
	tellBalanced(t, []int{5, 6, 9}, func(s script, dead *machine) {
		keepers := s.layout().Keepers
		remove := func() {
			s.runFor(s.dice.upTo(time.Second))
			s.toggleDraining(dead)
		}
		s.rebootThroughout(dead, func() bool {
			s.True(len(s.fellowsOf(dead)) == 0 || s.layout().Keepers.Revision == keepers.Revision, "the keepers change while the dead node votes")
			return s.isEmptied(dead)()
		}, remove)
	})
}

func TestMachinesRebootThroughoutARefillBesideADeadOne(t *testing.T) {
	tellBalanced(t, []int{7, 9}, func(s script, dead *machine) {
		fellows := s.fellowsOf(dead)
		strangers := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool {
			return m == dead || slices.Contains(fellows, m) || len(s.fellowsOf(m)) == 0
		})
		if len(strangers) == 0 { // Every node shares a shard with the dead one, so that must be rebuilt first.
			s.awaitThat("the dead node is emptied", s.isEmptied(dead))
			strangers = fellows
		}
		refilled := pick(s.dice, strangers...)
		s.holdCopies()
		s.giveUp(refilled)
		s.rebootThroughout(refilled, func() bool { return s.lacksCopies() == nil && s.isEmptied(dead)() })
	})
}

func TestMachinesRebootThroughoutADrainBesideADeadOne(t *testing.T) {
	tellBalanced(t, []int{7, 9}, func(s script, dead *machine) {
		drained := pick(s.dice, s.fellowsOf(dead)...)
		s.toggleDraining(drained)
		s.rebootThroughout(dead, func() bool { return s.isEmptied(drained)() && s.isEmptied(dead)() })
	})
}
