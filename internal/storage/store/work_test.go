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

// meteredStore counts the bytes that it reads from its disk. It has no background work.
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

func openMetered(t *testing.T) *meteredStore {
	s := &meteredStore{t: t}
	config := quietConfig(meteredDisk{vfs.NewMem(), &s.read})
	s.Store, _ = mustOpen(t, config)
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

func scans(first, last uint64) (events []entry.Event) {
	for n := first; n <= last; n++ {
		events = append(events, entry.Event{Field: []byte("history"), Position: n, Text: []byte("scan")})
	}
	return events
}

// longKey does not compress.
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
		"trim":         {Head: moved, Events: []entry.Event{entry.Drop([]byte("history"), manyEvents+2)}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := openMetered(t)
			saveAll := func(w entry.Write, step int) {
				for n := 0; n < records; n += step {
					w.Key = []byte(longKey(n))
					s.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &w))
				}
				s.save()
			}
			saveAll(entry.Write{Head: fields.AppendExpiry(nil, 0, was), Events: scans(1, manyEvents+1)}, 1)
			const step = 20
			require.Zero(t, s.readBy(func() { saveAll(w, step) }))
			due, err := s.Due(0, state.Deadline{}, was, records)
			require.NoError(t, err)
			require.Len(t, due, records-records/step)
		})
	}
}

func TestReadsPassNoOtherRecordsCuts(t *testing.T) {
	t.Parallel()
	const records = 2000
	s := openMetered(t)
	s.write(0, "a", scans(1, manyEvents)...)
	for _, events := range [][]entry.Event{scans(1, manyEvents), nil} {
		for n := range records {
			s.write(1, longKey(n), events...)
		}
		s.save()
	}
	const aFewPacks = 64 << 10
	require.Less(t, s.readBy(func() {
		_, err := s.Events(0, "a", "history", 1, manyEvents)
		require.NoError(t, err)
	}), int64(aFewPacks))
	require.Less(t, s.readBy(func() {
		_, err := export(s, 0)
		require.NoError(t, err)
	}), int64(aFewPacks))
}

func TestAPurgeReadsEachByteAFewTimes(t *testing.T) {
	const records = 2000
	for name, removal := range map[string][]entry.Event{
		"erasure":  nil,
		"deletion": {entry.Drop([]byte("history"), entry.All)},
		"trim":     {entry.Drop([]byte("history"), manyEvents)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := openMetered(t)
			s.simulation.FanIn = 2
			for step, events := range [][]entry.Event{scans(1, manyEvents), removal} {
				for n := 0; n < records; n += 1 + step {
					s.write(0, longKey(n), events...)
				}
				s.save()
			}
			before := fileSize(s.view.all()...)
			require.Less(t, s.readBy(func() { tidyFully(t, s.Store) }), int64(2*before))
			require.Less(t, fileSize(s.view.all()...), before*3/4)
		})
	}
}

func TestAPageOfALongHistoryTakesAFewPacks(t *testing.T) {
	t.Parallel()
	const checkpoints, each = 5, 20_000
	s := openMetered(t)
	for n := range uint64(checkpoints) {
		s.write(0, "a", scans(n*each+1, (n+1)*each)...)
		s.save()
	}
	require.Less(t, s.readBy(func() {
		page, err := s.Events(0, "a", "history", 3*each-50, 3*each+49)
		require.NoError(t, err)
		require.Len(t, page, 100)
	}), int64(3*2*s.sizes.widePack))
}

func TestAStartReadsNoTable(t *testing.T) {
	t.Parallel()
	disk, _ := filledDisk(t, newWriter(1), 20)
	var read atomic.Int64
	s, _ := mustOpen(t, quietConfig(meteredDisk{disk, &read}))
	defer s.Close()
	require.Zero(t, read.Load())
}

// The events are walked once, when the record's last write has been gathered.
func TestTrimsDoNotWalkTheGatheredEvents(t *testing.T) {
	const writes, kept = 1000, 10
	var b batch
	for n := uint64(1); n <= writes; n++ {
		b.gatherEvents(&entry.Write{Events: append(scans(n, n), entry.Drop([]byte("history"), max(n, kept)-kept+1))}, 0)
		require.Len(t, b.events, int(n))
	}
	require.Equal(t, drops{"history": writes - kept + 1}, b.applyDrops())
	require.Len(t, b.events, kept)
	require.EqualValues(t, writes-kept+1, b.events[0].position)
}

func TestSnapshotOfAQuietShardReadsNoMoreAsOthersGrow(t *testing.T) {
	t.Parallel()
	s, written := openMetered(t), uint64(0)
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
	s.write(0, "a", scans(1, manyEvents)...)
	young := exportedAfter(2 * fanIn)
	s.write(0, "a", scans(manyEvents+1, manyEvents+1)...)
	s.write(0, "b", scans(1, 1)...)
	require.Less(t, exportedAfter(20*fanIn), 2*young)

	for key, last := range map[string]uint64{"a": manyEvents + 1, "b": 1} {
		events, err := s.Events(2, key, "history", 1, last)
		require.NoError(t, err)
		require.Len(t, events, int(last))
	}
}

func TestACheckpointIsCompressedOnlyIfTheDiskIsShort(t *testing.T) {
	saved := func(short bool) (size int64) {
		s := openMetered(t)
		s.compress = func() bool { return short }
		for i := range 1000 {
			s.write(0, fmt.Sprint("parcel/", i), entry.Event{Field: []byte("scans"), Position: 1, Text: []byte(strings.Repeat("delivered ", 50))})
		}
		s.save()
		names, err := s.fs.List(s.dir)
		require.NoError(t, err)
		for _, name := range names {
			info, err := s.fs.Stat(s.fs.PathJoin(s.dir, name))
			require.NoError(t, err)
			size += info.Size()
		}
		return size
	}
	require.Less(t, saved(true), saved(false)/2)
}
