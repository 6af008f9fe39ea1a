package store

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/entry"
	fields "github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// These tests count work, which must grow in line with what is saved or read.

// meteredStore counts the bytes that it reads from its disk. It has no background work, and a small cache.
type meteredStore struct {
	*Store
	t    *testing.T
	read atomic.Int64
}

type meteredDisk struct {
	vfs.FS
	read *atomic.Int64
}

type meteredFile struct {
	vfs.File
	read *atomic.Int64
}

func (d meteredDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	return meteredFile{file, d.read}, err
}

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	f.read.Add(int64(len(p)))
	return f.File.ReadAt(p, offset)
}

func openMetered(t *testing.T, cache int64) *meteredStore {
	s := &meteredStore{t: t}
	config := quietConfig(meteredDisk{vfs.NewMem(), &s.read})
	config.CacheSize = cache
	s.Store, _ = mustOpen(t, config)
	s.sizes.pack, s.sizes.settle = defaultSizes.pack, defaultSizes.settle
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

func (s *meteredStore) readBy(work func()) int64 {
	before := s.read.Load()
	work()
	return s.read.Load() - before
}

// write erases the record if it has no events.
func (s *meteredStore) write(shard uint32, key string, events ...entry.Event) {
	w := &entry.Write{Key: []byte(key), Events: events}
	if len(events) > 0 {
		w.Head = []byte("head")
	}
	s.Apply(shard, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), w))
}

func (s *meteredStore) save() { require.NoError(s.t, s.BeginCheckpoint(state.Checkpoint{})()) }

func (s *meteredStore) settleAll() {
	for more := true; more; {
		require.NoError(s.t, s.withSurvey(func(v *survey) (err error) {
			more, err = s.settle(s.t.Context(), v)
			return err
		}))
	}
}

func scans(first, last uint64) (events []entry.Event) {
	for n := first; n <= last; n++ {
		events = append(events, entry.Event{Field: []byte("history"), Position: n, Text: []byte("scan")})
	}
	return events
}

// longKey makes a few records' tombstones outgrow the cache. It does not compress.
func longKey(n int) string {
	var key strings.Builder
	fmt.Fprintf(&key, "%06d", n)
	for random := newWriter(uint64(n)).random; key.Len() < 400; {
		fmt.Fprintf(&key, "%016x", random.Uint64())
	}
	return key.String()
}

func TestACheckpointReadsNoOldRecord(t *testing.T) {
	const records, was = 2000, 1000
	moved := fields.AppendExpiry(nil, was, 2*was)
	for name, w := range map[string]entry.Write{
		"time to live": {Head: moved},
		"erasure":      {},
		"deletion":     {Head: moved, Events: []entry.Event{entry.Drop([]byte("history"), entry.All)}},
		"trim":         {Head: moved, Events: []entry.Event{entry.Drop([]byte("history"), earlyEvents+2)}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := openMetered(t, 1)
			saveAll := func(w entry.Write, was uint64, step int) {
				for n := 0; n < records; n += step {
					w.Key, w.Moved = []byte(longKey(n)), fields.Moved(was, w.Head)
					s.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &w))
				}
				s.save()
			}
			saveAll(entry.Write{Head: fields.AppendExpiry(nil, 0, was), Events: scans(1, earlyEvents+1)}, 0, 1)
			// Pebble reads the ends of the tables that it is given.
			const step, endsOfTables = 20, 100 << 10
			require.Less(t, s.readBy(func() { saveAll(w, was, step) }), int64(endsOfTables))
			due, err := s.Due(0, state.Deadline{}, was, records)
			require.NoError(t, err)
			require.Len(t, due, records-records/step)
		})
	}
}

func TestRemovingLongHistoriesReadsEachBlockAFewTimes(t *testing.T) {
	const records = 2000
	for name, removal := range map[string][]entry.Event{
		"erasure":  nil,
		"deletion": {entry.Drop([]byte("history"), entry.All)},
		"trim":     {entry.Drop([]byte("history"), earlyEvents+2)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := openMetered(t, 1<<20)
			for n := range records {
				s.write(0, longKey(n), scans(1, earlyEvents+1)...)
			}
			s.save()
			removeHalf := func(first int) {
				for n := first; n < records; n += 2 {
					s.write(0, longKey(n), removal...)
				}
				s.save()
				s.settleAll()
			}
			first := s.readBy(func() { removeHalf(0) })
			require.Less(t, s.readBy(func() { removeHalf(1) }), 3*first)
		})
	}
}

func TestReadsPassNoOtherRecordsTombstones(t *testing.T) {
	t.Parallel()
	const records = 2000
	s := openMetered(t, 1)
	s.write(0, "a", scans(1, earlyEvents+1)...)
	for n := range records {
		s.write(1, longKey(n), scans(1, earlyEvents+1)...)
	}
	s.save()
	for n := range records {
		s.write(1, longKey(n))
	}
	s.save()
	s.settleAll()
	s.write(0, "a", scans(earlyEvents+2, earlyEvents+2)...)

	const aFewBlocks = 200 << 10
	require.Less(t, s.readBy(func() {
		_, err := s.Events(0, "a", "history", earlyEvents+1, earlyEvents+2)
		require.NoError(t, err)
	}), int64(aFewBlocks))
	require.Less(t, s.readBy(func() {
		_, err := export(s, 0)
		require.NoError(t, err)
	}), int64(aFewBlocks))
}

func TestSnapshotPassesNoPurgedHolesForEachEpoch(t *testing.T) {
	t.Parallel()
	const epochs, records = 20, 20_000
	s := openMetered(t, 1)
	for n := range uint64(epochs) {
		s.write(0, "a", scans(n+1, n+1)...)
		s.save()
	}
	exported := func() int64 {
		return s.readBy(func() {
			_, err := export(s, 0)
			require.NoError(t, err)
		})
	}
	for _, events := range [][]entry.Event{scans(1, 1), nil} {
		for n := range records {
			s.write(1, fmt.Sprint(n), events...)
		}
		s.save()
	}
	s.settleAll()
	before := exported()
	require.NoError(t, s.withSurvey(func(v *survey) error { return s.deleteLitter(v.iter, []byte{kindHole}, []byte{kindHole + 1}) }))
	require.Less(t, exported(), 2*before)
}

// The events are walked once, when the record's last write has been gathered.
func TestTrimsDoNotWalkTheGatheredEvents(t *testing.T) {
	const writes, kept = 1000, 10
	var b batch
	for n := uint64(1); n <= writes; n++ {
		b.gatherEvents(&entry.Write{Events: append(scans(n, n), entry.Drop([]byte("history"), max(n, kept)-kept+1))})
		require.Len(t, b.events, int(n))
	}
	require.Equal(t, drops{"history": writes - kept + 1}, b.applyDrops())
	require.Len(t, b.events, kept)
	require.EqualValues(t, writes-kept+1, b.events[0].position)
}

func TestReplacedShardsShareTheirLitter(t *testing.T) {
	t.Parallel()
	const shards, segments = 50, 5
	s := openMetered(t, 1<<20)
	for n := range uint64(segments) {
		for shard := range uint32(shards) {
			s.write(shard, "a", scans(n+1, n+1)...)
		}
		s.save()
	}
	var all []state.Replacement
	for shard := range uint32(shards) {
		all = append(all, state.Replacement{Summary: state.Summary{Shard: shard}, Purge: true})
	}
	require.NoError(t, s.Replace(all))
	holes := 0
	require.NoError(t, s.withSurvey(func(v *survey) error {
		for range span(v.iter, []byte{kindHole}, []byte{kindHole + 1}) {
			holes++
		}
		return nil
	}))
	require.Equal(t, segments, holes)
}

func TestSnapshotOfAQuietShardVisitsFewEpochs(t *testing.T) {
	t.Parallel()
	s, written := openMetered(t, 1), uint64(0)
	exportedAfter := func(epochs int) int64 {
		for range epochs {
			written++
			// Each epoch's texts fill a block.
			s.write(1, "busy", entry.Event{Field: []byte("history"), Position: written, Text: make([]byte, 2*s.sizes.pack)})
			s.save()
		}
		tidyFully(t, s.Store)
		return s.readBy(func() { require.NoError(t, copyShard(s, 0, state.Summary{Shard: 2})) })
	}
	s.write(0, "a", scans(1, earlyEvents)...)
	young := exportedAfter(2 * s.sizes.vainHops)
	s.write(0, "a", scans(earlyEvents+1, earlyEvents+1)...)
	s.write(0, "b", scans(1, 1)...)
	require.Less(t, exportedAfter(20*s.sizes.vainHops), 2*young)

	for key, last := range map[string]uint64{"a": earlyEvents + 1, "b": 1} {
		events, err := s.Events(2, key, "history", 1, last)
		require.NoError(t, err)
		require.Len(t, events, int(last))
	}
}
