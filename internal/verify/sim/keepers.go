package sim

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// The simulated catalog chooses keepers by the balancer's own rule.

const (
	StatementUsed   Mark = "a run in which a replica went on by a statement"
	KeepersChanged  Mark = "the keepers were changed"
	KeepersGivenUp  Mark = "an operator gave up keepers whose disks were mostly gone"
	keepersInterval      = 100 * time.Millisecond
)

// foundKeepers is for the first map.
func (w *world) foundKeepers(layout *cluster.Map) {
	if layout.Formats.Uses(cluster.Format9) {
		layout.Revision = 1
		layout.FoundKeepers()
	}
	w.every(keepersInterval, w.tendKeepers)
}

// balancersSurvey has the reports of the nodes that would answer the balancer.
func (w *world) balancersSurvey() *survey.Survey {
	seen := survey.New(w.layout())
	for _, m := range w.machines {
		if p := m.process; p != nil && p.core != nil && m.member && p.roundWas >= p.pausedUntil {
			seen.Add(p.core.Report())
		}
	}
	return seen
}

func (w *world) tendKeepers() {
	if !w.layout().Formats.Uses(cluster.Format9) {
		return
	}
	spares := func(m *machine) bool {
		return m.process != nil && m.process.core != nil && len(m.process.directory.Identity.Spared) > 0
	}
	if slices.ContainsFunc(w.machines, spares) {
		w.reached[StatementUsed] = 1
	}
	if w.shape.balanced || len(w.machines) < cluster.FewestKeepers {
		return
	}
	seen := w.balancersSurvey()
	next, changed := seen.NextKeepers()
	if w.shape.hasty {
		next, changed = seen.Map.NextKeepers(seen.Reports, seen.Voters)
	}
	if changed {
		w.logf("the keepers are now %+v", next)
		w.reach(KeepersChanged)
		w.edit(func(layout *cluster.Map) { layout.Keepers = next })
	} else if w.calm && len(seen.Reports) == len(w.layout().Nodes) && w.layout().KeepersAreLost(seen.Reports) {
		w.edit(w.giveUpLostKeepers)
	}
}

// giveUpLostKeepers is the part of a forced recovery that concerns the keepers. Every node runs, and no old machine does.
func (w *world) giveUpLostKeepers(layout *cluster.Map) {
	if layout.KeepersAreLost(w.balancersSurvey().Reports) {
		w.logf("the operator gives up the keepers")
		w.reach(KeepersGivenUp)
		layout.Keepers = cluster.Keepers{Revision: layout.Revision}
	}
}
