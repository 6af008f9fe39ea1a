package catalog

// A higher revision need not be a later map. A copy of the cluster counts the same revisions, and so does a catalog that
// has gone on without some edits. So each map names those that it was made from.
//
// It names them by their series, much as Raft does by terms. A series is drafts of one process, each of which descends from the one
// before. So the last of a series stands for all of it, however many edits a balancer makes.

import (
	"context"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/storage/identity"
)

// trailLength is how many series a map looks back on.
const trailLength = 256

// Stamp tells a state from all others.
type Stamp struct {
	Revision uint64 `json:"revision"`
	Series   uint64 `json:"series"`
}

func (s *State) stamp() Stamp {
	if s.Series == 0 {
		return Stamp{s.Revision, xxhash.Sum64(s.encoded)}
	}
	return Stamp{s.Revision, s.Series}
}

// author has the stamp of a process's last draft, whether or not that has committed.
type author struct {
	mu   sync.Mutex
	last Stamp
}

// succeed makes a draft the revision after the state that it was made from.
func (a *author) succeed(draft, from *State) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !from.continues(a.last) {
		a.last.Series = identity.Random()
	}
	a.last.Revision = draft.Revision + 1
	draft.Revision, draft.Series = a.last.Revision, a.last.Series
	end := from.stamp()
	trail := append(slices.DeleteFunc(slices.Clone(from.Trail), func(t Stamp) bool { return t.Series == end.Series }), end)
	draft.Trail = trail[max(0, len(trail)-trailLength):]
}

// continues reports whether s is known to be another state, or to descend from it.
func (s *State) continues(other Stamp) bool {
	covers := func(t Stamp) bool { return t.Series == other.Series && t.Revision >= other.Revision }
	return covers(s.stamp()) || slices.ContainsFunc(s.Trail, covers)
}

// mayLack is for another state of the same charter. A map from before there were trails is taken at its word.
// So is one whose uncut trail begins after the other, as it does at an upgrade, if the other goes by its digest, as all maps did until then.
func (s *State) mayLack(other Stamp, byDigest bool) bool {
	if len(s.Trail) == 0 || byDigest && len(s.Trail) < trailLength && other.Revision < s.Trail[0].Revision {
		return false
	}
	return !s.continues(other)
}

// checkEarlierMaps is checkBasis for the nodes that offer no map, as theirs has no higher revision.
func (c *Catalog) checkEarlierMaps(ctx context.Context, basis *State) error {
	var calls errgroup.Group
	calls.SetLimit(64)
	for _, n := range basis.Nodes {
		calls.Go(func() error {
			h, err := c.greetAndVet(ctx, n.ClientAddr)
			if err == nil && h.Charter == basis.Charter.ID && basis.mayLack(Stamp{h.Revision, h.Series}, h.Digest) {
				return errLacksEditsOf(n.ClientAddr)
			}
			return ctx.Err()
		})
	}
	return calls.Wait()
}
