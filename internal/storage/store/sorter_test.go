package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestSorterAgreesWithAStableSort(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		prefixes := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 300), 1, 3).Draw(t, "prefixes")
		name := rapid.Custom(func(t *rapid.T) []byte {
			return slices.Concat(rapid.SampledFrom(prefixes).Draw(t, "prefix"), rapid.SliceOfN(rapid.Byte(), 0, 3).Draw(t, "suffix"))
		})
		count := rapid.IntRange(0, 400).Draw(t, "count")
		names := rapid.SliceOfN(name, count, count).Draw(t, "names")
		s, compare := sorter{bytewise: rapid.Bool().Draw(t, "bytewise")}, compareNames
		if s.bytewise {
			compare = bytes.Compare
		}
		var want []int
		for i, name := range names {
			s.add(name, i)
			want = append(want, i)
		}
		slices.SortStableFunc(want, func(a, b int) int { return compare(names[a], names[b]) })
		s.each(func(at int, last bool) {
			require.Equal(t, want[0], at)
			want = want[1:]
			require.Equal(t, len(want) == 0 || !bytes.Equal(names[want[0]], names[at]), last)
		})
		require.Empty(t, want)
	})
}
