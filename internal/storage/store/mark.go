package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/durable"
)

const (
	formatVersion = 5
	// Package legacy reads the older versions, from this one on.
	oldestVersion = 3

	markPrefix = "waybill-"
	markFormat = markPrefix + "format-%d-epoch-%d"
)

// The mark is an empty file whose name has the disk format's version and an
// epoch that the store has reached. Damage to the manifest looks like a torn
// write, and leaves an older state; the mark shows that it has.
type mark struct {
	fs      vfs.FS
	dir     string
	version int
	epoch   uint64
}

// CheckFormat refuses a store that this program can't read. It changes nothing.
func CheckFormat(fs vfs.FS, dir string) error {
	_, _, err := (&mark{fs: fs, dir: dir}).read()
	return err
}

// read also returns the names in the directory.
func (m *mark) read() (names []string, found bool, err error) {
	if names, err = m.fs.List(m.dir); err != nil {
		return nil, false, err
	}
	for _, name := range names {
		var version int
		var epoch uint64
		if _, err := fmt.Sscanf(name, markFormat, &version, &epoch); err != nil {
			continue
		}
		if version < oldestVersion || version > formatVersion {
			return nil, false, fmt.Errorf("%w: it is %d, and this program reads only %d to %d", ErrFormat, version, oldestVersion, formatVersion)
		}
		if !found || epoch > m.epoch {
			m.version, m.epoch, found = version, epoch, true
		}
	}
	return names, found, nil
}

// ErrFormat means that another program wrote the store.
var ErrFormat = errors.New("the store has another format")

// openMark reads the mark, or makes one in a directory without a database.
func openMark(fs vfs.FS, dir string) (*mark, error) {
	m := &mark{fs: fs, dir: dir, version: formatVersion}
	names, found, err := m.read()
	if err != nil {
		return nil, err
	}
	if found {
		return m, nil
	}
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, manifestName) }) {
		return nil, damaged("there is a database, but no file named %s*", markPrefix)
	}
	file, err := fs.Create(m.path(formatVersion, 0), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return m, errors.Join(file.Sync(), file.Close(), durable.SyncOn(fs, dir))
}

func (m *mark) path(version int, epoch uint64) string {
	return m.fs.PathJoin(m.dir, fmt.Sprintf(markFormat, version, epoch))
}

// advance follows a commit that the store's caller is about to rely on.
func (m *mark) advance(epoch uint64) error {
	if err := m.fs.Rename(m.path(m.version, m.epoch), m.path(formatVersion, epoch)); err != nil {
		return err
	}
	m.version, m.epoch = formatVersion, epoch
	return durable.SyncOn(m.fs, m.dir)
}

func (m *mark) wentBack(to uint64) error {
	return damaged("the store had reached epoch %d, and is back at %d", m.epoch, to)
}
