package api

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

var (
	total    = &Result{Result: &Result_Total{Total: -4000}}
	position = &Result{Result: &Result_Position{}}
	state    = &Result{Result: &Result_State{State: "loaded"}}
)

func encodeApplied(results ...*Result) []byte {
	response := (&Answer{Outcome: Outcome_APPLIED, Results: results}).Response()
	response.Tag, response.Now = 1<<20, MinSeq
	return AppendMessage(AppendMessage(nil, response), &Response{GatherMicros: 15000})
}

// FuzzResponse holds Decode to what the generated code makes of the same bytes.
func FuzzResponse(f *testing.F) {
	f.Add(encodeApplied())
	f.Add(encodeApplied(state, position))
	f.Add(encodeApplied(total, total, total))
	f.Add(encodeApplied(&Result{}, &Result{Result: &Result_Existed{}}))
	f.Add(append(encodeApplied(total), encodeApplied(state)...))
	f.Add(AppendMessage(AppendMessage(nil, &Response{Response: &Response_Answer{Answer: &Answer{Outcome: Outcome_APPLIED}}, TurnMicros: 1, LapMicros: 12000}), &Response{GatherMicros: 1}))
	f.Add(AppendMessage(nil, Refusal(Cause_OVERLOADED, "later").Response()))
	f.Fuzz(func(t *testing.T, message []byte) {
		want, got := new(Response), &Response{Hint: &Hint{Shard: 1}, RetryAfterMicros: 1}
		wantErr := want.UnmarshalVT(message)
		require.Equal(t, wantErr, got.Decode(message))
		require.True(t, wantErr != nil || proto.Equal(want, got), "want %v, got %v", want, got)
	})
}

func TestAnOrdinaryAnswerIsDecodedInOnePiece(t *testing.T) {
	r, message := new(Response), encodeApplied(total, position)
	require.EqualValues(t, 1, testing.AllocsPerRun(10, func() { r.Decode(message) }))
}

func TestAnEncodedAnswerIsWrapped(t *testing.T) {
	for _, answer := range []*Answer{{Outcome: Outcome_APPLIED, Results: []*Result{state}}, Refusal(Cause_CANCELLED, "why")} {
		want := answer.Response()
		want.Tag, want.Now = 1<<40, MinSeq
		encoded := Encoded{Body: AppendMessage(nil, answer), Now: want.Now}
		require.Equal(t, AppendMessage(nil, want), encoded.Append(nil, want.Tag))
		require.Equal(t, answer.Outcome == Outcome_APPLIED, encoded.Applied())
	}
}

func TestACloneIsEqualAndSeparate(t *testing.T) {
	later := NewMove("state", "", "sorted")
	later.GetMove().unknownFields = []byte{9 << 3, 1}
	ops := []*Op{move, event, add, boundedAdd, expire, later, {}, NewMove("f", "a", "b"), NewAdd("f", 2), NewAppend("f", "e")}
	var list OpList
	for first := range ops {
		list.Reset()
		for _, op := range ops[first:] {
			list.Copy(op)
		}
		require.Len(t, list.Ops(), len(ops)-first)
		for i, clone := range list.Ops() {
			op := ops[first+i]
			require.True(t, proto.Equal(op, clone))
			require.True(t, op != clone && (op.Op == nil || op.Op != clone.Op))
		}
	}
}
