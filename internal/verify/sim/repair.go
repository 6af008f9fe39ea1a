package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
)

// settle starts every machine, so it can't show a cluster that waits for one which never returns.

// RepairMarks are reached by outliveADeath.
var RepairMarks = []Mark{DeadNodeReplaced, RebootDuringARefill}

// These are those marks.
const (
	DeadNodeReplaced    Mark = "a node that stayed dead was replaced"
	RebootDuringARefill Mark = "a node rebooted during a refill, while a replaced node stayed dead"
)

// outliveADeath lets a machine of a cluster at rest die, and does only what the balancer does. No operator acts, so the node
// stays listed. Every shard must regain all its copies, and do so again after a later loss of a disk.
func (w *world) outliveADeath() {
	if len(w.layout().Nodes) <= w.layout().Replicas || w.layout().Replicas < 3 {
		return
	}
	order := w.shuffledNodes()
	dead, others := w.machine(order[0]), order[1:]
	w.logf("%v dies, and stays dead", dead)
	dead.stop(powerCut)
	w.runFor(w.dice.upTo(3 * time.Second))
	w.drain(dead)
	for range w.dice.IntN(4) {
		w.runFor(w.dice.upTo(time.Second))
		w.disturb(w.machine(pick(w.dice, others...)))
	}
	w.await(mendTime, w.lacksCopies)
	w.reach(DeadNodeReplaced)

	w.listAsGone(dead, true)
	w.runFor(15 * time.Second) // Some nodes hear of an edit late.
	w.rebootDuringARefill()
	w.await(mendTime, w.lacksCopies)
	for _, key := range w.keys[:len(w.ledgers)] {
		w.insist(key)
	}
	w.listAsGone(dead, false)
}

// disturb is no reboot, as that waits for a dead voter in format 8.
func (w *world) disturb(m *machine) {
	if span := w.dice.upTo(2 * time.Second); w.dice.chance(0.5) {
		w.isolate(m, span)
	} else {
		m.restart(killed, span)
	}
}

// listAsGone does what the balancer does about a node that holds nothing and stays silent, or is back.
func (w *world) listAsGone(m *machine, gone bool) {
	w.edit(func(layout *cluster.Map) {
		layout.Nodes[slices.IndexFunc(layout.Nodes, func(n cluster.Node) bool { return n.ID == m.id })].Gone = gone
	})
}

// rebootDuringARefill gives a voter of shard 0 an empty disk, and reboots another once all the refills have begun.
func (w *world) rebootDuringARefill() {
	voters := slices.Clone(w.layout().Placements[0].Nodes)
	w.dice.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	refilled, rebooted := w.machine(voters[0]), w.machine(voters[1])
	w.logf("%v gets an empty disk", refilled)
	refilled.stop(powerCut)
	refilled.disk.harmed = true
	refilled.replaceDisk()
	refilled.start()

	awaits := func(l *ledger) bool {
		if !slices.Contains(w.layout().Placements[l.shard].Nodes, refilled.id) || rebooted.process.core.Replica(l.shard) == nil {
			return false
		}
		_, begun := rebooted.process.core.Replica(l.shard).Summary().Group.On(refilled.id, refilled.disk.id)
		return !begun
	}
	deadline := w.now + mendTime
	w.runUntil(func() bool {
		return rebooted.process != nil && !slices.ContainsFunc(w.ledgers, awaits) || w.now > deadline
	})
	w.runFor(w.dice.upTo(4 * w.shape.diskLatency))
	if w.lacksCopies() != nil {
		w.reach(RebootDuringARefill)
	}
	rebooted.restart(powerCut, w.dice.upTo(2*time.Second))
}

// lacksCopies returns why some shard has fewer sound copies than it should. It goes by the ledgers and the disks, and takes no owner's word.
func (w *world) lacksCopies() error {
	for _, l := range w.ledgers {
		group := l.group()
		if len(group.Members) != w.layout().Replicas || w.owner(l.shard) == nil {
			return fmt.Errorf("shard %d is on %s, and its owner is %v", l.shard, describe(group), w.owner(l.shard))
		}
		for _, member := range group.Members {
			if !w.isSoundCopy(l, member) {
				return fmt.Errorf("shard %d is on %s, of which %v is no sound copy", l.shard, describe(group), member.ID)
			}
		}
	}
	return nil
}

func (w *world) isSoundCopy(l *ledger, member membership.Member) bool {
	m := w.machine(member.ID.Node())
	if member.Role != membership.Voter || m.process == nil || m.disk.id != member.Disk {
		return false
	}
	replica := m.process.core.Replica(l.shard)
	return replica != nil && !replica.InDoubt() && !replica.Lost() && !w.lags(l, replica.Summary().Applied.Index)
}
