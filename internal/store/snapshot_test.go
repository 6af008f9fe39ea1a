package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/entry"
	"github.com/parcelwise/waybill/internal/state"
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
		frames := newFrameWriter(&framed)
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
