package catalog

// A copy of a cluster that has an id of its own is a stranger to the original, which takes no map and no packet from it.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
)

// Detach gives the map in a stopped node's folder another cluster id. It may be called again with the same id.
//
// The charters get new ids too, or this node would take the original's etcd for its own. So its member never starts again,
// and the copy's catalog is down until it is rebuilt. All directories of one copy work out the same ids.
func Detach(dir, clusterID string) error {
	path := filepath.Join(dir, mapName)
	data, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read the map: %w", err)
	}
	old, err := decodeState(data)
	if err != nil {
		return fmt.Errorf("read the map: %w", err)
	}
	if old.ID == clusterID {
		return nil
	}
	// A note of a rival holds a map of the original, which the node could still be told to take.
	if err := os.Remove(filepath.Join(dir, disputeName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s, rename := *old, func(charter string) string { return clusterID + "-" + charter }
	s.ID = clusterID
	// With no first revision, no empty disk takes this map for a founder's: see checkCaller.
	s.Charter = Charter{ID: rename(old.Charter.ID), Earlier: map[string]uint64{}}
	for id, revision := range old.Charter.Earlier {
		s.Charter.Earlier[rename(id)] = revision
	}
	return sealed.Write(path, s.seal().encoded)
}
