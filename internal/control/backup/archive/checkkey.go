package archive

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

// CheckKey keeps a backup from going in the clear among a cluster's encrypted ones, or under a key that reads no others.
// It fails with ErrKey then, and otherwise if it can't find out. It passes over what may not be read from here.
func CheckKey(ctx context.Context, in bucket.Bucket, key *Key, cluster string) error {
	items, err := in.List(ctx, cluster)
	if err != nil && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	for _, item := range items {
		if !item.Folder || !namesASeries(item.Name) {
			continue
		}
		s := Series{Bucket: in, Cluster: cluster, Name: item.Name, Key: key}
		if err := s.checkKey(ctx); err != nil && !errors.Is(err, fs.ErrPermission) && !bucket.IsArchived(err) {
			return err
		}
	}
	return nil
}

// checkKey opens the last manifest that is sound, of whatever version.
func (s Series) checkKey(ctx context.Context) error {
	cuts, err := s.Cuts(ctx)
	for _, c := range slices.Backward(cuts) {
		if _, err := s.get(ctx, cutsFolder, c.Name); !errors.Is(err, ErrBroken) {
			return err
		}
	}
	return err
}
