package cache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// A tiny ring with weak hashes meets every collision, and laps thousands of times.
func TestNeverReturnsAnOldValue(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	c, last, hits := newCache(make([]bucket, 2), make([]byte, 1024)), map[Key]string{}, 0
	for step := range uint64(300_000) {
		n := random.Uint64N(30)
		key, value := Key{n%2<<63 | n%3, n}, bytes.Repeat(fmt.Append(nil, step), random.IntN(8))
		if random.IntN(500) == 0 {
			value = make([]byte, maxEntrySize)
		}
		if random.IntN(2) == 0 {
			got, version, ok := c.Get(key)
			if !ok {
				continue
			}
			require.Equal(t, last[key], fmt.Sprint(version, got))
			if hits++; hits%2 == 0 {
				continue
			}
			value = append(got[:0], value...)
		}
		last[key] = fmt.Sprint(step, value)
		c.Set(key, value, step)
	}
	require.Greater(t, hits, 30_000)
}

func TestKeysInUseOutliveTheOthers(t *testing.T) {
	c, value := newCache(make([]bucket, 1024), make([]byte, 4096)), make([]byte, 50)
	read, idle := Key{0, 1}, Key{0, 2}
	c.Set(read, value, 0)
	c.Set(idle, value, 0)
	for n := range uint64(1000) {
		c.Set(Key{n << 54}, value, 0)
		_, _, ok := c.Get(read)
		require.True(t, ok)
	}
	_, _, ok := c.Get(idle)
	require.False(t, ok)
}

func TestBusyKeysPushOutNoOthers(t *testing.T) {
	caches, err := New(2, 2<<20)
	require.NoError(t, err)
	idle := Key{1 << 63}
	for i, c := range caches {
		c.Set(idle, []byte{byte(i)}, 0)
		for n := range uint64(50_000) {
			c.Set(Key{n % 50 << 56, 1}, fmt.Appendf(nil, "%200d", n), n)
		}
	}
	for i, c := range caches {
		value, _, _ := c.Get(idle)
		require.Equal(t, []byte{byte(i)}, value)
	}
}

// BenchmarkGetAndSet changes the heads of a million parcels at random.
func BenchmarkGetAndSet(b *testing.B) {
	caches, err := New(1, 256<<20)
	require.NoError(b, err)
	c, head, misses := caches[0], make([]byte, 40), 0
	for b.Loop() {
		key := Key{rand.Uint64N(1<<20) * 0x9e3779b97f4a7c15}
		if _, _, ok := c.Get(key); !ok {
			misses++
		}
		c.Set(key, head, 0)
	}
	b.ReportMetric(100*float64(misses)/float64(b.N), "%missed")
}

// A value can grow where it is to a size that no new entry has room for.
func TestTheLargestValueIsRightOrForgotten(t *testing.T) {
	for size := maxValueSize - slack; size <= maxEntrySize; size++ {
		c, key, value := newCache(make([]bucket, 1), make([]byte, minSize)), Key{0, 1}, bytes.Repeat([]byte{1}, size)
		c.Set(Key{0, 3}, nil, 0)
		c.Set(key, make([]byte, maxValueSize), 1)
		c.Set(key, value, 2)
		for n := range 20 {
			c.Set(Key{0, 2}, make([]byte, maxEntrySize/2+alignment*2*n), 3)
			got, _, ok := c.Get(key)
			require.True(t, !ok || bytes.Equal(value, got), "a value of %d bytes", size)
		}
	}
}
