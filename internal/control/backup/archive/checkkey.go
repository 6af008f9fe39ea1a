package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

// ErrWithheld means that a cluster's backups may be encrypted, as those that could tell are archived or may not be read.
var ErrWithheld = errors.New("no earlier backup there can be read, so they may be encrypted. Give their --key-file, or --unencrypted if they have none")

// CheckKey keeps a backup from going in the clear among a cluster's encrypted ones, or under a key that reads no others.
// It fails with ErrKey then, and otherwise if it can't find out. With a key, it passes over what is away or may not be read from here.
func CheckKey(ctx context.Context, in bucket.Bucket, key *Key, cluster string) error {
	var away, withheld error
	items, err := in.List(ctx, cluster)
	if bucket.IsWithheld(err) {
		withheld = err
	} else if err != nil {
		return err
	}
	anyFits := false
	for _, item := range items {
		switch {
		case !namesASeries(item.Name):
		case item.Folder:
			fits, err := Series{Bucket: in, Cluster: cluster, Name: item.Name, Key: key}.checkKey(ctx)
			if bucket.IsWithheld(err) {
				withheld = err
			} else if err != nil {
				return err
			}
			anyFits = anyFits || fits
		case item.Link:
			away = deadLink(path.Join(cluster, item.Name))
		}
	}
	switch {
	case key != nil || anyFits:
		return nil
	case away == nil && withheld != nil:
		return fmt.Errorf("%w (%w)", ErrWithheld, withheld)
	}
	return away
}

// checkKey opens the last manifest that is sound, of whatever version. It returns false if there is none.
func (s Series) checkKey(ctx context.Context) (fits bool, _ error) {
	cuts, err := s.Cuts(ctx)
	for _, c := range slices.Backward(cuts) {
		if _, err := s.get(ctx, cutsFolder, c.Name); !isDamaged(err) {
			return err == nil, err
		}
	}
	if err != nil || s.Key != nil {
		return false, err
	}
	return false, s.checkPlain(ctx)
}

// isDamaged is false for an archived object, which can't be read either but is whole.
func isDamaged(err error) bool { return errors.Is(err, ErrBroken) && !bucket.IsWithheld(err) }

// checkPlain goes by the first bytes of a few parts of images.
func (s Series) checkPlain(ctx context.Context) error {
	const few = 16
	items, err := s.Bucket.List(ctx, s.path(dataFolder, ""))
	items = slices.DeleteFunc(items, func(item bucket.Item) bool { return item.Folder || strings.Contains(item.Name, sectionsMark) })
	for _, item := range items[:min(len(items), few)] {
		start, err := s.readRange(ctx, s.path(dataFolder, item.Name), 0, int64(len(sealedMark)))
		if err != nil && !isDamaged(err) {
			return err
		}
		if _, err := s.Key.open(s.String(), start); err != nil {
			return err
		}
	}
	return err
}
