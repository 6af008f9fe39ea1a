package once

import (
	"math"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// Origin is how the lineage in an id stands to a shard. Every copy of the id carries the same lineage,
// and a shard's only grows. So it fences the id with no clock, where the fence by time trusts them all.
type Origin int

const (
	// Untold: the id has no lineage, so only the fence by time can tell.
	Untold Origin = iota
	// Here: its lineage has all of the shard's recoveries, so no replica that was given up has decided it.
	Here
	// OtherCluster: a cluster that this one replaces may have decided it.
	OtherCluster
	// BeforeRecovery: the replicas that the shard's recovery gave up may have decided it.
	BeforeRecovery
	// UnknownRecovery: this node's map lacks the id's recovery, which may have given this very replica up.
	UnknownRecovery
	// ComingRecovery: the same, but peers have shown that it is real, and that its map is on its way.
	ComingRecovery
	// Stranger: it is of a cluster that this one is not known to replace, and its write may live on there.
	Stranger
)

// isUnknown reports whether the lineage is of a history that this node knows nothing of, and that may still go on.
func (o Origin) isUnknown() bool { return o == UnknownRecovery || o == Stranger }

// mayBeLost reports whether an unrecorded id may have applied in a history that this shard lacks.
func (a Attempt) mayBeLost(t entry.Times) bool {
	return a.Origin == BeforeRecovery || a.Origin.isUnknown() || a.Origin != Here && a.Seq < t.Lost
}

// Origins finds the origins of ids under one map.
type Origins struct {
	layout   *cluster.Map
	name     cluster.LineageName
	replaced cluster.Predecessors
	// Coming is the id of the last recovery that a peer had before this node.
	Coming uint64
}

// Use changes the map.
func (o *Origins) Use(layout *cluster.Map) {
	if layout != o.layout {
		o.layout, o.name, o.replaced = layout, layout.LineageName(), layout.Replaced()
	}
}

// Of returns the origin of an id with the given lineage.
func (o *Origins) Of(lineage cluster.LineageName, shard uint32) Origin {
	switch lineage {
	case cluster.LineageName{}:
		return Untold
	case o.name:
		return Here
	}
	return o.ofOther(lineage, shard)
}

// ClaimsLost returns a time before which a forced recovery may have lost the claims of an outbox's stream, or 0.
func (o *Origins) ClaimsLost(stream string, p Policy) uint64 {
	if o.layout == nil || len(o.layout.Generations) == 0 {
		return 0
	}
	return o.RecoveredBefore(api.ShardOf(api.ClaimKey(stream), len(o.layout.Generations)), p)
}

// Unclaimed bounds the ids that a stream may have been given after its floor's lineage ended, and whose claims a recovery has then lost.
// There is none unless from is below before.
func (o *Origins) Unclaimed(stream string, floor uint64, lineage cluster.LineageName, now uint64, p Policy) (from, before uint64) {
	m := o.layout
	if len(m.Generations) == 0 {
		return 0, 0
	}
	claims := api.ShardOf(api.ClaimKey(stream), len(m.Generations))
	if lowest := m.Past().LowestBetween(lineage, claims, uint64(clockError.Microseconds())); lowest != 0 {
		return lowest, math.MaxUint64
	}
	// Below format 10 the map has only the minutes of some recoveries, and nothing of a backup's past.
	left, beforeRecovery := m.Left(lineage, m.Generation(claims), now)
	from = max(left, api.MinSeq)
	switch {
	case !m.IsRecovered(claims) && lineage.Cluster != o.name.Cluster:
		// That recovery came before the backup. The map lacks its id, so a floor whose lineage has any recovery counts as
		// later, unless it is ahead of the restore. Otherwise an ordinary restore would expire the backlogs of open outboxes.
		if m.IsRestoredFrom(lineage) && lineage.Recovery != 0 && floor < m.Restore.Fence {
			return 0, 0
		}
		return from, o.RecoveredBefore(claims, p)
	case m.IsRecovered(claims) && beforeRecovery:
		// The write's shard may have lost the id and kept its follow-up, so later ids of the stream prove nothing.
		return from, math.MaxUint64
	}
	return 0, 0
}

func (o *Origins) ofOther(lineage cluster.LineageName, shard uint32) Origin {
	steps := o.layout.Recoveries
	last := slices.IndexFunc(steps, func(r cluster.Recovery) bool { return r.ID == lineage.Recovery })
	switch {
	case lineage.Cluster != o.name.Cluster && o.replaced.Lists(lineage):
		return OtherCluster
	case lineage.Cluster != o.name.Cluster:
		return Stranger
	case last < 0 && lineage.Recovery != 0 && lineage.Recovery == o.Coming:
		return ComingRecovery
	case last < 0 && lineage.Recovery != 0:
		return UnknownRecovery
	case o.layout.IsRecovered(shard) && (last < 0 || steps[last].Generation < o.layout.Generation(shard)):
		return BeforeRecovery
	}
	return Here
}
