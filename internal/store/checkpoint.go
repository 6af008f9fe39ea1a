package store

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/codec"
	"github.com/parcelwise/waybill/internal/state"
)

// BeginCheckpoint implements state.Store.
func (s *Store) BeginCheckpoint(c state.Checkpoint) func() error {
	s.mu.Lock()
	frozen := s.active.Swap(newTape())
	s.frozen = frozen
	s.mu.Unlock()

	summaries := map[uint32]state.Summary{}
	for _, summary := range c.Summaries {
		summary.Data = slices.Clone(summary.Data)
		summaries[summary.Shard] = summary
	}
	return func() error {
		return s.exclusively(func() error { return s.checkpoint(frozen, c.ReplayFrom, summaries) })
	}
}

func (s *Store) checkpoint(frozen *tape, replayFrom uint64, summaries map[uint32]state.Summary) error {
	next := s.view.next()
	next.replayFrom = replayFrom
	shards := frozen.shards()
	for _, shard := range slices.Concat(shards, slices.Sorted(maps.Keys(summaries))) {
		if _, ok := next.shards[shard]; !ok {
			next.shards[shard] = tenancy{slot: s.slots.allocate()}
		}
	}
	slices.SortFunc(shards, func(a, b uint32) int { return cmp.Compare(next.shards[a].slot, next.shards[b].slot) })

	b := s.newBatch()
	var writes []byte
	pace, done := pacer{time.Now()}, 0
	for _, shard := range shards {
		writes = frozen.backlog(shard).gather(writes[:0])
		b.add(next.shards[shard].slot, []chunk{{writes: writes}})
		if done += len(writes); pace.due(0) && s.hasTimeToRest(done) {
			pace.rest()
		}
	}
	paths, err := closeTables(append(b.end(next), s.writeNotes(next, summaries))...)
	if err != nil {
		return err
	}
	if err := s.commit(paths, next, func() { s.frozen = newTape() }); err != nil {
		return err
	}
	frozen.release()
	return s.mark.advance(s.epoch)
}

// hasTimeToRest reports whether a checkpoint that has written so many bytes is
// well ahead of the next, and no snapshot waits for it to end.
func (s *Store) hasTimeToRest(done int) bool {
	return s.Buffered() < int64(done)*2/3 && !s.slots.anyStaged()
}

// Replace implements state.Store. The slots that it leaves are tidied away later.
func (s *Store) Replace(replacements []state.Replacement) error {
	return s.exclusively(func() error {
		s.epoch++
		next, summaries := s.view.next(), map[uint32]state.Summary{}
		var litter edits
		purging := false
		for _, replacement := range replacements {
			shard := replacement.Summary.Shard
			summaries[shard] = replacement.Summary
			if old, ok := s.view.shards[shard]; ok && replacement.Purge {
				s.litterSlot(&litter, old.slot)
				purging = true
			}
			if replacement.Data == nil {
				next.shards[shard] = tenancy{slot: s.slots.allocate()}
				continue
			}
			data := replacement.Data.(*staged)
			if err := s.slots.claim(data.slot); err != nil {
				return err
			}
			next.shards[shard] = tenancy{slot: data.slot}
		}
		if purging {
			litter.add(erasedHeadsKey(s.epoch), []byte{})
		}
		garbage := s.newTableWriter(kindHole)
		litter.flush(garbage)
		paths, err := closeTables(garbage, s.writeNotes(next, summaries))
		if err != nil {
			return err
		}
		err = s.commit(paths, next, func() {
			for shard := range summaries {
				s.active.Load().drop(shard)
			}
		})
		if err != nil {
			return err
		}
		s.slots.vacated.Store(true)
		return s.mark.advance(s.epoch)
	})
}

// writeNotes writes what load needs to rebuild next, once next has taken in the summaries.
func (s *Store) writeNotes(next *view, summaries map[uint32]state.Summary) *tableWriter {
	w := s.newTableWriter(kindProgress)
	progress := codec.AppendUint(codec.AppendUint(nil, s.epoch), s.slots.lastAllocated())
	w.set([]byte{kindProgress}, codec.AppendUint(progress, next.replayFrom))
	shards := slices.Sorted(maps.Keys(next.shards))
	for _, shard := range shards {
		if slot := next.shards[shard].slot; slot != s.view.shards[shard].slot {
			w.set(shardKey(kindSlot, shard), codec.AppendUint(nil, slot))
		}
	}
	for _, shard := range shards {
		if summary, ok := summaries[shard]; ok {
			next.shards[shard] = tenancy{next.shards[shard].slot, summary.KeptFrom}
			w.set(shardKey(kindSummary, shard), codec.AppendBytes(codec.AppendUint(nil, summary.KeptFrom), summary.Data))
		}
	}
	return w
}

// exclusively runs work that changes the database. If it fails, so does the store.
func (s *Store) exclusively(work func() error) error {
	defer s.wakeTidier()
	return s.failure.guard(func() error {
		s.writing.Lock()
		defer s.writing.Unlock()
		if err := s.failure.check(); err != nil {
			return err
		}
		// The failure must be known before the next writer starts from a stale view.
		s.failure.report(work())
		return s.failure.check()
	})
}

func (s *Store) countSublevels() int32 {
	count := s.db.Metrics().Levels[0].Sublevels
	s.sublevels.Store(count)
	return count
}

// commit makes tables part of the database, durably and all at once, and publishes next.
func (s *Store) commit(paths []string, next *view, dropBuffers func()) error {
	// Pebble never holds back an ingestion, however far its compactions are behind.
	for s.countSublevels() >= maxSublevels {
		if err := s.failure.check(); err != nil {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
	if err := s.db.Ingest(context.Background(), paths); err != nil {
		return err
	}
	return s.publish(next, dropBuffers)
}
