package once

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
)

func TestWhichImagesKeepTheValueThatFailedACondition(t *testing.T) {
	key, hour := []byte("parcel"), uint64(time.Hour.Microseconds())
	state, total := &api.Result{Result: &api.Result_State{State: "secret"}}, &api.Result{Result: &api.Result_Total{Total: 7}}
	for name, c := range map[string]struct {
		part          *uint32
		current       *api.Result
		seq, erasedAt uint64
		kept          bool
	}{
		"a record that lives":           {current: state, seq: 2 * hour, kept: true},
		"an erased record":              {current: state, seq: 2 * hour, erasedAt: 3 * hour},
		"an erased record's total":      {current: total, seq: 2 * hour, erasedAt: 3 * hour},
		"a part's state in the window":  {part: new(uint32), current: state, seq: 9*hour - 1, kept: true},
		"a part's state after it":       {part: new(uint32), current: state, seq: 2 * hour},
		"a part's total, as any result": {part: new(uint32), current: total, seq: 2 * hour, kept: true},
	} {
		answer := api.Refusal(api.Cause_CONDITION_FAILED, "it failed")
		answer.FailedPart, answer.FailedOp, answer.Current = c.part, new(uint32(3)), c.current
		recorded := Label(api.AppendMessage(nil, answer), key, 0, true)
		censor := NewCensor(&entry.Times{Time: 9 * hour, Horizon: hour}, 1<<10)
		censor.Forget()
		censor.Preview(c.seq, recorded)
		censor.Learn(c.erasedAt, ErasureOf(key))
		revised := censor.Revise(c.seq, recorded)

		told := call.DecodeAnswer(EncodedFor(revised, key, nil, false))
		require.EqualValues(t, 3, told.GetFailedOp(), name)
		require.Equal(t, c.kept, told.Current != nil, name)
		require.Nil(t, call.DecodeAnswer(EncodedFor(revised, []byte("another"), nil, false)).Current, "%s: a token must name the key", name)
	}
}
