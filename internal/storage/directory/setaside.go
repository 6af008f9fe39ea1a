package directory

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/storage/identity"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/wal"
)

// maxSetAside stops a node whose disk keeps spoiling its data. Any of the
// earlier ones may hold the last copy of some write, so none can make way.
const maxSetAside = 16

// Distrusts reports whether an error means that the data has lost or changed what it once held.
func Distrusts(err error) bool {
	return errors.Is(err, identity.ErrStale) || errors.Is(err, wal.ErrDamaged) || errors.Is(err, state.ErrDamaged) || durable.BadSector(err)
}

// Disown has the next Open set the data aside. It can't be moved now, as the failed run may still be writing to it.
func (d *Directory) Disown() error {
	path := d.path(dataName, identityName)
	return errors.Join(d.fs.Rename(path, path+disowned), d.sync(dataName))
}

// givenUpName is an empty file in data whose history an operator has given up.
const givenUpName = "given-up"

// GiveUp sets the data aside now, before anything uses it. It may have writes that no other disk ever had, so only an operator deletes it.
func (d *Directory) GiveUp() error {
	if err := d.markGivenUp(); err != nil {
		return err
	}
	return d.startAnew()
}

func (d *Directory) markGivenUp() error {
	return errors.Join(d.write(d.path(dataName, givenUpName), nil), d.sync(dataName))
}

func (d *Directory) startAnew() error {
	if err := d.Disown(); err != nil {
		return err
	}
	d.Cluster, d.node, d.Reopened, d.NotMissed = "", "", false, false
	return d.openData()
}

// shortName is an empty file in disowned data.
const shortName = "short"

// NoteShort records that disowned data was proven to lack what it once held, which its bytes don't show.
func (d *Directory) NoteShort() error {
	file, err := d.fs.Create(d.path(dataName, shortName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), d.sync(dataName))
}

// setAside moves the data out of the way, under a name that says which cluster it was of.
func (d *Directory) setAside(clusterID string) error {
	earlier, err := d.SetAside()
	if err != nil {
		return err
	}
	if len(earlier) >= maxSetAside {
		return fmt.Errorf("the data in %s can't be trusted, for the %dth time: replace the disk, or move the folders %s* elsewhere",
			d.config.Root, len(earlier)+1, setAsidePrefix)
	}
	number := 1
	for _, name := range earlier {
		var taken int
		_, _ = fmt.Sscanf(name, setAsidePrefix+"%d", &taken) // One that was renamed by hand has no number.
		number = max(number, taken+1)
	}
	to := d.path(setAsideName(number, clusterID))
	d.config.Logger.Warn("setting the data aside, to rejoin as an empty node and catch up from the others", "kept_in", to)
	return d.fs.Rename(d.path(dataName), to)
}

func setAsideName(number int, clusterID string) string {
	if clusterID == "" {
		return fmt.Sprint(setAsidePrefix, number)
	}
	return fmt.Sprint(setAsidePrefix, number, "-of-", clusterID)
}

// SetAside returns the names of all data that was set aside.
func (d *Directory) SetAside() ([]string, error) {
	names, err := d.list()
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, setAsidePrefix) }), err
}

// Droppable returns the paths of the data set aside that is of the present cluster, and was not given up.
// Of any other data, this cluster's health says nothing, so only an operator deletes it.
func (d *Directory) Droppable() ([]string, error) {
	names, err := d.SetAside()
	var paths []string
	for _, name := range names {
		_, unmarked := d.fs.Stat(d.path(name, givenUpName))
		if d.Cluster != "" && strings.HasSuffix(name, "-of-"+d.Cluster) && errors.Is(unmarked, fs.ErrNotExist) {
			paths = append(paths, d.path(name))
		}
	}
	return paths, err
}

// DropSetAside deletes what is Droppable. The caller has seen that other disks hold every shard.
func (d *Directory) DropSetAside() error {
	paths, err := d.Droppable()
	for _, path := range paths {
		d.config.Logger.Info("deleting data that was set aside, as other disks hold every shard", "path", path)
		err = errors.Join(err, d.fs.RemoveAll(path))
	}
	return errors.Join(err, d.sync())
}
