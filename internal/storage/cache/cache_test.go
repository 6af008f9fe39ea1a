package cache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A tiny ring with weak hashes meets every collision, and laps thousands of times.
func TestNeverReturnsAnOldValue(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	r, last, hits := newRing(make([]bucket, 2), make([]byte, 512)), map[string][]byte{}, 0
	for step := range 300_000 {
		n := random.Uint64N(30)
		key, hash := fmt.Append(nil, n), n%2<<43|n%3
		if random.IntN(2) == 0 {
			value := bytes.Repeat(fmt.Append(nil, step), random.IntN(8))
			if random.IntN(500) == 0 {
				value = make([]byte, maxEntrySize)
			}
			r.set(hash, key, value)
			last[string(key)] = value
		} else if value, ok := r.get([]byte("+"), hash, key); ok {
			require.Contains(t, last, string(key))
			require.Equal(t, "+"+string(last[string(key)]), string(value))
			hits++
		}
	}
	require.Greater(t, hits, 30_000)
}

func newCache(t testing.TB, size int) *Cache {
	c, err := New(size, false)
	require.NoError(t, err)
	return c
}

func TestKeysInUseOutliveTheOthers(t *testing.T) {
	r, value := newRing(make([]bucket, 1024), make([]byte, 4096)), make([]byte, 50)
	r.set(0, []byte("read"), value)
	r.set(0, []byte("idle"), value)
	for n := range uint64(1000) {
		r.set(n<<34, fmt.Append(nil, n), value)
		_, ok := r.get(nil, 0, []byte("read"))
		require.True(t, ok)
	}
	_, ok := r.get(nil, 0, []byte("idle"))
	require.False(t, ok)
}

func TestBusyKeysPushOutNoOthers(t *testing.T) {
	c := newCache(t, 8<<20)
	c.Set([]byte("idle"), nil)
	var writers sync.WaitGroup
	for w := range 4 {
		writers.Go(func() {
			for n := range 50_000 {
				key, value := fmt.Append(nil, w, n%50), fmt.Appendf(nil, "%200d", n)
				c.Set(key, value)
				got, _ := c.Get(nil, key)
				assert.True(t, bytes.Equal(value, got))
			}
		})
	}
	writers.Wait()
	_, ok := c.Get(nil, []byte("idle"))
	require.True(t, ok)
}

// BenchmarkGetAndSet changes the heads of a million parcels at random.
func BenchmarkGetAndSet(b *testing.B) {
	c := newCache(b, 256<<20)
	key, head, got := []byte("0123/abcdefgh/parcel/...."), make([]byte, 40), []byte(nil)
	misses := 0
	for b.Loop() {
		n := rand.Uint32N(1 << 20)
		key[21], key[22], key[23] = byte(n), byte(n>>8), byte(n>>16)
		var ok bool
		if got, ok = c.Get(got[:0], key); !ok {
			misses++
		}
		c.Set(key, head)
	}
	b.ReportMetric(100*float64(misses)/float64(b.N), "%missed")
}
