package archive

import (
	"cmp"
	"context"
	"errors"

	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

// Audit looks for all that the plan needs, at its full size. It tells bad of each
// image that is broken, as a new one of that shard would mend it, and returns any other fault.
func (p *Plan) Audit(ctx context.Context, bad func(*Image, error)) error {
	check, err := p.Series.lister(ctx)
	if err == nil {
		err = checkEach(p.Log, check)
	}
	if err != nil {
		return err
	}
	return each(ctx, len(p.Images), func(_ context.Context, i int) error {
		err := checkEach(p.Images[i].Parts, check)
		if errors.Is(err, ErrBroken) {
			bad(p.Images[i], err)
			return nil
		}
		return err
	})
}

// lister lists the series' data, and returns what fails for a name that was not there, or was cut short.
func (s Series) lister(ctx context.Context) (func(name string) error, error) {
	items, err := s.Bucket.List(ctx, s.path(dataFolder, ""))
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
	}, err
}

func checkEach(names []string, check func(name string) error) error {
	for _, name := range names {
		if err := check(name); err != nil {
			return err
		}
	}
	return nil
}
