package record_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/model/record"
)

func evaluate(t *testing.T, head []byte, ops ...*api.Op) record.Effect {
	effect, err := new(record.Evaluator).Evaluate(head, ops, 0)
	require.NoError(t, err)
	return effect
}

func TestOperationsSeeEachOther(t *testing.T) {
	effect := evaluate(t, nil,
		client.Move("state", "", "loaded"), client.Move("state", "loaded", "delivered"),
		client.Add("cents", -5), client.Add("cents", 0),
		client.Append("history", "a"), client.Append("history", "b"))

	want := &api.Record{
		Counters:  map[string]int64{"cents": -5},
		States:    map[string]string{"state": "delivered"},
		Histories: map[string]uint64{"history": 2},
	}
	require.True(t, want.EqualVT(record.Read(effect.Head)))
	require.EqualValues(t, 2, effect.Results[5].GetPosition())
	require.Equal(t, "b", string(effect.Events[1].Text))
	require.EqualValues(t, 2, record.HistoryLength(effect.Head, "history"))
	require.Zero(t, record.HistoryLength(effect.Head, "cents"))
}

func TestFailedConditions(t *testing.T) {
	head := evaluate(t, nil, client.Add("up", 1), client.Add("down", -1), client.Move("state", "", "loaded")).Head
	for reason, op := range map[string]*api.Op{
		"up is 1, and adding":    client.Add("up", math.MaxInt64),
		"down is -1, and adding": client.Add("down", math.MinInt64),
		"above the maximum of 2": client.AddWithin("up", 2, 0, 2),
		"below the minimum of 0": client.AddWithin("up", -2, 0, 2),
		`is "loaded", not ""`:    client.Move("state", "", "delivered"),
		"a counter, not a state": client.Move("up", "", "x"),
		"a state, not a history": client.Append("state", "x"),
	} {
		_, err := new(record.Evaluator).Evaluate(head, []*api.Op{op}, 0)
		require.ErrorContains(t, err, reason)
	}
}

func TestRecordHasBoundedFields(t *testing.T) {
	var head []byte
	for i := range api.MaxFields {
		head = evaluate(t, head, client.Add(fmt.Sprint(i), 1)).Head
	}
	evaluate(t, head, client.Add("0", 1))
	_, err := new(record.Evaluator).Evaluate(head, []*api.Op{client.Add("one more", 1)}, 0)
	require.ErrorContains(t, err, "limit")
}
