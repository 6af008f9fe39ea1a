package cluster

import (
	"slices"
	"strconv"
	"strings"
)

// Predecessors are the clusters that a cluster has replaced, by one restore or several. An operator has accepted the
// loss of their latest writes, so their ids can be settled here. Any other cluster's write may live on in that cluster.
// See journal/bugs/stranger-refuses-for-good.md.
type Predecessors struct {
	// Clusters has their IDs. A cluster that was restored as a rehearsal has its own among them, which nodes of any version keep.
	Clusters []string `json:"clusters,omitempty"`
	// UnlistedBefore is set if the list may lack some, because a restore before format 9 recorded only its source.
	// Their ids were made before this cluster time.
	UnlistedBefore uint64 `json:"unlisted_before,omitempty"`
	// HasOriginal means that the list has the one predecessor which was not itself filled by a restore.
	HasOriginal bool `json:"has_original,omitempty"`
}

// Replaced returns the cluster's predecessors, also if its map does not list them.
func (m *Map) Replaced() Predecessors {
	if m.Restore == nil || len(m.Predecessors.Clusters) > 0 {
		return m.Predecessors
	}
	// A restore issues a generation above its source's, so only a source that was never restored gives generation 1.
	return Predecessors{
		Clusters: []string{m.Restore.Source}, UnlistedBefore: m.Restore.Fence, HasOriginal: m.Restore.First == 1,
	}
}

// Source returns the cluster whose backup has filled this one, a hyphen and the restore's fence, or "". A rehearsal has none, as it has taken nobody's place.
func (m *Map) Source() string {
	if m.Restore == nil || m.Restoring() || slices.Contains(m.Predecessors.Clusters, m.ID) {
		return ""
	}
	return joinSource(m.Restore.Source, m.Restore.Fence)
}

// IsRestoredAfter reports whether this cluster has replaced another restore's source, and has done so later than that restore.
// An earlier one may have been given up for it. The text is what the other's Source has returned.
func (m *Map) IsRestoredAfter(source string) bool {
	id, fence, ok := splitSource(source)
	return ok && m.Source() != "" && m.Restore.Fence > fence && m.Replaced().Lists(FirstLineage(id))
}

// IsRestoredBefore reports whether this cluster is an earlier restore than the one of that text, and so may have been given up for it.
// A restore that seems to lie ahead was made on fast clocks, and proves nothing. now is 0 while the time is unknown.
func (m *Map) IsRestoredBefore(source string, now uint64) bool {
	_, fence, ok := splitSource(source)
	return ok && m.Source() != "" && m.Restore.Fence < fence && (now == 0 || fence <= now)
}

// RenewedSource returns what a client of a cluster with the Source own must keep in place of known, or "" if that is right.
// The id stays, as it is that of the oldest cluster whose restores the client may follow. The time is that of its present cluster.
func RenewedSource(known, own string) string {
	id, knownFence, ok := splitSource(known)
	_, fence, restored := splitSource(own)
	switch {
	case !ok || !restored:
		return own
	case fence == knownFence:
		return ""
	}
	return joinSource(id, fence)
}

func joinSource(id string, fence uint64) string { return id + "-" + strconv.FormatUint(fence, 10) }

func splitSource(source string) (id string, fence uint64, ok bool) {
	at := strings.LastIndexByte(source, '-')
	fence, err := strconv.ParseUint(source[at+1:], 10, 64)
	return source[:max(at, 0)], fence, at >= 0 && err == nil
}

// With returns the list with one more cluster.
func (p Predecessors) With(id string) Predecessors {
	if !slices.Contains(p.Clusters, id) {
		p.Clusters = append(slices.Clip(p.Clusters), id)
	}
	return p
}

// Lists reports whether a lineage is sure to be a predecessor's.
func (p Predecessors) Lists(lineage LineageName) bool {
	return slices.ContainsFunc(p.Clusters, func(id string) bool { return digestOf(id) == lineage.Cluster })
}

// mayLack reports whether a lineage may be that of a predecessor which is not listed.
func (p Predecessors) mayLack(lineage LineageName) bool {
	// A restore extends the lineage, so among the predecessors only the original can have one without a recovery.
	return p.UnlistedBefore != 0 && (lineage.Recovery != 0 || !p.HasOriginal)
}

// IsUnrelatedTo reports whether a lineage is sure to be that of another cluster, whose place this one has not taken.
// Two clusters that were restored from one backup may know nothing of each other, so neither is sure of a restored one.
func (m *Map) IsUnrelatedTo(n LineageName) bool {
	replaced := m.Replaced()
	switch {
	case n.IsZero() || n.Cluster == digestOf(m.ID):
		return false
	case slices.Contains(replaced.Clusters, m.ID):
		return true
	case m.Restore != nil && n.Recovery != 0:
		return false
	}
	return !replaced.Lists(n) && !replaced.mayLack(n)
}
