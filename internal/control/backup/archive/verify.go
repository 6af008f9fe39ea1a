package archive

import (
	"context"
	"maps"
	"slices"
)

// Holdings is what a series can restore.
type Holdings struct {
	// Cuts is 0 for a backup that did not finish.
	Cuts int
	// From is the earliest cut, and To the latest.
	From, To uint64
}

// Check reads all that the plan needs, as a restore would.
func (p *Plan) Check(ctx context.Context, read func(size int)) error {
	if err := p.Series.Check(ctx, p.Parts(), read); err != nil {
		return err
	}
	return p.Replay(ctx, read, takeNothing)
}

// CheckLatest reads all that the latest cut needs, and returns its time.
func (s Series) CheckLatest(ctx context.Context, read func(size int)) (cut uint64, err error) {
	cuts, err := s.Cuts(ctx)
	if err != nil || len(cuts) == 0 {
		return 0, err
	}
	p, err := s.Plan(ctx, cuts, cuts[len(cuts)-1].Time)
	if err != nil {
		return 0, err
	}
	return p.Time, p.Check(ctx, read)
}

// Verify reads every object that any of the series' cuts needs, and follows the log from each image for as far as cuts rest on it.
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
	v := verifier{chain: chain{series: s, cuts: cuts}, keptFrom: latest.Manifest.KeptFrom, seen: map[string]bool{}, read: read}
	for _, c := range slices.Backward(cuts) {
		if c.Time <= v.keptFrom {
			break
		}
		if c.Needs >= v.keptFrom {
			h.Cuts, h.From = h.Cuts+1, c.Time
		}
		// A series has several lines of descent if it had to start again.
		line, err := v.ancestry(ctx, c.Name)
		if err == nil {
			err = v.check(ctx, line)
		}
		if err != nil {
			return h, err
		}
	}
	return h, nil
}

type verifier struct {
	chain    chain
	keptFrom uint64
	seen     map[string]bool
	read     func(size int)
}

// ancestry returns a manifest after those of its ancestors that are kept, less any that it has returned before.
func (v *verifier) ancestry(ctx context.Context, name string) (line []Manifest, err error) {
	for stampOf(name) > v.keptFrom && !v.seen[name] {
		m, err := v.chain.get(ctx, name)
		if err != nil {
			return nil, err
		}
		line = append(line, Manifest{Cut: m.Cut, Images: m.Images, Log: m.Log}) // A week's cursors would not fit in memory.
		v.seen[name], name = true, m.Parent
	}
	slices.Reverse(line)
	return line, nil
}

func (v *verifier) check(ctx context.Context, line []Manifest) error {
	var log, parts []string
	var trails []*trail
	open := map[uint32]*trail{}
	for i, m := range line {
		before := len(log)
		log = append(log, slices.DeleteFunc(slices.Clone(m.Log), func(name string) bool { return stampOf(name) < v.keptFrom })...)
		for _, image := range m.Images {
			// The times up to a renewed image still rest on the one before.
			if earlier := open[image.Shard]; earlier != nil && image.First {
				earlier.until, earlier.to = line[i-1].Cut, before
			} else if earlier != nil {
				earlier.until, earlier.to = m.Cut, len(log)
			}
			if delete(open, image.Shard); image.Stamp >= v.keptFrom {
				open[image.Shard] = newTrail(image, log, line[len(line)-1].Cut)
				trails, parts = append(trails, open[image.Shard]), append(parts, image.Parts...)
			}
		}
	}
	for t := range maps.Values(open) {
		t.to = len(log)
	}
	if err := v.chain.series.replay(ctx, log, trails, v.read, takeNothing); err != nil {
		return err
	}
	return v.chain.series.Check(ctx, slices.Compact(slices.Sorted(slices.Values(parts))), v.read)
}
