package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Plan is the objects that make up a cluster as of one shard time.
type Plan struct {
	Series Series
	Time   uint64
	// Manifest is the first that reaches Time, and Name its name.
	Manifest *Manifest
	Name     string
	// Images is indexed by shard.
	Images []*Image
	Log    []string
	// Addrs are where the nodes were at that time, or at the series' end.
	Addrs []string
	// Skip is the latest that a manifest on the way tells of. Those from after an upgrade tell of none, though their log may be from before it.
	Skip cluster.Skip

	// logBytes is the size of so many objects of runs, which are about those of Log.
	logBytes   int64
	logObjects int
}

// errNotHeld means that a series is sound, and does not have the time that was asked for.
var errNotHeld = errors.New("the series does not hold that time")

// Plan returns the plan for a time. Cuts are all of the series', and must reach it.
func (s Series) Plan(ctx context.Context, cuts []Cut, time uint64) (*Plan, error) {
	first := slices.IndexFunc(cuts, func(c Cut) bool { return c.Time >= time })
	p := &Plan{Series: s, Time: time, Name: cuts[first].Name}
	chain := chain{series: s, cuts: cuts}
	newest, err := chain.get(ctx, cuts[len(cuts)-1].Name)
	if err != nil && (first == len(cuts)-1 || !errors.Is(err, ErrBroken)) {
		return nil, err
	} else if err != nil {
		newest = &Manifest{} // An earlier time is how to get round a damaged end.
	}

	var logs [][]string
	missing, needs := 0, time
	for name := p.Name; p.Manifest == nil || missing > 0 || stampOf(name) > needs; {
		if name == "" || stampOf(name) <= newest.KeptFrom {
			return nil, errNotHeld
		}
		m, err := chain.get(ctx, name)
		if err != nil {
			return nil, err
		}
		if p.Manifest == nil {
			p.Manifest, p.Images, missing = m, make([]*Image, m.Settings.Shards), m.Settings.Shards
		}
		p.Skip = cmp.Or(p.Skip, m.Lag.Skip)
		added := m.adds()
		for _, image := range slices.Backward(added.Images) {
			switch {
			case p.Images[image.Shard] != nil:
			case image.Time <= time:
				p.Images[image.Shard], needs = image, min(needs, image.Stamp)
				missing--
			case image.First:
				return nil, errNotHeld
			}
		}
		logs, name = append(logs, added.Log), added.Parent
		p.logBytes, p.logObjects = p.logBytes+added.LogBytes, p.logObjects+len(added.Log)
	}
	if needs < newest.KeptFrom {
		return nil, errNotHeld
	}
	p.Addrs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.Manifest.Addrs, newest.Addrs))))
	slices.Reverse(logs)
	p.Log = slices.DeleteFunc(slices.Concat(logs...), func(name string) bool { return stampOf(name) < needs })
	return p, nil
}

// PlanOf returns the plan for a cut that was committed, and is kept.
func (s Series) PlanOf(ctx context.Context, cut Cut) (*Plan, error) {
	cuts, err := s.Cuts(ctx)
	if err != nil {
		return nil, err
	}
	earlier := slices.DeleteFunc(cuts, func(c Cut) bool { return c.Time >= cut.Time })
	return s.Plan(ctx, append(earlier, cut), cut.Time)
}

// chain reads manifests from child to parent. A day has tens of thousands, so it reads the likely next ones ahead.
type chain struct {
	series Series
	cuts   []Cut
	ahead  map[string]*Manifest
	// stride is how many it reads at once. That doubles for as long as it is asked for the very next.
	stride, next int
}

func (c *chain) get(ctx context.Context, name string) (*Manifest, error) {
	const readAhead = 64
	if c.ahead[name] == nil {
		end, listed := slices.BinarySearchFunc(c.cuts, name, func(cut Cut, name string) int { return cmp.Compare(cut.Name, name) })
		if !listed {
			return c.series.manifest(ctx, name)
		}
		if end++; end != c.next {
			c.stride = 0
		}
		c.stride = min(max(2*c.stride, 1), readAhead)
		c.next = max(0, end-c.stride)
		cuts := c.cuts[c.next:end]
		found := make([]*Manifest, len(cuts))
		// Errors count only for the manifests that turn out to be needed.
		_ = each(ctx, len(cuts), func(ctx context.Context, i int) error {
			found[i], _ = c.series.manifest(ctx, cuts[i].Name)
			return nil
		})
		c.ahead = map[string]*Manifest{}
		for i, cut := range cuts {
			c.ahead[cut.Name] = found[i]
		}
	}
	if m := c.ahead[name]; m != nil {
		return m, nil
	}
	return c.series.manifest(ctx, name)
}

// Readers is how many objects are read at once.
const Readers = 16

func each(ctx context.Context, count int, do func(context.Context, int) error) error {
	return eachOf(ctx, count, Readers, do)
}

func eachOf(ctx context.Context, count, atOnce int, do func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := range count {
		group.Go(func() error { return do(ctx, i) })
	}
	return group.Wait()
}

// Needs returns the stamp before which the plan's cut needs no object.
func (p *Plan) Needs() uint64 {
	cut, _ := parseCut(p.Name)
	return cut.Needs
}

// Parts returns the names of all the images' parts.
func (p *Plan) Parts() (names []string) {
	for _, image := range p.Images {
		names = append(names, image.Parts...)
	}
	return names
}

// Stamps returns the times of the cuts that lead up to the plan's manifest, as far as its log tells of them.
func (p *Plan) Stamps() (stamps []uint64) {
	for _, name := range p.Log {
		stamps = append(stamps, stampOf(name))
	}
	return slices.Compact(append(stamps, p.Manifest.Cut))
}

// Check reads objects, and tells read how large each was.
func (s Series) Check(ctx context.Context, names []string, read func(size int)) error {
	return checkWith(ctx, s.Get, names, read)
}

func checkWith(ctx context.Context, get getter, names []string, read func(size int)) error {
	return each(ctx, len(names), func(ctx context.Context, i int) error {
		data, err := get(ctx, names[i])
		read(len(data))
		return err
	})
}

// Choose returns the plan for a time, or for the latest cut if that is 0, from the series of one cluster.
func Choose(ctx context.Context, all []Series, time uint64) (*Plan, error) {
	cuts := make([][]Cut, len(all))
	var earliest, latestBefore uint64
	for i, s := range all {
		var err error
		if cuts[i], err = s.Cuts(ctx); err != nil {
			return nil, err
		}
		for _, c := range cuts[i] {
			if time == 0 || c.Time < time {
				latestBefore = max(latestBefore, c.Time)
			}
			if earliest == 0 || c.Time < earliest {
				earliest = c.Time
			}
		}
	}
	if time == 0 {
		time = latestBefore
	}
	var damage error
	for i, s := range all {
		if len(cuts[i]) > 0 && cuts[i][len(cuts[i])-1].Time >= time {
			if p, err := s.Plan(ctx, cuts[i], time); errors.Is(err, ErrBroken) {
				damage = err // Another series may hold the time too.
			} else if err == nil {
				return p, p.checkOrder()
			} else if !errors.Is(err, errNotHeld) {
				return nil, err
			}
		}
	}
	if damage != nil {
		return nil, fmt.Errorf("%w%s", damage, hint(slices.Concat(cuts...), time))
	}
	if latestBefore == 0 {
		return nil, fmt.Errorf("no backup holds %s. The earliest cut is %s", Describe(time), Describe(earliest))
	}
	return nil, fmt.Errorf("no backup holds %s. The last cut before it is %s: give that as --at, unless it is older than --keep", Describe(time), Describe(latestBefore))
}

// checkOrder fails if the plan may have a write without one that was acknowledged before it.
func (p *Plan) checkOrder() error {
	if leap, inside := p.Manifest.Leaps.Around(p.Time); inside {
		return fmt.Errorf("the order of writes is in doubt at %s, as a clock leapt or nodes were away. The nearest times that restore are %s and %s: give one as --at",
			Describe(p.Time), Describe(leap.After), Describe(leap.Before))
	}
	return nil
}

// hint names the last cut before a time, if there is one.
func hint(cuts []Cut, time uint64) (text string) {
	var last uint64
	for _, c := range cuts {
		if c.Time < time && c.Time > last {
			last, text = c.Time, ". The cut before is "+Describe(c.Time)+": try that as --at"
		}
	}
	return text
}
