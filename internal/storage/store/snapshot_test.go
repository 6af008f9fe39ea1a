package store

import (
	"bytes"
	"encoding/binary"
	"slices"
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

// withItems returns a snapshot that has other items in the frames of one part, and true checksums.
func withItems(t *testing.T, stream []byte, changed part, items []byte) (framed []byte) {
	var checksum uint32
	require.NoError(t, readFrames(bytes.NewReader(stream), func(f frame) error {
		if f.part == changed {
			f.items = items
		}
		framed = appendFrame(framed, &checksum, stream[4], f)
		return nil
	}))
	return appendFrame(framed, &checksum, stream[4], frame{})
}

func appendFrame(stream []byte, checksum *uint32, version byte, f frame) []byte {
	header := binary.LittleEndian.AppendUint32([]byte{4: version, 5: byte(f.part)}, uint32(len(f.items)))
	*checksum = extendChecksum(*checksum, header, f.items)
	binary.LittleEndian.PutUint32(header, *checksum)
	return slices.Concat(stream, header, f.items)
}

// FuzzStage gives the store any bytes as a snapshot, and also as the items of each
// part, in frames with true checksums. Whatever it takes in, it must be able to send on.
func FuzzStage(f *testing.F) {
	sample, old := sampleSnapshot(f), readOldSample(f).snapshot(0)
	for _, stream := range [][]byte{sample, old} {
		f.Add(stream)
		require.NoError(f, readFrames(bytes.NewReader(stream), func(frame frame) error {
			f.Add(bytes.Clone(frame.items))
			return nil
		}))
	}
	var writes []byte
	for w, model := newWriter(1), state.NewMemory(); len(writes) < 2000; {
		writes = entry.AppendWrite(writes, w.next(model, 0))
		f.Add(bytes.Clone(writes))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		streams := [][]byte{data}
		for fuzzed := range partWrites + 2 {
			streams = append(streams, withItems(t, sample, fuzzed, data), withItems(t, old, fuzzed, data))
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

	tidyFully(t, s)
	s.pieces.turn <- struct{}{}
	before := s.current().epoch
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
	<-s.pieces.turn
	require.NoError(t, staging.Wait())
	require.Equal(t, before+1, s.current().epoch)

	require.NoError(t, s.Replace(replacements))
	for shard := range uint32(count) {
		require.NoError(t, w.compare(s, model, shard, 0))
	}
}
