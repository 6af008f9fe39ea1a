package node

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/storage/directory"
)

// mendCatalog moves the catalog's folder out of the way if that is on a bad sector, and another node has the map.
func mendCatalog(config Config, files vfs.FS, dir *directory.Directory) error {
	_, err := files.List(dir.Catalog())
	if !durable.BadSector(err) {
		return nil // Any other error is left for the catalog to meet.
	}
	config.Catalog.Cluster, config.Catalog.Credentials = dir.Cluster, config.Credentials
	if !catalog.MapIsElsewhere(config.Catalog) {
		return fmt.Errorf("%w, and waits for its disk, or for a node of --founders or --join that has the cluster's map: %w", errUnusable, err)
	}
	return failureIfDisk(dir.DiscardCatalog())
}
