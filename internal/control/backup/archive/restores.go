package archive

import (
	"context"
	"errors"
	"io/fs"
	"path"

	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

// A restore leaves word of itself in the bucket, as that is all that the old and the new cluster share.
const rehearsalName, replacedFolder = "rehearsal", "replaced-by"

// NoteRehearsal records that a cluster was restored only to try that out.
func NoteRehearsal(ctx context.Context, b bucket.Bucket, cluster string) error {
	return b.Put(ctx, path.Join(cluster, rehearsalName), nil)
}

// IsRehearsal reports whether NoteRehearsal has.
func IsRehearsal(ctx context.Context, b bucket.Bucket, cluster string) (bool, error) {
	_, err := b.Stat(ctx, path.Join(cluster, rehearsalName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// NoteReplaced records that a restored cluster has taken the place of the series' own.
func (s Series) NoteReplaced(ctx context.Context, by string) error {
	return s.Bucket.Put(ctx, s.path(replacedFolder, by), nil)
}

// ReplacedBy returns a cluster that NoteReplaced has recorded, or "".
func (s Series) ReplacedBy(ctx context.Context) (string, error) {
	items, err := s.Bucket.List(ctx, s.path(replacedFolder, ""))
	for _, item := range items {
		if clusterID.MatchString(item.Name) {
			return item.Name, nil
		}
	}
	return "", err
}

// ForgetReplaced undoes NoteReplaced.
func (s Series) ForgetReplaced(ctx context.Context, by string) error {
	return s.Bucket.Delete(ctx, s.path(replacedFolder, by))
}
