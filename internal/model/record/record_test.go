package record_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/operation"
	"github.com/parcelwise/waybill/internal/model/record"
)

type outcome struct {
	*record.Effect
	Head []byte
}

func evaluate(t testing.TB, head []byte, ops ...*api.Op) outcome {
	effect, err := new(record.Evaluator).Evaluate(head, operation.Pack(nil, ops...), &entry.Times{}, 0)
	require.NoError(t, err)
	after := record.Under(effect.Patch, head)
	require.Equal(t, after, effect.ApplyTo(slices.Clone(head)))
	return outcome{Effect: effect, Head: after}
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
	require.EqualValues(t, 2, call.DecodeAnswer(effect.Answer).Results[5].GetPosition())
	require.Equal(t, "b", string(effect.Events[1].Text))
	require.EqualValues(t, 2, record.HistoryOf(effect.Head, "history", 0).Length)
	require.Zero(t, record.HistoryOf(effect.Head, "cents", 0).Length)
}

func TestACheckThatAStateIsEmptyCreatesNothing(t *testing.T) {
	check := client.Move("reason", "", "")
	effect, err := new(record.Evaluator).Evaluate(nil, operation.Pack(nil, check), &entry.Times{}, 0)
	require.NoError(t, err)
	require.Empty(t, effect.Patch, "the record must stay absent")
	require.Equal(t, &api.Result_State{}, call.DecodeAnswer(effect.Answer).Results[0].Result)

	var full []byte
	for i := range api.MaxFields {
		full = evaluate(t, full, client.Add(fmt.Sprint("n", i), 1)).Head
	}
	require.Equal(t, full, evaluate(t, full, check).Head)
	require.Equal(t, map[string]int64{"reason": 1}, record.Read(evaluate(t, nil, check, client.Add("reason", 1)).Head).Counters)
	require.Equal(t, map[string]string{"reason": ""}, record.Read(evaluate(t, nil, client.Set("reason", ""), check).Head).States)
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
		_, err := new(record.Evaluator).Evaluate(head, operation.Pack(nil, op), &entry.Times{}, 0)
		require.ErrorContains(t, err, reason)
	}
}

func TestRecordHasBoundedFields(t *testing.T) {
	var head []byte
	for i := range api.MaxFields {
		head = evaluate(t, head, client.Add(fmt.Sprint(i), 1)).Head
	}
	evaluate(t, head, client.Add("0", 1))
	_, err := new(record.Evaluator).Evaluate(head, operation.Pack(nil, client.Add("one more", 1)), &entry.Times{}, 0)
	require.ErrorContains(t, err, "limit")
}

// A store adds patches up in whatever groups its segments happen to hold them.
func TestPatchesAddUpInAnyGrouping(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	want := &api.Record{Counters: map[string]int64{"n": 1}, States: map[string]string{}}
	base := evaluate(t, nil, client.Add("n", 1)).Head
	head := base
	var patches [][]byte
	for range 2000 {
		var op *api.Op
		switch name := fmt.Sprint(random.IntN(40)); random.IntN(5) {
		case 0, 1:
			amount := random.Int64N(1<<random.IntN(40)) - 100
			op = client.Add("c"+name, amount)
			want.Counters["c"+name] += amount
		case 2, 3:
			to := strings.Repeat("s", random.IntN(api.MaxStateSize+1))
			op = client.Move(name, want.States[name], to)
			if to != want.States[name] { // Otherwise it is only a check.
				want.States[name] = to
			}
		default:
			seconds := random.Uint32N(3)
			op, want.ExpiresAt = &api.Op{Op: &api.Op_Expire{Expire: &api.Expire{TtlSeconds: seconds}}}, uint64(seconds)*1e6
		}
		next := evaluate(t, head, op)
		head, patches = next.Head, append(patches, next.Patch)
		require.False(t, record.IsPatch(head))
		require.True(t, want.EqualVT(record.Read(head)))
		require.Equal(t, want.ExpiresAt, record.ExpiresAt(next.Patch))
	}
	for len(patches) > 1 {
		i := random.IntN(len(patches) - 1)
		patches = slices.Replace(patches, i, i+2, record.Under(patches[i+1], patches[i]))
	}
	require.Equal(t, head, record.Under(patches[0], base))
}

func TestADeadlineIsAReadingOfTheOdometer(t *testing.T) {
	const expires = 65_000_000
	var head []byte
	write := func(ops ...*api.Op) uint64 {
		effect, err := new(record.Evaluator).Evaluate(head, operation.Pack(nil, ops...), &entry.Times{Time: 7_000_000, Skipped: 2_000_000}, 0)
		require.NoError(t, err)
		head = effect.ApplyTo(head)
		require.EqualValues(t, 1, record.Read(head).Counters["bags"])
		return record.ExpiresAt(head)
	}
	require.EqualValues(t, expires, write(client.Add("bags", 1), client.ExpireAfter(time.Minute)))

	// Format 4 had another mark, and the seconds to live after the deadline.
	head = slices.Concat([]byte{8}, head[1:9], []byte{60, 0, 0, 0}, head[9:])
	require.EqualValues(t, expires, write(client.Append("h", "loaded")))
	head = record.Apply(head, record.Incarnate(head, "h", 1, 0))
	require.EqualValues(t, expires, write(client.Delete("h")))
	require.Zero(t, write(client.KeepForever()))
}
