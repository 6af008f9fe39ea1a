package node

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/directory"
	"github.com/parcelwise/waybill/internal/storage/identity"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/store"
	"github.com/parcelwise/waybill/internal/storage/wal"
)

// ErrLogCut is Salvage's answer for a log that has lost its end, unless the caller accepts that.
var ErrLogCut = errors.New("its log is damaged or has lost its end, and what was logged after that can't be brought back")

// Salvaged says what Salvage has brought back.
type Salvaged struct {
	// Damaged counts those of the Replicas that the store has lost a part of.
	Replicas, Damaged int
	LogCut            bool
	// Displaced means that the node's present data may have had replicas, and is kept until an operator deletes it.
	Displaced bool
}

// Salvage has a stopped node go on from a folder that it has set aside, which stays as it is.
//
// The node comes back as a suspect disk, whose replicas wait for the word of all their peers. That covers
// whatever it has lost, so its history starts anew: the peers' marks would only condemn it again. But then nothing
// can show that it is an old copy, so it counts as cut unless the caller accepts a loss.
func Salvage(folder string, acceptLoss, replace bool, logger *slog.Logger) (got Salvaged, err error) {
	if folder, err = filepath.Abs(folder); err == nil {
		_, err = os.Stat(filepath.Join(folder, "store"))
	}
	if err != nil {
		return got, err
	}
	files := newDisk(vfs.Default, filepath.Dir(folder))
	dir, err := directory.Open(directory.Config{FS: files, Root: filepath.Dir(folder), Logger: logger})
	if err != nil {
		return got, err
	}
	defer func() { err = errors.Join(err, dir.Close()) }()
	if got.Displaced, err = checkDisplaced(files, dir, replace, logger); err != nil {
		return got, err
	}
	err = dir.BringBack(filepath.Base(folder), got.Displaced, func(paths directory.Salvage) (id identity.Identity, err error) {
		data, checkpoint, err := openSearched(files, paths.Store, logger)
		if err != nil {
			return id, err
		}
		defer func() { err = errors.Join(err, data.Close()) }()
		if id.Disk, err = got.count(checkpoint.Summaries); err != nil {
			return id, err
		}
		whole, err := copyLog(files, paths, checkpoint.ReplayFrom)
		if got.LogCut = !whole || paths.WasCut; err != nil {
			return id, err
		} else if got.LogCut && !acceptLoss {
			return id, ErrLogCut
		}
		checkpoint.ReplayFrom = 0
		if err := data.BeginCheckpoint(checkpoint)(); err != nil {
			return id, err
		}
		// No peer has a mark of so late a boot, and none of an earlier one is held against the disk.
		id.Runs = []identity.Run{{Boot: identity.Boot{Count: uint64(time.Now().UnixMilli()), Nonce: identity.Random()}}}
		id.InDoubt, id.Cut = true, !acceptLoss
		return id, catalog.Salvage(paths.Catalog, dir.Catalog(), paths.OldCatalog)
	})
	return got, err
}

// openStopped opens the store of a node that does not run.
func openStopped(files vfs.FS, dir string, logger *slog.Logger) (*store.Store, state.Checkpoint, error) {
	budget := splitMemory(MinMemory)
	return store.Open(store.Config{
		FS: files, Dir: dir, CacheSize: budget.blocks, FilterMemory: budget.filters, StageMemory: budget.staging,
		Logger: logger, OnFailure: func(error) {}, // Its methods then return the error.
	})
}

// openSearched returns a store that has been searched for damage, and so knows all the shards that it has lost.
func openSearched(files vfs.FS, dir string, logger *slog.Logger) (*store.Store, state.Checkpoint, error) {
	for damaged := -1; ; {
		data, checkpoint, err := openStopped(files, dir, logger)
		if err != nil {
			return nil, checkpoint, err
		}
		if err = data.AwaitScrub(); err == nil {
			return data, checkpoint, nil
		}
		before := damaged
		damaged = len(data.Damaged())
		if closing := data.Close(); closing != nil || !errors.Is(err, state.ErrBadBlock) || damaged == before {
			return nil, checkpoint, errors.Join(err, closing)
		}
	}
}

// count returns the disk that the replicas are bound to, as the identity may be what was damaged.
func (s *Salvaged) count(summaries []state.Summary) (disk cluster.DiskID, err error) {
	for _, stored := range summaries {
		summary, err := shard.DecodeSummary(stored.Data)
		if err != nil {
			return 0, err
		}
		if self, member := summary.Group.Member(summary.Replica); member && !summary.IsTombstone() {
			disk = self.Disk
			if s.Replicas++; stored.Lost {
				s.Damaged++
			}
		}
	}
	if s.Replicas == 0 {
		return 0, errors.New("it holds no replica")
	}
	return disk, nil
}

// copyLog starts a new log with what can be read of the old one.
func copyLog(files vfs.FS, paths directory.Salvage, from uint64) (whole bool, err error) {
	_, err = writeLog(files, paths.Log, 0, func(add func([]byte) error) (err error) {
		whole, err = wal.Salvage(wal.Config{FS: files, Dir: paths.OldLog}, from, func(_ uint64, record []byte) error { return add(record) })
		return err
	})
	return whole, err
}

// writeLog makes a log of the records that copy adds.
func writeLog(files vfs.FS, dir string, start uint64, copy func(add func(record []byte) error) error) (end uint64, err error) {
	const batchSize = 4 << 20
	log, err := wal.Open(wal.Config{FS: files, Dir: dir}, 0, nil)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	if err := log.StartAt(start); err != nil {
		return 0, err
	}
	synced := start
	err = copy(func(record []byte) (err error) {
		if log.Append(record)-synced >= batchSize {
			synced, err = log.Sync()
		}
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("copying the log: %w", err)
	}
	return log.Sync()
}
