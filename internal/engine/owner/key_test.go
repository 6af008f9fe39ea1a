package owner_test

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/model/call"
)

func TestAnAnswerShowsItsRecordOnlyUnderItsOwnKey(t *testing.T) {
	r := newRig(t)
	applied, failed := addOne("scanner", start, 0), addOne("scanner", start+1, 0)
	failed.Ops[0].GetAdd().Max = new(int64(0))
	for _, w := range []*api.WriteRequest{applied, failed} {
		first := &attempt{t: t}
		c := call.New(&api.Request{Request: &api.Request_Write{Write: w}}, first)
		c.Deadline, c.Sender = r.now.Mono+timeout.Call, call.SenderOf("scanner")
		r.owner.Submit(c)
		whole := r.settled(first).answer()
		require.Regexp(t, "total|bags", whole.String())
		for range 2 {
			for _, again := range []*attempt{r.send(w), r.cancel(w.Seq), r.lookUp(w.Seq)} {
				require.Equal(t, api.AppendMessage(nil, whole), api.AppendMessage(nil, r.settled(again).answer()))
			}
			other := &api.WriteID{Client: w.Client, Seq: w.Seq, Key: "van/17"}
			for _, request := range []*api.Request{{Request: &api.Request_Cancel{Cancel: other}}, {Request: &api.Request_Outcome{Outcome: other}}} {
				fate := r.settled(r.submit(request)).answer()
				require.Equal(t, []any{whole.Outcome, whole.Cause}, []any{fate.Outcome, fate.Cause})
				require.NotRegexp(t, "total|bags", fate.String())
				require.Empty(t, fate.ProtoReflect().GetUnknown())
			}
			r.failOver(0)
		}
	}
}

// Such an outcome is from before the cluster had tokens, or from before format 7.
func TestAnAnswerWithoutAGuardShowsANarrowTokenNoOtherRecord(t *testing.T) {
	r := newRig(t)
	counted, moved := addOne("scanner", start, 0), addOne("scanner", start+1, 0)
	moved.Ops = append(moved.Ops, &api.Op{Op: &api.Op_Set{Set: &api.Set{Field: "state", To: "paid"}}})
	for _, w := range []*api.WriteRequest{counted, moved} {
		require.Contains(t, r.settled(r.send(w)).answer().String(), "total")
	}
	shows := func(request *api.Request, scoped bool) bool {
		again := &attempt{t: t}
		c := call.New(request, again)
		c.Deadline, c.Sender, c.Scoped = r.now.Mono+timeout.Call, call.SenderOf("scanner"), scoped
		r.owner.Submit(c)
		answer := cmp.Or(r.settled(again).answer().Original, again.answer())
		require.Equal(t, api.Outcome_APPLIED, answer.Outcome)
		return len(answer.Results) > 0
	}
	for _, w := range []*api.WriteRequest{counted, moved} {
		// Only an outcome with text says which key it is of.
		retry := &api.Request{Request: &api.Request_Write{Write: w}}
		require.True(t, shows(retry, false))
		require.Equal(t, w == moved, shows(retry, true))
		for _, key := range []string{w.Key, "van/17"} {
			id := &api.WriteID{Client: w.Client, Seq: w.Seq, Key: key}
			for _, request := range []*api.Request{{Request: &api.Request_Cancel{Cancel: id}}, {Request: &api.Request_Outcome{Outcome: id}}} {
				require.True(t, shows(request, false))
				require.Equal(t, w == moved && key == w.Key, shows(request, true), "%v", request)
			}
		}
	}
}
