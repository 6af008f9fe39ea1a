package wal

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// written is a record and where it went.
type written struct {
	position uint64
	data     string
}

func (w written) end() uint64 { return w.position + uint64(len(w.data)) }

func reopen(c Config, from uint64) (*Log, []written, error) {
	records := []written{}
	l, err := Open(c, from, func(position uint64, record []byte) error {
		records = append(records, written{position, string(record)})
		return nil
	})
	return l, records, err
}

func mustOpen(t testing.TB, c Config, from uint64) (*Log, []written) {
	t.Helper()
	l, records, err := reopen(c, from)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, l.Close()) })
	return l, records
}

func mustSync(t testing.TB, l *Log) uint64 {
	t.Helper()
	synced, err := l.Sync()
	require.NoError(t, err)
	return synced
}

func appendRandom(l *Log, random *rand.Rand, size int) written {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(random.Uint32())
	}
	return written{l.Append(data), string(data)}
}

func TestRecordsSurviveRestartsAndDrops(t *testing.T) {
	for name, c := range map[string]Config{
		"memory": {FS: vfs.NewMem(), Dir: "a/b/log", SegmentSize: 300},
		"disk":   {FS: vfs.Default, Dir: t.TempDir() + "/a/log", SegmentSize: minBlockedSegment},
	} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 1))
			var from, end uint64
			kept := []written{}
			for range 6 {
				l, replayed := mustOpen(t, c, from)
				require.Equal(t, kept, replayed)
				require.Equal(t, end, l.End())
				for i := range 30 {
					kept = append(kept, appendRandom(l, random, random.IntN(int(c.SegmentSize)/3)))
					if i%3 == 2 {
						end = mustSync(t, l)
					}
				}
				require.Equal(t, kept[len(kept)-1].end(), end)

				from, kept = kept[19].end(), kept[20:]
				require.NoError(t, l.DropBefore(from))
				for _, record := range kept {
					half := len(record.data) / 2
					part := make([]byte, len(record.data)-half)
					require.NoError(t, l.ReadAt(part, record.position+uint64(half)))
					require.Equal(t, record.data[half:], string(part))
				}
				require.NoError(t, l.Close())
			}
		})
	}
}

func TestEmptyAndHugeRecords(t *testing.T) {
	c := Config{FS: vfs.Default, Dir: t.TempDir(), SegmentSize: minBlockedSegment}
	l, _ := mustOpen(t, c, 0)
	var want []written
	for _, size := range []int{0, 5, maxKeptBuffer + 1, 0, 7} {
		data := bytes.Repeat([]byte{byte(size)}, size)
		want = append(want, written{l.Append(data), string(data)})
		mustSync(t, l)
	}
	require.NoError(t, l.Close())
	_, replayed := mustOpen(t, c, 0)
	require.True(t, fmt.Sprint(want) == fmt.Sprint(replayed))
}
