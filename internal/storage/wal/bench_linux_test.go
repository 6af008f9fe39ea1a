package wal

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// BenchmarkSync appends one record and syncs it, in new files and in recycled
// ones. It needs TMPDIR on a real disk, and a count such as -benchtime 1000x.
func BenchmarkSync(b *testing.B) {
	for _, size := range []int{2_000, 60_000, 300_000} {
		for _, files := range []string{"new", "recycled"} {
			b.Run(fmt.Sprintf("%dkB/%s", size/1000, files), func(b *testing.B) {
				l, _ := mustOpen(b, Config{FS: vfs.Default, Dir: b.TempDir()}, 0)
				if files == "recycled" {
					wearIn(b, l, b.N*size)
				}
				measureSyncs(b, l, make([]byte, size))
			})
		}
	}
}

// BenchmarkSteadyState syncs 300 kB at a time while another goroutine drops
// all but the last 128 MiB, four times a second.
func BenchmarkSteadyState(b *testing.B) {
	l, _ := mustOpen(b, Config{FS: vfs.Default, Dir: b.TempDir()}, 0)
	var dropper errgroup.Group
	done := make(chan struct{})
	dropper.Go(func() error {
		for {
			select {
			case <-done:
				return nil
			case <-time.After(250 * time.Millisecond):
			}
			if err := l.DropBefore(max(l.End(), 128<<20) - 128<<20); err != nil {
				return err
			}
		}
	})
	measureSyncs(b, l, make([]byte, 300_000))
	close(done)
	require.NoError(b, dropper.Wait())
}

// BenchmarkReadAt reads records of 200 bytes in order, as for a replica that
// is catching up. None of them is in the page cache at first.
func BenchmarkReadAt(b *testing.B) {
	l, _ := mustOpen(b, Config{FS: vfs.Default, Dir: b.TempDir()}, 0)
	record := make([]byte, 200)
	for _, every := range []int{1, 64} {
		b.Run(fmt.Sprintf("one-in-%d", every), func(b *testing.B) {
			positions := make([]uint64, b.N)
			for i := range b.N * every {
				positions[i/every] = l.Append(record)
				if i%10_000 == 0 {
					mustSync(b, l)
				}
			}
			mustSync(b, l)
			b.ResetTimer()
			for _, position := range positions {
				if err := l.ReadAt(record, position); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkOpen(b *testing.B) {
	b.Run("new-in-memory", func(b *testing.B) {
		for b.Loop() {
			openAndClose(b, Config{FS: vfs.NewCrashableMem(), Dir: "log", SegmentSize: 1000})
		}
	})
	b.Run("new-on-disk", func(b *testing.B) {
		for b.Loop() {
			openAndClose(b, Config{FS: vfs.Default, Dir: b.TempDir()})
		}
	})
	b.Run("recycled-on-disk", func(b *testing.B) {
		c := Config{FS: vfs.Default, Dir: b.TempDir()}
		l, _ := mustOpen(b, c, 0)
		wearIn(b, l, 2*DefaultSegmentSize)
		require.NoError(b, l.Close())
		for b.Loop() {
			openAndClose(b, c)
		}
	})
}

func openAndClose(b *testing.B, c Config) {
	l, err := Open(c, 0, func(uint64, []byte) error { return nil })
	require.NoError(b, err)
	require.NoError(b, l.Close())
}

// wearIn leaves the log with recycled segments for the next size bytes.
func wearIn(b *testing.B, l *Log, size int) {
	record := make([]byte, DefaultSegmentSize/16-blockSize)
	for range 16 * (size/DefaultSegmentSize + 2) {
		l.Append(record)
		mustSync(b, l)
	}
	require.NoError(b, l.DropBefore(l.End()))
}

func measureSyncs(b *testing.B, l *Log, record []byte) {
	took := make([]time.Duration, b.N)
	before := cpuTime(b)
	b.ResetTimer()
	for i := range took {
		start := time.Now()
		l.Append(record)
		mustSync(b, l)
		took[i] = time.Since(start)
	}
	b.StopTimer()
	b.ReportMetric(float64((cpuTime(b)-before).Microseconds())/float64(b.N), "cpu-µs/op")
	slices.Sort(took)
	b.ReportMetric(float64(took[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(took[b.N*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64(took[b.N-1].Microseconds()), "max-µs")
}

// cpuTime is what this process and ext4's journal threads have used.
func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	total := usage.Utime.Nano() + usage.Stime.Nano()
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, process := range processes {
		if name, _ := os.ReadFile(process + "/comm"); strings.HasPrefix(string(name), "jbd2/") {
			stats, _ := os.ReadFile(process + "/schedstat")
			running, _, _ := strings.Cut(string(stats), " ")
			nanoseconds, _ := strconv.ParseInt(running, 10, 64)
			total += nanoseconds
		}
	}
	return time.Duration(total)
}
