package archive

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

// Dates say when each object of a series had last been modified, as of the audit that first saw it or last read it.
type Dates struct{ byName map[string]time.Time }

// mostRereads keeps an audit short if all objects have new dates, as after they were copied.
const mostRereads = 16

// Audit looks for all that the plan needs, at its full size, and reads what has been modified since an earlier audit.
// It tells bad of each image that is broken, as a new one of that shard would mend it, and returns any other fault.
func (p *Plan) Audit(ctx context.Context, dates *Dates, bad func(*Image, error)) error {
	items, err := p.Series.Bucket.List(ctx, p.Series.path(dataFolder, ""))
	if err != nil {
		return err
	}
	find, modified, rereads := p.Series.finder(items), dates.compare(items), 0
	check := func(name string) error {
		date, isModified := modified[name]
		if err := find(name); err != nil || !isModified || rereads == mostRereads {
			return err
		}
		_, err := p.Series.Get(ctx, name)
		if rereads++; err == nil {
			dates.byName[name] = date
		}
		return err
	}
	if err := checkEach(p.Log, check); err != nil {
		return err
	}
	for _, image := range p.Images {
		if err := checkEach(image.Parts, check); errors.Is(err, ErrBroken) {
			bad(image, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// compare returns the new dates of the objects that have been modified. It notes those that are new, and forgets those that have gone.
func (d *Dates) compare(items []bucket.Item) (modified map[string]time.Time) {
	known := d.byName
	d.byName, modified = make(map[string]time.Time, len(items)), map[string]time.Time{}
	for _, item := range items {
		date, isKnown := known[item.Name]
		if !isKnown {
			date = item.Modified
		} else if !date.Equal(item.Modified) {
			modified[item.Name] = item.Modified
		}
		d.byName[item.Name] = date
	}
	return modified
}

// lister lists the series' data, and returns a finder.
func (s Series) lister(ctx context.Context) (func(name string) error, error) {
	items, err := s.Bucket.List(ctx, s.path(dataFolder, ""))
	return s.finder(items), err
}

// finder returns what fails for a name that is not among some items, or was cut short.
func (s Series) finder(items []bucket.Item) func(name string) error {
	byName := make(map[string]bucket.Item, len(items))
	for _, item := range items {
		byName[item.Name] = item
	}
	return func(name string) error {
		item, there := byName[name]
		if !there {
			return broken("%s is missing", s.path(dataFolder, name))
		}
		return cmp.Or(item.Fault, checkSize(s.path(dataFolder, name), item.Size))
	}
}

func checkEach(names []string, check func(name string) error) error {
	for _, name := range names {
		if err := check(name); err != nil {
			return err
		}
	}
	return nil
}
