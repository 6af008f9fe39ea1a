//go:build unix

package store

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/state"
)

// BenchmarkOneHistory appends every write to one history. Then it reads pages
// of 100 events from anywhere in it, and moves the shard.
//
//	go test ./internal/storage/store -run '^$' -bench OneHistory -benchtime 100000x
//	go test ./internal/storage/store -run '^$' -bench OneHistory -benchtime 10000000x
func BenchmarkOneHistory(b *testing.B) {
	const pages, pageEvents = 2000, 100
	if b.N < 1000 {
		return
	}
	s, _, err := Open(Config{Dir: b.TempDir(), CacheSize: 256 << 20})
	require.NoError(b, err)
	defer s.Close()
	length, text := uint64(b.N), strings.Repeat("x", 100)

	var spent time.Duration
	for n := uint64(1); n <= length; n++ {
		s.Apply(0, numbered(n, text))
		if s.Buffered() > benchCheckpoint || n == length {
			start := time.Now()
			require.NoError(b, s.BeginCheckpoint(state.Checkpoint{})())
			spent += time.Since(start)
		}
	}
	b.ReportMetric(spent.Seconds()*1e6/float64(length), "checkpoint-µs/write")

	start := time.Now()
	for range pages {
		first := 1 + rand.Uint64N(length-pageEvents)
		_, err := s.Events(0, "key", "field", first, first+pageEvents-1)
		require.NoError(b, err)
	}
	b.ReportMetric(time.Since(start).Seconds()*1e6/pages, "page-µs")

	start = time.Now()
	staged, err := stream(s, s, 0)
	require.NoError(b, err)
	require.NoError(b, s.Replace([]state.Replacement{{Summary: state.Summary{Shard: 1}, Data: staged}}))
	b.ReportMetric(time.Since(start).Seconds()*1e6/float64(length), "move-µs/write")
	b.ReportMetric(0, "ns/op")
}
