package directory

import (
	"errors"
	"syscall"

	"github.com/parcelwise/waybill/internal/base/durable"
)

// A folder whose listing is on a bad sector is moved out of the way, and costs only what was in it.
// If it can't even be moved, as when that sector has its inode, all the data is set aside.

// discardUnreadable is for the folders that a node can lose, and still keep its replicas. It reports whether one is left in the way.
func (d *Directory) discardUnreadable(folders ...string) (stuck bool, err error) {
	for _, folder := range folders {
		// Any other error is left for the folder's user to meet.
		if _, err := d.fs.List(folder); !durable.BadSector(err) {
			continue
		}
		d.config.Logger.Warn("a folder is on a bad sector, so a new one takes its place", "folder", folder)
		if err := durable.Discard(d.fs, folder); errors.Is(err, syscall.EIO) {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return false, nil
}

// DiscardCatalog is for a caller who knows that the map is elsewhere too, as Open does not. It comes before anything uses the data.
func (d *Directory) DiscardCatalog() error {
	if stuck, err := d.discardUnreadable(d.Catalog()); !stuck {
		return err
	}
	return d.startAnew()
}
