package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/state"
)

// snapshot pins a shard with an iterator. It sends keys without their shard.
type snapshot struct {
	shard uint32
	iter  *pebble.Iterator
	err   error
}

// Export implements state.Store.
func (s *Store) Export(shard uint32) state.Snapshot {
	iter, err := s.iterate(nil, nil)
	return &snapshot{shard: shard, iter: iter, err: err}
}

func (s *snapshot) WriteTo(w io.Writer) (int64, error) {
	if s.err != nil {
		return 0, s.err
	}
	frames, err := newFrameWriter(w)
	if err != nil {
		return frames.written, err
	}
	var name []byte
	for _, kind := range dataKinds {
		s.iter.SetBounds(span(kind, s.shard))
		for s.iter.First(); s.iter.Valid(); s.iter.Next() {
			name = append(append(name[:0], kind), s.iter.Key()[prefixSize:]...)
			if err := frames.add(name, s.iter.Value()); err != nil {
				return frames.written, err
			}
		}
		if err := s.iter.Error(); err != nil {
			return frames.written, classify(err)
		}
	}
	err = frames.end()
	return frames.written, err
}

func (s *snapshot) Close() error {
	iter := s.iter
	if iter == nil {
		return nil
	}
	s.iter, s.err = nil, errors.New("the snapshot is closed")
	return classify(iter.Close())
}

// staged has a table for each kind of data, which also deletes what it replaces.
type staged struct {
	fs    vfs.FS
	paths []string
}

func (s *staged) Discard() {
	for _, path := range s.paths {
		_ = s.fs.Remove(path) // The next Open removes what is left.
	}
	s.paths = nil
}

func (s *Store) newTable(into *staged) (*sstable.Writer, error) {
	path := s.fs.PathJoin(s.staging, fmt.Sprintf("%d.sst", s.tables.Add(1)))
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	into.paths = append(into.paths, path)
	options := s.options.MakeWriterOptions(0, s.db.TableFormat())
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), nil
}

// Stage implements state.Store.
func (s *Store) Stage(shard uint32, r io.Reader) (state.Staged, error) {
	result := &staged{fs: s.fs}
	var tables []*sstable.Writer
	err := func() error {
		for _, kind := range dataKinds {
			table, err := s.newTable(result)
			if err != nil {
				return err
			}
			tables = append(tables, table)
			if err := table.DeleteRange(span(kind, shard)); err != nil {
				return err
			}
		}
		var key []byte
		return readFrames(r, func(name, value []byte) error {
			if len(name) == 0 || !slices.Contains(dataKinds, name[0]) {
				return errCorruptSnapshot
			}
			key = append(prefix(key[:0], name[0], shard), name[1:]...)
			return tables[slices.Index(dataKinds, name[0])].Set(key, value)
		})
	}()
	for _, table := range tables {
		err = errors.Join(err, table.Close())
	}
	if err != nil {
		result.Discard()
		return nil, fmt.Errorf("staging shard %d: %w", shard, err)
	}
	return result, nil
}

// Replace implements state.Store.
func (s *Store) Replace(replacements []state.Replacement) error {
	return s.failure.guard(func() error {
		emptied := s.db.NewBatch()
		for _, replacement := range replacements {
			if replacement.Data != nil {
				if err := s.ingest(replacement.Summary, replacement.Data.(*staged)); err != nil {
					return err
				}
				continue
			}
			for _, kind := range dataKinds {
				start, end := span(kind, replacement.Summary.Shard)
				_ = emptied.DeleteRange(start, end, nil)
			}
			s.addSummary(emptied, replacement.Summary)
		}
		return s.flush(emptied)
	})
}

func (s *Store) ingest(summary state.Summary, data *staged) error {
	defer data.Discard()
	table, err := s.newTable(data)
	if err != nil {
		return err
	}
	err = table.Set(prefix(nil, kindSummary, summary.Shard), encodeSummary(summary))
	if err := errors.Join(err, table.Close()); err != nil {
		return err
	}
	s.sweeper.keptFrom[summary.Shard] = summary.KeptFrom
	return s.db.Ingest(context.Background(), data.paths)
}
