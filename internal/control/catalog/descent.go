package catalog

// How two maps of one cluster stand to each other.

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// hasNodesOf reports whether s has every node of another map, at the same address.
func (s *State) hasNodesOf(other *State) bool {
	return !slices.ContainsFunc(other.Nodes, func(n cluster.Node) bool {
		same, _ := s.Node(n.ID)
		return same.ClientAddr != n.ClientAddr
	})
}

// includes reports whether s has every edit of another map.
func (s *State) includes(other *State) bool {
	if s.Charter.ID == other.Charter.ID {
		return s.Revision >= other.Revision
	}
	at, forked := s.forkFrom(other)
	return forked && at >= other.Revision
}

// forkFrom returns the revision at which the history of s left the charter of another map, if it did.
func (s *State) forkFrom(other *State) (revision uint64, forked bool) {
	if len(s.Charter.Earlier) == 0 && s.Charter.Revision > other.Charter.Revision {
		// 1.0.0 keeps no such list.
		return s.Charter.Revision - revisionLeap, true
	}
	revision, forked = s.Charter.Earlier[other.Charter.ID]
	return revision, forked
}

// undoes reports whether s is from before a rebuild, a retirement or an upgrade, which can't be taken back.
func (s *State) undoes(ours *State) bool {
	at, forked := ours.forkFrom(s)
	return !s.includes(ours) && (forked && s.Revision < at || s.lacksOneWayEditOf(ours))
}

// lacksOneWayEditOf reports whether another map has a retirement or an upgrade that s lacks.
func (s *State) lacksOneWayEditOf(other *State) bool {
	return other.Retired && !s.Retired || s.Formats.Required < other.Formats.Required
}

// retires reports whether s has a retirement that another map lacks.
func (s *State) retires(other *State) bool { return s.Retired && !other.Retired && !other.includes(s) }

// lacksRecoveryOf reports whether another map's lineage is neither that of s nor an ancestor.
func (s *State) lacksRecoveryOf(other *State) bool { return s.partsAt(other) != 0 }

// partsAt returns the id of the first recovery of another map that s lacks, or 0.
func (s *State) partsAt(other *State) uint64 {
	if shared := s.SharedRecoveries(&other.Map); shared < len(other.Recoveries) {
		return other.Recoveries[shared].ID
	}
	return 0
}

// isKinOf reports whether two maps have the same lineage.
func (s *State) isKinOf(other *State) bool { return s.LineageName() == other.LineageName() }
