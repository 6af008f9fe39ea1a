package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A node passes on what CutUsual accepts, so that must be a response, and stay the same one.
func FuzzCutUsual(f *testing.F) {
	results := []*Result{{Result: &Result_Total{Total: -1}}, {Result: &Result_Position{}}, {Result: &Result_State{State: "s"}}}
	for _, want := range []*Response{
		{Response: &Response_Answer{Answer: &Answer{Outcome: Outcome_APPLIED}}},
		{Tag: 7, Now: 8, Hint: &Hint{Node: 2, Term: 3}, Response: &Response_Answer{Answer: &Answer{Outcome: Outcome_APPLIED, Results: results}}},
	} {
		e := Encoded{Body: AppendMessage(nil, want.GetAnswer()), Now: want.Now, Node: want.Hint.GetNode(), Term: want.Hint.GetTerm()}
		message, got := e.Append(nil, want.Tag), new(Response)
		require.NoError(f, got.UnmarshalVT(message))
		require.True(f, want.EqualVT(got))
		cut, ok := CutUsual(message)
		require.True(f, ok && cut.Applied())
		require.Equal(f, e, cut)
		f.Add(message)
	}
	record := &Record{Counters: map[string]int64{"bags": -1}, States: map[string]string{"status": "lost"}, Histories: map[string]uint64{"scans": 2}, ExpiresAt: 9}
	read := Encoded{Body: AppendMessage(nil, record), IsRecord: true, Now: 8, Node: 2, Term: 3}
	cut, ok := CutUsual(read.Append(nil, 7))
	require.True(f, ok)
	require.Equal(f, read, cut)
	f.Add(read.Append(nil, 7))
	f.Add(AppendMessage(nil, Refusal(Cause_NO_OWNER, "none").Response()))
	f.Fuzz(func(t *testing.T, message []byte) {
		e, ok := CutUsual(message)
		if !ok {
			return
		}
		want := new(Response)
		require.NoError(t, want.UnmarshalVT(message))
		got, err := e.Response()
		require.NoError(t, err)
		require.True(t, e.IsRecord || got.GetAnswer().GetOutcome() == Outcome_APPLIED)
		require.True(t, want.GetRecord().EqualVT(got.GetRecord()))
		require.True(t, want.GetAnswer().EqualVT(got.GetAnswer()))
	})
}
