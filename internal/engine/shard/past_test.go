package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// logged is an entry, which has no writes if they are empty.
type logged struct {
	term   uint64
	writes string
}

// pastOf applies a log, whose first entries were applied before format 6.
func pastOf(log []logged, old int) (p Past) {
	var term uint64
	for i, e := range log {
		if p.through++; i >= old && e.term != term {
			p.terms = p.terms.begin(e.term, p.through)
		}
		if term = e.term; e.writes != "" && p.terms.unnamed() {
			p.terms = p.terms.name([]byte(e.writes))
		}
	}
	return p
}

func TestReplicasOfOneHistoryNeverFork(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log := []logged{{term: 1}}
		for range rapid.IntRange(0, 6*keptTerms).Draw(t, "entries") {
			log = append(log, logged{log[len(log)-1].term + rapid.Uint64Range(0, 2).Draw(t, "step"), rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "writes")})
		}
		replica := func() Past {
			applied := rapid.IntRange(0, len(log)).Draw(t, "applied")
			return pastOf(log[:applied], rapid.IntRange(0, applied).Draw(t, "old"))
		}
		a, b := replica(), replica()
		told, whole := ReadPast(b.told(rapid.Uint64Range(0, a.through).Draw(t, "asked")).append(nil))
		require.True(t, whole)
		require.LessOrEqual(t, len(a.terms), keptTerms)
		require.False(t, a.forksFrom(b))
		require.False(t, a.forksFrom(told))
	})
}

func TestForksAreSeenFromBothSides(t *testing.T) {
	original := pastOf([]logged{{2, ""}, {2, "a"}, {3, ""}, {3, "b"}, {4, ""}, {4, "c"}}, 0)
	for name, log := range map[string][]logged{
		"other writes in a term":         {{2, ""}, {2, "a"}, {3, ""}, {3, "x"}},
		"and then the same election":     {{2, ""}, {2, "a"}, {3, ""}, {3, "x"}, {4, ""}},
		"another term":                   {{2, ""}, {2, "a"}, {5, ""}},
		"a term that began earlier":      {{2, ""}, {3, ""}},
		"a term that went on for longer": {{2, ""}, {2, "a"}, {2, "x"}},
	} {
		copied := pastOf(log, 0)
		require.True(t, copied.forksFrom(original.told(copied.through)), name)
		require.True(t, original.forksFrom(copied), name)
		copied.generation++
		require.False(t, original.forksFrom(copied), "a recovery may give any entries up")
	}
}
