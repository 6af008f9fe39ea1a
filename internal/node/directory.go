package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/storage/identity"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/wal"
)

// directory is a node's place on disk:
//
//	lock
//	revocations        the list of revoked tokens, of which an old copy does no harm
//	data/identity, data/log, data/store, data/catalog
//	set-aside-TIME/    an earlier data, kept until the node has caught up without it, or needs the room
//
// Everything in data belongs to its identity, and is set aside if that is missing or bad.
type directory struct {
	root     string
	lock     io.Closer
	identity *identity.Identity
	logger   *slog.Logger
}

const (
	setAsidePrefix = "set-aside-"
	maxSetAside    = 3
)

// Failure is an error that starting the process afresh may mend.
type Failure struct{ error }

func (f Failure) Unwrap() error { return f.error }

func openDirectory(root string, logger *slog.Logger) (*directory, error) {
	d := &directory{root: root, logger: logger}
	if err := d.open(); err != nil {
		return nil, failureIfDisk(err)
	}
	return d, nil
}

func (d *directory) path(name string) string { return filepath.Join(d.root, "data", name) }

func (d *directory) open() (err error) {
	if err := os.MkdirAll(d.root, 0o755); err != nil {
		return err
	}
	if d.lock, err = vfs.Default.Lock(filepath.Join(d.root, "lock")); err != nil {
		return fmt.Errorf("lock %s (is another node using it?): %w", d.root, err)
	}
	d.identity, err = identity.Load(d.path("identity"))
	if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, identity.ErrStale) {
		return err
	}
	if err := d.setAside(); err != nil {
		return err
	}
	if err := os.MkdirAll(d.path(""), 0o755); err != nil {
		return err
	}
	d.identity = identity.New()
	return errors.Join(d.saveIdentity(*d.identity), durable.Sync(d.root), durable.Sync(filepath.Dir(d.root)))
}

func (d *directory) saveIdentity(id identity.Identity) error {
	return identity.Save(d.path("identity"), id)
}

// setAside moves data that cannot be trusted out of the way. It is not deleted,
// because it may be the best copy left if other disks have failed too.
func (d *directory) setAside() error {
	if _, err := os.Stat(d.path("")); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// The oldest is kept, as those after it never caught up.
	if earlier := d.listSetAside(); len(earlier) >= maxSetAside {
		if err := os.RemoveAll(earlier[len(earlier)-1]); err != nil {
			return err
		}
	}
	to := filepath.Join(d.root, setAsidePrefix+time.Now().UTC().Format("20060102T150405.000"))
	d.logger.Warn("setting the data aside, to rejoin as an empty node and catch up from the others", "kept_in", to)
	return os.Rename(d.path(""), to)
}

func (d *directory) listSetAside() []string {
	entries, _ := fs.Glob(os.DirFS(d.root), setAsidePrefix+"*") // The pattern is valid.
	for i, name := range entries {
		entries[i] = filepath.Join(d.root, name)
	}
	return entries
}

// dropSetAside is for when every shard is known to be whole without it.
func (d *directory) dropSetAside() {
	for _, path := range d.listSetAside() {
		if err := os.RemoveAll(path); err != nil {
			d.logger.Warn("could not delete data that was set aside", "error", err)
		}
	}
}

// judge turns an error of the store, the log or the core into a Failure. If the
// disk can no longer be trusted, it disowns the data, so that the restart sets it aside.
func (d *directory) judge(err error) Failure {
	if isAny(err, identity.ErrStale, wal.ErrDamaged, state.ErrDamaged) {
		disowned := os.Rename(d.path("identity"), d.path("identity.stale"))
		err = errors.Join(err, disowned, durable.Sync(d.path("")))
	}
	return Failure{err}
}

// failureIfDisk tells a disk's troubles, which may pass, from mistakes that an operator must mend.
func failureIfDisk(err error) error {
	if isAny(err, syscall.ENOSPC, syscall.EDQUOT, syscall.EIO, syscall.EROFS) {
		return Failure{err}
	}
	return err
}

func isAny(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}
