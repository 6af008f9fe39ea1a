package record_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/operation"
	"github.com/parcelwise/waybill/internal/model/record"
)

func TestAFailureTellsWhatTheFieldHeldBeforeTheWrite(t *testing.T) {
	var e record.Evaluator
	now := &entry.Times{Time: 1}
	effect, err := e.Evaluate(nil, operation.Pack(nil, client.Add("bags", 7), client.Set("state", "sealed"), client.Append("log", "a")), now, 0)
	require.NoError(t, err)
	head := effect.ApplyTo(nil)

	total := func(n int64) *api.Result { return &api.Result{Result: &api.Result_Total{Total: n}} }
	state := func(s string) *api.Result { return &api.Result{Result: &api.Result_State{State: s}} }
	expire := &api.Op{Op: &api.Op_Expire{Expire: &api.Expire{TtlSeconds: 1}}}
	for name, c := range map[string]struct {
		ops     []*api.Op
		index   uint32
		current *api.Result
	}{
		"a limit":                    {[]*api.Op{client.AddWithin("bags", 4, 0, 10)}, 0, total(7)},
		"an overflow":                {[]*api.Op{expire, client.Add("bags", math.MaxInt64)}, 1, total(7)},
		"after its own addition":     {[]*api.Op{client.Add("bags", 3), client.AddWithin("bags", 1, 0, 10)}, 1, total(7)},
		"after its own move":         {[]*api.Op{client.Set("state", "open"), client.Move("state", "sealed", "x")}, 1, state("sealed")},
		"a counter that is missing":  {[]*api.Op{client.AddWithin("cents", -1, 0, 10)}, 0, total(0)},
		"a state that is missing":    {[]*api.Op{client.Move("other", "a", "b")}, 0, state("")},
		"a history, and not a state": {[]*api.Op{client.Set("log", "b")}, 0, &api.Result{Result: &api.Result_Position{Position: 1}}},
		"no record to expire":        {[]*api.Op{client.Delete("bags"), expire, client.Delete("state"), client.Delete("log")}, 1, nil},
	} {
		ops := operation.Pack(nil, c.ops...)
		_, err := e.Evaluate(head, ops, now, 0)
		require.Error(t, err, name)
		index, current := e.Failure(head, ops)
		require.Equal(t, c.index, index, name)
		require.True(t, c.current.EqualVT(current), "%s: %v", name, current)
	}
}
