package table

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFilterInSlicesAdmitsItsKeysAndFewOthers(t *testing.T) {
	const slices = 3
	random := rand.New(rand.NewPCG(1, 2))
	for _, coarse := range []bool{false, true} {
		s, _ := newSet(1 << 30)
		rests, hashes := 0, make([]uint64, slices*sliceKeys)
		w := s.Create(1, Options{Coarse: coarse, Rest: func() { rests++ }})
		w.Add([]byte("a"), []byte("z"), []byte("pack"))
		for i := range hashes {
			hashes[i] = random.Uint64()
			w.Note(hashes[i])
		}
		written, err := w.Finish()
		require.NoError(t, err)
		require.Equal(t, slices-1, rests)

		reopened := s.Open(written.Info)
		require.NoError(t, reopened.Load())
		own, others := 0, 0
		for _, hash := range hashes {
			if written.MayHave(hash) && reopened.MayHave(hash) {
				own++
			}
			if reopened.MayHave(random.Uint64()) {
				others++
			}
		}
		require.Equal(t, len(hashes), own)
		require.Less(t, others, len(hashes)/200)
	}
}

// Anyone can choose keys whose hashes all fall to one slice.
func TestASliceOfAFilterMayBeEmpty(t *testing.T) {
	s, _ := newSet(1 << 30)
	w := s.Create(1, Options{Rest: func() {}})
	w.Add([]byte("a"), []byte("z"), []byte("pack"))
	for n := range uint64(2 * sliceKeys) {
		w.Note(n)
	}
	written, err := w.Finish()
	require.NoError(t, err)
	require.True(t, written.MayHave(7))
	require.False(t, written.MayHave(1<<32-1))
}

func TestEachHashIsInExactlyItsOwnSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for slices := 1; slices < 100; slices++ {
		var all hashes
		for slice := range uint64(slices) {
			// These lie on both sides of a border between slices.
			border := (slice<<32 + uint64(slices) - 1) / uint64(slices)
			all.add(1<<32 + border)
			all.add(1<<32 + border - 1)
		}
		for range 5000 {
			all.add(random.Uint64())
		}
		found := 0
		for slice := range slices {
			found += len(all.appendSlice(nil, slice, slices))
		}
		require.Equal(t, all.count, found, "with %d slices", slices)
		all.free()
	}
}

func TestTablesShareASieveThatAdmitsAllTheirKeysAndFewOthers(t *testing.T) {
	const keys = 2000
	s, _ := newSet(1 << 30)
	random := rand.New(rand.NewPCG(1, 2))
	owners, sieves := map[uint64]*Table{}, map[*sieve]bool{}
	for number := range uint64(2 * tablesPerSieve) {
		w := s.Create(1+number, Options{})
		w.Add([]byte("a"), []byte("z"), []byte("pack"))
		own := make([]uint64, keys)
		for i := range own {
			own[i] = random.Uint64()
			w.Note(own[i])
		}
		written, err := w.Finish()
		require.NoError(t, err)
		for _, hash := range own {
			owners[hash], sieves[written.sieve] = written, true
		}
	}
	require.Len(t, sieves, 2)
	others := 0
	for hash, table := range owners {
		require.True(t, table.MayHave(hash))
		if table.sieve.admits(random.Uint64()) {
			others++
		}
	}
	require.Less(t, others, len(owners)/25)
}
