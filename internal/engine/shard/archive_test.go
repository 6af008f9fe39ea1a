package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// archive is a summary, and a store that has only its pages.
type archive struct {
	state.Reader
	Summary
	pages map[string][]byte
}

func (a *archive) Head(_ uint32, key string) ([]byte, error) { return a.pages[key], nil }

// addTerm applies a term of two entries. Its owner logs a page if one is due, unless it is deposed too soon.
func (a *archive) addTerm(writes string, logsPage bool) {
	a.Applied.Term++
	a.terms = a.terms.begin(a.Applied.Term, a.Applied.Index+1).name(fmt.Append(nil, writes, a.Applied.Term))
	a.Applied.Index += 2
	if page := a.nextPage(); logsPage && len(page.terms) >= pageTerms {
		a.pages[pageKey(page.through)] = page.append([]byte{record.OpaqueMark})
		a.notePage([]byte(pageKey(page.through)))
	}
}

func (a *archive) tell(t require.TestingT, asker Past) Past {
	asker = asker.told(asker)
	trace := Trace{asker: asker, told: a.Past().told(asker), page: a.archived}
	require.NoError(t, trace.Read(a))
	return trace.told
}

func TestPagesCompareReplicasAtAnyDistance(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		original := &archive{pages: map[string][]byte{}}
		goOn := func(terms int) {
			for range terms {
				original.addTerm("real", original.Applied.Term%8 == 0 || rapid.Bool().Draw(t, "logs a page"))
			}
		}
		goOn(rapid.IntRange(1, 3*keptTerms).Draw(t, "terms before"))
		sound, copied := original.Past(), archive{Summary: original.Summary}
		for range rapid.IntRange(1, 2*keptTerms).Draw(t, "terms of the copy") {
			copied.addTerm("copy", false)
		}
		goOn(rapid.IntRange(3*keptTerms, 10*keptTerms).Draw(t, "terms since"))

		told := original.tell(t, sound)
		require.True(t, told.goesBackTo(sound))
		require.False(t, sound.forksFrom(told))
		require.LessOrEqual(t, len(told.terms), toldTerms)
		require.True(t, copied.Past().forksFrom(original.tell(t, copied.Past())))

		decoded, err := DecodeSummary(original.Encode().Data)
		require.NoError(t, err)
		require.Equal(t, original.archived, decoded.archived)
	})
}

func TestTermsThatNoPageHasShowNoFork(t *testing.T) {
	for _, missed := range []int{keptTerms + 1, 3 * keptTerms} {
		a := &archive{pages: map[string][]byte{}}
		var pasts []Past
		for term := range 8 * keptTerms {
			a.addTerm("real", term < 2*keptTerms || term > 2*keptTerms+missed)
			pasts = append(pasts, a.Past())
		}
		for _, sound := range pasts {
			require.False(t, sound.forksFrom(a.tell(t, sound)))
		}
		require.False(t, a.tell(t, pasts[0]).goesBackTo(pasts[0]))
	}
}
