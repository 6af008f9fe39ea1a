package store

import (
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parcelwise/waybill/internal/codec"
	"github.com/parcelwise/waybill/internal/entry"
	"github.com/parcelwise/waybill/internal/state"
)

// Apply implements state.Store. A batch without an index cannot fail to take a key.
func (s *Store) Apply(shard uint32, data []byte) {
	batch := s.db.NewBatch()
	defer batch.Close()
	key, value := make([]byte, 0, 128), make([]byte, 0, 256)
	var w entry.Write
	r := entry.Read(data)
	for r.Next(&w) {
		key = recordKey(key[:0], shard, w.Client, w.Seq)
		value = codec.AppendBytes(codec.AppendFixed(value[:0], w.Fingerprint), w.Answer)
		_ = batch.Set(key, value, nil)
		if len(w.Key) > 0 {
			_ = batch.Set(headKey(key[:0], shard, w.Key), w.Head, nil)
		}
		for _, event := range w.Events {
			key = eventKey(key[:0], shard, w.Key, event.Field, event.Position)
			value = codec.AppendFixed(codec.AppendBytes(value[:0], w.Client), w.Seq)
			_ = batch.Set(key, codec.AppendBytes(value, event.Text), nil)
		}
	}
	s.buffered.Add(int64(batch.Len()))
	if r.Err() != nil {
		s.failure.report(damaged("an entry of shard %d: %v", shard, r.Err()))
	} else if err := batch.Commit(pebble.NoSync); err != nil {
		s.failure.report(classify(err))
	}
}

// Buffered implements state.Store.
func (s *Store) Buffered() int64 { return s.buffered.Load() }

// BeginCheckpoint implements state.Store.
func (s *Store) BeginCheckpoint(c state.Checkpoint) func() error {
	s.buffered.Store(0)
	batch := s.db.NewBatch()
	_ = batch.Set(replayKey, codec.AppendUint(nil, c.ReplayFrom), nil)
	for _, summary := range c.Summaries {
		s.addSummary(batch, summary)
	}
	return func() error {
		return s.failure.guard(func() error {
			if err := s.flush(batch); err != nil {
				return err
			}
			return s.sweep()
		})
	}
}

func (s *Store) addSummary(batch *pebble.Batch, summary state.Summary) {
	_ = batch.Set(prefix(nil, kindSummary, summary.Shard), encodeSummary(summary), nil)
	s.sweeper.keptFrom[summary.Shard] = summary.KeptFrom
}

func encodeSummary(summary state.Summary) []byte {
	return codec.AppendBytes(codec.AppendUint(nil, summary.KeptFrom), summary.Data)
}

func (s *Store) flush(batch *pebble.Batch) error {
	defer batch.Close()
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	return s.db.Flush()
}

// sweeper finds expired completion records. They are sorted by client, so it
// has to look at them all; each checkpoint takes some shards in turn.
type sweeper struct {
	keptFrom map[uint32]uint64
	turn     int
}

const checkpointsPerSweep = 32

func (s *Store) sweep() error {
	s.sweeper.turn = (s.sweeper.turn + 1) % checkpointsPerSweep
	for i, shard := range slices.Sorted(maps.Keys(s.sweeper.keptFrom)) {
		if i%checkpointsPerSweep != s.sweeper.turn {
			continue
		}
		var deleteErr error
		start, end := span(kindRecord, shard)
		err := s.scan(start, end, func(key, _ []byte) bool {
			if lastNumber(key) < s.sweeper.keptFrom[shard] {
				deleteErr = s.db.Delete(key, pebble.NoSync)
			}
			return deleteErr == nil
		})
		if err != nil {
			return err
		}
		if deleteErr != nil {
			return deleteErr
		}
	}
	return nil
}
