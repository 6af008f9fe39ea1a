package sim

import (
	"io"
	"slices"
	"time"
)

// RehearsalSeeds is the first of the seeds that force a recovery on a copy of a minority's disks, and bring any of its disks back.
// Only some nodes of the original hear of that map, and halt. For the others, the lineage in each packet is the only defence.
const RehearsalSeeds = ForkSeeds + ExpiringSeeds/2

// RehearsalMarks are what those seeds must reach.
var RehearsalMarks = []Mark{MostCopiesCameBack, BothSidesRecovered, OldDiskGivenUp}

const BothSidesRecovered Mark = "both a copy and its original were recovered"

func runRehearsal(seed uint64, hasty bool, log io.Writer) Result {
	d := newShapeDice(seed)
	shape := drawShape(d)
	shape.hasty = hasty
	shape.nodes, shape.shards = pick(d, 3, 3, 5), min(shape.shards, 2)
	shape.founders, shape.replicas, shape.faults = shape.nodes, shape.nodes, mildFaults
	shape.window, shape.keepOutcomes, shape.lineages = time.Minute, time.Hour, true
	minority := shape.nodes / 2
	copied, comeBack := d.IntN(shape.nodes), d.Perm(shape.nodes)[:pick(d, 1, minority, minority+1)]
	return fork{
		before: func(w *world) {
			w.shape.faultTime = 0
			w.runFor(2 * time.Second)
			w.awaitMap()
			w.startClients()
			w.strikeFor(w.dice.between(time.Second, 4*time.Second))
			w.runFor(10 * time.Second)
			w.awaitThat("all shards are whole", w.allWhole)
		},
		elsewhere: func(w *world) {
			w.leave(w.dice.chance(0.5), w.machines[copied])
			w.recoverFrom(w.machines[copied])
			w.strikeFor(w.dice.between(0, 20*time.Second))
		},
		after: func(w, rehearsal *world) {
			w.noteFork()
			if w.dice.chance(0.3) {
				w.reach(BothSidesRecovered)
				w.recoverFrom(pick(w.dice, w.machines...))
			}
			w.serveOn()
			w.meetRehearsal(rehearsal, comeBack)
		},
	}.play(shape, seed, log)
}

// recoverFrom gives all other machines empty disks, and forces a recovery.
func (w *world) recoverFrom(survivor *machine) {
	for _, m := range w.machines {
		if m != survivor {
			m.stop(powerCut)
			m.absent, m.disk.harmed = false, true
			m.replaceDisk()
		}
		m.start()
	}
	w.awaitThat("all shards are whole", func() bool {
		w.recoverLost()
		return w.allWhole()
	})
}

func (w *world) allWhole() bool { return !slices.ContainsFunc(w.ledgers, w.isShort) }

// meetRehearsal runs the original with some of the copy's disks. Most of them, in their own machines, would just be the copy.
func (w *world) meetRehearsal(rehearsal *world, comeBack []int) {
	most := 2*len(comeBack) > len(w.machines)
	for _, i := range comeBack {
		m := w.machines[i]
		w.bringBack(m, rehearsal, !most && w.dice.chance(0.6))
		m.layout = rehearsal.machines[i].layout
		w.after(w.dice.upTo(3*time.Second), m.start)
	}
	for i, m := range w.machines {
		if !slices.Contains(comeBack, i) && w.dice.chance(0.4) {
			w.after(w.dice.upTo(3*time.Second), func() { m.learn(rehearsal.layout()) })
		}
	}
	w.strikeFor(w.dice.between(4*time.Second, 15*time.Second))
	if most {
		w.reach(MostCopiesCameBack)
		return
	}
	for _, i := range comeBack {
		// A node that has halted has a sound disk by now.
		if m := w.machines[i]; m.disk.id == rehearsal.machines[i].disk.id && m.disk.harmed {
			m.decide(true)
		}
	}
	w.settle()
}
