package once

import (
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
	original, fate := slices.Clip(effect.Answer), api.AppendMessage(nil, &api.Answer{Outcome: api.Outcome_APPLIED})

	for _, recordFor := range []func(answer, key []byte) []byte{Label, AppendKey} {
		// The window is longer than an image may wait.
		censor := NewCensor(&entry.Times{Time: 9 * hour, Horizon: hour})
		censor.Learn(3*hour, ErasureOf(key))
		recorded, another := recordFor(original, key), recordFor(original, []byte("another"))
		revised := censor.Revise(2*hour, recorded)
		require.NotContains(t, string(revised), "secret")
		require.Equal(t, revised, censor.Revise(2*hour, revised))
		require.Equal(t, original, EncodedFor(revised, key, ops))
		require.Equal(t, fate, EncodedFor(revised, key, nil), "a cancel is told no wrong state")

		require.Equal(t, another, censor.Revise(2*hour, another))
		require.Equal(t, recorded, censor.Revise(4*hour, recorded), "it is of a later record")
		censor.Learn(9*hour, ErasureOf(key))
		require.Equal(t, recorded, censor.Revise(9*hour-1, recorded), "it is young")
	}
	require.Equal(t, original, EncodedFor(Label(original, key), []byte("another"), nil), "without tokens, any key of the shard shows it")
}

func TestTheSchemaLacksTheFieldsOfDigests(t *testing.T) {
	fields := new(api.Answer).ProtoReflect().Descriptor().Fields()
	require.Nil(t, fields.ByNumber(guardField))
	require.Nil(t, fields.ByNumber(labelField))
}
