package archive

import (
	"context"
	"maps"
	"path"
	"slices"
)

// Holdings is what a series can restore.
type Holdings struct {
	// Cuts is 0 for a backup that did not finish.
	Cuts int
	// From is the earliest cut, and To the latest.
	From, To uint64
}

// Verify reads every object that any of the series' cuts needs, and follows each shard's log up to the latest.
func (s Series) Verify(ctx context.Context, read func(size int)) (h Holdings, err error) {
	cuts, err := s.Cuts(ctx)
	if err != nil || len(cuts) == 0 {
		return h, err
	}
	h.To = cuts[len(cuts)-1].Time
	latest, err := s.Plan(ctx, cuts, h.To)
	if err != nil {
		return h, err
	}
	if err := latest.Replay(ctx, read, func(uint32, []byte) error { return nil }); err != nil {
		return h, err
	}

	keptFrom, unread, listed := latest.Manifest.KeptFrom, map[string]bool{}, map[string]bool{}
	for _, c := range cuts {
		listed[c.Name] = true
	}
	chain := chain{series: s, cuts: cuts}
	for _, c := range slices.Backward(cuts) {
		if c.Time <= keptFrom {
			break
		}
		m, err := chain.get(ctx, c.Name)
		if err != nil {
			return h, err
		}
		if stampOf(m.Parent) > keptFrom && !listed[m.Parent] {
			return h, broken("%s is missing", path.Join(s.String(), cutsFolder, m.Parent))
		}
		if c.Needs >= keptFrom {
			h.Cuts, h.From = h.Cuts+1, c.Time
		}
		for _, name := range append((&Plan{Images: m.Images}).Parts(), m.Log...) {
			if stampOf(name) >= keptFrom {
				unread[name] = true
			}
		}
	}
	for _, name := range latest.Log {
		delete(unread, name)
	}
	return h, s.Check(ctx, slices.Sorted(maps.Keys(unread)), read)
}

// Needs returns the earliest stamp that is needed to restore any time in the last so many microseconds before the latest cut.
func (s Series) Needs(ctx context.Context, span uint64) (needs uint64, err error) {
	cuts, err := s.Cuts(ctx)
	if err != nil || len(cuts) == 0 {
		return 0, err
	}
	latest := cuts[len(cuts)-1]
	needs = latest.Needs
	// The times just after a cut need its images too, so the first cut that is too old still counts.
	for _, c := range slices.Backward(cuts) {
		if needs = min(needs, c.Needs); latest.Time-c.Time >= span {
			break
		}
	}
	return needs, nil
}

// DropBefore deletes what has an earlier stamp. A manifest must already say that it may be gone.
func (s Series) DropBefore(ctx context.Context, stamp uint64) error {
	for _, folder := range []string{cutsFolder, dataFolder} {
		folder = path.Join(s.String(), folder)
		items, err := s.Bucket.List(ctx, folder)
		if err != nil {
			return err
		}
		err = each(ctx, len(items), func(ctx context.Context, i int) error {
			if at := stampOf(items[i].Name); at == 0 || at >= stamp {
				return nil
			}
			return s.Bucket.Delete(ctx, path.Join(folder, items[i].Name))
		})
		if err != nil {
			return err
		}
	}
	return nil
}
