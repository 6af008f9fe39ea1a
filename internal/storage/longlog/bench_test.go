package longlog

import (
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/model/compact"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// The figures of journal/long-log.md: a node that applies 33,000 entries a second, for two minutes.
const benchShards, benchEntry, benchCheckpoint, benchEntries = 2000, 220, 330_000, 12 * 330_000

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// timeCold reports on work that returns a count of entries, and finds none of a folder's files in the kernel's cache.
func timeCold(b *testing.B, name, dir string, work func() int) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, path := range paths {
		file, err := vfs.Default.Open(path)
		require.NoError(b, err)
		require.NoError(b, durable.DropCache(file))
		require.NoError(b, file.Close())
	}
	began, used := time.Now(), processorTime()
	count := float64(work())
	b.Logf("%-12s %9.0f entries/s, %6.0f ns of CPU each", name, count/time.Since(began).Seconds(), float64(processorTime()-used)/count)
}

func BenchmarkVolumes(b *testing.B) {
	data := make([]byte, benchEntry)
	benchmarkVolumes(b, func(l *Log) {
		for range benchCheckpoint {
			l.Append(rand.Uint32N(benchShards), 1, pb.EntryNormal, data)
		}
		require.NoError(b, l.BeginCheckpoint()(func(float64) {}))
	})
}

// BenchmarkBorrowingVolumes is for its reads. Its writes include the work of eight lanes of the shared log, and of the store.
func BenchmarkBorrowingVolumes(b *testing.B) {
	path, random := filepath.Join(b.TempDir(), "events"), rand.NewChaCha8([32]byte{})
	benchmarkVolumes(b, func(l *Log) {
		encoders, loans := make([]compact.Encoder, 8), make([]state.Loan, benchShards)
		for i := range encoders {
			encoders[i].Reset()
		}
		for range benchCheckpoint {
			shard, text := rand.Uint32N(benchShards), make([]byte, 100)
			_, _ = random.Read(text) // It never fails.
			encoder := &encoders[int(shard)%len(encoders)]
			l.AppendCoded(shard, 1, encoder.Encode(nil, scanOf(rand.Uint64N(1<<20), text)), encoder.Dictionary())
			loans[shard].Texts = append(loans[shard].Texts, state.Text{Bytes: text})
		}
		var file []byte
		finish := l.BeginCheckpoint()
		for shard, loan := range loans {
			for i := range loan.Texts {
				loan.Texts[i].Offset, file = int64(len(file)), append(file, loan.Texts[i].Bytes...)
			}
			l.Borrow(state.Loan{Shard: uint32(shard), Path: path, Size: int64(len(file)), Texts: loan.Texts})
		}
		events, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(b, err)
		_, err = events.Write(file)
		require.NoError(b, errors.Join(err, events.Sync(), events.Close(), finish(func(float64) {})))
	})
}

// benchmarkVolumes takes a function that appends a checkpoint's entries, and writes them.
func benchmarkVolumes(b *testing.B, checkpoint func(*Log)) {
	dir := b.TempDir()
	var replicas []Replica
	var cursors []Cursor
	for shard := range uint32(benchShards) {
		replicas, cursors = append(replicas, Replica{Shard: shard, Applied: Mark{Index: 1}}), append(cursors, Cursor{Shard: shard, Next: 2})
	}
	l, err := Open(Config{FS: vfs.Default, Dir: dir, MaxBytes: math.MaxUint64}, benchShards, replicas)
	require.NoError(b, err)
	timeCold(b, "write", dir, func() int {
		for range benchEntries / benchCheckpoint {
			checkpoint(l)
		}
		return benchEntries
	})
	read := func(cursors []Cursor) (count int) {
		for cursors = slices.Clone(cursors); len(cursors) > 0; {
			var served, unserved []Cursor
			for i, run := range l.Read(cursors, 8<<20) {
				at := Cursor{Shard: cursors[i].Shard, Next: cursors[i].Next + uint64(len(run.Entries))}
				if count += len(run.Entries); len(run.Entries) == 0 {
					unserved = append(unserved, at)
				} else if at.Next <= run.Last {
					served = append(served, at)
				}
			}
			cursors = append(unserved, served...)
		}
		return count
	}
	timeCold(b, "one shard", dir, func() int { return read(cursors[:1]) })
	timeCold(b, "each in turn", dir, func() (count int) {
		for at := range slices.Chunk(cursors[:benchShards/10], 1) {
			count += read(at)
		}
		return count
	})
	timeCold(b, "a twelfth", dir, func() int {
		return read(slices.DeleteFunc(slices.Clone(cursors), func(at Cursor) bool { return at.Shard%12 != 0 }))
	})
	timeCold(b, "all shards", dir, func() int { return read(cursors) })
}

// BenchmarkMixedFiles is the other design: the shared log's own files, with an index that here costs nothing.
func BenchmarkMixedFiles(b *testing.B) {
	dir := b.TempDir()
	file, err := os.Create(filepath.Join(dir, "log"))
	require.NoError(b, err)
	defer file.Close()
	buf := make([]byte, 1000*benchEntry)
	for range benchEntries / 1000 {
		_, err = file.Write(buf)
		require.NoError(b, err)
	}
	require.NoError(b, file.Sync())
	// read takes one entry in so many, and reads up to together of the file's at once.
	read := func(oneIn, together int) func() int {
		return func() (count int) {
			for n, have := 0, 0; n < benchEntries; n += 1 + rand.IntN(2*oneIn-1) {
				if count++; n >= have {
					_, _ = file.ReadAt(buf[:together*benchEntry], int64(n)*benchEntry)
					have = n + together
				}
			}
			return count
		}
	}
	timeCold(b, "one shard", dir, read(benchShards, 1))
	timeCold(b, "a twelfth", dir, read(12, 1000))
	timeCold(b, "all shards", dir, read(1, 1000))
}
