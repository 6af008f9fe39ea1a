// Package store keeps the applied state of a node's shards in one Pebble
// database, with one key for each head, event and completion record.
//
// Pebble's own log is off: the node's log covers what no checkpoint has flushed.
// Data may reach the disk ahead of a checkpoint, and replay writes it again.
package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/codec"
	"github.com/parcelwise/waybill/internal/state"
)

const formatVersion = 1

// Config says where a store is. Only Dir is required.
type Config struct {
	FS  vfs.FS
	Dir string
	// CacheSize bounds the cache of disk blocks, in bytes.
	CacheSize int64
	Logger    *slog.Logger
	// OnFailure is called once, on its own goroutine, when the store cannot go on.
	OnFailure func(error)
}

// Store implements state.Store on disk.
type Store struct {
	fs      vfs.FS
	staging string
	options *pebble.Options
	db      *pebble.DB
	failure *failure

	buffered atomic.Int64
	tables   atomic.Uint64
	sweeper  sweeper
}

var _ state.Store = (*Store)(nil)

// Open opens or creates a store, and returns its last checkpoint.
func Open(config Config) (*Store, state.Checkpoint, error) {
	s := &Store{
		fs:      cmp.Or(config.FS, vfs.Default),
		failure: &failure{log: cmp.Or(config.Logger, slog.Default()), notify: config.OnFailure, happened: make(chan struct{})},
		sweeper: sweeper{keptFrom: map[uint32]uint64{}},
	}
	if config.OnFailure == nil {
		s.failure.notify = func(error) {}
	}
	s.staging = s.fs.PathJoin(config.Dir, "staging")
	s.options = s.pebbleOptions(config.CacheSize)
	var checkpoint state.Checkpoint
	err := s.failure.guard(func() (err error) {
		if s.db, err = pebble.Open(config.Dir, s.options); err != nil {
			return err
		}
		if checkpoint, err = s.recover(); err != nil {
			return errors.Join(err, s.db.Close())
		}
		return nil
	})
	if err != nil {
		return nil, state.Checkpoint{}, fmt.Errorf("opening the store in %s: %w", config.Dir, err)
	}
	return s, checkpoint, nil
}

func (s *Store) pebbleOptions(cacheSize int64) *pebble.Options {
	options := &pebble.Options{
		FS:                          s.fs,
		CacheSize:                   cacheSize,
		Logger:                      s.failure,
		EventListener:               s.failure.listener(),
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		DisableWAL:                  true,
		MemTableSize:                64 << 20,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       1000,
		LBaseMaxBytes:               512 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 2 },
	}
	options.TargetFileSizes[0] = 16 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.EnsureDefaults()
	return options
}

func (s *Store) recover() (c state.Checkpoint, err error) {
	if err := errors.Join(s.fs.RemoveAll(s.staging), s.fs.MkdirAll(s.staging, 0o755)); err != nil {
		return c, err
	}
	switch version, err := s.get(versionKey); {
	case err != nil:
		return c, err
	case version == nil:
		return c, s.db.Set(versionKey, []byte{formatVersion}, pebble.NoSync)
	case !bytes.Equal(version, []byte{formatVersion}):
		return c, fmt.Errorf("its format is %d, and this program reads only %d", version, formatVersion)
	}
	replayFrom, err := s.get(replayKey)
	if err != nil {
		return c, err
	}
	c.ReplayFrom, _ = binary.Uvarint(replayFrom)
	err = s.scan([]byte{kindSummary}, []byte{kindSummary + 1}, func(key, value []byte) bool {
		r := codec.NewReader(value)
		summary := state.Summary{Shard: binary.BigEndian.Uint32(key[1:]), KeptFrom: r.Uint(), Data: bytes.Clone(r.Bytes())}
		c.Summaries = append(c.Summaries, summary)
		s.sweeper.keptFrom[summary.Shard] = summary.KeptFrom
		return true
	})
	return c, err
}

// Close frees the store, without a checkpoint. No other call may be running or follow.
func (s *Store) Close() error {
	return s.failure.guard(s.db.Close)
}

// Stats are a store's sizes, in bytes.
type Stats struct {
	// HeadBytes, EventBytes and RecordBytes estimate the disk space of heads,
	// histories and completion records.
	HeadBytes, EventBytes, RecordBytes uint64
	// BufferedBytes await a checkpoint.
	BufferedBytes uint64
	// CompactionDebt is what compactions have yet to rewrite.
	CompactionDebt uint64
}

// Stats returns the store's present sizes, or zeros after a failure. It may wait for the disk.
func (s *Store) Stats() Stats {
	stats := Stats{BufferedBytes: uint64(s.Buffered())}
	err := s.failure.guard(func() (err error) {
		stats.CompactionDebt = s.db.Metrics().Compact.EstimatedDebt
		sizes := map[byte]*uint64{kindHead: &stats.HeadBytes, kindEvent: &stats.EventBytes, kindRecord: &stats.RecordBytes}
		for kind, size := range sizes {
			if *size, err = s.db.EstimateDiskUsage([]byte{kind}, []byte{kind + 1}); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return Stats{}
	}
	return stats
}
