package directory

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/storage/identity"
)

// workName is where a copy of set-aside data is mended. It is never the only one of anything.
const workName = setAsidePrefix + "copy"

// Salvage names the folders for bringing back data that was set aside.
type Salvage struct {
	// OldLog and OldCatalog were set aside, and must stay as they are.
	OldLog, OldCatalog string
	// Store is a copy. Log and Catalog don't exist yet.
	Store, Log, Catalog string
	// WasCut means that the node knew the old log to have lost its end, whose bytes no longer show that.
	WasCut bool
}

// wasCut goes by the identity that was set aside. If that can't be read, nothing is known.
func (d *Directory) wasCut(folder string) bool {
	return slices.ContainsFunc([]string{identityName, identityName + disowned}, func(name string) bool {
		id, err := d.loadIdentityFrom(d.path(folder, name))
		return err == nil && id.Cut
	})
}

// BringBack makes a copy of set-aside data the node's own, once mend has made it fit to open, and
// sets the present data aside in turn. With keep, only an operator deletes that. The directory is then good only for Close.
func (d *Directory) BringBack(name string, keep bool, mend func(Salvage) (identity.Identity, error)) (err error) {
	names, err := d.list(name)
	switch of := after(clusterPrefix, names); {
	case err != nil:
		return err
	case !strings.HasPrefix(name, setAsidePrefix) || name == workName || of == "" || !slices.Contains(names, storeName):
		return fmt.Errorf("%s is not a folder of data that was set aside, or has no store", d.path(name))
	case d.Cluster != "" && of != d.Cluster:
		return fmt.Errorf("%s is of cluster %s, and this node is now of %s", name, of, d.Cluster)
	}
	if was := after(nodePrefix, names); was != "" {
		if err := d.CheckName(was); err != nil {
			return err
		}
	}

	if err := errors.Join(d.fs.RemoveAll(d.path(workName)), d.fs.MkdirAll(d.path(workName), 0o755)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.fs.RemoveAll(d.path(workName))) }()
	for _, part := range names {
		if part == storeName || strings.HasPrefix(part, clusterPrefix) || strings.HasPrefix(part, nodePrefix) {
			if _, err := vfs.Clone(d.fs, d.fs, d.path(name, part), d.path(workName, part), vfs.CloneSync); err != nil {
				return err
			}
		}
	}
	id, err := mend(Salvage{
		OldLog: d.path(name, logName), OldCatalog: d.path(name, catalogName),
		Store: d.path(workName, storeName), Log: d.path(workName, logName), Catalog: d.path(workName, catalogName),
		WasCut: d.wasCut(name) || slices.Contains(names, shortName),
	})
	if err != nil {
		return err
	}
	if err := d.saveIdentityIn(workName, id); err != nil {
		return err
	}
	if keep {
		if err := d.markGivenUp(); err != nil {
			return err
		}
	}
	if err := d.setAside(d.Cluster); err != nil {
		return err
	}
	return errors.Join(d.fs.Rename(d.path(workName), d.path(dataName)), d.sync())
}
