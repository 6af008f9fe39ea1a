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
)

// BenchmarkSync appends one record and syncs it, in new files and in recycled
// ones. It needs TMPDIR on a real disk, and a count such as -benchtime 1000x.
func BenchmarkSync(b *testing.B) {
	for _, size := range []int{2_000, 60_000, 300_000} {
		for _, way := range []struct {
			name     string
			recycled bool
			method   method
		}{
			{"append", false, method{}},
			{"fallocate", false, method{fallocate: true}},
			{"zeroahead", false, method{zeroAhead: 256 << 10}},
			{"recycled", true, method{}},
			{"append-direct", false, method{direct: true}},
			{"fallocate-direct", false, method{fallocate: true, direct: true}},
			{"zeroahead-direct", false, method{zeroAhead: 256 << 10, direct: true}},
			{"recycled-direct", true, method{direct: true}},
		} {
			b.Run(fmt.Sprintf("%dkB/%s", size/1000, way.name), func(b *testing.B) {
				l, _ := mustOpen(b, Config{FS: vfs.Default, Dir: b.TempDir()}, 0)
				l.syncing.writer.method = way.method
				if way.recycled {
					wearIn(b, l, b.N*size)
				}
				measureSyncs(b, l, make([]byte, size))
			})
		}
	}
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
