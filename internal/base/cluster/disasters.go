package cluster

import (
	"math"
	"slices"
)

// Disaster is a restore or a forced recovery that the cluster's data has been through, here or in a cluster that it was backed up from.
// Outboxes need their order and their dates, to tell which writes may have been sent. See journal/outbox-floors.md.
type Disaster struct {
	// Ended names the lineage that came before. It is empty for a restore from a backup below format 10, which tells nothing of its past.
	Ended string `json:"ended,omitempty"`
	// At is the cluster time from which the next lineage went on, or 0 for a recovery below format 10.
	At uint64 `json:"at,omitempty"`
	// Restore tells a restore from a recovery.
	Restore bool `json:"restore,omitempty"`
	// Shards are those that it recovered, less any that its cluster recovered again.
	Shards []uint32 `json:"shards,omitempty"`
}

// Past is what a backup of format 10 tells the cluster that is restored from it.
type Past struct {
	Lineage   string     `json:"lineage"`
	Disasters []Disaster `json:"disasters,omitempty"`
}

// Past returns the map's lineage, and the disasters that have led to it, oldest first.
func (m *Map) Past() Past {
	var disasters []Disaster
	var restored uint64
	if r := m.Restore; r != nil {
		disasters = append(slices.Clone(r.Past.Disasters), Disaster{Ended: r.Past.Lineage, At: r.Fence, Restore: true})
		restored = r.Last
	}
	name := FirstLineage(m.ID)
	for _, step := range m.Recoveries {
		if step.Generation > restored {
			disasters = append(disasters, Disaster{Ended: name.String(), At: step.At, Shards: m.shardsIn(step.Generation)})
		}
		name.Recovery = step.ID
	}
	return Past{Lineage: name.String(), Disasters: disasters}
}

func (m *Map) shardsIn(generation uint64) (shards []uint32) {
	for shard, g := range m.Generations {
		if g == generation {
			shards = append(shards, uint32(shard))
		}
	}
	return shards
}

// since returns the disasters from the one that ended a lineage on. It reports false if the list can't place that lineage.
func (p Past) since(n LineageName) ([]Disaster, bool) {
	first := slices.IndexFunc(p.Disasters, func(d Disaster) bool { return d.Ended == n.String() })
	if first < 0 {
		// The lineage began in a cluster after that was backed up, so the restore has ended it.
		first = slices.IndexFunc(p.Disasters, func(d Disaster) bool { return d.Restore && clusterOf(d.Ended) == n.Cluster })
	}
	if first < 0 && n.Recovery != 0 && clusterOf(p.Lineage) != n.Cluster {
		// It is of another restore of one of these clusters, and nothing says of which.
		first = slices.IndexFunc(p.Disasters, func(d Disaster) bool { return d.Restore })
	}
	if first < 0 || p.Disasters[first].Ended == "" {
		return nil, false
	}
	return p.Disasters[first:], true
}

func clusterOf(lineage string) uint64 {
	name, _ := ParseLineageName([]byte(lineage))
	return name.Cluster
}

// LowestBetween returns the lowest that cluster time has been between the end of a lineage and a later recovery of a shard.
// That is the highest number if the shard has had no such recovery, and 0 if a date is missing. Ids may be behind a recovery's date by slack.
func (p Past) LowestBetween(n LineageName, shard uint32, slack uint64) uint64 {
	disasters, placed := p.since(n)
	if !placed {
		return 0
	}
	lowest, soFar := uint64(math.MaxUint64), uint64(math.MaxUint64)
	for _, d := range disasters {
		if slices.Contains(d.Shards, shard) {
			lowest = soFar
		}
		// No id below a restore's fence can apply.
		if soFar = min(soFar, d.At); !d.Restore {
			soFar = min(soFar, d.At-min(d.At, slack))
		}
	}
	return lowest
}
