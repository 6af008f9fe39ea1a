package record_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/operation"
	"github.com/parcelwise/waybill/internal/model/record"
)

func after(t *testing.T, head []byte, lineage uint64, ops ...client.Op) []byte {
	effect, err := new(record.Evaluator).Evaluate(head, operation.Pack(nil, ops...), &entry.Times{}, lineage)
	require.NoError(t, err)
	return record.Under(effect.Patch, head)
}

func TestADeleteMakesRoomInAFullRecord(t *testing.T) {
	var head []byte
	for i := range api.MaxFields {
		head = after(t, head, 0, client.Add(fmt.Sprint(i), 1))
	}
	head = after(t, head, 0, client.Delete("none"), client.Trim("none", 5), client.Delete("7"), client.Set("new", "x"))
	require.Len(t, record.Read(head).Counters, api.MaxFields-1)
	_, err := new(record.Evaluator).Evaluate(head, operation.Pack(nil, client.Delete("none"), client.Add("7", 1)), &entry.Times{}, 0)
	require.ErrorContains(t, err, "limit")
}

func TestAHistoryRemembersWhatARestoreLeft(t *testing.T) {
	const original, restored, restoredAgain = 1, 2, 3
	event := client.Append("h", "x")
	head := after(t, nil, original, event, event, client.Add("n", 1))
	head = record.Under(record.Incarnate(head, "h", 77, original), head)
	want := record.History{First: 1, Length: 2, Incarnation: 77, Inherited: 2, Parent: original}
	require.Equal(t, want, record.HistoryOf(head, "h", restored))

	head = after(t, head, restored, event, client.Trim("h", 2), event)
	want.First, want.Length = 2, 4
	require.Equal(t, want, record.HistoryOf(head, "h", restored))
	require.EqualValues(t, 4, record.HistoryOf(head, "h", restoredAgain).Inherited)
	require.EqualValues(t, 1, record.Read(head).Counters["n"])
}
