// Package bucket keeps whole objects under names, in a directory or in S3.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"
)

// Bucket is where backups are. Names have slashes, like paths.
type Bucket interface {
	// Put durably stores an object, all or nothing.
	Put(ctx context.Context, name string, data []byte) error
	// Get returns an object, or an error that wraps fs.ErrNotExist.
	Get(ctx context.Context, name string) ([]byte, error)
	// GetRange is Get for size bytes from an offset on. It returns fewer if the object ends sooner.
	GetRange(ctx context.Context, name string, offset, size int64) ([]byte, error)
	// Stat returns an object's size, or an error that wraps fs.ErrNotExist.
	Stat(ctx context.Context, name string) (int64, error)
	// List returns the objects and folders directly in a folder, in any order. The top is "".
	List(ctx context.Context, folder string) ([]Item, error)
	// Delete removes an object, if it is there.
	Delete(ctx context.Context, name string) error
}

// Item is an object or a folder. Its name has no slash.
type Item struct {
	Name   string
	Folder bool
	// Link marks a symbolic link. Folder and Size are of what it leads to, if anything.
	Link bool
	Size int64
	// Modified is by the destination's clock.
	Modified time.Time
	// Fault is why Size is not known, as for a file whose inode is damaged.
	Fault error
	// file is nil but in a directory.
	file fs.FileInfo
}

// Same reports whether two items are known to be one thing under two names.
func (i Item) Same(other Item) bool { return os.SameFile(i.file, other.file) }

// Open returns the bucket at a directory's path, or at s3://BUCKET/PREFIX.
func Open(location string) (Bucket, error) {
	switch scheme, _, isURL := strings.Cut(location, "://"); {
	case location == "":
		return nil, errors.New("give a directory, or s3://BUCKET/PREFIX")
	case !isURL:
		return directory(location), nil
	case scheme == "s3":
		return openS3(location)
	default:
		return nil, fmt.Errorf("%s is neither a directory nor s3://BUCKET/PREFIX", location)
	}
}
