package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

func TestAFormerLeadersWordSettlesOnlyLogsThatAgreeWithIt(t *testing.T) {
	at := func(index, term uint64) raftlog.EntryID { return raftlog.EntryID{Index: index, Term: term} }
	for name, c := range map[string]struct {
		all       []Remains
		surest    int
		committed uint64
	}{
		"its own log":          {[]Remains{{Applied: 7, Last: at(10, 3), Led: at(9, 3)}}, 0, 9},
		"a later leader's":     {[]Remains{{Applied: 7, Last: at(10, 4), Led: at(9, 3)}}, 0, 9},
		"one that it lost":     {[]Remains{{Applied: 7, Last: at(8, 3), Led: at(9, 3)}}, 0, 8},
		"a longer follower's":  {[]Remains{{Applied: 7, Last: at(8, 3), Led: at(9, 3)}, {Applied: 7, Last: at(10, 3)}}, 1, 9},
		"an earlier term's":    {[]Remains{{Applied: 7, Last: at(8, 3), Led: at(9, 3)}, {Applied: 7, Last: at(10, 2)}}, 0, 8},
		"one that was applied": {[]Remains{{Applied: 10, Last: at(11, 4), Led: at(9, 3)}}, 0, 10},
	} {
		surest, committed := Surest(c.all, 0)
		require.Equal(t, c.surest, surest, name)
		require.Equal(t, c.committed, committed, name)
	}
}
