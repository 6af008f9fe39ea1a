package store

import (
	"crypto/rand"
	"errors"
	"io"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/longlog"
	"github.com/parcelwise/waybill/internal/storage/state"
)

const longLogDir, keepLog = "/long", time.Hour

// A borrower is a store and a long log on one disk, with one shard. A checkpoint's ReplayFrom counts its entries.
type borrower struct {
	*Store
	t       *testing.T
	log     *longlog.Log
	entries [][]byte
}

// openBorrower takes all entries that were ever applied, and keeps those that the store has.
func openBorrower(t *testing.T, disk vfs.FS, entries [][]byte) *borrower {
	s, saved := mustOpen(t, depotConfig(disk))
	config := longlog.Config{FS: disk, Dir: longLogDir, MaxBytes: math.MaxUint64, BorrowAlways: true}
	log, err := longlog.Open(config, 1, []longlog.Replica{{Applied: longlog.Mark{Index: 1 + saved.ReplayFrom, Term: 1}}})
	require.NoError(t, err)
	log.UseCompactCoding()
	return &borrower{s, t, log, entries[:saved.ReplayFrom]}
}

func (b *borrower) write(w entry.Write) {
	data := entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &w)
	b.entries = append(b.entries, data)
	b.Apply(0, data)
	b.log.Append(0, 1, pb.EntryNormal, data)
}

func (b *borrower) save() {
	c := state.Checkpoint{ReplayFrom: uint64(len(b.entries)), Summaries: []state.Summary{{}}, Formats: format9}
	c.Borrow, c.Beside = b.log.Borrow, b.log.BeginCheckpoint()
	require.NoError(b.t, b.BeginCheckpoint(c)())
}

// logged returns the entries that the long log has, oldest first.
func (b *borrower) logged() [][]byte {
	run := b.log.Read([]longlog.Cursor{{Next: 2}}, math.MaxInt)[0]
	if run.Status == longlog.Gone {
		run = b.log.Read([]longlog.Cursor{{Next: run.First}}, math.MaxInt)[0]
	}
	entries := [][]byte{}
	for _, e := range run.Entries {
		entries = append(entries, e.Writes())
	}
	return entries
}

// inLongLog returns the long log's files as they are, and its entries.
func (b *borrower) inLongLog() (all string) {
	names, err := b.fs.List(longLogDir)
	require.NoError(b.t, err)
	for _, name := range names {
		if name != "copies" {
			file, err := b.fs.Open(b.fs.PathJoin(longLogDir, name))
			require.NoError(b.t, err)
			data, err := io.ReadAll(file)
			require.NoError(b.t, errors.Join(err, file.Close()))
			all += string(data)
		}
	}
	for _, data := range b.logged() {
		all += string(data)
	}
	return all
}

// The power fails before each write of the checkpoints, of the purge and of the long log's trimming.
func TestErasedTextsStayInTheLongLogForItsTimeAndNoLongerWhereverItCrashes(t *testing.T) {
	t.Parallel()
	disk, random := newMemDisk(), newWriter(1).random
	var images []*memDisk
	var crashing atomic.Bool
	b := openBorrower(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if crashing.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(images) % 3), RNG: random}))
		}
		return nil
	})), [][]byte{})
	defer b.Close()
	crashing.Store(true)
	var keys, texts []string
	for range 400 {
		keys, texts = append(keys, rand.Text()), append(texts, rand.Text()+rand.Text()+rand.Text())
		scan := entry.Event{Field: []byte("history"), Position: 1, Text: []byte(texts[len(texts)-1])}
		b.write(entry.Write{Key: []byte(keys[len(keys)-1]), Head: []byte("head"), Events: []entry.Event{scan}})
	}
	// One parcel is erased before its checkpoint, and one after. The second is so small a share that a patch would do.
	secrets := []string{keys[7], texts[7], keys[200], texts[200]}
	b.write(entry.Write{Key: []byte(keys[7])})
	b.save()
	b.write(entry.Write{Key: []byte(keys[200])})
	b.save()
	tidyFully(t, b.Store)
	crashing.Store(false)
	require.Zero(t, foundOf(secrets, searchable(t, disk, b.Store)))
	require.Equal(t, len(secrets), foundOf(secrets, b.inLongLog()))
	require.Equal(t, b.entries, b.logged())
	require.Equal(t, 1, foundOf(texts, string(readFile(t, disk, "../long/0-1.vol"))), "only the text that the store never saved")

	young := len(images)
	crashing.Store(true)
	b.log.Advance(keepLog, keepLog)
	require.NoError(t, b.log.Trim())
	crashing.Store(false)
	for i, image := range append(images, disk.CrashClone(vfs.CrashCloneCfg{})) {
		after := openBorrower(t, image, b.entries)
		tidyFully(t, after.Store)
		if i < young {
			require.Equal(t, after.entries, after.logged(), "crash %d", i)
		}
		after.log.Advance(keepLog, keepLog)
		require.NoError(t, after.log.Trim())
		require.Zero(t, foundOf(texts, after.inLongLog()), "crash %d", i)
		if len(after.entries) == len(b.entries) {
			inStore := searchable(t, image, after.Store)
			require.Zero(t, foundOf(secrets, inStore+after.inLongLog()), "crash %d", i)
			require.Equal(t, len(texts)-2, foundOf(texts, inStore))
		}
		require.NoError(t, errors.Join(after.Scrub(), after.Close()))
	}
}
