//go:build unix

package store

import (
	"context"
	"io"
	"io/fs"
	"path/filepath"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/storage/state"
)

// BenchmarkRefill applies the standard load to one store, and copies all its shards to an empty one.
// The rate is of the first store's files. The CPU is that of both ends, and then of the merges that are left.
//
//	go test ./internal/storage/store -run '^$' -bench Refill -benchtime 10000000x
func BenchmarkRefill(b *testing.B) {
	if b.N < 1000 {
		return
	}
	open := func() *Store {
		s, _, err := Open(Config{Dir: b.TempDir(), CacheSize: 64 << 20})
		require.NoError(b, err)
		b.Cleanup(func() { _ = s.Close() })
		return s
	}
	from, to := open(), open()
	newStandardLoad(b.N).run(b, from, b.N)
	tidyFully(b, from)

	began, before := time.Now(), cpuTime()
	pprof.Do(b.Context(), pprof.Labels("phase", "refill"), func(context.Context) { refill(b, from, to) })
	took, copying := time.Since(began), cpuTime()-before
	tidyFully(b, to)

	b.ReportMetric(float64(sizeOfFiles(from.dir))/1e6/took.Seconds(), "MB/s")
	b.ReportMetric(float64(b.N)/took.Seconds(), "writes/s")
	b.ReportMetric(copying.Seconds()*1e6/float64(b.N), "copy-µs/write")
	b.ReportMetric((cpuTime()-before).Seconds()*1e6/float64(b.N), "all-µs/write")
	b.ReportMetric(float64(sizeOfFiles(to.dir))/float64(b.N), "kept-B/write")
	b.ReportMetric(0, "ns/op")
}

// refill has 96 shards on their way, as two senders would, and installs together those that wait, as a node does.
func refill(b *testing.B, from, to *Store) {
	staged := make(chan state.Replacement, benchShards)
	var sending errgroup.Group
	sending.SetLimit(96)
	go func() {
		for shard := range uint32(benchShards) {
			sending.Go(func() error {
				data, err := stream(from, to, shard)
				staged <- state.Replacement{Summary: state.Summary{Shard: shard}, Data: data}
				return err
			})
		}
	}()
	for installed := 0; installed < benchShards; {
		waiting := []state.Replacement{<-staged}
		for len(staged) > 0 {
			waiting = append(waiting, <-staged)
		}
		require.NoError(b, to.Replace(waiting))
		installed += len(waiting)
	}
	require.NoError(b, sending.Wait())
}

func stream(from, to *Store, shard uint32) (state.Staged, error) {
	in, out := io.Pipe()
	go func() {
		snapshot := from.Export(shard)
		_, err := snapshot.WriteTo(out)
		_ = snapshot.Close()
		out.CloseWithError(err)
	}()
	staged, err := to.Stage(shard, in)
	if err == nil {
		_, err = io.ReadAll(in)
	}
	return staged, err
}

func sizeOfFiles(dir string) (size int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return nil
	})
	return size
}
