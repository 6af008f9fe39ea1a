package owner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/owner"
)

// catchDeliveries puts the rig's shard among others, and returns the deliveries that its owner makes.
func (r *rig) catchDeliveries(shards int) *[]*api.Delivery {
	var sent []*api.Delivery
	r.env.Shards, r.env.Superseded = shards, func(uint32, uint64) bool { return false }
	r.env.TermOf = func(uint32) uint64 { return 0 }
	r.env.Deliver = func(d *api.Delivery, _ *owner.Owner) { sent = append(sent, d) }
	return &sent
}

func (r *rig) acknowledge(d *api.Delivery) {
	mark := followup.MarkOf(d.After)
	for i, number := range d.Numbers {
		mark = mark.Next(number, d.Terms[i])
	}
	done := &api.Delivered{Mark: mark.Fill(new(api.DeliveryMark))}
	r.owner.Delivered(d, &api.Response{Response: &api.Response_Delivered{Delivered: done}})
}

// withFollowUp gives w one for a key in the target shard.
func (r *rig) withFollowUp(w *api.WriteRequest, target uint32) *api.WriteRequest {
	for i := 0; len(w.Then) == 0; i++ {
		if key := fmt.Sprint("driver/", i); api.ShardOf(key, r.env.Shards) == target {
			w.Then = []*api.FollowUp{{Key: key, Ops: w.Ops}}
		}
	}
	return w
}

func TestAFullQueueLogsNothingAndHoldsUpOnlyItsTarget(t *testing.T) {
	r := newRig(t)
	sent := r.catchDeliveries(3)
	r.env.Limits.Set(limit.QueueBytes, 4000)
	var refused *api.WriteRequest
	var queued int64
	for ; refused == nil; queued++ {
		require.Less(t, queued, int64(20))
		w := r.withFollowUp(addOne(fmt.Sprint("scanner-", queued), start, 0), 1)
		if answer := r.settled(r.send(w)).answer(); answer.Outcome != api.Outcome_APPLIED {
			require.Equal(t, api.Outcome_UNKNOWN, answer.Outcome)
			require.Equal(t, api.Cause_QUEUE_FULL, answer.Cause)
			refused, queued = w, queued-1
		}
	}
	require.Equal(t, queued, r.bags())
	require.Equal(t, queued+1, r.settled(r.send(addOne("plain", start, 0))).total())
	require.Equal(t, queued+2, r.settled(r.send(r.withFollowUp(addOne("other", start, 0), 2))).total())

	r.acknowledge((*sent)[0])
	rest := (*sent)[len(*sent)-1]
	require.Len(t, rest.Numbers, int(queued)-1)
	r.acknowledge(rest)
	require.Equal(t, queued+3, r.settled(r.send(refused)).total())
}

// A follow-up bears the id of its write, and may be in the very entry that a retry of that write waits for.
func TestAFollowUpIsNotTakenForACompletionRecord(t *testing.T) {
	r := newRig(t)
	sent := r.catchDeliveries(1)
	w := r.withFollowUp(addOne("scanner", start, 0), 0)
	require.EqualValues(t, 1, r.settled(r.send(w)).total())

	r.write(start+1, 0)
	delivery := r.submit(&api.Request{Request: &api.Request_Delivery{Delivery: (*sent)[0]}})
	retry := r.send(w)
	require.EqualValues(t, 1, r.settled(retry).total())
	require.NotNil(t, delivery.response.GetDelivered())
}

func TestAFollowUpsIDIsNotCalledUnappliedUnderItsKey(t *testing.T) {
	for how, op := range map[string]client.Op{
		"in an event": client.Append("ledger", "$40"), "in the list of the refused": client.Append("bags", "x"), "in the changes": client.Add("cents", 40),
	} {
		t.Run(how, func(t *testing.T) {
			source, target := newRig(t), newRig(t)
			sent := source.catchDeliveries(2)
			source.owner = owner.New(source.env, 1, source.applied)
			target.catchDeliveries(1)
			w := source.withFollowUp(addOne("scanner", start, 0), 0)
			w.Then[0].Ops = []client.Op{client.Add("bags", 1), op}
			source.settled(source.send(w))
			delivery := target.submit(&api.Request{Request: &api.Request_Delivery{Delivery: (*sent)[0]}})
			require.NotNil(t, target.settled(delivery).response.GetDelivered())

			require.Equal(t, api.Cause_ID_REUSED, target.settled(target.cancel(start)).answer().GetCause())
			target.settled(target.write(start+2, 0))
			require.Equal(t, api.Cause_ID_REUSED, target.settled(target.lookUp(start)).answer().GetCause())
			target.applied.Private = true
			target.failOver(0)
			target.wait(keep)
			require.Equal(t, api.Cause_ID_REUSED, target.settled(target.lookUp(start)).answer().GetCause())
			require.Equal(t, api.Cause_SUPERSEDED, target.settled(target.lookUp(start+1)).answer().GetCause())
		})
	}
}
