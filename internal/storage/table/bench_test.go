package table

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkAbsentKey tries twenty filters, of more than the processor's caches hold.
func BenchmarkAbsentKey(b *testing.B) {
	const tables, layers = 200, 20
	s, _ := newSet(1 << 30)
	info := writeAndReopen(b, s, 1, Options{Rest: func() {}}, parcels(500_000), 32).Info
	var all []*Table
	for range tables {
		all = append(all, s.Open(info))
		require.NoError(b, all[len(all)-1].Load())
	}
	for b.Loop() {
		hash := rand.Uint64()
		for _, table := range all[hash%(tables-layers):][:layers] {
			table.MayHave(hash)
		}
	}
	b.ReportMetric(float64(s.Memory().Held)/tables/float64(info.Keys), "B/key")
}

func BenchmarkBuildFilter(b *testing.B) {
	var all hashes
	for range 300_000 {
		all.add(rand.Uint64())
	}
	for b.Loop() {
		_, err := appendFilter[uint16](nil, &all, nil, func() {})
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*all.count), "ns/key")
}

// BenchmarkLocate searches indexes of more than the processor's caches hold.
func BenchmarkLocate(b *testing.B) {
	s, _ := newSet(1 << 30)
	keys := parcels(240_000)
	info := writeAndReopen(b, s, 1, Options{}, keys, 4).Info
	var all []*Table
	for range 400 {
		all = append(all, s.Open(info))
		_, err := all[len(all)-1].loadIndex()
		require.NoError(b, err)
	}
	for b.Loop() {
		_, _, _ = all[rand.IntN(len(all))].Locate(keys[rand.IntN(len(keys))])
	}
}
