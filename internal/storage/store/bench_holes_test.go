//go:build unix

package store

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// BenchmarkFollowPointers gives the CPU time for each event of a copy of one large shard, and of the searches for damage.
//
//	go test ./internal/storage/store -run '^$' -bench FollowPointers -benchtime 2000000x
func BenchmarkFollowPointers(b *testing.B) {
	const eventsPerRecord = 10
	if b.N < 1000 {
		return
	}
	open := func() *Store {
		s, _ := mustOpen(b, Config{Dir: b.TempDir(), Formats: func() cluster.Formats { return format9 }})
		b.Cleanup(func() { _ = s.Close() })
		return s
	}
	from, to := open(), open()
	for position := uint64(1); position <= eventsPerRecord; position++ {
		for parcel := range b.N / eventsPerRecord {
			text := rand.Text() + rand.Text() + rand.Text() + rand.Text()
			from.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &entry.Write{
				Key: fmt.Append(nil, "parcel/", parcel), Head: scanHead("sorted", position, sampleDeadline),
				Events: []entry.Event{{Field: []byte("history"), Position: position, Text: []byte(text)}},
			}))
		}
		require.NoError(b, from.BeginCheckpoint(state.Checkpoint{Formats: format9})())
	}
	tidyFully(b, from)

	measure := func(name string, work func() error) {
		before := cpuTime()
		require.NoError(b, work())
		b.ReportMetric(float64(cpuTime()-before)/float64(b.N), name+"-ns/event")
	}
	var copied state.Staged
	unthrottled := func() *throttle { return nil }
	measure("copy", func() (err error) { copied, err = stream(from, to, 0); return err })
	measure("check-copy", func() error { return to.CheckCopy(copied, noPulse) })
	measure("checksums", func() error { return from.scrub(1, unthrottled) })
	measure("pointers", func() error { return from.searchForHoles(1, unthrottled) })
	b.ReportMetric(float64(sizeOfFiles(from.dir))/float64(b.N), "B/event")
	b.ReportMetric(0, "ns/op")
}
