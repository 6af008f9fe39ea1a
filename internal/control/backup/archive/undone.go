package archive

import (
	"context"
	"path"
)

// If a shard goes back, the cuts from before that may be all that is left of acknowledged writes. An empty
// object with the name of the last of them keeps the series from being pruned beyond it, until an operator deletes that object.
const undoneFolder = "undone"

// UndonePath returns the folder of those objects, within the bucket.
func (s Series) UndonePath() string { return path.Join(s.String(), undoneFolder) }

// KeepUndone records that a cut is the last of a history that the cluster has since lost.
func (s Series) KeepUndone(ctx context.Context, cut Cut) error {
	return s.Bucket.Put(ctx, s.path(undoneFolder, cut.Name), nil)
}

// Undone returns the earliest such cut, with all that any of them needs. Its Time is 0 if there is none.
func (s Series) Undone(ctx context.Context) (first Cut, err error) {
	items, err := s.Bucket.List(ctx, s.UndonePath())
	for _, item := range items {
		if c, ok := parseCut(item.Name); ok && first.Time == 0 {
			first = c
		} else if ok {
			first = Cut{Name: min(first.Name, c.Name), Time: min(first.Time, c.Time), Needs: min(first.Needs, c.Needs)}
		}
	}
	return first, err
}
