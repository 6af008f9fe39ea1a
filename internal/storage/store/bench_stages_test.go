//go:build unix

package store

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/hugepage"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// BenchmarkStages runs the stages of the standard load's writes one after another, and
// reports the process's CPU for each. An iteration is a checkpoint of 300,000 writes.
//
//	go test ./internal/storage/store -run '^$' -bench Stages -benchtime 64x
func BenchmarkStages(b *testing.B) {
	const writes, hot = 300_000, 1000
	disk := &countingFS{FS: vfs.Default}
	s := newStore(Config{FS: disk, Dir: b.TempDir(), CacheSize: 64 << 20})
	err := s.open()
	require.NoError(b, err)
	defer s.Close()
	go func() { _ = hugepage.Collapse(b.Context(), &hugepage.Heap{}, func() bool { return false }) }()

	used := map[string]float64{}
	measure := func(stage string, work func()) {
		start := cpuTime()
		work()
		used[stage] += float64(cpuTime() - start)
	}
	load := newStandardLoad(b.N * writes)
	shards, entries := make([]uint32, hot), make([][]byte, hot)
	for range b.N {
		for range writes / hot {
			for i := range hot {
				shard, data := load.next()
				shards[i], entries[i] = shard, append(entries[i][:0], data...)
			}
			measure("apply", func() {
				for i, data := range entries {
					s.Apply(shards[i], data)
				}
			})
		}
		measure("checkpoint", func() { require.NoError(b, s.BeginCheckpoint(state.Checkpoint{})()) })
		measure("tidy", func() {
			for more := true; more; {
				more, err = s.tidy(context.Background())
				require.NoError(b, err)
			}
		})
	}
	for stage, ns := range used {
		b.ReportMetric(ns/float64(load.count), stage+"-ns/write")
	}
	b.ReportMetric(float64(disk.written.Load())/float64(load.count), "written-B/write")
	b.ReportMetric(0, "ns/op")
}
