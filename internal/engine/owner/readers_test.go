package owner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/model/call"
)

func (r *rig) await(field string, from uint64) *attempt {
	request := &api.HistoryRequest{Key: "hub", Field: field, From: from}
	request.SetWait(time.Minute)
	return r.submit(&api.Request{Request: &api.Request_History{History: request}})
}

func TestAnIdleReaderIsChargedForNoPage(t *testing.T) {
	r := newRig(t)
	r.settled(r.apply(start, client.Append("events", "x")))
	r.await("events", 2)
	inProgress, _ := r.owner.Progress()
	require.Less(t, inProgress.Bytes, api.MaxEventSize, "it is being confirmed")

	// One finds its event on arrival, and one only once it is confirmed. Neither reads it before admission has allowed for that.
	reader := r.await("events", 1)
	r.apply(start+1, client.Append("events", "y"))
	r.propose()
	r.commitNext()
	r.settle()
	require.Nil(t, reader.response)
	again := r.owner.TakeWoken()
	require.Len(t, again, 2)
	for _, c := range again {
		require.Greater(t, c.Charge().Bytes, api.MaxPageSize)
		r.owner.Submit(c)
	}
	require.Len(t, r.settled(reader).response.GetHistory().GetEvents(), 2)
}

func TestACommitVisitsOnlyReadersThatItWakes(t *testing.T) {
	r := newRig(t)
	for n := range 100 {
		r.await(fmt.Sprint("quiet-", n), 1)
		r.await("events", 1000)
	}
	r.settle()
	for n := range uint64(50) {
		r.settled(r.apply(start+n, client.Append("events", "x"), client.Delete("others"), client.Append("others", "x")))
	}
	require.Empty(t, r.owner.TakeWoken())
	require.Zero(t, r.env.Stats.ReadersVisited)

	r.apply(start+50, client.Append("quiet-7", "x"))
	r.settled(r.apply(start+51, client.Append("quiet-7", "y")))
	require.Len(t, r.owner.TakeWoken(), 1)
	require.EqualValues(t, 1, r.env.Stats.ReadersVisited)

	r.settled(r.apply(start+52, client.Delete("events")))
	require.Len(t, r.owner.TakeWoken(), 100)
	require.Len(t, r.owner.Resign(), 99)
	require.Zero(t, r.env.WaitingReads)
}

func TestTheBoundOnWaitingReadsIsTheNodes(t *testing.T) {
	r := newRig(t)
	r.env.Limits.Set(limit.WaitingReads, 10)
	r.env.WaitingElsewhere = 9
	require.Nil(t, r.settled(r.await("events", 1)).response)
	require.Equal(t, api.Cause_OVERLOADED, r.settled(r.await("events", 1)).answer().GetCause())
}

func TestNamesThatTakeAllPlacesLeaveOneForANewReader(t *testing.T) {
	const places, names = 1024, 500
	r := newRig(t)
	r.env.Limits.Set(limit.WaitingReads, places)
	waits := func(sender call.Sender) bool {
		request := &api.HistoryRequest{Key: "hub", Field: "events", From: 1}
		request.SetWait(time.Minute)
		a := &attempt{t: t}
		c := call.New(&api.Request{Request: &api.Request_History{History: request}}, a)
		c.Sender, c.Deadline = sender, r.now.Mono+timeout.Call
		r.owner.Submit(c)
		return r.settled(a).response == nil
	}
	for sender := range call.Sender(names) {
		for waits(sender + 1) {
		}
	}
	require.True(t, waits(1000))
	require.Less(t, r.env.WaitingReads, places*5/4+names)
}

func TestAPageIsNotReadAgainForAnotherHistorysEnd(t *testing.T) {
	r := newRig(t)
	r.settled(r.apply(start, client.Append("events", "x"), client.Append("others", "x")))
	r.apply(start+1, client.Delete("others"))
	r.propose()
	reader := r.submit(&api.Request{Request: &api.Request_History{History: &api.HistoryRequest{Key: "hub", Field: "events"}}})
	r.confirmReads()
	deliver := r.readDisk()
	r.commitNext()
	deliver()
	require.Len(t, reader.response.GetHistory().GetEvents(), 1)
}
