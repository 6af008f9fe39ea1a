package owner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

func TestALookUpOfAForgottenIDTellsOfLaterRecordsAlone(t *testing.T) {
	r := newRig(t)
	signOf := func(client string, seq uint64, trace bool) uint64 {
		id := &api.WriteID{Client: client, Seq: seq, Key: "hub", Trace: trace}
		answer := r.settled(r.submit(&api.Request{Request: &api.Request_Outcome{Outcome: id}})).answer()
		require.Equal(t, api.Outcome_EXPIRED, answer.Outcome)
		return answer.Position
	}
	r.settled(r.send(addOne("adds", start, 0)))
	r.settled(r.send(&api.WriteRequest{Client: "appends", Seq: start + 1, Key: "hub", Ops: []client.Op{client.Append("scans", "loaded")}}))

	r.idle(keep)
	require.EqualValues(t, start, signOf("adds", api.MinSeq, true))
	require.Zero(t, signOf("adds", api.MinSeq, false))

	r.idle(window + time.Minute)
	require.Zero(t, signOf("adds", api.MinSeq, true))
	require.Zero(t, signOf("appends", api.MinSeq, true), "an event may be a follow-up's")
}

// A batch's ids are consecutive, so the one just above a floor is often that of a write to another shard.
func TestASearchFromTheIDOfAFollowUpTellsOfLaterRecords(t *testing.T) {
	source, target := newRig(t), newRig(t)
	sent := source.catchDeliveries(2)
	target.catchDeliveries(1)
	w := source.withFollowUp(addOne("van", start, 0), 1)
	w.Then[0].Ops = []client.Op{client.Append("scans", "loaded")}
	source.settled(source.send(w))
	delivery := (*sent)[0].CloneVT()
	delivery.Source = 1 // Each rig takes itself for shard 0.
	target.settled(target.submit(&api.Request{Request: &api.Request_Delivery{Delivery: delivery}}))
	lookUp := func(trace bool) *api.Answer {
		id := &api.WriteID{Client: "van", Seq: start, Key: "hub", Trace: trace}
		return target.settled(target.submit(&api.Request{Request: &api.Request_Outcome{Outcome: id}})).answer()
	}
	require.Zero(t, lookUp(true).Position)

	target.settled(target.send(addOne("van", start+5, 0)))
	require.Equal(t, api.Cause_ID_REUSED, lookUp(false).Cause)
	require.Equal(t, api.Outcome_EXPIRED, lookUp(true).Outcome)
	require.EqualValues(t, start+5, lookUp(true).Position)
}
