package store

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/storage/state"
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
		return s.inNewEpoch(func(next *view) error {
			next.replayFrom = c.ReplayFrom
			return s.checkpoint(frozen, next, summaries)
		})
	}
}

func (s *Store) checkpoint(frozen *tape, next *view, summaries map[uint32]state.Summary) error {
	shards := frozen.shards()
	// Shards are written in the order of their slots. If that goes track by track, few pages of memory are in use at a time.
	all := slices.AppendSeq(slices.Clone(shards), maps.Keys(summaries))
	slices.SortFunc(all, func(a, b uint32) int { return cmp.Or(cmp.Compare(a%tracks, b%tracks), cmp.Compare(a, b)) })
	for _, shard := range all {
		if _, ok := next.shards[shard]; !ok {
			next.shards[shard] = tenancy{slot: s.slots.allocate()}
		}
	}
	slices.SortFunc(shards, func(a, b uint32) int { return cmp.Compare(next.shards[a].slot, next.shards[b].slot) })

	b, err := s.newBatch()
	if err != nil {
		return err
	}
	s.addTape(b, frozen, shards, next)
	paths, err := closeTables(append(b.end(next), s.writeNotes(next, summaries))...)
	if err := cmp.Or(err, s.interleave()); err != nil {
		return err
	}
	err = s.exclusively(func() error { return s.commit(paths, next, func() { s.frozen = newTape() }) })
	if err != nil {
		return err
	}
	frozen.release()
	return s.mark.advance(s.epoch)
}

// addTape rests now and then, if it is well ahead of the next checkpoint and no snapshot waits for it to end.
func (s *Store) addTape(b *batch, frozen *tape, shards []uint32, next *view) {
	pace := pacer{time.Now()}
	b.pause = func(done int) {
		if pace.due() && s.Buffered() < int64(done)*2/3 && !s.slots.anyStaged() {
			pace.rest(0)
		}
	}
	var chunks, upcoming []chunk
	for i, shard := range shards {
		if i == 0 {
			upcoming = frozen.backlog(shard).appendChunks(nil)
		}
		chunks, upcoming = upcoming, chunks[:0]
		if i+1 < len(shards) {
			upcoming = frozen.backlog(shards[i+1]).appendChunks(upcoming)
		}
		b.upcoming = upcoming
		b.add(next.shards[shard].slot, chunks)
	}
}

// Replace implements state.Store. The slots that it leaves are tidied away later.
func (s *Store) Replace(replacements []state.Replacement) error {
	return s.inNewEpoch(func(next *view) error {
		// The tidier must not look between a slot's claim and its commit, when nothing shows it to be in use.
		return s.exclusively(func() error { return s.replace(replacements, next) })
	})
}

func (s *Store) replace(replacements []state.Replacement, next *view) error {
	summaries := map[uint32]state.Summary{}
	var purged []slot
	for _, replacement := range replacements {
		shard := replacement.Summary.Shard
		summaries[shard] = replacement.Summary
		if old, ok := s.view.shards[shard]; ok && replacement.Purge {
			purged = append(purged, old.slot)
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
	garbage, litter := s.newTableWriter(kindHole), s.litterSlots(purged)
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
	if err := s.mark.advance(s.epoch); err != nil {
		return err
	}
	return s.forgetSalvaged(next)
}

// writeNotes writes what load needs to rebuild next, once next has taken in the summaries.
func (s *Store) writeNotes(next *view, summaries map[uint32]state.Summary) *tableWriter {
	w := s.newTableWriter(kindProgress)
	progress := codec.AppendUint(codec.AppendUint(nil, s.epoch), s.slots.lastAllocated())
	w.set([]byte{kindProgress}, codec.AppendUint(codec.AppendUint(progress, next.replayFrom), next.nextPack))
	shards, before := slices.Sorted(maps.Keys(next.shards)), s.current()
	for _, shard := range shards {
		if t := next.shards[shard]; t.slot != before.shards[shard].slot {
			w.set(shardKey(kindSlot, shard), t.encode())
		}
	}
	for _, shard := range shards {
		if summary, ok := summaries[shard]; ok {
			t := next.shards[shard]
			t.keptFrom = summary.KeptFrom
			next.shards[shard] = t
			w.set(shardKey(kindSummary, shard), codec.AppendBytes(codec.AppendUint(nil, summary.KeptFrom), summary.Data))
		}
	}
	return w
}
