package store

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// numbered returns an entry with the nth write of one client to one history.
func numbered(n uint64, text string) []byte {
	return entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &entry.Write{
		Client: []byte("client"), Seq: n, Completion: entry.Completion{Answer: fmt.Appendf(nil, "answer to %s", text)},
		Key: []byte("key"), Head: fmt.Append(nil, n),
		Events: []entry.Event{{Field: []byte("field"), Position: n, Text: []byte(text)}},
	})
}

// requireGone waits for the store to delete the files that have some bytes.
func requireGone(t *testing.T, disk *memDisk, text string) {
	require.Eventually(t, func() bool { return !onDisk(t, disk, text) }, time.Minute, time.Millisecond, text)
}

func onDisk(t *testing.T, disk *memDisk, text string) bool {
	image := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: newWriter(0).random})
	names, err := image.List(testDir)
	require.NoError(t, err)
	for _, name := range names {
		if _, err := disk.Stat(disk.PathJoin(testDir, name)); err == nil && bytes.Contains(readFile(t, image, name), []byte(text)) {
			return true
		}
	}
	return false
}

func TestExpiredRecordsLeaveTheDisk(t *testing.T) {
	disk := newMemDisk()
	s, _ := mustOpen(t, testConfig(disk))
	defer s.Close()
	s.Apply(0, numbered(1, "idle"))
	for n := range uint64(100) {
		s.Apply(1, numbered(n+1, "busy"))
	}
	require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
	require.True(t, onDisk(t, disk, "answer to busy"))

	require.NoError(t, s.BeginCheckpoint(state.Checkpoint{Summaries: []state.Summary{{Shard: 1, KeptFrom: 101}}})())
	requireGone(t, disk, "answer to busy")
	found, err := s.Find(0, state.Query{Client: "client", Seq: 1})
	require.NoError(t, err)
	require.NotNil(t, found.Record, "a shard whose KeptFrom stands still keeps its records")
}

func TestVacatedSlotsLeaveTheDisk(t *testing.T) {
	disk := newMemDisk()
	s, _ := mustOpen(t, testConfig(disk))
	s.Apply(0, numbered(1, "left behind"))
	stream, err := export(s, 0)
	require.NoError(t, err)
	require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
	const inHeads = "\x05field"
	require.True(t, onDisk(t, disk, inHeads))
	require.True(t, onDisk(t, disk, "left behind"))
	for _, discard := range []bool{true, false} {
		staged, err := s.Stage(1, bytes.NewReader(stream))
		require.NoError(t, err)
		if discard {
			staged.Discard()
		}
	}
	require.NoError(t, s.Replace([]state.Replacement{{}}))
	require.NoError(t, s.Close())

	s, _ = mustOpen(t, testConfig(disk))
	defer s.Close()
	requireGone(t, disk, "left behind")
	requireGone(t, disk, inHeads)
	tidyFully(t, s)
	stats := s.Stats()
	require.Zero(t, stats.EventBytes+stats.RecordBytes)
}

func TestSegmentsStayFew(t *testing.T) {
	t.Parallel()
	config := testConfig(vfs.NewMem())
	config.sizes = &sizes{}
	*config.sizes = defaultSizes
	config.sizes.minSegment = 1
	s, _ := mustOpen(t, config)
	defer s.Close()
	for n := range uint64(300) {
		s.Apply(0, numbered(n+1, "text"))
		require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
	}
	tidyFully(t, s)
	require.Less(t, len(s.view.records), 2*fanIn)
	require.Less(t, len(s.view.ofSlot(1)), 2*spread)
	page, err := s.Events(0, "key", "field", 1, 300)
	require.NoError(t, err)
	require.Len(t, page, 300)
}

func TestPageEndsAtItsSize(t *testing.T) {
	s, _ := mustOpen(t, testConfig(vfs.NewMem()))
	defer s.Close()
	for n := range uint64(60) {
		s.Apply(0, numbered(n+1, strings.Repeat("x", api.MaxEventSize)))
		if n == 45 {
			require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
		}
	}
	for first := uint64(1); first <= 50; first++ {
		page, err := s.Events(0, "key", "field", first, 60)
		require.NoError(t, err)
		require.Len(t, page, api.MaxPageSize/api.MaxEventSize)
		require.Equal(t, first, page[0].Position)
	}
	_, err := s.Events(0, "key", "field", 60, 61)
	require.ErrorContains(t, err, "no event 61")
}

func TestIndexSurvivesCollision(t *testing.T) {
	tape := newTape()
	for _, w := range [][2]string{{"a", "first"}, {"a", "second"}, {"b", "other"}} {
		tape.add(0, entry.AppendWrite(nil, &entry.Write{Key: []byte(w[0]), Head: []byte(w[1])}))
	}
	b := tape.backlog(0)
	last := b.catchUp(byKey).last
	last[hashString("a")] = last[hashString("b")]
	require.Equal(t, "second", string(b.head("a")))
}

// A reader that saw seq 3 and not seq 2 would take an applied write for a superseded one.
func TestOvertakenReaderSeesNoGap(t *testing.T) {
	s, _ := mustOpen(t, testConfig(vfs.NewMem()))
	defer s.Close()
	s.Apply(0, numbered(1, ""))
	overtaken := s.active.Load().backlog(0)
	s.Apply(0, numbered(2, ""))
	s.Apply(0, numbered(3, ""))
	require.EqualValues(t, 3, s.active.Load().backlog(0).latest("client"))
	require.EqualValues(t, 3, overtaken.latest("client"))
	require.NotNil(t, overtaken.record("client", 2))
}

// TestReadsSeeWhatWasApplied reads while writes move from buffer to buffer to segment to segment.
func TestReadsSeeWhatWasApplied(t *testing.T) {
	t.Parallel()
	s, _ := mustOpen(t, testConfig(vfs.NewMem()))
	defer s.Close()
	s.Apply(0, numbered(1, "text"))
	var applied atomic.Uint64
	applied.Store(1)
	var readers sync.WaitGroup
	ctx, stop := context.WithCancel(context.Background())
	defer readers.Wait()
	defer stop()
	for seed := range uint64(2) {
		readers.Go(func() {
			for random := newWriter(seed).random; ctx.Err() == nil && !t.Failed(); {
				last := applied.Load()
				n := last - random.Uint64N(min(last, 30))
				head, headErr := s.Head(0, "key")
				page, pageErr := s.Events(0, "key", "field", n, last)
				found, findErr := s.Find(0, state.Query{Client: "client", Seq: n, Since: n})
				var seen uint64
				_, _ = fmt.Sscan(string(head), &seen)
				assert.Equal(t, []error{nil, nil, nil}, []error{headErr, pageErr, findErr})
				assert.GreaterOrEqual(t, seen, last)
				assert.Len(t, page, int(last-n+1))
				assert.NotNil(t, found.Record)
			}
		})
	}
	for range 100 {
		finished, finish := make(chan error), s.BeginCheckpoint(state.Checkpoint{})
		go func() { finished <- finish() }()
		for range 10 {
			s.Apply(0, numbered(applied.Load()+1, "text"))
			applied.Add(1)
		}
		require.NoError(t, <-finished)
	}
}

func TestReadingKeepsItsBlocksFromReuse(t *testing.T) {
	s, _ := mustOpen(t, Config{FS: vfs.NewMem(), Dir: testDir})
	defer s.Close()
	fill := func(from uint64, letter string) {
		for n := range uint64(100) {
			s.Apply(0, numbered(from+n, strings.Repeat(letter, 10_000)))
		}
	}
	fill(1, "a")
	r, err := s.read(0, (*view).ofSlot)
	require.NoError(t, err)
	before := r.backlogs[0].gather(nil)
	require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
	fill(101, "b")
	require.True(t, bytes.Equal(before, r.backlogs[0].gather(nil)))
	r.finish(&err)
	require.NoError(t, err)
}
