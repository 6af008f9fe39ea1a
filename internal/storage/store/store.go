package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/table"
)

const defaultFilterMemory, defaultStageMemory = 64 << 20, 128 << 20

var errClosed = errors.New("the store is closed")

// Config says where a store is. Only Dir is required.
type Config struct {
	FS  vfs.FS
	Dir string
	// CacheSize bounds the cache of an older layout's blocks, until that is converted, in bytes.
	CacheSize int64
	// FilterMemory bounds the tables' filters and indexes, in bytes.
	FilterMemory int64
	// StageMemory bounds what all snapshots that are being staged hold together, but for a frame or two each.
	StageMemory int64
	Logger      *slog.Logger
	// Usage, if set, tells how full the disk is.
	Usage func() (vfs.DiskUsage, error)
	// Compress, if set, says whether even tables that will soon be merged are worth the processor time for that.
	Compress func() bool
	// Formats, if set, returns the cluster's. A snapshot asks, as an empty store may get many before its first checkpoint.
	Formats func() cluster.Formats
	// OnFailure is called once, on its own goroutine, when the store cannot go
	// on. From then on its methods return that error.
	OnFailure func(error)
	// OnHoles, if set, is told of each shard in which the scrub finds holes. The store then does not fail, and the shard stays
	// in use until GiveUp. It is told again, with needed set, when a copy of that shard is refused. It must not wait.
	OnHoles func(shard uint32, needed bool)
	// Late, if set, reports whether calls are waiting for processors just now. Merges then rest, as far as they have time to.
	Late func() bool
	// Pace, if set, is told how long background work has just run, and waits until it may go on.
	Pace func(ctx context.Context, busy time.Duration) error
	// Watch, if set, runs each wait for the disk that does not go through FS.
	Watch func(wait func())
	// Simulation is nil but in the simulator.
	Simulation *Simulation

	sizes *sizes
	tempo tempo
}

// Store implements state.Store on disk.
type Store struct {
	fs      vfs.FS
	dir     string
	sizes   *sizes
	tempo   tempo
	tables  *table.Set
	log     *slog.Logger
	failure *failure

	simulation *Simulation
	pace       func(context.Context, time.Duration) error
	late       func() bool
	usage      func() (vfs.DiskUsage, error)
	compress   func() bool
	askFormats func() cluster.Formats
	onHoles    func(shard uint32, needed bool)

	// writing is held by whoever commits or chooses a chore. It is taken before mu.
	writing  sync.Mutex
	manifest manifest
	mark     *mark
	running  []*chore
	// hurriedAt is when cuts were last found to hide much. All taints until then are overdue.
	hurriedAt uint64
	marking   marking
	inflow    inflow
	// salvaged are the suspects that Open has dealt with, and that are still on the disk.
	salvaged []string

	// The store's contents are view, then frozen, then active. They change together, under mu.
	mu     sync.RWMutex
	view   *view
	frozen *tape
	active atomic.Pointer[tape]

	// lastNumber was given to a table, or as an id or a rank.
	lastNumber atomic.Uint64
	// These are the limits of PurgeWithin in milliseconds, or 0 if there are none.
	purgeRows, purgeRecords atomic.Int64
	purgeLate               atomic.Uint64
	// inFormat9 is set once the store has been told of that format, or if it was opened with event files.
	inFormat9 atomic.Bool
	// tight is set while the disk is filling.
	tight atomic.Bool
	// taped is the size of all the tapes that were ever frozen.
	taped atomic.Int64
	// debt is the weight of the last survey's chores.
	debt atomic.Uint64

	slots     slots
	pieces    pieces
	agendas   agendas
	old       oldStore
	tidied    tidied
	scrubbing scrubbing

	carriedLately carriedLately

	wake       chan struct{}
	ctx        context.Context
	stop       context.CancelFunc
	background sync.WaitGroup
}

var _ state.Store = (*Store)(nil)

// Open opens or creates a store, and returns its last checkpoint.
func Open(config Config) (*Store, state.Checkpoint, error) {
	s := newStore(config)
	if err := s.open(); err != nil {
		_ = s.Close() // The first error says more.
		return nil, state.Checkpoint{}, fmt.Errorf("opening the store in %s: %w", config.Dir, err)
	}
	checkpoint := s.view.checkpoint()
	if s.simulation == nil {
		s.background.Go(func() { s.keepTidy(s.ctx) })
		s.scrubbing.first.Add(1)
		s.background.Go(func() { s.keepScrubbing(s.ctx) })
	}
	return s, checkpoint, nil
}

func newStore(config Config) *Store {
	stageMemory := cmp.Or(config.StageMemory, defaultStageMemory)
	s := &Store{
		fs:         cmp.Or(config.FS, vfs.Default),
		dir:        config.Dir,
		sizes:      cmp.Or(config.sizes, sizesFor(stageMemory)),
		tempo:      cmp.Or(config.tempo, defaultTempo),
		log:        cmp.Or(config.Logger, slog.Default()),
		failure:    &failure{notify: config.OnFailure},
		pace:       config.Pace,
		late:       config.Late,
		usage:      config.Usage,
		compress:   config.Compress,
		askFormats: config.Formats,
		onHoles:    config.OnHoles,
		view:       &view{},
		frozen:     newTape(),
		wake:       make(chan struct{}, 1),
	}
	if s.simulation = config.Simulation; s.simulation != nil && config.sizes == nil {
		s.sizes = s.simulation.sizes()
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.tables = table.NewSet(table.Config{FS: s.fs, Dir: s.dir, Memory: cmp.Or(config.FilterMemory, defaultFilterMemory), Watch: config.Watch})
	s.active.Store(newTape())
	s.pieces.turn, s.pieces.memory = make(chan struct{}, 1), stageMemory
	// A deadline takes about 70 bytes, and a node owns a third of its shards.
	s.agendas.pool, s.agendas.byShard = int(stageMemory/128), map[uint32]*agenda{}
	s.slots.staged, s.slots.allocated = map[slot]bool{}, map[slot]bool{}
	s.old.cacheSize = config.CacheSize
	s.wakeTidier()
	return s
}

// open reads the manifest and the names of the files, and no table.
func (s *Store) open() (err error) {
	if err := s.fs.MkdirAll(s.dir, 0o755); err != nil {
		return err
	}
	if err := durable.SyncOn(s.fs, s.fs.PathDir(s.dir)); err != nil {
		return err
	}
	if s.mark, err = openMark(s.fs, s.dir); err != nil {
		return err
	}
	if err := s.load(); err != nil {
		return err
	}
	names, err := s.fs.List(s.dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	strays, err := s.strays(names)
	if err != nil {
		return err
	}
	if err := s.salvage(names); err != nil {
		return err
	}
	strays = append(strays, s.noteHoles(names)...)
	// The last edit that was read may not have been synced. It must be, before what it replaced is deleted.
	if err := s.syncManifest(); err != nil {
		return err
	}
	if err := s.remove(strays); err != nil {
		return err
	}
	if err := s.writeManifest(s.view); err != nil || s.mark.version == formatVersion && s.mark.epoch == s.view.epoch {
		return err
	}
	// The caller will rely on this state, even if its commit was never confirmed.
	return s.mark.advance(s.view.epoch)
}

func (s *Store) load() error {
	read := s.readManifest
	if s.mark.version != formatVersion {
		read = s.adoptOld
	}
	v, err := read()
	if err != nil {
		return err
	}
	if s.view = v; v.epoch < s.mark.epoch {
		return s.mark.wentBack(v.epoch)
	}
	live := s.live()
	for _, loaded := range hold(v.all()) {
		loaded.vacated = live.vacatedShare(loaded)
	}
	s.marking.taintedAt = firstTainted(v.files)
	s.inFormat9.Store(len(v.files) > 0)
	return s.openOld()
}

// strays returns those of the files that are tables of no segment. It also sees that no table is missing.
func (s *Store) strays(names []string) (strays []string, _ error) {
	wanted := map[uint64]bool{}
	for _, loaded := range s.view.all() {
		for _, t := range loaded.tables() {
			if _, found := slices.BinarySearch(names, table.Name(t.Number)); !found {
				return nil, damaged("%s is missing", table.Name(t.Number))
			}
			wanted[t.Number] = true
		}
	}
	for _, name := range names {
		if number, ok := table.ParseName(name); ok && !wanted[number] {
			strays = append(strays, name)
		}
	}
	return strays, nil
}

func (s *Store) remove(names []string) error {
	for _, name := range names {
		if err := s.fs.RemoveAll(s.fs.PathJoin(s.dir, name)); err != nil {
			return err
		}
	}
	return nil
}

// Close frees the store, without a checkpoint. Its snapshots must be closed,
// and no other call may be running; later ones fail.
func (s *Store) Close() error {
	s.failure.first.CompareAndSwap(nil, &errClosed)
	s.stop()
	s.background.Wait()
	s.writing.Lock()
	defer s.writing.Unlock()
	s.tables.Close()
	err := errors.Join(s.manifest.close(), s.old.close())
	for _, open := range s.view.all() {
		for _, t := range open.tables() {
			err = errors.Join(err, t.Close())
		}
	}
	return err
}
