package raftlog

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/wal"
)

// flipping is a shared log that gives back one bit wrong.
type flipping struct {
	*wal.Log
	bit int
}

func (f flipping) ReadAt(p []byte, position uint64) error {
	err := f.Log.ReadAt(p, position)
	p[f.bit/8%len(p)] ^= 1 << (f.bit % 8)
	return err
}

func TestCompressedEntriesAreReadBackAndRecovered(t *testing.T) {
	config, dice := wal.Config{FS: vfs.NewMem(), Dir: "log"}, rand.New(rand.NewPCG(1, 2))
	shared, err := wal.Open(config, 0, nil)
	require.NoError(t, err)
	l, batch, plainSize := New(3, 1, EntryID{Index: 1, Term: 1}), Batch{}, 0
	batch.Restate(l)
	written := map[uint64][]byte{}
	for record := range 60 {
		batch.Compress = record%10 != 0
		for range 1 + dice.IntN(30) {
			// Some entries span blocks, and some records do not shrink.
			data := bytes.Repeat([]byte{byte(len(written))}, dice.IntN(1<<dice.IntN(16)))
			for i := 0; i < len(data); i += 1 + 64*(record%7) {
				data[i] = byte(dice.Uint32())
			}
			index := l.Last().Index + 1
			batch.Append(l, []Entry{{EntryID: EntryID{Index: index, Term: 1}, Data: data}})
			written[index], plainSize = data, plainSize+len(data)
		}
		before := shared.End()
		synced := l.Synced(before)
		batch.Flush(shared)
		require.Equal(t, synced, l.Synced(before))
		require.Equal(t, l.Last().Index, l.Synced(shared.End()))
	}
	end, err := shared.Sync()
	require.NoError(t, err)
	require.Less(t, int(end), plainSize/2)
	require.NoError(t, shared.Close())
	l.Release(l.Last().Index)

	recovery := NewRecovery(nil)
	shared, err = wal.Open(config, 0, recovery.Replay)
	require.NoError(t, err)
	defer shared.Close()
	recovered, err := recovery.Take(3, 1, l.Last())
	require.NoError(t, err)

	for _, l := range []*Log{l, recovered} {
		for index := uint64(2); index <= l.Last().Index; index++ {
			stored, err := l.place(index).read(shared, nil)
			require.NoError(t, err)
			require.True(t, bytes.Equal(written[index], stored[1:]))
			// The bit may be one of a neighbour's.
			if damaged, err := l.place(index).read(flipping{shared, dice.IntN(1 << dice.IntN(16))}, nil); err == nil {
				require.Equal(t, stored, damaged)
			} else {
				require.ErrorIs(t, err, wal.ErrDamaged)
			}
		}
	}
}
