package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// waitingDisk counts reads, and how often a real disk would have been waited for: once for all that were announced together.
type waitingDisk struct {
	vfs.FS
	reads, waits, announced int
}

type waitingFile struct {
	vfs.File
	disk *waitingDisk
}

func (d *waitingDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	return waitingFile{file, d}, err
}

func (f waitingFile) Prefetch(int64, int64) error {
	if f.disk.announced++; f.disk.announced == 1 {
		f.disk.waits++
	}
	return nil
}

func (f waitingFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.disk.reads++; f.disk.announced == 0 {
		f.disk.waits++
	} else {
		f.disk.announced--
	}
	return f.File.ReadAt(p, offset)
}

func TestColdLookUpsTakeFewReadsAndShareTheirWaits(t *testing.T) {
	t.Parallel()
	const parcels, events, checkpoints, together = 2000, 10, 70, 50
	disk := &waitingDisk{FS: vfs.NewMem()}
	s, _ := mustOpen(t, quietConfig(disk))
	defer s.Close()
	key := func(n int) string { return fmt.Sprint("parcel/", n) }
	apply := func(w entry.Write) { s.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &w)) }
	for n := uint64(1); n <= checkpoints; n++ {
		for i := 0; i < parcels && n <= events; i++ {
			apply(entry.Write{Key: []byte(key(i)), Head: fmt.Append(nil, key(i), n), Events: scans(n, n)})
		}
		for _, client := range []string{"a", "z"} {
			apply(entry.Write{Client: []byte(client), Seq: 10 * n, Completion: entry.Completion{Answer: fmt.Append(nil, n)}})
		}
		require.NoError(t, s.BeginCheckpoint(state.Checkpoint{Formats: formatsOf(t)})())
	}
	costs := func(reads, waits int, read func(i int, r state.Reader) error) {
		t.Helper()
		disk.reads, disk.waits = 0, 0
		require.NoError(t, s.Together(together, read))
		require.Equal(t, []int{together * reads, waits}, []int{disk.reads, disk.waits})
	}

	// In format 9 a history's pointers are read before its events, but for those of the head that was just read.
	// Filters then know which clients a checkpoint has.
	pageReads, pageWaits, absentReads, absentWaits := events, 1, checkpoints, 2
	if formatsOf(t) == format9 {
		pageReads, pageWaits, absentReads, absentWaits = 2*events-1, 2, 0, 0
	}

	costs(1, 1, func(i int, r state.Reader) error {
		head, err := r.Head(0, key(37*i))
		assert.Equal(t, fmt.Sprint(key(37*i), events), string(head))
		return err
	})
	costs(0, 0, func(i int, r state.Reader) error {
		head, err := r.Head(0, key(parcels+i))
		assert.Nil(t, head)
		return err
	})
	costs(pageReads, pageWaits, func(i int, r state.Reader) error {
		page, err := r.Events(0, key(37*i), "history", 1, events)
		assert.Len(t, page, events)
		return err
	})
	costs(1, 1, func(i int, r state.Reader) error {
		found, err := r.Find(0, state.Query{Client: "z", Seq: uint64(10 * (i + 1)), Since: uint64(10 * (i + 1))})
		assert.Equal(t, &entry.Completion{Answer: fmt.Append(nil, i+1)}, found.Record)
		return err
	})
	costs(absentReads, absentWaits, func(_ int, r state.Reader) error {
		found, err := r.Find(0, state.Query{Client: "m", Seq: 1, Since: 1})
		assert.Zero(t, found)
		return err
	})
}
