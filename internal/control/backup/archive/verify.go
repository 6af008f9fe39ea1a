package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Holdings is what a series can restore.
type Holdings struct {
	// Cuts is 0 for a backup that did not finish.
	Cuts int
	// From is the earliest cut, and To the latest.
	From, To uint64
	// Gaps are the stretches between them that it cannot restore, oldest first.
	Gaps []Gap
	// Settings are the cluster's at the latest cut.
	Settings cluster.Settings
}

// A Gap is left where the log broke off, and a shard was copied again. Both its ends restore.
type Gap struct{ After, Before uint64 }

// Check reads all that the plan needs, as a restore would.
func (p *Plan) Check(ctx context.Context, read func(size int)) error {
	if err := p.Series.Check(ctx, p.Parts(), read); err != nil {
		return err
	}
	return p.Replay(ctx, read, TakeNothing)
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
// Cuts that --follow drops meanwhile are left out.
func (s Series) Verify(ctx context.Context, read func(size int)) (h Holdings, err error) {
	const tries = 3
	for range tries {
		cuts, err := s.Cuts(ctx)
		if err != nil || len(cuts) == 0 {
			return h, err
		}
		v := verifier{chain: chain{series: s, cuts: cuts}, begins: map[string]uint64{}, read: read}
		err = v.checkAll(ctx)
		if v.isDropped(ctx, cuts[len(cuts)-1].Needs, err) {
			continue
		}
		h.To, h.Settings = cuts[len(cuts)-1].Time, v.settings
		begins := uint64(0)
		for _, c := range slices.Backward(cuts) {
			if c.Needs < v.keptFrom.Load() {
				continue
			}
			if begins > c.Time+1 {
				h.Gaps = slices.Insert(h.Gaps, 0, Gap{c.Time, begins})
			}
			h.Cuts, h.From, begins = h.Cuts+1, c.Time, v.begins[c.Name]
		}
		return h, err
	}
	return h, fmt.Errorf("the cuts of %v are dropped faster than they can be read from here", s)
}

type verifier struct {
	chain chain
	// keptFrom only rises. Looking is held while it is brought up to date.
	keptFrom atomic.Uint64
	looking  sync.Mutex
	// begins has each manifest that was read, with the latest time of its images that no log leads to.
	begins map[string]uint64
	read   func(size int)
	// settings are those of the latest cut.
	settings cluster.Settings
}

// isDropped reports whether the series has given up a stamp. It looks again if the failure to read something says that it may have.
func (v *verifier) isDropped(ctx context.Context, stamp uint64, failure error) bool {
	v.looking.Lock()
	defer v.looking.Unlock()
	if s := v.chain.series; stamp >= v.keptFrom.Load() && errors.Is(failure, ErrBroken) {
		// If this fails too, the first failure stands.
		if cuts, _ := s.Cuts(ctx); len(cuts) > 0 {
			if m, err := s.manifest(ctx, cuts[len(cuts)-1].Name); err == nil {
				v.keptFrom.Store(max(v.keptFrom.Load(), m.KeptFrom))
			}
		}
	}
	return stamp < v.keptFrom.Load()
}

// get returns nothing for an object that was dropped.
func (v *verifier) get(ctx context.Context, name string) ([]byte, error) {
	if v.isDropped(ctx, stampOf(name), nil) {
		return nil, nil
	}
	data, err := v.chain.series.Get(ctx, name)
	if err != nil && v.isDropped(ctx, stampOf(name), err) {
		return nil, nil
	}
	return data, err
}

func (v *verifier) checkAll(ctx context.Context) error {
	cuts := v.chain.cuts
	latest, err := v.chain.series.Plan(ctx, cuts, cuts[len(cuts)-1].Time)
	if err != nil {
		return err
	}
	v.keptFrom.Store(latest.Manifest.KeptFrom)
	v.settings = latest.Manifest.Settings
	// A series has several lines of descent if it had to start again.
	for _, c := range slices.Backward(cuts) {
		line, err := v.ancestry(ctx, c.Name)
		if err == nil {
			err = v.check(ctx, line)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ancestry returns a manifest after those of its ancestors that are kept, less any that it has returned before.
// Of those it returns only the log, as far back as the line's images need it: an image may be begun many cuts before the one that lists it.
func (v *verifier) ancestry(ctx context.Context, name string) (line []Manifest, err error) {
	for needs := uint64(math.MaxUint64); stampOf(name) > v.keptFrom.Load(); {
		_, seen := v.begins[name]
		if seen && stampOf(name) <= needs {
			break
		}
		m, err := v.chain.get(ctx, name)
		if err != nil && v.isDropped(ctx, stampOf(name), err) {
			break
		} else if err != nil {
			return nil, err
		}
		if seen {
			line, name = append(line, Manifest{Cut: m.Cut, Log: m.Log}), m.Parent
			continue
		}
		line = append(line, Manifest{Cut: m.Cut, Images: m.Images, Log: m.Log}) // A week's cursors would not fit in memory.
		v.begins[name] = 0
		for _, image := range m.Images {
			if needs = min(needs, image.Stamp); image.First {
				v.begins[name] = max(v.begins[name], image.Time)
			}
		}
		name = m.Parent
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
		log = append(log, m.Log...)
		for _, image := range m.Images {
			// The times up to a renewed image still rest on the one before.
			if earlier := open[image.Shard]; earlier != nil && image.First {
				earlier.until, earlier.to = line[i-1].Cut, before
			} else if earlier != nil {
				earlier.until, earlier.to = m.Cut, len(log)
			}
			if delete(open, image.Shard); image.Stamp >= v.keptFrom.Load() {
				open[image.Shard] = newTrail(image, log, line[len(line)-1].Cut)
				trails, parts = append(trails, open[image.Shard]), append(parts, image.Parts...)
			}
		}
	}
	for t := range maps.Values(open) {
		t.to = len(log)
	}
	s, parts := v.chain.series, slices.Compact(slices.Sorted(slices.Values(parts)))
	if err := s.replay(ctx, source{v.get, Readers}, log, trails, v.read, TakeNothing); err != nil {
		return err
	}
	if err := s.checkEnds(slices.DeleteFunc(trails, func(t *trail) bool { return t.image.Stamp < v.keptFrom.Load() })); err != nil {
		return err
	}
	return checkWith(ctx, v.get, parts, v.read)
}
