package archive

import (
	"context"
	"path"
	"slices"
	"sync"
)

// Needs returns the earliest stamp that is needed to restore any time in the last so many microseconds before the latest cut, and any cut that is Undone.
func (s Series) Needs(ctx context.Context, span uint64) (needs uint64, err error) {
	cuts, err := s.Cuts(ctx)
	if err != nil || len(cuts) == 0 {
		return 0, err
	}
	latest := cuts[len(cuts)-1]
	m, err := s.manifest(ctx, latest.Name)
	if err != nil {
		return 0, err
	}
	// Fast clocks must not age the earlier cuts.
	needs, span = latest.Needs, span+m.Ahead
	// The times just after a cut need its images too, so the first cut that is too old still counts.
	for _, c := range slices.Backward(cuts) {
		if needs = min(needs, c.Needs); latest.Time-c.Time >= span {
			break
		}
	}
	undone, err := s.Undone(ctx)
	if err != nil {
		return 0, err
	} else if undone.Time != 0 {
		needs = min(needs, undone.Needs)
	}
	return needs, nil
}

// DropBefore deletes what has an earlier stamp. Until a manifest says that it may be gone, Verify misses it.
// An object that is too damaged to delete fails it only once all others are gone.
func (s Series) DropBefore(ctx context.Context, stamp uint64) error {
	var stuck error
	var first sync.Once
	for _, folder := range []string{savedFolder, cutsFolder, offersFolder, dataFolder} {
		folder = path.Join(s.String(), folder)
		items, err := s.Bucket.List(ctx, folder)
		if err != nil {
			return err
		}
		err = each(ctx, len(items), func(ctx context.Context, i int) error {
			if at := stampOf(items[i].Name); at == 0 || at >= stamp {
				return nil
			}
			err := s.Bucket.Delete(ctx, path.Join(folder, items[i].Name))
			if err != nil && items[i].Fault != nil {
				first.Do(func() { stuck = err })
				return nil
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return stuck
}
