package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A node passes on what CutApplied accepts, so that must be a response, and stay the same one.
func FuzzCutApplied(f *testing.F) {
	results := []*Result{{Result: &Result_Total{Total: -1}}, {Result: &Result_Position{}}, {Result: &Result_State{State: "s"}}}
	for _, want := range []*Response{
		{Response: &Response_Answer{Answer: &Answer{Outcome: Outcome_APPLIED}}},
		{Tag: 7, Now: 8, Hint: &Hint{Node: 2, Term: 3}, Response: &Response_Answer{Answer: &Answer{Outcome: Outcome_APPLIED, Results: results}}},
	} {
		e := Encoded{Body: AppendMessage(nil, want.GetAnswer()), Now: want.Now, Node: want.Hint.GetNode(), Term: want.Hint.GetTerm()}
		message, got := e.Append(nil, want.Tag), new(Response)
		require.NoError(f, got.UnmarshalVT(message))
		require.True(f, want.EqualVT(got))
		cut, ok := CutApplied(message)
		require.True(f, ok && cut.Applied())
		require.Equal(f, e, cut)
		f.Add(message)
	}
	f.Add(AppendMessage(nil, Refusal(Cause_NO_OWNER, "none").Response()))
	f.Fuzz(func(t *testing.T, message []byte) {
		e, ok := CutApplied(message)
		if !ok {
			return
		}
		want := new(Response)
		require.NoError(t, want.UnmarshalVT(message))
		got, err := e.Response()
		require.NoError(t, err)
		require.Equal(t, Outcome_APPLIED, got.GetAnswer().GetOutcome())
		require.True(t, want.GetAnswer().EqualVT(got.GetAnswer()))
	})
}
