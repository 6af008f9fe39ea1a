package cluster

import (
	"slices"
	"time"
)

// Generation returns a shard's present generation. A restore or a forced recovery
// founds a shard anew under a higher one, and no earlier replica takes part again.
func (m *Map) Generation(shard uint32) uint64 {
	if len(m.Generations) == 0 {
		return 0
	}
	return m.Generations[shard]
}

// IsRecovered reports whether a shard's present generation is a forced recovery's.
func (m *Map) IsRecovered(shard uint32) bool {
	generation := m.Generation(shard)
	return generation > 0 && (m.Restore == nil || generation > m.Restore.Last)
}

// firstMinute is the cluster time from which a recovery's generation counts minutes. No restore or older release counts up to firstDated.
var firstMinute = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

const firstDated = 1 << 16

// GenerationAt returns the minutes since 2026, for a recovery's generation to be above. If all disks are put back
// to before a recovery, the catalog forgets its generation, but cursors and backups still name it.
// Half of the 16 million generations are never reached in this way, whatever the clocks say.
func GenerationAt(now uint64) uint64 {
	minutes := time.UnixMicro(int64(now)).Sub(firstMinute) / time.Minute
	if minutes < 0 || minutes >= 1<<23 {
		return 0
	}
	return uint64(minutes)
}

// RecoveredBy returns a cluster time after a shard's latest forced recovery, or 0 if it has had none.
// A restore's generations are above all of its backup's, so each shard then counts as recovered when any last was.
func (m *Map) RecoveredBy(shard uint32) uint64 {
	generation := m.Generation(shard)
	if generation < firstDated {
		return 0
	}
	return minuteOf(generation)
}

func minuteOf(generation uint64) uint64 {
	return uint64(firstMinute.Add(time.Duration(generation) * time.Minute).UnixMicro())
}

// Left reports whether the map's history had left a lineage before it issued a generation. Cluster time has not been below
// at since then. That bound is 0 where the map can't tell, as a restore keeps no dates of the clusters before it.
func (m *Map) Left(n LineageName, generation, now uint64) (at uint64, left bool) {
	var restore Restore
	if m.Restore != nil {
		restore = *m.Restore
	}
	if n.Cluster != digestOf(m.ID) {
		if m.IsRestoredFrom(n) && restore.First < firstDated {
			return restore.Fence, true
		}
		return 0, true
	}
	last := slices.IndexFunc(m.Recoveries, func(r Recovery) bool { return r.ID == n.Recovery })
	if last < 0 && n.Recovery != 0 {
		return restore.Fence, true
	}
	previous, date := restore.Last, restore.Fence
	for i, step := range m.Recoveries {
		// A generation that only counts on from the one before keeps its date, as do the rounds of one recovery.
		if step.Generation > max(previous+1, firstDated) {
			date = minuteOf(step.Generation-1) - uint64(time.Second.Microseconds())
		}
		if previous = max(previous, step.Generation); i <= last || step.Generation >= generation {
			continue
		}
		if date > now { // A later step has set the time back.
			return restore.Fence, true
		}
		if !left {
			at, left = date, true
		}
	}
	return at, left
}

// IsRestoredFrom reports whether a lineage is of the cluster whose backup filled this one.
func (m *Map) IsRestoredFrom(n LineageName) bool {
	return m.Restore != nil && n.Cluster == digestOf(m.Restore.Source)
}

// Restore is the catalog's record of filling the cluster from a backup.
type Restore struct {
	// Source is the cluster that was backed up, and Cut the shard time that its data is restored to.
	Source string `json:"source"`
	Cut    uint64 `json:"cut"`
	// Skip is that of a backup of format 4.
	Skip Skip `json:"skip,omitzero"`
	// Past is that of a backup of format 10.
	Past Past `json:"past,omitzero"`
	// The generations from First to Last were issued for this cut. Both are 0 before any was.
	First uint64 `json:"first,omitempty"`
	Last  uint64 `json:"last,omitempty"`
	// Fence is set once, when every shard is whole. The restore cannot be undone after that.
	Fence uint64 `json:"fence,omitempty"`
	// Revokes are entries for the list of revoked tokens. They end the restore's own, so nodes add them a while after it has opened the cluster.
	Revokes map[string]int64 `json:"revokes,omitempty"`
}

// Restoring reports whether the cluster is closed to clients for a restore.
func (m *Map) Restoring() bool { return m.Restore != nil && m.Restore.Fence == 0 }

// Fenced reports whether a restore keeps the cluster from serving at a cluster time.
func (m *Map) Fenced(now uint64) bool {
	return m.Restoring() || m.Restore != nil && now < m.Restore.Fence
}
