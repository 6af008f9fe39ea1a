package archive

import (
	"context"
	"errors"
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
	sizes := make(map[string]int64, len(items))
	for _, item := range items {
		sizes[item.Name] = item.Size
	}
	return func(name string) error {
		size, there := sizes[name]
		if !there {
			return broken("%s is missing", s.path(dataFolder, name))
		}
		return checkSize(s.path(dataFolder, name), size)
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
