package sim

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// A seed of any family runs in cluster.BaseFormat, unless one of these is added to it.
const (
	// InNewestFormat founds the cluster with cluster.NewestFormat.
	InNewestFormat = StrictSeeds / 5
	// Upgrading finalizes an upgrade to cluster.NewestFormat in the middle of the faults.
	Upgrading = 2 * InNewestFormat
	// InFormat9 is added as well as one of those. The cluster is then founded in that format.
	InFormat9 = WithParts / 25 * 24
)

func isInFormat9(seed uint64) bool {
	return formatPlanOf(seed) != baseFormat && seed%WithParts >= InFormat9
}

// UpgradeFinalized is reached when an upgrade ends before the faults do.
const UpgradeFinalized Mark = "an upgrade was finalized during the faults"

// formatPlan says which format a cluster uses.
type formatPlan uint64

const (
	baseFormat formatPlan = iota
	newestFormat
	upgradedFormat
)

func formatPlanOf(seed uint64) formatPlan { return formatPlan(seed % StrictSeeds / InNewestFormat) }

// foundingFormats returns the formats of a new cluster. A backup can only be restored
// into a cluster that has the backup's format, so a restored cluster is upgraded already.
func (s *shape) foundingFormats() cluster.Formats {
	format := cluster.BaseFormat
	switch {
	case s.format == newestFormat && !s.format9, s.format == upgradedFormat && s.clusterID != "":
		format = cluster.NewestFormat
	case s.format9 && s.format != baseFormat:
		format = cluster.Format9
	}
	return cluster.Formats{Required: format, InUse: format}
}

// planUpgrade picks the moment of an upgrade, if the seed has one.
func (w *world) planUpgrade() {
	if w.shape.format == upgradedFormat {
		w.after(w.dice.between(0, w.shape.faultTime), w.finalize)
	}
}

// finalize plays `waybill upgrade finalize`. The map first requires the newest format, and puts it into use once every
// node has that map. Each node then hears of the second edit in its own time. The call returns at once.
func (w *world) finalize() {
	layout := w.layout()
	lags := func(n cluster.Node) bool {
		m := w.machine(n.ID)
		return m.layout == nil || m.layout.Formats.Required < cluster.NewestFormat
	}
	switch {
	case layout.Formats.Uses(cluster.NewestFormat):
		return
	case layout.Formats.Required < cluster.NewestFormat:
		w.edit(func(next *cluster.Map) { next.Formats.Required = cluster.NewestFormat })
	case !slices.ContainsFunc(layout.Nodes, lags):
		w.logf("the upgrade is finalized")
		w.edit(func(next *cluster.Map) { next.Formats.InUse = cluster.NewestFormat })
		if !w.calm {
			w.reach(UpgradeFinalized)
		}
	}
	w.after(100*time.Millisecond, w.finalize)
}
