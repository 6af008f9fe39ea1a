package node

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/storage/directory"
)

// ErrMayBeOriginal is Detach's answer for a directory whose files do not show that they were copied.
var ErrMayBeOriginal = errors.New("nothing shows that this directory is a copy")

var clusterID = regexp.MustCompile(`^[A-Z2-7]{26}$`)

// Detach gives copies of stopped nodes' directories a new cluster id. It checks them all before it changes any.
// If it is cut short, a node may refuse to start until Detach has run again.
func Detach(roots []string, id string, anyway bool, logger *slog.Logger) (err error) {
	if !clusterID.MatchString(id) {
		return fmt.Errorf("%.40q is not a cluster id, which has 26 capital letters and digits from 2 to 7", id)
	}
	var dirs []*directory.Directory
	defer func() {
		for _, dir := range dirs {
			err = errors.Join(err, dir.Close())
		}
	}()
	for _, root := range roots {
		// Open would make a directory that is missing.
		if _, err := os.Stat(filepath.Join(root, "data", "catalog")); err != nil {
			return fmt.Errorf("%s is not a node's directory: %w", root, err)
		}
		dir, err := directory.Open(directory.Config{FS: vfs.Default, Root: root, Logger: logger})
		if err != nil {
			return err
		}
		switch dirs = append(dirs, dir); {
		case dir.Cluster == "":
			return fmt.Errorf("%s holds no data of a cluster", root)
		case dir.Cluster != id && !dir.Copied && !anyway:
			return fmt.Errorf("%s: %w", root, ErrMayBeOriginal)
		}
	}
	for i, dir := range dirs {
		if err := catalog.Detach(dir.Catalog(), id); err != nil {
			return fmt.Errorf("%s: %w", roots[i], err)
		}
		if err := dir.Rebind(id); err != nil {
			return fmt.Errorf("%s: %w", roots[i], err)
		}
	}
	return nil
}
