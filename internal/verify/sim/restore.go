package sim

import (
	"io"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/once"
)

// runRestore plays a cluster up to its end, and then another that is restored from it. The
// verbs' part is played here: the engine's is real. The same ids go to both clusters.
func runRestore(shape shape, dice dice, log io.Writer) Result {
	old := newWorld(shape, dice, log)
	var copies []copied
	var cut uint64
	before := old.play(func(w *world) { copies, cut = w.runUpToDisaster() })
	if before.Failure != nil {
		return before
	}

	shape.nodes, shape.clusterID = pick(dice, 3, 4, 5), "restored"
	shape.founders, shape.replicas, shape.faultTime = shape.nodes, 3, 0
	w := newWorld(shape, dice, log)
	w.now, w.time, w.writes, w.reached = old.now, old.time, old.writes, old.reached
	for text, f := range old.followUps {
		w.followUps[text] = &followUp{text: text, of: f.of, then: f.then, doomed: f.doomed, part: f.part}
	}
	w.lineages, w.consumers, w.subscribers = old.lineages, old.consumers, old.subscribers
	for range old.clients {
		w.newClient() // Their names are taken.
	}
	return w.play(func(w *world) {
		w.restore(copies, cut, old)
		w.strikeFor(w.shape.window/15 + 6*time.Second)
		w.settle()
	})
}

// runUpToDisaster takes images from any replicas in the midst of faults, and returns them with their entries up to a later cut.
func (w *world) runUpToDisaster() (copies []copied, cut uint64) {
	w.startClients()
	w.strikeFor(w.dice.between(time.Second, 6*time.Second))
	for _, l := range w.ledgers {
		var holders []*machine
		w.awaitThat("a replica is up", func() bool {
			holders = slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.process == nil || m.process.core.Source(l.shard) == nil })
			return len(holders) > 0
		})
		m := pick(w.dice, holders...)
		copies = append(copies, copyOf(m, m.process.core.Source(l.shard)))
	}
	w.strikeFor(w.dice.between(0, 4*time.Second))
	cut = w.frontier()
	w.strikeFor(w.dice.between(0, 3*time.Second))
	w.stampAhead(w.anyMember())
	w.runFor(w.dice.between(0, 200*time.Millisecond))
	for i, l := range w.ledgers {
		for _, e := range l.history() {
			if e.index > copies[i].summary.Applied.Index && e.times.Time <= cut {
				copies[i].entries = append(copies[i].entries, e.data)
			}
		}
	}
	return copies, cut
}

func (w *world) restore(copies []copied, cut uint64, old *world) {
	var shards []uint32
	for _, l := range w.ledgers {
		shards = append(shards, l.shard)
	}
	generation := w.newGeneration(shards, func(layout *cluster.Map, generation uint64) {
		layout.Restore = &cluster.Restore{Source: old.layout().ID, Cut: cut, First: generation, Last: generation}
	})
	for _, shard := range shards {
		w.refound(w.machine(w.layout().Placements[shard].Nodes[0]), copies[shard], old.ledgers[shard], generation, false)
	}
	w.checkCut()
	w.startClients()
	w.hauntAll()
	w.strikeFor(pick(w.dice, 0, w.dice.between(0, 3*time.Second)))
	w.awaitThat("all shards are whole", w.allWhole)

	_, now := w.clusterTimes()
	w.edit(func(layout *cluster.Map) {
		restore := *layout.Restore
		restore.Fence = once.Policy{Window: w.shape.window}.FenceAt(max(now, cut))
		layout.Restore = &restore
	})
	w.hauntAll()
}

func (w *world) isShort(l *ledger) bool {
	owner := w.owner(l.shard)
	return owner == nil || !owner.process.core.Replica(l.shard).Describe().Settled
}

// checkOpen demands that a restore serves nobody before it has ended, nor a recovered shard while old machines still could.
func (w *world) checkOpen(a *attempt, response *api.Response) {
	// An earlier call may have its answer from the lost replicas, late.
	if l := w.ledgerOf(a.request.Key()); a.arrived > l.closedFrom && w.now < l.closedUntil && response.GetAnswer().GetOutcome() != api.Outcome_UNKNOWN {
		w.violate(OneOwner, "the %v gets %v within a cluster lease of its shard's recovery", a, response.Response)
	}
	if w.layout().Restoring() && response.GetAnswer().GetOutcome() != api.Outcome_UNKNOWN {
		w.violate(TrueRefusals, "the %v gets %v from a restore that has not ended", a, response.Response)
	}
}
