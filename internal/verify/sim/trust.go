package sim

import (
	"io"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// TrustSeeds is the first of the seeds in which an operator turns cluster.TrustDisks on and off, amid the spells of away.go.
// The operator keeps the promise: no disk goes back unseen from when the setting is on until all nodes have said that it is off.
const TrustSeeds = SettingSeeds + ExpiringSeeds/4

// TrustMarks are reached by those seeds.
var TrustMarks = []Mark{TrustUsed, TrustEnded}

// These are those marks.
const (
	TrustUsed  Mark = "a run in which a replica went on because disks are trusted"
	TrustEnded Mark = "all nodes heard that disks are no longer trusted"
)

func runWithTrust(seed uint64, hasty bool, log io.Writer) Result {
	d := newDice(seed)
	shape := drawShape(d)
	shape.hasty = hasty
	shape.format = formatPlan(MinorityAway / InNewestFormat)
	shape.takeMinorityAway(d)
	if shape.replicas == 3 {
		shape.nodes = pick(d, 3, 3, 3, 4, 5)
		shape.founders = shape.nodes
	}
	shape.faultTime += 10 * time.Second
	shape.away = false // The spells begin later.
	return newWorld(shape, d, log).play(func(w *world) {
		w.runFor(2 * time.Second) // Most clusters are then ready, and so begin with the setting on.
		w.shape.faultTime += w.now
		w.trustForAWhile()
		w.startClients()
		w.startFaults()
		w.after(time.Second, (&spells{world: w}).next)
		w.every(keepersInterval, w.noteTrustUsed)
		w.runFor(w.shape.faultTime - w.now)
		w.runUntil(func() bool { return w.now >= w.zombieUntil })
		w.settle()
	})
}

func (w *world) noteTrustUsed() {
	for _, m := range w.machines {
		if m.process != nil && m.process.core != nil && m.process.core.WentOnTrust() {
			w.reached[TrustUsed] = 1
		}
	}
}

func (w *world) trustForAWhile() {
	w.repeatUntil(w.tryToTrust, func() {
		w.after(w.dice.between(2*time.Second, 25*time.Second), func() {
			revision := w.distrust()
			w.repeatUntil(func() bool { return w.endsTrust(revision) }, func() {
				w.after(w.dice.upTo(20*time.Second), w.trustForAWhile)
			})
		})
	})
}

// repeatUntil is an operator who runs a command until it succeeds, or the faults are over.
func (w *world) repeatUntil(succeeds func() bool, then func()) {
	switch {
	case w.calm:
	case succeeds():
		then()
	default:
		w.after(keepersInterval, func() { w.repeatUntil(succeeds, then) })
	}
}

// tryToTrust is one request to turn the setting on.
func (w *world) tryToTrust() (on bool) {
	next, _ := w.layout().NextTrust(w.balancersSurvey().Reports) // A refusal leaves the setting as it is.
	if next != w.layout().Trust {
		w.logf("the trust in disks is now %+v", next)
		w.edit(func(layout *cluster.Map) { layout.Trust = next })
	}
	w.trustsDisks = next.On
	return next.On
}

// distrust turns the setting off in the catalog, and returns that revision.
func (w *world) distrust() uint64 {
	w.logf("disks are no longer to be trusted")
	w.edit(func(layout *cluster.Map) { layout.Trust.On = false })
	return w.layout().Revision
}

// endsTrust reports whether the command that turns the setting off would succeed now.
func (w *world) endsTrust(revision uint64) bool {
	reports := w.balancersSurvey().Reports
	for _, n := range w.layout().Nodes {
		if reports[n.ID].Revision < revision {
			return false
		}
	}
	w.reach(TrustEnded)
	w.trustsDisks = false
	return true
}
