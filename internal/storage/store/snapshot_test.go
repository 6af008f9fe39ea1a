package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// sampleSnapshot has a write on the disk, and one in a buffer.
func sampleSnapshot(t testingT) []byte {
	s, _ := mustOpen(t, testConfig(vfs.NewMem()))
	defer s.Close()
	s.Apply(0, numbered(1, "on the disk"))
	require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
	s.Apply(0, numbered(2, "in a buffer"))
	stream, err := export(s, 0)
	require.NoError(t, err)
	return stream
}

func TestBrokenSnapshotIsRefused(t *testing.T) {
	t.Parallel()
	stream := sampleSnapshot(t)
	for _, store := range []string{"disk", "memory"} {
		var s state.Store = state.NewMemory()
		if store == "disk" {
			config := testConfig(vfs.NewMem())
			config.sizes = nil
			onDisk, _ := mustOpen(t, config)
			defer onDisk.Close()
			s = onDisk
		} else {
			s.Apply(0, numbered(1, "in memory"))
			stream, _ = export(s, 0)
		}
		for i := range stream {
			flipped := bytes.Clone(stream)
			flipped[i] ^= 1 << (i % 8)
			for _, broken := range [][]byte{stream[:i], flipped} {
				_, err := s.Stage(0, bytes.NewReader(broken))
				require.Error(t, err, "%s, byte %d", store, i)
				require.NotErrorIs(t, err, state.ErrDamaged)
			}
		}
		_, err := s.Stage(0, bytes.NewReader(stream))
		require.NoError(t, err)
	}
}

// FuzzStage gives the store any bytes as a snapshot, and also as the items of each
// part, in frames with true checksums. Whatever it takes in, it must be able to send on.
func FuzzStage(f *testing.F) {
	sample := sampleSnapshot(f)
	f.Add(sample)
	require.NoError(f, readFrames(bytes.NewReader(sample), func(frame frame) error {
		f.Add(frame.items)
		return nil
	}))
	var writes []byte
	for w, model := newWriter(1), state.NewMemory(); len(writes) < 2000; {
		writes = entry.AppendWrite(writes, w.next(model, 0))
		f.Add(bytes.Clone(writes))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		streams := [][]byte{data}
		for fuzzed := range partWrites + 1 {
			// The sample's other parts give the stretches something to point at.
			var framed bytes.Buffer
			frames := newFrameWriter(&framed, defaultSizes.frame)
			require.NoError(t, readFrames(bytes.NewReader(sample), func(f frame) error {
				if f.part < fuzzed {
					frames.begin(f.part)
					frames.frame = append(frames.frame, f.items...)
				}
				return nil
			}))
			frames.begin(fuzzed)
			frames.frame = append(frames.frame, data...)
			require.NoError(t, frames.end())
			streams = append(streams, framed.Bytes())
		}

		s, _ := mustOpen(t, testConfig(vfs.NewMem()))
		defer s.Close()
		for _, stream := range streams {
			staged, err := s.Stage(0, bytes.NewReader(stream))
			require.NotErrorIs(t, err, state.ErrDamaged)
			if err == nil {
				require.NoError(t, s.Replace([]state.Replacement{{Data: staged}}))
				_, err = export(s, 0)
				require.NoError(t, err)
			}
			require.NoError(t, s.failure.check())
		}
	})
}

func TestSnapshotsThatWaitTogetherShareACommit(t *testing.T) {
	t.Parallel()
	const count = 16
	config := testConfig(vfs.NewMem())
	config.sizes = nil
	s, _ := mustOpen(t, config)
	defer s.Close()
	w, model, streams := newWriter(1), state.NewMemory(), make([][]byte, count)
	for shard := range uint32(count) {
		w.write(s, model, shard, 10)
		require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
		var err error
		streams[shard], err = export(s, shard)
		require.NoError(t, err)
	}

	s.building.Lock()
	before := s.epoch
	replacements := make([]state.Replacement, count)
	var staging errgroup.Group
	for shard := range uint32(count) {
		staging.Go(func() error {
			data, err := s.Stage(shard, bytes.NewReader(streams[shard]))
			replacements[shard] = state.Replacement{Summary: state.Summary{Shard: shard}, Data: data}
			return err
		})
	}
	assert.Eventually(t, func() bool {
		s.pieces.mu.Lock()
		defer s.pieces.mu.Unlock()
		return len(s.pieces.waiting) == count
	}, time.Minute, time.Millisecond)
	s.building.Unlock()
	require.NoError(t, staging.Wait())
	require.NoError(t, s.holding(&s.building, func() error {
		assert.Equal(t, before+1, s.epoch)
		return nil
	}))

	require.NoError(t, s.Replace(replacements))
	for shard := range uint32(count) {
		require.NoError(t, w.compare(s, model, shard, 0))
	}
}

// With no cache, Pebble uses a block's memory again as soon as an iterator leaves it.
func TestSnapshotOfManyEpochsWithNoCache(t *testing.T) {
	t.Parallel()
	config := testConfig(vfs.NewMem())
	config.sizes, config.CacheSize = nil, 1
	s, _ := mustOpen(t, config)
	defer s.Close()
	w, model := newWriter(1), state.NewMemory()
	for range fanIn - 1 {
		w.write(s, model, 0, 40)
		require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
	}
	require.NoError(t, copyShard(s, 0, state.Summary{Shard: 0}))
	require.NoError(t, w.compare(s, model, 0, 0))
}
