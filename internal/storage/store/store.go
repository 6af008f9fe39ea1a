package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// scratchDir holds tables until they are ingested.
const scratchDir = "scratch"

const defaultFilterMemory, defaultStageMemory = 64 << 20, 128 << 20

var errClosed = errors.New("the store is closed")

// Config says where a store is. Only Dir is required.
type Config struct {
	FS  vfs.FS
	Dir string
	// CacheSize bounds the cache of disk blocks, in bytes.
	CacheSize int64
	// FilterMemory bounds the filters that spare reads of absent heads the disk, in bytes.
	FilterMemory int64
	// StageMemory bounds what all snapshots that are being staged hold together, but for a frame or two each.
	StageMemory int64
	Logger      *slog.Logger
	// Usage, if set, tells how full the disk is.
	Usage func() (vfs.DiskUsage, error)
	// OnFailure is called once, on its own goroutine, when the store cannot go
	// on. From then on its methods return that error.
	OnFailure func(error)
	// Pace, if set, is told how long background work has just run, and waits until it may go on.
	Pace func(ctx context.Context, busy time.Duration) error
	// Simulation is nil but in the simulator.
	Simulation *Simulation

	sizes *sizes
}

// Store implements state.Store on disk.
type Store struct {
	fs      vfs.FS
	dir     string
	sizes   *sizes
	options *pebble.Options
	db      *pebble.DB
	failure *failure

	filterMemory int
	simulation   *Simulation
	pace         func(context.Context, time.Duration) error
	usage        func() (vfs.DiskUsage, error)

	// building is held by whoever makes an epoch. It is taken before writing.
	building sync.Mutex
	epoch    uint64
	mark     *mark
	// spareHashes is room for the next epoch's filter to be made from.
	spareHashes []uint64
	// salvaged are the suspects that Open has dealt with, and that are still on the disk.
	salvaged []string

	// writing is held by whoever changes the database, and so the view. It is taken before mu.
	writing sync.Mutex

	// The store's contents are view, then frozen, then active. They change together, under mu.
	mu     sync.RWMutex
	view   *view
	frozen *tape
	active atomic.Pointer[tape]

	slots     slots
	pieces    pieces
	lastTable atomic.Uint64
	// plainTexts is how many more tables of new texts go uncompressed.
	plainTexts atomic.Int32
	purging    purging
	// settleFrom is where the tidier goes on among the cuts, or nil for their start.
	settleFrom []byte
	tidied     tidied
	// sublevels is Pebble's count at the last commit.
	sublevels atomic.Int32
	scrubbing scrubbing

	wake       chan struct{}
	stop       context.CancelFunc
	background sync.WaitGroup
}

var _ state.Store = (*Store)(nil)

// Open opens or creates a store, and returns its last checkpoint.
func Open(config Config) (*Store, state.Checkpoint, error) {
	s := newStore(config)
	var checkpoint state.Checkpoint
	err := s.failure.guard(func() (err error) {
		checkpoint, err = s.open()
		return err
	})
	if err != nil {
		return nil, state.Checkpoint{}, fmt.Errorf("opening the store in %s: %w", config.Dir, err)
	}
	ctx, stop := context.WithCancel(context.Background())
	s.stop = stop
	if s.simulation == nil {
		s.background.Go(func() { s.keepTidy(ctx) })
		s.background.Go(func() { s.keepScrubbing(ctx) })
	}
	return s, checkpoint, nil
}

func newStore(config Config) *Store {
	failure := &failure{log: cmp.Or(config.Logger, slog.Default()), notify: config.OnFailure, halted: make(chan struct{})}
	s := &Store{
		dir:          config.Dir,
		sizes:        cmp.Or(config.sizes, &defaultSizes),
		failure:      failure,
		pace:         config.Pace,
		usage:        config.Usage,
		filterMemory: int(cmp.Or(config.FilterMemory, defaultFilterMemory)),
		frozen:       newTape(),
		wake:         make(chan struct{}, 1),
	}
	if s.simulation = config.Simulation; s.simulation != nil {
		s.sizes = s.simulation.sizes()
	}
	s.fs = disk{cmp.Or(config.FS, vfs.Default), failure, &s.sublevels}
	s.options = s.pebbleOptions(config.CacheSize)
	s.active.Store(newTape())
	s.pieces.turn, s.pieces.memory = make(chan struct{}, 1), cmp.Or(config.StageMemory, defaultStageMemory)
	s.slots.staged = map[slot]bool{}
	// A crash may have left staged snapshots behind.
	s.slots.vacated.Store(true)
	s.wakeTidier()
	return s
}

func (s *Store) open() (c state.Checkpoint, err error) {
	if err := s.fs.MkdirAll(s.dir, 0o755); err != nil {
		return c, err
	}
	if err := durable.SyncOn(s.fs, s.fs.PathDir(s.dir)); err != nil {
		return c, err
	}
	if s.mark, err = openMark(s.fs, s.dir); err != nil {
		return c, err
	}
	if s.db, err = s.openPebble(); err != nil {
		return c, err
	}
	if c, err = s.recover(); err != nil {
		return c, errors.Join(err, s.db.Close())
	}
	return c, nil
}

func (s *Store) recover() (state.Checkpoint, error) {
	scratch := s.fs.PathJoin(s.dir, scratchDir)
	if err := errors.Join(s.fs.RemoveAll(scratch), s.fs.MkdirAll(scratch, 0o755)); err != nil {
		return state.Checkpoint{}, err
	}
	var err error
	if s.salvaged, err = s.suspects(); err == nil {
		err = s.salvage(s.salvaged)
	}
	if err != nil {
		return state.Checkpoint{}, err
	}
	v, c, err := s.load()
	if err != nil {
		return c, err
	}
	if s.epoch < s.mark.epoch {
		return c, damaged("the database had reached epoch %d, and is back at %d", s.mark.epoch, s.epoch)
	}
	if err := s.forgetSalvaged(v); err != nil {
		return c, err
	}
	return c, s.publish(v, nil)
}

// Close frees the store, without a checkpoint. Its snapshots must be closed,
// and no other call may be running; later ones fail. After a failed sync it may
// have to leave the files open and locked until the process ends.
func (s *Store) Close() error {
	s.failure.first.CompareAndSwap(nil, &errClosed)
	s.stop()
	return s.failure.guard(func() error {
		s.background.Wait()
		return errors.Join(s.view.pin.Close(), s.db.Close())
	})
}
