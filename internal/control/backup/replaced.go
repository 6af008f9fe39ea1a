package backup

import "github.com/parcelwise/waybill/internal/base/cluster"

// namesItsSource is the first format whose manifests have RestoredFrom.
const namesItsSource cluster.Format = 7

// earlier lists the predecessors of the cluster that was backed up.
func (r *restorer) earlier() (all cluster.Predecessors) {
	switch m := r.plan.Manifest; {
	case m.Predecessors != nil:
		all = *m.Predecessors
	case m.RestoredFrom != "":
		all = cluster.Predecessors{Clusters: []string{m.RestoredFrom}, UnlistedBefore: r.plan.Time}
	case m.Format < namesItsSource && r.origin.Generation > 0:
		all.UnlistedBefore = r.plan.Time
	}
	return all
}

// replaced lists the clusters that a restore replaces: the one that was backed up, that one's own predecessors,
// and those that have been restored from it before. A rehearsal adds itself, so that no client follows it.
func (r *restorer) replaced() cluster.Predecessors {
	all := r.earlier()
	for _, successor := range r.successors {
		all = all.With(successor.Cluster)
	}
	if r.Rehearsal {
		all = all.With(r.cluster.view().Cluster)
	}
	return all.With(r.origin.Cluster)
}
