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

// sampleSnapshot has both kinds of frame.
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

// FuzzStage gives the store any bytes as a snapshot, and also as the writes of
// frames with true checksums. Whatever it takes in, it must be able to send on.
func FuzzStage(f *testing.F) {
	f.Add(sampleSnapshot(f))
	var writes []byte
	for w, model := newWriter(1), state.NewMemory(); len(writes) < 2000; {
		writes = entry.AppendWrite(writes, w.next(model, 0))
		f.Add(bytes.Clone(writes))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var framed bytes.Buffer
		frames := newFrameWriter(&framed, defaultSizes.frame)
		for _, frames.effectsOnly = range []bool{true, false} {
			frames.frame = append(frames.frame, data...)
			frames.flush()
		}
		require.NoError(t, frames.end())

		s, _ := mustOpen(t, testConfig(vfs.NewMem()))
		defer s.Close()
		for _, stream := range [][]byte{data, framed.Bytes()} {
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
	stream, config := sampleSnapshot(t), testConfig(vfs.NewMem())
	config.sizes = nil
	s, _ := mustOpen(t, config)
	defer s.Close()

	s.building.Lock()
	before := s.epoch
	replacements := make([]state.Replacement, count)
	var staging errgroup.Group
	for shard := range uint32(count) {
		staging.Go(func() error {
			data, err := s.Stage(shard, bytes.NewReader(stream))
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
	alone, err := s.Stage(count, bytes.NewReader(stream))
	require.NoError(t, err)
	require.NoError(t, s.Replace([]state.Replacement{{Summary: state.Summary{Shard: count}, Data: alone}}))
	want, err := export(s, count)
	require.NoError(t, err)
	for shard := range uint32(count) {
		got, err := export(s, shard)
		require.NoError(t, err)
		require.Equal(t, want, got, "shard %d is as if it had been staged alone", shard)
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
