package archive

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

// CheckKey keeps a backup from going in the clear among a cluster's encrypted ones, or under a key that reads no others.
// It fails with ErrKey then, and otherwise if it can't find out. It passes over what may not be read from here.
func CheckKey(ctx context.Context, in bucket.Bucket, key *Key, cluster string) error {
	items, err := in.List(ctx, cluster)
	if err != nil && !bucket.IsWithheld(err) {
		return err
	}
	var away error
	anyFits := false
	for _, item := range items {
		switch {
		case !namesASeries(item.Name):
		case item.Folder:
			fits, err := Series{Bucket: in, Cluster: cluster, Name: item.Name, Key: key}.checkKey(ctx)
			if err != nil && !bucket.IsWithheld(err) {
				return err
			}
			anyFits = anyFits || fits
		case item.Link:
			away = deadLink(path.Join(cluster, item.Name))
		}
	}
	if key == nil && !anyFits {
		return away // Nothing else tells whether they are encrypted.
	}
	return nil
}

// checkKey opens the last manifest that is sound, of whatever version. It returns false if there is none.
func (s Series) checkKey(ctx context.Context) (fits bool, _ error) {
	cuts, err := s.Cuts(ctx)
	for _, c := range slices.Backward(cuts) {
		if _, err := s.get(ctx, cutsFolder, c.Name); !errors.Is(err, ErrBroken) {
			return err == nil, err
		}
	}
	if err != nil || s.Key != nil {
		return false, err
	}
	return false, s.checkPlain(ctx)
}

// checkPlain goes by the first bytes of a few parts of images.
func (s Series) checkPlain(ctx context.Context) error {
	const few = 16
	items, err := s.Bucket.List(ctx, s.path(dataFolder, ""))
	items = slices.DeleteFunc(items, func(item bucket.Item) bool { return item.Folder || strings.Contains(item.Name, sectionsMark) })
	for _, item := range items[:min(len(items), few)] {
		start, err := s.readRange(ctx, s.path(dataFolder, item.Name), 0, int64(len(sealedMark)))
		if err != nil && !errors.Is(err, ErrBroken) {
			return err
		}
		if _, err := s.Key.open(s.String(), start); err != nil {
			return err
		}
	}
	return err
}
