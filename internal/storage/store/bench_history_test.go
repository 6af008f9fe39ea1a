package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// BenchmarkColdHistory reads the head and then the history of parcels whose events are in four event files.
func BenchmarkColdHistory(b *testing.B) {
	const parcels, scans = 10_000, 4
	s, _ := mustOpen(b, depotConfig(vfs.NewMem()))
	defer s.Close()
	var keys []string
	for parcel := range parcels {
		keys = append(keys, string(scatteredKey(parcel)))
	}
	for scan := range uint64(scans) {
		for _, key := range keys {
			_, err := s.Head(0, key)
			require.NoError(b, err)
			w := entry.Write{Key: []byte(key), Head: []byte("head"), Events: []entry.Event{{Field: []byte("history"), Position: scan + 1, Text: make([]byte, 100)}}}
			s.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &w))
		}
		require.NoError(b, s.BeginCheckpoint(state.Checkpoint{Formats: format9})())
	}
	b.ReportAllocs()
	for n := 0; b.Loop(); n++ {
		if _, err := s.Head(0, keys[n%parcels]); err != nil {
			b.Fatal(err)
		}
		if _, err := s.Events(0, keys[n%parcels], "history", 1, scans); err != nil {
			b.Fatal(err)
		}
	}
}
