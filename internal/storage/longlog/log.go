package longlog

import (
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/model/compact"
	pb "go.etcd.io/raft/v3/raftpb"
)

// tracks is a multiple of the node's lanes, so that no two of those write to the same one.
const tracks = 16

// Config says where a log lives.
type Config struct {
	FS  vfs.FS
	Dir string
	// MaxBytes bounds its files.
	MaxBytes uint64
	// Usage, if set, measures the disk.
	Usage func() (vfs.DiskUsage, error)
	// HasOtherNames, if set, reports whether a file has another hard link.
	HasOtherNames func(fs.FileInfo) bool
	// Mono, if set, reads the monotonic clock.
	Mono func() time.Duration
	// Compress, if set, says whether the next volume is worth the processor time for that. It spares the disk two fifths.
	// Volumes in the compact coding are never compressed.
	Compress func() bool
	// BorrowAlways takes all loans, even those that spare too little for their room. It is for the simulator, whose files are tiny.
	BorrowAlways bool
	// OnDamage, if set, is told of each read that fails, on the reader's goroutine.
	OnDamage func(path string, err error)
}

// Replica is the state of a shard in the store. Its Applied is zero if the node has none.
type Replica struct {
	Shard      uint32
	Generation uint64
	Applied    Mark
}

// Log is an open long log. The caller runs one checkpoint, Replace or Trim at a time, to its end.
// Any goroutine may call the other methods at any time.
type Log struct {
	config Config
	shards int
	tracks [tracks]track
	// job is held by whatever changes files or series.
	job sync.Mutex
	// flush is that of the latest checkpoint.
	flush *flush
	// lastOffer is that of the latest checkpoint that was large enough to borrow.
	lastOffer offer
	// pinned is shared by those who read a tape, so that its chunks are not used again meanwhile.
	pinned sync.RWMutex

	// mu guards the fields of every series, the suspects and the lost.
	mu       sync.Mutex
	suspects []Stretch
	own      series
	// lost has the numbers of the node's own volumes that could not be opened, and whether their gaps were sought.
	lost map[uint64]bool

	// These are durations. The clock showed openedAt at first and frozenAt at the last checkpoint, and the manifest has savedAt.
	clock, keep, frozenAt, renewed atomic.Int64
	openedAt, savedAt              time.Duration
	lag, lagAt                     atomic.Int64 // See SetLag.
	lastSeries                     atomic.Uint64
	// compact is set once volumes use the compact coding.
	compact atomic.Bool
	// crowdedOut is when the last volume that went for room was made, if any has in this run.
	crowdedOut atomic.Pointer[time.Duration]

	size, oldest       atomic.Int64
	bytesRead, damaged atomic.Uint64
}

// A track has the shards whose numbers leave the same remainder. The quotient is a shard's slot.
type track struct {
	mu sync.Mutex
	// frozen is the tape of the last checkpoint, or empty. It stays a while after it is written, so that readers who keep up need no disk.
	active, frozen tape
	shards         []shardLog

	_ [64]byte // Neighbours share no cache line.
}

// shardLog is where a replica's entries are: in its parts, the node's own series, the frozen tape and the active one.
type shardLog struct {
	generation uint64
	// parts is replaced, and never changed in place.
	parts []part
	// base is the index that the replica began at.
	base uint64
	// since is the first of the node's own volumes that is of this replica. No volume after lastVolume has its entries.
	since, lastVolume uint64
	// thawed is the entry before the frozen tape, cut that before the active one, and filed
	// the last of the last checkpoint that has ended. They are zero if there is no replica.
	thawed, filed, cut Mark
	// prior is the index of filed before the last checkpoint.
	prior uint64
}

// A part is a series that came from another replica, with a copy or to fill a gap. It has no entry outside these indexes.
type part struct {
	series      *series
	first, last uint64
}

// liveParts returns a copy of those that have volumes.
func (s *shardLog) liveParts() []part {
	return slices.DeleteFunc(slices.Clone(s.parts), func(p part) bool { return p.series.empty() })
}

func (s *shardLog) held() bool { return s.cut.Index != 0 }

func (l *Log) trackOf(shard uint32) (k *track, slot uint32) {
	return &l.tracks[shard%tracks], shard / tracks
}

// each visits all shards, each under its track's lock.
func (l *Log) each(visit func(shard uint32, s *shardLog)) {
	for shard := range uint32(l.shards) {
		k, slot := l.trackOf(shard)
		k.mu.Lock()
		visit(shard, &k.shards[slot])
		k.mu.Unlock()
	}
}

// Append adds a copy of a replica's next entry.
func (l *Log) Append(shard uint32, term uint64, kind pb.EntryType, data []byte) {
	k, slot := l.trackOf(shard)
	k.mu.Lock()
	k.active.mustBeIn(nil)
	k.active.add(slot, term, byte(kind), data)
	k.mu.Unlock()
}

// AppendCoded is Append for an entry in the compact coding. Between two checkpoints, shards whose numbers are a multiple
// of 16 apart must all use Append, or all the same dictionary. That dictionary may grow only until the next checkpoint.
func (l *Log) AppendCoded(shard uint32, term uint64, coded []byte, dictionary *compact.Dictionary) {
	k, slot := l.trackOf(shard)
	k.mu.Lock()
	t := &k.active
	if t.mustBeIn(dictionary); t.source == nil || t.names.Size() != dictionary.Size() {
		t.source, t.names = dictionary, *dictionary
	}
	t.add(slot, term, coded[0], coded[1:])
	k.mu.Unlock()
}

// Prefetch fetches what the next Append to a shard needs. Only that Append's goroutine may call it.
func (l *Log) Prefetch(shard uint32) {
	k, slot := l.trackOf(shard)
	prefetch.ObjectToChange(&k.active.chains[slot])
	prefetch.After(k.active.open, prefetchSize)
	prefetch.Next(k.active.records)
}

// Last returns a replica's generation and last index, or zeros.
func (l *Log) Last(shard uint32) (generation, index uint64) {
	k, slot := l.trackOf(shard)
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.shards[slot].generation, k.shards[slot].cut.Index + uint64(k.active.chains[slot].count)
}

// Base returns the index that a replica began at. Any entries up to there came with its copy.
func (l *Log) Base(shard uint32) uint64 {
	k, slot := l.trackOf(shard)
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.shards[slot].base
}

// Advance moves the log's clock on by time that has surely passed, and returns it. Keep is how long entries are kept.
func (l *Log) Advance(passed, keep time.Duration) time.Duration {
	l.keep.Store(int64(keep))
	return time.Duration(l.clock.Add(int64(passed)))
}

// SetLag says how much time may have passed that Advance has yet to count, as after a pause of the node.
func (l *Log) SetLag(lag time.Duration) {
	l.lag.Store(int64(lag))
	l.lagAt.Store(int64(l.mono()))
}

func (l *Log) mono() time.Duration {
	if l.config.Mono == nil {
		return 0
	}
	return l.config.Mono()
}

// present is the reading with which new volumes are stamped. They would otherwise age by the lag when the clock catches up.
func (l *Log) present() time.Duration { return l.now() + time.Duration(l.lag.Load()) }

// NoteRenewed records that the shared log has no file left from before a reading of the clock. It is saved with the clock.
func (l *Log) NoteRenewed(at time.Duration) { l.renewed.Store(int64(at)) }

// Renewed returns what was last so noted.
func (l *Log) Renewed() time.Duration { return time.Duration(l.renewed.Load()) }

func (l *Log) now() time.Duration { return time.Duration(l.clock.Load()) }

// Stats are a log's figures.
type Stats struct {
	// Bytes is the size of its volumes, and Age that of the oldest.
	Bytes uint64
	Age   time.Duration
	// These count from the start: the bytes read from volumes, and the reads that met damage.
	BytesRead, Damaged uint64
}

// Stats returns the log's figures.
func (l *Log) Stats() Stats {
	stats := Stats{Bytes: uint64(l.size.Load()), BytesRead: l.bytesRead.Load(), Damaged: l.damaged.Load()}
	if stats.Bytes > 0 {
		stats.Age = l.now() - time.Duration(l.oldest.Load())
	}
	return stats
}
