package catalog

// How the maps of two charters stand to each other.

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

// undoes reports whether s is from before something that can't be taken back.
func (s *State) undoes(ours *State) bool {
	at, forked := ours.forkFrom(s)
	return s.hasEarlierGeneration(ours) || forked && s.Revision < at ||
		ours.Retired && !s.Retired || s.Formats.Required < ours.Formats.Required
}

// hasEarlierGeneration reports whether s is from before a recovery or a restore that another map has.
// If two charters have given a shard the same number, each is from before the other's. So too if the later recovery has the lower number.
func (s *State) hasEarlierGeneration(other *State) bool {
	for shard := range uint32(other.Shards) {
		ours, theirs := s.Generation(shard), other.Generation(shard)
		by, alsoBy := s.Issuers[ours], other.Issuers[theirs]
		switch {
		case ours < theirs:
			return true
		case ours == theirs && by.Charter != "" && alsoBy.Charter != "" && by.Charter != alsoBy.Charter:
			return true
		case ours > theirs && by.Time != 0 && by.Time < alsoBy.Time && s.forkedWithout(alsoBy):
			// Each try of a recovery takes a number, so ours has outrun the minutes.
			return true
		}
	}
	return false
}

// forkedWithout reports whether an edit is of another charter, and no part of the history of s.
func (s *State) forkedWithout(edit Issuer) bool {
	return edit.Charter != s.Charter.ID && s.Charter.Earlier[edit.Charter] < edit.Revision
}

// sharesNumberWith reports whether another map has one of our generations from another charter.
func (s *State) sharesNumberWith(other *State) bool {
	for generation, by := range s.Issuers {
		if alsoBy, known := other.Issuers[generation]; known && alsoBy.Charter != by.Charter {
			return true
		}
	}
	return false
}

// overrules reports whether s has a recovery or a retirement that another map lacks. To serve on that one then gives an id two outcomes.
func (s *State) overrules(other *State) bool {
	return other.hasEarlierGeneration(s) || s.Retired && !other.Retired && !other.includes(s)
}

// clashesWith reports whether another catalog's map has a recovery that s lacks, and yet may not be taken in its place.
func (s *State) clashesWith(other *State) bool {
	return s.Charter.ID != other.Charter.ID && s.hasEarlierGeneration(other) && !other.includes(s) && other.undoes(s)
}
