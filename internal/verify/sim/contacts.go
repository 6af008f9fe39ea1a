package sim

import "time"

// The checkers owe a node patience while it is out of touch. They tell that from the links and the processes, and never from its own word.

const (
	// watchPeriod is how often they look.
	watchPeriod = 100 * time.Millisecond
	// linkWarms is how long a link must have been good for the rows on it to count.
	linkWarms = 2500 * time.Millisecond
)

// news has, for each node, the latest moment of its life that packets may have told of, by any way.
type news [maxNodes + 1]time.Duration

func (n *news) add(more *news) {
	for i, at := range more {
		n[i] = max(n[i], at)
	}
}

// contacts is how a process has been in touch with the others.
type contacts struct {
	heard news
	// unheardFrom is since when it has told the time without a word from half of the nodes, or 0.
	unheardFrom time.Duration
	// linkedFrom has since when each link has been good, or 0. That to itself is good while the node runs.
	linkedFrom [maxNodes + 1]time.Duration
	// steadyFrom is since when it has had warm links to half of the nodes, or 0.
	steadyFrom time.Duration
	// nearRightClocks is set while it has them to over half whose clocks were never wrong.
	nearRightClocks bool
}

// runsWell reports whether a machine has had its rounds, its disk and the latest map since the checkers last looked.
func (w *world) runsWell(m *machine) bool {
	p := m.process
	return p != nil && p.core != nil && !p.halted && m.member && p.core.Trusted() && p.core.Map().Revision == w.layout().Revision &&
		w.now > max(p.started, p.pausedUntil, m.stalledUntil, m.leaptAt)+watchPeriod
}

func (w *world) isGood(from, to *machine) bool {
	l := &w.network[from.id][to.id]
	// The two sides of a fork ignore each other. The harm is done to the links of the copy's disk.
	forked := w.ledgers[0].beforeFork != 0 && (from.disk.harmed || to.disk.harmed)
	return from == to || !forked && l.cuts == 0 && w.now >= l.slowUntil && l.late <= time.Second && (w.calm || w.shape.loss <= 0.01 && w.shape.lateness == 0)
}

// watchContacts follows who is steady, and demands that those tell the time.
func (w *world) watchContacts() {
	for _, m := range w.machines {
		p := m.process
		if p == nil {
			continue
		}
		for _, other := range w.machines {
			w.since(&p.linkedFrom[other.id], w.runsWell(m) && w.runsWell(other) && w.isGood(m, other) && w.isGood(other, m))
		}
		warm := func(other *machine) bool {
			from := p.linkedFrom[other.id]
			return from != 0 && w.now > from+w.shape.scale()*linkWarms
		}
		nodes := w.layout().Present(m.id)
		w.since(&p.steadyFrom, w.half(nodes, warm))
		p.nearRightClocks = !w.half(nodes, func(other *machine) bool { return !warm(other) || other.isSpoilt() })
		if p.steadyFrom != 0 && !p.tellsTime() {
			w.violate(TrueTime, "%v tells no time, though it has been in touch with half of the nodes", m)
		}
	}
	for _, l := range w.ledgers {
		w.watchSpell(l)
	}
}

// since keeps in from the moment since which a condition has held, or 0.
func (w *world) since(from *time.Duration, holds bool) {
	if !holds {
		*from = 0
	} else if *from == 0 {
		*from = w.now
	}
}
