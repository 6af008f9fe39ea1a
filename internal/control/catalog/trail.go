package catalog

// A higher revision need not be a later map. A copy of the cluster counts the same revisions, and so does a catalog that
// has gone on without some edits. So each map names those that it was made from.

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// trailLength is how many edits a map looks back on.
const trailLength = 64

// stamp tells a state from all others.
type stamp struct{ revision, digest uint64 }

func (s *State) stamp() stamp { return stamp{s.Revision, xxhash.Sum64(s.encoded)} }

// succeed makes a draft the revision after the state that it was made from.
func (s *State) succeed(last *State) {
	s.Revision++
	s.Trail = append(slices.Clone(last.Trail[max(0, len(last.Trail)+1-trailLength):]), last.stamp().digest)
}

// traces reports whether s was made from an earlier state, or from another of that revision. It is neither if the trail is too short to tell.
func (s *State) traces(earlier stamp) (continues, forks bool) {
	if s.Revision <= earlier.revision || s.Revision-earlier.revision > uint64(len(s.Trail)) {
		return false, false
	}
	continues = s.Trail[len(s.Trail)-int(s.Revision-earlier.revision)] == earlier.digest
	return continues, !continues
}
