package store

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/storage/table"
)

// These are the categories in which chores write. Checkpoints, snapshots and the manifest name none.
const (
	TreeMerges       vfs.DiskWriteCategory = "tree-merges"
	CompletionMerges vfs.DiskWriteCategory = "completion-merges"
	EventMerges      vfs.DiskWriteCategory = "event-merges"
	Sweeps                                 = table.Sweeps
)

func (c *chore) category() vfs.DiskWriteCategory {
	switch {
	case c.level == recordsLevel:
		return CompletionMerges
	case c.purges:
		return Sweeps
	case c.level == eventsLevel:
		return EventMerges
	}
	return TreeMerges
}

// Stats are a store's sizes, in bytes.
type Stats struct {
	// HeadBytes, EventBytes and RecordBytes are the disk space of heads, events and completion records, with what is not yet tidied away.
	HeadBytes, EventBytes, RecordBytes uint64
	// BufferedBytes are in memory, waiting for a checkpoint to begin or end.
	BufferedBytes uint64
	// CompactionDebt is the weight of the merges that are running or due, and of what is not converted yet.
	CompactionDebt uint64
	// UncheckedBytes is what the present scrub has yet to read.
	UncheckedBytes uint64
}

// Tidied counts the chores that have been done since the store was opened.
type Tidied struct {
	// Heads and Records count merges within a level, Descents those into a lower one, and Purges any that were for an erasure.
	Heads, Records, Descents, Purges uint64
	// Runs counts the merges of event files, and Sweeps the chores that took dead events out of such files.
	// Patches counts the files that a sweep has changed in place.
	Runs, Sweeps, Patches uint64
	// Unfinished counts the steps among Runs that have left more of their merge to do.
	Unfinished uint64
}

type tidied struct{ heads, records, descents, purges, runs, sweeps, patches, unfinished atomic.Uint64 }

func (t *tidied) count(c *chore) {
	switch {
	case c.level == recordsLevel:
		t.records.Add(1)
	case c.writesBack:
		t.patches.Add(1)
	case c.level == eventsLevel && c.purges:
		t.sweeps.Add(1)
	case c.level == eventsLevel:
		t.runs.Add(1)
	case c.inPlace():
		t.heads.Add(1)
	default:
		t.descents.Add(1)
	}
	if len(c.unfinished) > 0 {
		t.unfinished.Add(1)
	}
	if c.purges {
		t.purges.Add(1)
	}
}

// Tidied returns the counts so far.
func (s *Store) Tidied() Tidied {
	t := &s.tidied
	return Tidied{t.heads.Load(), t.records.Load(), t.descents.Load(), t.purges.Load(), t.runs.Load(), t.sweeps.Load(), t.patches.Load(), t.unfinished.Load()}
}

// Memory tells whether the filters and indexes fit.
func (s *Store) Memory() table.Memory { return s.tables.Memory() }

// Converting reports whether any of an older layout is left. Only that uses Config.CacheSize.
func (s *Store) Converting() bool { return s.old.segments.Load() > 0 }

// Stats returns the store's present sizes, or zeros after a failure.
func (s *Store) Stats() Stats {
	if s.failure.check() != nil {
		return Stats{}
	}
	s.mu.RLock()
	v, buffered := s.view, s.Buffered()+s.frozen.size.Load()
	s.mu.RUnlock()
	stats := Stats{BufferedBytes: uint64(buffered), CompactionDebt: s.debt.Load(), UncheckedBytes: s.scrubbing.unchecked.Load()}
	for _, counted := range v.all() {
		main, all := uint64(counted.mainSize), uint64(counted.size)
		if counted.old == nil {
			main, all = uint64(counted.main.Size), fileSize(counted)
		} else {
			stats.UncheckedBytes += all
		}
		if counted.level == recordsLevel {
			stats.RecordBytes += main
		} else if counted.isEventFile() {
			stats.EventBytes += main
		} else {
			stats.HeadBytes, stats.EventBytes = stats.HeadBytes+main, stats.EventBytes+all-main
		}
	}
	return stats
}
