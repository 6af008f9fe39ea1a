package store

import (
	"errors"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// pebbleFormat is the first whose tables have a checksum on every byte that is read.
const pebbleFormat = pebble.FormatTableFormatV6

const (
	// Each checkpoint adds a sublevel of lists and notes. Compacting many at once costs
	// less a write, but a read may have to look into each.
	compactAtSublevels = 8
	// At maxSublevels, commits wait for compactions.
	maxSublevels = 32
	// Pebble goes by the most tables that any one key is in. Tables that each overlap only the
	// last, as when shard after shard arrives, make sublevels too. So their number must also count.
	compactAtTables = 24
)

// largestPack bounds how far a read of a history looks ahead, so it must never be lowered.
const largestPack = 4 << 10

// sizes are in bytes. None is part of the disk format, and tests shrink them.
type sizes struct {
	// pack is when a pack of heads, records or texts ends.
	pack int
	// listTable and packTable are when tables end.
	listTable, packTable int
	// decoded is how many of a slot's writes a checkpoint decodes only once.
	decoded int
	// lasting is the size from which a merge's output will stay long enough to be worth compressing.
	lasting int
	// lately is how much of a shard's newest writes Find looks through before it uses an index.
	lately int
	// stagePiece is when a piece of a snapshot ends.
	stagePiece int
	// frame is when a frame of a snapshot ends.
	frame int
	// glance is the work that a rewrite does between two looks at what else is due.
	glance int
	// Segments smaller than minSegment count as equals when merges are chosen.
	minSegment int
	// Texts are merged only to keep the files few, and records also to keep Find short.
	maxTextSegment, maxRecordSegment int
	// vainHops is how often a snapshot may look for texts in an epoch that has none of its shard.
	vainHops int
	// settle is how many records' cuts are settled in one epoch.
	settle int
	// These are counts: see chores.go.
	fanIn, minGrowth, manyTexts int
}

var defaultSizes = sizes{
	pack:             largestPack,
	listTable:        16 << 20,
	packTable:        128 << 20,
	decoded:          2 << 10,
	lasting:          256 << 20,
	lately:           32 << 10,
	stagePiece:       16 << 20,
	frame:            64 << 10,
	glance:           32 << 10,
	minSegment:       64 << 10,
	maxTextSegment:   256 << 20,
	maxRecordSegment: 8 << 30,
	vainHops:         4 << 10,
	settle:           32 << 10,
	fanIn:            fanIn,
	minGrowth:        minGrowth,
	manyTexts:        manyTexts,
}

func (s *Store) pebbleOptions(cacheSize int64) *pebble.Options {
	options := &pebble.Options{
		FS:                 s.fs,
		CacheSize:          cacheSize,
		Logger:             s.failure,
		EventListener:      s.listener(),
		FormatMajorVersion: pebbleFormat,
		DisableWAL:         true,
		MemTableSize:       256 << 10,
		BytesPerSync:       bytesPerSync,
		// Pebble compacts at half of its threshold.
		L0CompactionThreshold:       2 * compactAtSublevels,
		L0CompactionFileThreshold:   compactAtTables,
		L0StopWritesThreshold:       2 * maxSublevels,
		LBaseMaxBytes:               1 << 30,
		MaxManifestFileSize:         8 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 2 },
		DisableAutomaticCompactions: s.simulation != nil,
		DisableTableStats:           s.simulation != nil,
	}
	// Reads must not start compactions: those could move a segment's tables.
	options.Experimental.ReadSamplingMultiplier = -1
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = int64(s.sizes.listTable)
	}
	options.Levels[0].IndexBlockSize = 32 << 10
	// This gives up quickly on a block that will not shrink, and stores it as it is.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	options.EnsureDefaults()
	return options
}

// openPebble tells damage from other errors where Pebble does not.
func (s *Store) openPebble() (*pebble.DB, error) {
	names, err := s.fs.List(s.dir)
	if err != nil {
		return nil, err
	}
	// Pebble's note of its last options has no checksum, and the mark does its job.
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			if err := s.fs.Remove(s.fs.PathJoin(s.dir, name)); err != nil {
				return nil, err
			}
		}
	}
	s.options.ErrorIfNotExists = s.mark.epoch > 0
	db, err := pebble.Open(s.dir, s.options)
	if err == nil {
		return db, nil
	}
	missing := errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBDoesNotExist) ||
		errors.Is(err, pebble.ErrDBNotPristine) // The file that gives Pebble's format is gone.
	if missing || strings.Contains(err.Error(), "size mismatch") {
		return nil, damaged("%v", err)
	}
	return nil, err
}

func (s *Store) listener() *pebble.EventListener {
	return &pebble.EventListener{
		BackgroundError: func(err error) {
			if !errors.Is(err, pebble.ErrCancelledCompaction) {
				s.failure.report(err)
			}
		},
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			if inSegment(info.Bounds.Start) {
				s.failure.report(s.suspect(info.Path, info.Details))
			} else {
				s.failure.report(damaged("%s: %v", info.Path, info.Details))
			}
		},
		CompactionEnd: func(pebble.CompactionInfo) { s.wakeTidier() },
	}
}
