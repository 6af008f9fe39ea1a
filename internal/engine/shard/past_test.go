package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

// logged is an entry, which has no writes if they are empty.
type logged struct {
	term   uint64
	writes string
}

// pastOf applies a log, whose first entries were applied before format 6.
func pastOf(log []logged, old int) Past {
	var s Summary
	var tail []raftlog.Entry
	for i, e := range log {
		if id := (raftlog.EntryID{Index: uint64(i + 1), Term: e.term}); i < old {
			s.Applied = id
		} else {
			tail = append(tail, raftlog.Entry{EntryID: id, Data: []byte(e.writes)})
		}
	}
	p := s.pastWith(tail)
	p.applied = p.through
	return p
}

func TestReplicasOfOneHistoryNeverFork(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		writes := rapid.SampledFrom([]string{"", "a", "b"})
		log := []logged{{term: 3}}
		for range rapid.IntRange(0, 6*keptTerms).Draw(t, "entries") {
			log = append(log, logged{log[len(log)-1].term + 3*rapid.Uint64Range(0, 2).Draw(t, "step"), writes.Draw(t, "writes")})
		}
		// Each leader has made more entries than committed. So have those of the terms between, which only one replica has heard of.
		replica := func(own uint64) Past {
			n := rapid.IntRange(1, len(log)).Draw(t, "committed")
			held, term := slices.Clone(log[:n]), log[n-1].term
			if n == len(log) || log[n].term != term {
				held = append(held, []logged{{term, ""}, {term, "lost"}}[:rapid.IntRange(0, 2).Draw(t, "lost")]...)
			}
			held = append(held, []logged{{term + own, ""}, {term + own, "lost"}}[:rapid.IntRange(0, 2).Draw(t, "of a lost term")]...)
			applied := rapid.IntRange(0, n).Draw(t, "applied")
			p := pastOf(held, rapid.IntRange(0, applied).Draw(t, "old"))
			p.applied = uint64(applied)
			return p
		}
		a, b := replica(1), replica(2)
		for _, asked := range []Past{a.told(a), replica(1)} {
			told, whole := ReadPast(b.told(asked).append(nil))
			require.True(t, whole)
			require.False(t, a.forksFrom(told))
			require.False(t, b.forksFrom(asked))
		}
		require.LessOrEqual(t, len(a.terms), keptTerms)
		require.False(t, a.forksFrom(b))
	})
}

func TestForksAreSeenInEntriesThatAreNotApplied(t *testing.T) {
	original := pastOf([]logged{{2, ""}, {2, "a"}, {3, ""}, {3, "b"}, {4, ""}, {4, ""}, {5, ""}}, 0)
	for name, log := range map[string][]logged{
		"other writes in a term":          {{2, ""}, {2, "a"}, {3, ""}, {3, "x"}},
		"a term that began earlier":       {{2, ""}, {3, ""}},
		"a term that follows another":     {{2, ""}, {2, "a"}, {2, "x"}, {2, "y"}, {4, ""}},
		"writes where the other has none": {{2, ""}, {2, "a"}, {3, ""}, {3, "b"}, {4, ""}, {4, "x"}},
	} {
		copied := pastOf(log, 0)
		copied.applied = 1
		question := copied.told(copied)
		require.True(t, original.forksFrom(question), name)
		require.True(t, copied.forksFrom(original.told(question)), name)
	}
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
		require.True(t, copied.forksFrom(original.told(copied)), name)
		require.True(t, original.forksFrom(copied), name)
		copied.generation++
		require.False(t, original.forksFrom(copied), "a recovery may give any entries up")
	}
}
