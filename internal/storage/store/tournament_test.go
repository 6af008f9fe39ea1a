package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// listCursor is at the first of its records.
type listCursor struct{ records []record }

func (c *listCursor) next() bool {
	c.records = c.records[1:]
	return len(c.records) > 0
}

func (c *listCursor) err() error { return nil }

func (c *listCursor) rank(r *rank) { (&recordCursor{record: c.records[0]}).rank(r) }

func TestTournamentAgreesWithASort(t *testing.T) {
	t.Parallel()
	item := rapid.Custom(func(t *rapid.T) record {
		name := bytes.Repeat([]byte{0x80}, rapid.SampledFrom([]int{1, 9, rankedBytes, rankedBytes + 1, 300}).Draw(t, "length"))
		name[min(rapid.IntRange(0, 40).Draw(t, "at"), len(name)-1)] = rapid.Byte().Draw(t, "byte")
		return record{slot: slot(rapid.IntRange(1, 2).Draw(t, "slot")), client: name, seq: rapid.Uint64().Draw(t, "seq")}
	})
	compare := func(a, b record) int { return a.compare(&b) }
	rapid.Check(t, func(t *rapid.T) {
		lists := rapid.SliceOfN(rapid.SliceOfN(item, 1, 20), 0, 20).Draw(t, "lists")
		want := slices.SortedFunc(slices.Values(slices.Concat(lists...)), compare)
		var cursors []*listCursor
		for _, list := range lists {
			slices.SortFunc(list, compare)
			cursors = append(cursors, &listCursor{list})
		}
		var got []record
		for merge := newTournament(cursors); merge.more(noSlot); require.NoError(t, merge.advance()) {
			got = append(got, merge.first().records[0])
		}
		require.Equal(t, want, got)
	})
}

func TestHeadsRankByTheBytesOfTheirKeys(t *testing.T) {
	t.Parallel()
	key := rapid.Custom(func(t *rapid.T) []byte {
		start := make([]byte, rapid.SampledFrom([]int{1, rankedBytes - 1, rankedBytes}).Draw(t, "start"))
		return append(start, rapid.SliceOfN(rapid.ByteMax(1), 0, 3).Draw(t, "end")...)
	})
	rapid.Check(t, func(t *rapid.T) {
		var a, b rowCursor
		var first, second rank
		a.key, b.key, b.age = key.Draw(t, "a"), key.Draw(t, "b"), 1
		a.rank(&first)
		b.rank(&second)
		require.Equal(t, bytes.Compare(a.key, b.key) <= 0, first.before(&second) == 1)
	})
}
