package sim

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// A machine takes maps as the catalog does, by cluster.Meet.

func (m *machine) meet(layout *cluster.Map, id *identity.Identity) cluster.Meeting {
	return m.layout.Meet(layout, m.id, func(run cluster.RunID) bool {
		return slices.ContainsFunc(id.Runs, func(r identity.Run) bool { return r.Nonce == uint64(run) })
	})
}

// openMap gives a node that starts the catalog's map, if it hears of that. An empty disk has no lineage of its own.
func (m *machine) openMap(id *identity.Identity, hears bool) {
	latest := m.world.layout()
	switch meeting := m.meet(latest, id); {
	case len(id.Runs) == 0 && meeting != cluster.SameLineage:
		m.layout = latest
	case hears && !m.astray && (meeting == cluster.SameLineage || meeting == cluster.Heir):
		m.layout = latest
	}
}

func (m *machine) learn(layout *cluster.Map) {
	p, w := m.process, m.world
	if p == nil || m.astray {
		return
	}
	switch meeting := m.meet(layout, p.directory.Identity); {
	case meeting == cluster.Heir, meeting == cluster.SameLineage && layout.Revision > m.layout.Revision && !p.halted:
		m.layout, p.input.Map = layout, layout
	case meeting == cluster.Rival && !p.halted:
		w.logf("%v halts", m)
		w.reach(OldDiskGivenUp)
		closed := *m.layout
		closed.Retired, p.input.Map, p.halted = true, &closed, true
		p.after(w.dice.upTo(3*time.Second), func() { m.decide(slices.Contains(w.layouts, layout)) })
	default:
		return
	}
	p.wake()
}

// decide plays the operator, who knows whether a rival map is the catalog's.
func (m *machine) decide(isReal bool) {
	if !isReal {
		m.world.logf("the operator lets %v go on", m)
		m.process.halted, m.process.input.Map = false, m.layout
		m.refreshLayout()
		return
	}
	m.world.logf("the operator gives up the history of %v", m)
	m.restart(killed, 0)
	m.disk.harmed = true
	m.replaceDisk()
}
