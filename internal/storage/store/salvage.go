package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A bad block in a segment costs only the shards whose packs were in it. Whoever
// meets one gives its table a second name, and the store fails. The next Open
// marks those shards as lost, and puts all that can be read in the table's place.
// So no code that runs in between has to work around a hole.
//
// The second name keeps the old table on the disk until no shard is lost.
const suspectPrefix = "damaged-"

// inSegment reports whether the table that starts at a key is part of a segment.
// Damage elsewhere, in the lists or the notes, costs the whole store.
func inSegment(smallest []byte) bool { return len(smallest) > 0 && smallest[0] >= kindHeads }

// suspect has the next Open salvage a table, and returns the error for the store to fail with.
func (s *Store) suspect(path string, cause error) error {
	err := s.fs.Link(path, s.fs.PathJoin(s.dir, suspectPrefix+s.fs.PathBase(path)))
	if err == nil {
		err = durable.SyncOn(s.fs, s.dir)
	} else if errors.Is(err, fs.ErrExist) {
		err = nil
	}
	return errors.Join(badBlock(path, cause), err)
}

func badBlock(path string, cause error) error {
	return fmt.Errorf("%w: %s: %v", state.ErrBadBlock, path, cause)
}

func (s *Store) suspects() ([]string, error) {
	names, err := s.fs.List(s.dir)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, suspectPrefix) }), err
}

func tableName(table *pebble.SSTableInfo) string { return table.BackingSSTNum.String() + ".sst" }

// salvage replaces the suspects that are still part of the database.
func (s *Store) salvage(suspects []string) error {
	if len(suspects) == 0 {
		return nil
	}
	levels, err := s.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		if err == nil && slices.Contains(suspects, suspectPrefix+tableName(&table)) {
			err = s.salvageTable(&table)
		}
	}
	if errors.Is(err, state.ErrBadBlock) || pebble.IsCorruptionError(err) {
		// Another start would get no further.
		return damaged("a table cannot be salvaged: %v", err)
	}
	return err
}

func (s *Store) salvageTable(table *pebble.SSTableInfo) error {
	first, last := table.Smallest.UserKey, table.Largest.UserKey
	w := s.newTableWriter(first[0])
	missing, err := s.copyReadable(tableName(table), w, gap{first, last})
	w.fail(err)
	paths, err := closeTables(w)
	if err == nil && missing != nil {
		// This comes first. After it a crash may leave the table as it was or as it will be.
		err = s.markLost(*missing)
	}
	if err != nil {
		return err
	}
	span := pebble.KeyRange{Start: first, End: append(slices.Clone(last), 0)}
	_, err = s.db.IngestAndExcise(context.Background(), paths, nil, nil, span)
	return err
}

// A gap is two keys between which others may be missing. So may the two themselves.
type gap struct{ from, to []byte }

func (g gap) mayHold(slot slot) bool {
	return packEpoch(g.from) != packEpoch(g.to) || packSlot(g.from) <= slot && slot <= packSlot(g.to)
}

// copyReadable reads a table from each end until it meets a bad block. It returns nil if it met none.
func (s *Store) copyReadable(name string, w *tableWriter, all gap) (missing *gap, err error) {
	file, err := s.fs.Open(s.fs.PathJoin(s.dir, name))
	if err != nil {
		return nil, err
	}
	reader, err := s.newTableReader(context.Background(), file)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	iter, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, err
	}
	defer iter.Close()

	missing = &gap{slices.Clone(all.from), slices.Clone(all.to)}
	for kv := iter.First(); kv != nil; kv = iter.Next() {
		w.set(kv.K.UserKey, kv.InPlaceValue())
		missing.from = append(missing.from[:0], kv.K.UserKey...)
	}
	if err := iter.Error(); !pebble.IsCorruptionError(err) {
		return nil, err
	}
	var resume []byte
	for kv := iter.Last(); kv != nil && bytes.Compare(kv.K.UserKey, missing.from) > 0; kv = iter.Prev() {
		resume = append(resume[:0], kv.K.UserKey...)
	}
	if err := iter.Error(); err != nil && !pebble.IsCorruptionError(err) {
		return nil, err
	}
	if resume == nil {
		return missing, nil
	}
	missing.to = resume
	for kv := iter.SeekGE(resume, 0); kv != nil; kv = iter.Next() {
		w.set(kv.K.UserKey, kv.InPlaceValue())
	}
	return missing, iter.Error()
}

// markLost durably marks the shards that may have had packs in a gap.
func (s *Store) markLost(missing gap) (err error) {
	// Without the bounds, a step past the last key could land in the very block.
	iter, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{kindSlot}, UpperBound: []byte{kindSlot + 1}})
	if err != nil {
		return err
	}
	defer finish(iter, &err)
	w, count := s.newTableWriter(kindSlot), 0
	for iter.First(); iter.Valid(); iter.Next() {
		value := codec.NewReader(iter.Value())
		if t := readTenancy(&value); missing.mayHold(t.slot) {
			t.lost = true
			w.set(iter.Key(), t.encode())
			count++
		}
	}
	w.fail(iter.Error())
	paths, err := closeTables(w)
	if err != nil || count == 0 {
		return err
	}
	s.failure.log.Warn("a block of the store cannot be read, so its shards will be copied from other nodes", "shards", count)
	return s.db.Ingest(context.Background(), paths)
}

// forgetSalvaged deletes the tables that Open replaced, unless they may be the best copy of something.
// Other suspects stay: Pebble looks at its tables in the background, and may have found one since.
func (s *Store) forgetSalvaged(v *view) (err error) {
	for _, t := range v.shards {
		if t.lost {
			return nil
		}
	}
	for _, name := range s.salvaged {
		err = errors.Join(err, s.fs.Remove(s.fs.PathJoin(s.dir, name)))
	}
	s.salvaged = nil
	return err
}
