package node

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/storage/legacy"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// convertFirstLog rewrites a shared log from the first hour of format 2, if that is what a folder has. The new one
// starts where recovery must, so the checkpoint changes too. Once the copy is whole, a start after a crash repeats the rest.
func convertFirstLog(files vfs.FS, dir string, data state.Store, checkpoint *state.Checkpoint) error {
	partial, whole := dir+".partial", dir+".converted"
	rename := func(from, to string) error {
		if err := files.Rename(from, to); err != nil {
			return err
		}
		return durable.SyncOn(files, files.PathDir(dir))
	}
	if err := files.RemoveAll(partial); err != nil {
		return err
	}
	_, err := files.Stat(whole)
	if errors.Is(err, fs.ErrNotExist) {
		if !legacy.HasFirstLog(files, dir) {
			return nil
		}
		if err = rewriteFirstLog(files, dir, partial, checkpoint.ReplayFrom); err == nil {
			err = rename(partial, whole)
		}
	}
	if err != nil {
		return err
	}
	checkpoint.ReplayFrom = 0
	if err := data.BeginCheckpoint(state.Checkpoint{})(); err != nil {
		return err
	}
	if err := files.RemoveAll(dir); err != nil {
		return err
	}
	return rename(whole, dir)
}

// rewriteFirstLog makes the copy end where the original does, as peers' marks have its positions. The first try shows how long it is.
func rewriteFirstLog(files vfs.FS, original, dir string, from uint64) error {
	var end uint64
	replay := func(add func([]byte) error) (err error) {
		end, err = legacy.ReplayFirstLog(files, original, from, add)
		return err
	}
	length, err := writeLog(files, dir, 0, replay)
	if err := errors.Join(err, files.RemoveAll(dir)); err != nil {
		return err
	}
	_, err = writeLog(files, dir, end-min(length, end), replay)
	return err
}
