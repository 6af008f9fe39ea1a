package member

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
)

const markEvery = time.Second

// damage is a fault in the member's files that starting again can't cure.
type damage struct{ error }

// checkFiles runs before etcd opens a socket. A member that has forgotten
// entries or votes must not take part under its old id.
func checkFiles(spec Spec) error {
	var mark uint64
	err := sealed.ReadJSON(spec.MarkFile, &mark)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return damage{err}
	}
	last, voted, err := readLog(datadir.ToWALDir(spec.Dir))
	if err != nil {
		return damage{fmt.Errorf("log: %w", err)}
	}
	if last < mark {
		return damage{fmt.Errorf("the log ends at entry %d, but had reached %d", last, mark)}
	}
	if last == 0 && !voted {
		// A first start, or one that was cut short before it promised anything.
		return os.RemoveAll(datadir.ToMemberDir(spec.Dir))
	}
	if last == 0 && !spec.Founding {
		// It knows of no peers, so none would tell it if it has been removed. It is still a learner, so none needs it.
		return damage{errors.New("it was stopped before it had any entry")}
	}
	database := datadir.ToBackendFileName(spec.Dir)
	used, err := checkDatabase(database)
	if err != nil {
		return damage{fmt.Errorf("database: %w", err)}
	}
	// The rest is a hole, which etcd would read in as it maps the file. On a tmpfs that takes megabytes of the disk.
	return os.Truncate(database, used)
}

// readLog verifies the log's checksums, and says where it ends. A torn last
// record is no damage in itself: any crash may leave one.
func readLog(dir string) (last uint64, voted bool, err error) {
	if !wal.Exist(dir) {
		return 0, false, nil
	}
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return 0, false, err
	}
	from := &walpb.Snapshot{}
	if len(snapshots) > 0 {
		from = snapshots[len(snapshots)-1]
	}
	log, err := wal.OpenForRead(zap.NewNop(), dir, from)
	if err != nil {
		return 0, false, err
	}
	defer log.Close()
	_, state, entries, err := log.ReadAll()
	if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
		return 0, false, err
	}
	last = from.GetIndex()
	if len(entries) > 0 {
		last = entries[len(entries)-1].GetIndex()
	}
	return last, state.GetTerm() > 0, nil
}

// checkDatabase walks bbolt's pages. They have no checksums, so this finds
// broken structure only; the catalog's one value carries its own checksum. It returns the size of the pages in use.
func checkDatabase(path string) (used int64, err error) {
	debug.SetPanicOnFault(true) // the file is mapped, and may have been cut short
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("%v", r)
		}
	}()
	db, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true})
	if err != nil {
		return 0, err
	}
	defer db.Close()
	err = db.View(func(tx *bolt.Tx) error {
		used = tx.Size()
		if info, err := os.Stat(path); err != nil || info.Size() < used {
			return errors.New("the file is cut short")
		}
		return tx.ForEach(func(_ []byte, b *bolt.Bucket) error {
			return b.ForEach(func(_, _ []byte) error { return nil })
		})
	})
	return used, err
}

// keepMark records how far the log has reached, until it fails to.
//
// etcd may apply an entry before its own copy is synced, and a crash just then
// must not make a sound member look rolled back. So the mark is read back from
// the log itself, and the log is synced before the mark is written.
func keepMark(spec Spec, applied func() uint64) error {
	var seen uint64
	for ; ; time.Sleep(markEvery) {
		index := applied()
		if index == seen {
			continue
		}
		dir := datadir.ToWALDir(spec.Dir)
		last, _, err := readLog(dir)
		if err != nil || last < index || syncFiles(dir) != nil {
			continue // etcd is writing to the log, or purging it
		}
		if err := sealed.WriteJSON(spec.MarkFile, index); err != nil {
			return err
		}
		seen = index
	}
}

func syncFiles(dir string) error {
	paths, err := fs.Glob(os.DirFS(dir), "*.wal")
	for _, path := range paths {
		err = errors.Join(err, durable.Sync(filepath.Join(dir, path)))
	}
	return err
}
