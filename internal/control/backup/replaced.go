package backup

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
)

// namesItsSource is the first format whose manifests have RestoredFrom.
const namesItsSource cluster.Format = 7

// replaced lists the clusters that a restore replaces: the one that was backed up, that one's own predecessors,
// and those that have been restored from it before. A rehearsal adds itself, so that no client follows it.
func (r *restorer) replaced() cluster.Predecessors {
	var all cluster.Predecessors
	switch m := r.plan.Manifest; {
	case m.Predecessors != nil:
		all = *m.Predecessors
	case m.RestoredFrom != "":
		all = cluster.Predecessors{Clusters: []string{m.RestoredFrom}, UnlistedBefore: r.plan.Time}
	case m.Format < namesItsSource && r.origin.Generation > 0:
		all.UnlistedBefore = r.plan.Time
	}
	for _, successor := range r.successors {
		all = all.With(successor.Cluster)
	}
	if r.Rehearsal {
		all = all.With(r.cluster.view().Cluster)
	}
	return all.With(r.origin.Cluster)
}

// othersReplaced returns the latest manifests of those clusters, but for the one that was backed up.
func (r *restorer) othersReplaced() []*archive.Manifest {
	return slices.DeleteFunc(slices.Clone(r.others), func(m *archive.Manifest) bool { return !slices.Contains(r.replaced().Clusters, m.Cluster) })
}
