package once

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/operation"
	"github.com/parcelwise/waybill/internal/model/record"
)

func TestARetryGetsTheResultsThatAnImageLacks(t *testing.T) {
	key, hour := []byte("parcel"), uint64(time.Hour.Microseconds())
	ops := operation.Pack(nil,
		&api.Op{Op: &api.Op_Add{Add: &api.Add{Field: "cents", Amount: 7}}},
		&api.Op{Op: &api.Op_Set{Set: &api.Set{Field: "note", To: "secret"}}},
		&api.Op{Op: &api.Op_Move{Move: &api.Move{Field: "note", From: "secret", To: "top secret"}}})
	effect, err := new(record.Evaluator).Evaluate(nil, ops, &entry.Times{Time: 1}, 1)
	require.NoError(t, err)
	original := slices.Clip(effect.Answer)
	bare := &api.Answer{Outcome: api.Outcome_APPLIED, Results: []*api.Result{{Result: &api.Result_Total{Total: 7}}, {}, {}}}

	revise := func(seq, erasedAt uint64, recorded []byte) []byte {
		// The window is longer than an image may wait.
		censor := NewCensor(&entry.Times{Time: 9 * hour, Horizon: hour}, 1<<10)
		censor.Forget()
		censor.Preview(seq, recorded)
		censor.Learn(erasedAt, ErasureOf(key))
		return censor.Revise(seq, recorded)
	}
	for _, underToken := range []bool{false, true} {
		for _, lag := range []uint64{0, hour - 1} {
			recorded := Label(original, key, lag, underToken)
			revised := revise(2*hour, 3*hour, recorded)
			require.NotContains(t, string(revised), "secret")
			require.Equal(t, revised, revise(2*hour, 3*hour, revised))
			require.Equal(t, original, EncodedFor(revised, key, ops, false))
			require.Equal(t, api.AppendMessage(nil, bare), EncodedFor(revised, key, nil, false), "a cancel gets the total, and no wrong state")
			require.Equal(t, recorded, revise(4*hour, 3*hour, recorded), "it is of a later record")
			require.Equal(t, !underToken, bytes.Equal(original, EncodedFor(recorded, []byte("another"), nil, false)), "without tokens, any key of the shard shows it")
		}
		another, late, young := Label(original, []byte("another"), 0, underToken), Label(original, key, hour, underToken), Label(original, key, 0, underToken)
		require.Equal(t, another, revise(2*hour, 3*hour, another))
		require.Equal(t, late, revise(2*hour, 3*hour, late), "it was logged after the erasure")
		require.Equal(t, young, revise(9*hour-1, 9*hour, young))
	}
}

func TestTheSchemaLacksTheFieldsOfDigests(t *testing.T) {
	fields := new(api.Answer).ProtoReflect().Descriptor().Fields()
	require.Nil(t, fields.ByNumber(guardField))
	require.Nil(t, fields.ByNumber(labelField))
	require.Nil(t, fields.ByNumber(lagField))
}
