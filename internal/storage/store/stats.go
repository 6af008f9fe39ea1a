package store

import "sync/atomic"

// Stats are a store's sizes, in bytes.
type Stats struct {
	// HeadBytes, EventBytes and RecordBytes estimate the disk space of heads,
	// event texts and completion records, with what is not yet tidied away.
	// They are before compression, but for the heads' lists.
	HeadBytes, EventBytes, RecordBytes uint64
	// BufferedBytes are in memory, waiting for a checkpoint to begin or end.
	BufferedBytes uint64
	// CompactionDebt is what Pebble's compactions have yet to rewrite.
	CompactionDebt uint64
	// UncheckedBytes is what the present scrub has yet to read.
	UncheckedBytes uint64
}

// Tidied counts what has been done in the background since the store was opened.
type Tidied struct {
	// Heads, Records and Texts count rewritten runs of segments, and Purges the steps of the purge.
	Heads, Records, Texts, Purges uint64
}

type tidied struct{ heads, records, texts, purges atomic.Uint64 }

func (t *tidied) count(kind byte) {
	switch kind {
	case kindHeads:
		t.heads.Add(1)
	case kindRecords:
		t.records.Add(1)
	default:
		t.texts.Add(1)
	}
}

// Tidied returns the counts so far.
func (s *Store) Tidied() Tidied {
	t := &s.tidied
	return Tidied{t.heads.Load(), t.records.Load(), t.texts.Load(), t.purges.Load()}
}

// Stats returns the store's present sizes, or zeros after a failure.
func (s *Store) Stats() Stats {
	s.mu.RLock()
	stats := Stats{
		HeadBytes:      totalSize(s.view.heads),
		EventBytes:     totalSize(s.view.texts),
		RecordBytes:    totalSize(s.view.records),
		BufferedBytes:  uint64(s.Buffered() + s.frozen.size.Load()),
		UncheckedBytes: s.scrubbing.unchecked.Load(),
	}
	s.mu.RUnlock()
	if s.failure.check() != nil {
		return Stats{}
	}
	err := s.failure.guard(func() error {
		stats.CompactionDebt = s.db.Metrics().Compact.EstimatedDebt
		lists, err := s.db.EstimateDiskUsage([]byte{kindList}, []byte{kindList + 1})
		stats.HeadBytes += lists
		return err
	})
	if err != nil {
		return Stats{}
	}
	return stats
}

func totalSize(segments []*segment) (size uint64) {
	for _, s := range segments {
		size += uint64(s.size)
	}
	return size
}
