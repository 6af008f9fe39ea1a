package legacy

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A Store may be read by many goroutines at once.
type Store struct {
	db *pebble.DB
	reader
}

// Owns reports whether a file in the store's folder is the database's.
func Owns(name string) bool {
	has := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
	return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".log") ||
		slices.ContainsFunc([]string{"MANIFEST-", "OPTIONS-", "marker.", "temporary.", "LOCK", "scratch"}, has)
}

// Open reads the filters, and what is known of the segments of heads.
func Open(files vfs.FS, dir string, cacheSize int64, log *slog.Logger) (*Store, error) {
	db, err := pebble.Open(dir, &pebble.Options{
		FS: disk{files}, ReadOnly: true, CacheSize: cacheSize, Logger: logger{log}, DisableTableStats: true,
		// Whoever meets a bad block gets an error too.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	if err != nil {
		return nil, wholly(err)
	}
	s := &Store{db: db}
	s.scan = s.scanPebble
	if s.heads, err = s.segments(kindHeads); err == nil {
		err = s.loadFilters()
	}
	if err != nil {
		return nil, errors.Join(wholly(err), db.Close())
	}
	return s, nil
}

// Close must follow all reads but MayHave.
func (s *Store) Close() error { return s.db.Close() }

func (s *Store) scanPebble(start, end []byte, visit func(key, value []byte) bool) error {
	iter, err := s.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for iter.First(); iter.Valid() && visit(iter.Key(), iter.Value()); {
		iter.Next()
	}
	return iter.Close()
}

// EachRecordsPack visits a slot's packs of completion records in one segment, from that which would have an encoded client and seq.
func (s *Store) EachRecordsPack(epoch uint64, slot uint32, from []byte, visit func(pack []byte) error) (err error) {
	start, end := append(packPrefix(kindRecords, epoch, slot), from...), packPrefix(kindRecords, epoch, slot+1)
	return s.each(slot, start, end, func(_, pack []byte) error { return visit(pack) })
}

var errMalformed = errors.New("it can't be decoded")

func isDamage(err error) bool {
	return pebble.IsCorruptionError(err) || durable.BadSector(err) || errors.Is(err, errMalformed) || errors.Is(err, fs.ErrNotExist)
}

// wholly is for errors that cost the whole store, if they are damage. Pebble does not call all of it so.
func wholly(err error) error {
	if err != nil && (isDamage(err) || errors.Is(err, pebble.ErrDBDoesNotExist) || errors.Is(err, pebble.ErrDBNotPristine) ||
		strings.Contains(err.Error(), "size mismatch")) {
		return fmt.Errorf("%w: %v", state.ErrDamaged, err)
	}
	return err
}

// disk hides Pebble's note of its last options, which has no checksum.
type disk struct{ vfs.FS }

func (d disk) List(dir string) ([]string, error) {
	names, err := d.FS.List(dir)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, "OPTIONS-") }), err
}

type logger struct{ log *slog.Logger }

func (l logger) Infof(format string, args ...any) {
	l.log.Debug("pebble: " + fmt.Sprintf(format, args...))
}

func (l logger) Errorf(format string, args ...any) {
	l.log.Error("pebble: " + fmt.Sprintf(format, args...))
}

func (l logger) Fatalf(format string, args ...any) { panic("pebble: " + fmt.Sprintf(format, args...)) }
