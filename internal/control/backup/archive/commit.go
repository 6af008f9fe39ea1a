package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"path"
)

// Commit completes a cut, whose oldest image has the stamp needs. It fails with ErrBroken if
// the destination no longer has the manifest's parent, or an object that the manifest adds.
func (s Series) Commit(ctx context.Context, m Manifest, needs uint64) (Cut, error) {
	m.Version, m.Suffix = version, m.Format.Suffix()
	data, err := json.Marshal(m)
	if err != nil {
		return Cut{}, err
	}
	name, err := s.put(ctx, cutsFolder, Timestamp(m.Cut)+"-"+Timestamp(needs), data)
	if err != nil {
		return Cut{}, err
	}
	m.name = name
	// A volume may be swapped at any moment, so only a look after the write shows that all are in one place.
	if err := s.Confirm(ctx, &m); errors.Is(err, ErrBroken) {
		_ = s.Bucket.Delete(ctx, path.Join(s.String(), cutsFolder, name)) // If it stays, Verify tells of it.
		return Cut{}, err
	} else if err != nil {
		return Cut{}, err
	}
	if err := s.Bucket.Put(ctx, path.Join(s.String(), savedFolder, name), nil); err != nil {
		return Cut{}, err
	}
	if m.Parent != "" {
		_ = s.Bucket.Delete(ctx, path.Join(s.String(), savedFolder, m.Parent)) // If it stays, it is dropped with its cut.
	}
	return Cut{Name: name, Time: m.Cut, Needs: needs}, nil
}

// Confirm fails with ErrBroken unless a stored manifest, its parent and all that it adds are there, at their full sizes.
func (s Series) Confirm(ctx context.Context, m *Manifest) error {
	names := []string{path.Join(cutsFolder, m.name)}
	if m.Parent != "" {
		names = append(names, path.Join(cutsFolder, m.Parent))
	}
	// A list has a thousand names for each request.
	const worthAList = 50_000
	objects := append((&Plan{Images: m.Images}).Parts(), m.Log...)
	if len(objects) > worthAList {
		find, err := s.lister(ctx)
		if err := cmp.Or(err, checkEach(objects, find)); err != nil {
			return err
		}
		objects = nil
	}
	for _, object := range objects {
		names = append(names, path.Join(dataFolder, object))
	}
	return each(ctx, len(names), func(ctx context.Context, i int) error {
		full := path.Join(s.String(), names[i])
		size, err := s.Bucket.Stat(ctx, full)
		return cmp.Or(brokenIfMissing(full, err), checkSize(full, size))
	})
}
