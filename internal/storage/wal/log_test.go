package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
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

func TestReadAtRefusesWhatIsNotSynced(t *testing.T) {
	l, _ := mustOpen(t, Config{FS: vfs.NewMem(), Dir: "log", SegmentSize: 1}, 0)
	part := make([]byte, 3)
	first := l.Append([]byte("one"))
	require.Error(t, l.ReadAt(part, first))
	mustSync(t, l)
	second := l.Append([]byte("two"))
	require.NoError(t, l.ReadAt(part, first))
	require.Error(t, l.ReadAt(part, second))
	mustSync(t, l)
	require.Error(t, l.ReadAt(part, first+1))

	require.NoError(t, l.DropBefore(l.End()))
	require.Error(t, l.ReadAt(part, first))
	require.NoError(t, l.ReadAt(part, second))
	require.NoError(t, l.Close())
	require.Error(t, l.ReadAt(part, second))
}

func TestSyncIsOneWriteAndOneSyncWhileSparesLast(t *testing.T) {
	var calls []errorfs.OpKind
	files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpOpen && op.Kind != errorfs.OpFileClose {
			calls = append(calls, op.Kind)
		}
		return nil
	}))
	l, _ := mustOpen(t, Config{FS: files, Dir: "log", SegmentSize: 200}, 0)
	for range 20 {
		calls = nil
		l.Append(make([]byte, 30))
		mustSync(t, l)
		mustSync(t, l)
		require.Equal(t, []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData}, calls)
		require.NoError(t, l.DropBefore(l.End()))
	}
}

func TestDroppingFreesFiles(t *testing.T) {
	c := Config{FS: vfs.NewMem(), Dir: "log", SegmentSize: 1}
	l, _ := mustOpen(t, c, 0)
	for range 3 {
		for range 3 * maxSpares {
			l.Append([]byte("record"))
			mustSync(t, l)
		}
		require.NoError(t, l.DropBefore(l.End()))
		names, err := c.FS.List(c.Dir)
		require.NoError(t, err)
		require.Len(t, names, maxSpares+2, "the spares, the newest segment and the mark")
	}
}

// Reads go through the page cache and writes around it, so this needs a disk.
func TestEverythingAtOnce(t *testing.T) {
	c := Config{FS: vfs.Default, Dir: t.TempDir(), SegmentSize: minBlockedSegment}
	l, _ := mustOpen(t, c, 0)
	appended, synced := make(chan written, 4), make(chan written, 4)
	read := make(chan uint64, 1)
	var group errgroup.Group
	group.Go(func() error {
		defer close(appended)
		for i := range 1500 {
			data := strings.Repeat(fmt.Sprint(i, " "), i%700)
			appended <- written{l.Append([]byte(data)), data}
		}
		return nil
	})
	group.Go(func() (err error) {
		defer close(synced)
		var end uint64
		for record := range appended {
			if end < record.end() && err == nil {
				end, err = l.Sync()
			}
			synced <- record
		}
		return err
	})
	group.Go(func() (err error) {
		for position := range read {
			err = errors.Join(err, l.DropBefore(position))
		}
		return err
	})

	for record := range synced {
		data := make([]byte, len(record.data))
		assert.NoError(t, l.ReadAt(data, record.position))
		assert.True(t, record.data == string(data), "the record at %d", record.position)
		select {
		case read <- record.end():
		default:
		}
	}
	close(read)
	require.NoError(t, group.Wait())
}
