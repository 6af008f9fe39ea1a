package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/record"
)

func TestHeadsAndNotesTellHistoriesApart(t *testing.T) {
	t.Parallel()
	history := func(first, length, incarnation uint64) record.History {
		return record.History{First: first, Length: length, Incarnation: incarnation}
	}
	forgetful := func(h record.History) historyFacts { return historyFacts{History: h, NotesGone: true} }
	for name, c := range map[string]struct {
		earlier record.History
		later   historyFacts
		want    kinship
	}{
		"all notes are kept":      {history(1, 3, 0), historyFacts{History: history(1, 3, 0)}, sameHistory},
		"its end is noted":        {history(1, 3, 0), historyFacts{History: history(1, 3, 0), Ended: true, NotesGone: true}, otherHistory},
		"nothing shows":           {history(1, 3, 0), forgetful(history(2, 5, 0)), inDoubt},
		"a reader came later":     {history(1, 3, 0), forgetful(history(1, 3, 7)), inDoubt},
		"one incarnation":         {history(1, 3, 7), forgetful(history(1, 4, 7)), sameHistory},
		"the incarnation is gone": {history(1, 3, 7), forgetful(history(1, 3, 0)), otherHistory},
		"it is shorter":           {history(1, 3, 0), forgetful(history(1, 2, 0)), otherHistory},
		"a trim is undone":        {history(2, 3, 0), forgetful(history(1, 3, 0)), otherHistory},
	} {
		require.Equal(t, c.want, kinshipOf(historyFacts{History: c.earlier}, c.later), name)
	}
}
