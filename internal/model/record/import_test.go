package record

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/operation"
)

func wholeRecord(events int) *Piece {
	p := &Piece{Key: []byte("parcel"), Begins: true, ExpiresAt: api.MinSeq + 5, Counters: []PieceCounter{{[]byte("cents"), -3}}}
	for _, field := range []string{"a", "b"} {
		h := PieceHistory{Field: []byte(field), First: 4, Length: uint64(3 + events)}
		for i := range events {
			h.Events = append(h.Events, PieceEvent{Client: []byte("scanner"), Seq: api.MinSeq, Text: fmt.Append(nil, field, i)})
		}
		p.Histories = append(p.Histories, h)
	}
	return p
}

func TestPiecesJoinToTheirRecord(t *testing.T) {
	for _, most := range []int{1, 1000, 5000, MaxPieceWeight} {
		var joined *Piece
		wholeRecord(9).Split(most, func(p *Piece) {
			encoded, next := p.Append(nil), new(Piece)
			for size := range encoded {
				require.Error(t, new(Piece).Decode(encoded[:size]))
			}
			require.NoError(t, next.Decode(encoded))
			require.NoError(t, next.Check(api.MinSeq))
			require.LessOrEqual(t, next.Weight(), max(most, 1000))
			if require.Equal(t, joined == nil, next.Begins); next.Begins {
				joined = next
			} else {
				joined.Join(next)
			}
		})
		require.Equal(t, wholeRecord(9), joined)
	}
}

func TestAQueuedWriteAppliesToAWholeRecord(t *testing.T) {
	const now = api.MinSeq + 1
	p := wholeRecord(2)
	apply := func(ops ...*api.Op) error { return p.Apply(operation.Pack(nil, ops...), "driver", now-1, now) }
	remove := func(field string) *api.Op { return &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Field: field}}} }
	require.ErrorContains(t, apply(api.NewAppend("a", "x"), api.NewAdd("b", 1)), "b is a history")
	require.Equal(t, wholeRecord(2), p)

	require.NoError(t, apply(api.NewAdd("cents", 10), api.NewAppend("a", "x"), &api.Op{Op: &api.Op_Trim{Trim: &api.Trim{Field: "a", Before: 5}}},
		remove("b"), api.NewAppend("b", "y"), api.NewMove("state", "", "out"), &api.Op{Op: &api.Op_Expire{Expire: &api.Expire{TtlSeconds: 2}}}))
	added := func(text string) PieceEvent {
		return PieceEvent{Client: []byte("driver"), Seq: now - 1, Text: []byte(text)}
	}
	require.Equal(t, &Piece{
		Key: []byte("parcel"), Begins: true, ExpiresAt: now + 2_000_000,
		Counters: []PieceCounter{{[]byte("cents"), 7}}, States: []PieceState{{[]byte("state"), []byte("out")}},
		Histories: []PieceHistory{
			{Field: []byte("a"), First: 5, Length: 6, Events: []PieceEvent{wholeRecord(2).Histories[0].Events[1], added("x")}},
			{Field: []byte("b"), First: 1, Length: 1, Events: []PieceEvent{added("y")}},
		},
	}, p)

	require.NoError(t, apply(remove("a"), remove("b"), remove("cents"), remove("state")))
	require.Equal(t, &Piece{Key: []byte("parcel"), Begins: true}, p)
}

func TestGapsSurviveSplitsAndTrims(t *testing.T) {
	withGaps := func() *Piece {
		p := wholeRecord(3)
		h := &p.Histories[0]
		h.Events, h.Length = []PieceEvent{h.Events[0], Gap(5), h.Events[1], h.Events[2], Gap(2)}, 13
		return p
	}
	var joined *Piece
	withGaps().Split(1, func(p *Piece) {
		next := new(Piece)
		require.NoError(t, next.Decode(p.Append(nil)))
		require.NoError(t, next.Check(api.MinSeq))
		if next.Begins {
			joined = next
		} else {
			joined.Join(next)
		}
	})
	require.Equal(t, withGaps().Append(nil), joined.Append(nil))

	p := withGaps()
	require.NoError(t, p.Apply(operation.Pack(nil, &api.Op{Op: &api.Op_Trim{Trim: &api.Trim{Field: "a", Before: 8}}}), "driver", api.MinSeq, api.MinSeq))
	require.Equal(t, append([]PieceEvent{Gap(2)}, withGaps().Histories[0].Events[2:]...), p.Histories[0].Events)
	require.NoError(t, p.Check(api.MinSeq))

	p.Histories[0].Events[0] = Gap(3)
	require.ErrorContains(t, p.Check(api.MinSeq), "has the length 13")
}
