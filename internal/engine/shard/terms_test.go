package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

func TestOnlyALaterTermOfTheSameHistoryShowsEntriesToBeOverwritten(t *testing.T) {
	const committed = 7
	survivor := Remains{Applied: 5, Last: raftlog.EntryID{Term: 3, Index: 10}}
	for name, c := range map[string]struct {
		starts TermStarts
		keeps  uint64
	}{
		"no witness":                        {nil, WholeLog},
		"the survivor's own term":           {TermStarts{{Term: 2, Index: 1}, {Term: 3, Index: 9}}, WholeLog},
		"a term that kept the whole log":    {TermStarts{{Term: 4, Index: 11}}, WholeLog},
		"a term that kept all but the last": {TermStarts{{Term: 4, Index: 10}}, 9},
		"the earliest of the later terms":   {TermStarts{{Term: 6, Index: 10}, {Term: 4, Index: 8}, {Term: 7, Index: 30}}, 7},
		"a term of a later generation":      {TermStarts{{Term: membership.FirstTerm(1), Index: 9}}, WholeLog},
		"a term of another history":         {TermStarts{{Term: 4, Index: committed}, {Term: 5, Index: 9}}, WholeLog},
	} {
		require.Equal(t, c.keeps, c.starts.Keeps(survivor, committed), name)
	}
}

func TestAWitnessKeepsTheLatestWordThatIsWhole(t *testing.T) {
	earlier := Past{terms: pastTerms{}.begin(2, 1)}
	later := Past{terms: earlier.terms.begin(4, 9)}
	body := later.append(nil)

	known := TermStarts(nil).After(earlier.append(nil))
	require.Equal(t, known, known.After(body[:len(body)-1]))
	known = known.After(body)
	require.Equal(t, TermStarts{{Term: 2, Index: 1}, {Term: 4, Index: 9}}, known)
	require.Equal(t, known, known.After(earlier.append(nil)))
	require.Equal(t, known, known.After(Past{}.append(nil)))
}
