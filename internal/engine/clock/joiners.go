package clock

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Nodes that die as they join must not cost the others their time. So in format 10 most of the established nodes are enough, and
// no half of all nodes counts without half of those. A join then ends in two edits, as a change of Raft's members does. Between
// them the joiner is admitted, and neither the old nodes nor the new can tell the time against the other. The balancer makes
// the second edit only once half of the established nodes have the first. See journal/bugs/dead-joiners-and-one-death.md.

func (t *table) takeJoiners(layout *cluster.Map) {
	without := func(left func(cluster.Node) bool) []*row {
		return slices.DeleteFunc(slices.Clone(t.rows), func(r *row) bool {
			node, _ := layout.Node(r.node)
			return left(node)
		})
	}
	t.established = without(func(n cluster.Node) bool { return n.Joining })
	t.admitted = without(func(n cluster.Node) bool { return n.Joining && !n.Admitted })
	t.joinsInSteps = layout.Formats.Uses(cluster.Format10)
}

func (t *table) heard(rows []*row) (count int) {
	for _, r := range rows {
		if t.counts(r) {
			count++
		}
	}
	return count
}

// establishedSuffice reports whether we are established, and enough such nodes count to vote alone. Before format 10,
// and while a joiner is admitted, that takes them all: the rest could have gone on to a map in which the joiners count.
func (t *table) establishedSuffice() bool {
	heard, all := t.heard(t.established), len(t.established)
	mostWillDo := t.joinsInSteps && len(t.admitted) == all
	return t.voters == len(t.rows) && slices.Contains(t.established, t.own) && (heard == all || mostWillDo && 2*heard > all)
}

// restsOnJoiners reports whether the nodes that do not count could be enough by establishedSuffice, on this map or the one before or after.
// Most of one or two nodes is all of them, which has always been enough.
func (t *table) restsOnJoiners() bool {
	outvoted := func(rows []*row) bool { return len(rows) > 2 && 2*t.heard(rows) < len(rows) }
	return t.joinsInSteps && len(t.established) < len(t.rows) && (outvoted(t.established) || outvoted(t.admitted))
}
