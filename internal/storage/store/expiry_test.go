package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/entry"
	fields "github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// The erased record shares its packs and tables with one that stays, and the store restarts before it purges.
func TestErasedRecordsLeaveTheDisk(t *testing.T) {
	t.Parallel()
	const events = 2 * manyEvents
	disk := newMemDisk()
	config := testConfig(disk)
	config.sizes = &defaultSizes
	s, _ := mustOpen(t, config)
	apply := func(w *entry.Write) { s.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), w)) }
	for n := uint64(1); n <= events; n++ {
		s.Apply(0, numbered(n, fmt.Sprint("kept ", n)))
		apply(&entry.Write{
			Client: []byte("other"), Seq: n, Completion: entry.Completion{Answer: []byte("answer")},
			Key: []byte("doomed"), Head: []byte("Zq8vXw2J"),
			Events: []entry.Event{{Field: []byte("field"), Position: n, Text: []byte("Rk5mPb7Y")}},
		})
		if n%manyEvents == 0 {
			require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
		}
	}
	require.True(t, onDisk(t, disk, "Zq8vXw2J"))
	require.True(t, onDisk(t, disk, "Rk5mPb7Y"))

	s.stop()
	s.background.Wait()
	apply(&entry.Write{Key: []byte("doomed")})
	require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
	require.NoError(t, s.Close())
	s, _ = mustOpen(t, config)
	defer s.Close()
	requireGone(t, disk, "Zq8vXw2J")
	requireGone(t, disk, "Rk5mPb7Y")
	tidyFully(t, s)
	require.False(t, onDisk(t, disk, "doomed"), "the key stays")

	page, err := s.Events(0, "key", "field", 1, events)
	require.NoError(t, err)
	for _, event := range page {
		require.Equal(t, fmt.Sprint("kept ", event.Position), event.Event)
	}
	found, err := s.Find(0, state.Query{Client: "other", Seq: 1})
	require.NoError(t, err)
	require.NotNil(t, found.Record, "completion records are untouched")
}

// Live events must survive any number of rewrites around them.
func TestPurgeSparesWhatLives(t *testing.T) {
	w := newWriter(1)
	w.expiring = true
	purgeSpares(t, w)
}

func purgeSpares(t *testing.T, w *writer) {
	t.Parallel()
	model := state.NewMemory()
	w.formats = formatsOf(t)
	s, _ := mustOpen(t, testConfig(newMemDisk()))
	defer s.Close()
	for range 2 * fanIn {
		require.NoError(t, w.fill(s, model, 6))
		purgeFully(t, s)
		for shard := range uint32(testShards) {
			require.NoError(t, w.compare(s, model, shard, w.now))
		}
	}
}

// A replica that missed an erasure gets a snapshot instead. Its old state is too small a part of any table to be tidied.
func TestReplacedStateIsPurged(t *testing.T) {
	t.Parallel()
	disk := newMemDisk()
	config := testConfig(disk)
	config.sizes = &defaultSizes
	s, _ := mustOpen(t, config)
	defer s.Close()
	s.Apply(1, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &entry.Write{
		Client: []byte("other"), Seq: 1, Completion: entry.Completion{Answer: []byte("answer")},
		Key: []byte("doomed"), Head: []byte("Zq8vXw2J"),
		Events: []entry.Event{{Field: []byte("field"), Position: 1, Text: []byte("Rk5mPb7Y")}},
	}))
	for n := range uint64(100) {
		s.Apply(0, numbered(n+1, "kept"))
		s.Apply(2, numbered(n+1, "kept"))
	}
	require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
	require.True(t, onDisk(t, disk, "Zq8vXw2J") && onDisk(t, disk, "Rk5mPb7Y"))

	require.NoError(t, s.Replace([]state.Replacement{{Summary: state.Summary{Shard: 1}}}))
	requireGone(t, disk, "Zq8vXw2J")
	requireGone(t, disk, "Rk5mPb7Y")
	_, err := s.Events(2, "key", "field", 1, 100)
	require.NoError(t, err)
}

// BenchmarkExpiry times the checkpoints of a record's life, one step for all records at a time.
func BenchmarkExpiry(b *testing.B) {
	s, _ := mustOpen(b, Config{Dir: b.TempDir(), CacheSize: 256 << 20})
	defer s.Close()
	seq := uint64(0)
	step := func(unit string, write entry.Write) {
		for i := range b.N {
			seq++
			write.Key, write.Seq = fmt.Appendf(nil, "parcel/%d", i), seq
			s.Apply(uint32(i%64), entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &write))
		}
		began := time.Now()
		require.NoError(b, s.BeginCheckpoint(state.Checkpoint{})())
		b.ReportMetric(time.Since(began).Seconds()*1e6/float64(b.N), unit)
	}
	client, events := []byte("client"), []entry.Event{{Field: []byte("history"), Position: 1, Text: make([]byte, 100)}}
	step("create-µs", entry.Write{Client: client, Head: []byte("head"), Events: events})
	step("set-ttl-µs", entry.Write{Client: client, Head: fields.AppendExpiry(nil, 0, 1)})
	step("erase-µs", entry.Write{})
}
