package rundir

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// A mark shows that a disk has lost nothing, but not that the cluster still counts on it. If another disk has
// run as the same node since, a forced recovery may have given this one up. If a copy at another path has, this one is old.
// So a link names each node's latest mark.

const placePrefix = "node-"

func (m *Mark) place(clusterID, node string) string {
	sum := sha256.Sum256([]byte(clusterID + "/" + node))
	return filepath.Join(filepath.Dir(m.path), fmt.Sprintf("%s%x", placePrefix, sum[:16]))
}

// RanLast reports whether this directory is known to be the last that ran as a node on this machine.
func (m *Mark) RanLast(clusterID, node string) bool {
	if m.path == "" {
		return false
	}
	latest, err := os.Readlink(m.place(clusterID, node))
	return err == nil && latest == filepath.Base(m.path)
}

// RunAs makes it so. The answer of RanLast must be on the disk by then.
func (m *Mark) RunAs(clusterID, node string) error {
	if m.path == "" {
		return nil
	}
	place := m.place(clusterID, node)
	if err := os.Remove(place); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.Symlink(filepath.Base(m.path), place)
}
