package owner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/followup"
)

func TestALostIDNeverArrivedOnlyIfNoFollowUpMayBeItsOwn(t *testing.T) {
	r := newRig(t)
	sent := r.catchDeliveries(2)
	before := (&cluster.Map{ID: "ours"}).LineageName().String()
	r.env.Origins.Use(&cluster.Map{ID: "ours", Generations: []uint64{5, 0}, Recoveries: []cluster.Recovery{{ID: 7, Generation: 5}}})
	r.wait(time.Second)
	causeOf := func(seq uint64, trace bool) api.Cause {
		id := &api.WriteID{Client: "scanner", Seq: seq, Key: "hub", Lineage: before, Trace: trace}
		return r.settled(r.submit(&api.Request{Request: &api.Request_Outcome{Outcome: id}})).answer().Cause
	}
	// The other shard has done a follow-up that this one has lost.
	answer := func() {
		deliveries := *sent
		*sent = nil
		for _, d := range deliveries {
			mark := [...]followup.Mark{{}, {Number: start + 5, Count: 1}}[d.Target]
			r.owner.Delivered(d, &api.Response{Response: &api.Response_Delivered{Delivered: &api.Delivered{Mark: mark.Fill(new(api.DeliveryMark))}}})
		}
		r.settle()
		r.wait(time.Second)
	}
	require.Equal(t, api.Cause_LOST, causeOf(start+6, false))
	require.Empty(t, *sent)
	for range 2 {
		require.Equal(t, api.Cause_RESTORING, causeOf(start+6, true))
		answer()
		answer()
		require.Equal(t, api.Cause_NEVER_ARRIVED, causeOf(start+6, true))
		require.Equal(t, api.Cause_LOST, causeOf(start+5, true))
		require.Equal(t, api.Cause_LOST, causeOf(start+6, false))
		r.applied.Private = true
		r.failOver(0)
		r.settle()
	}
	r.settled(r.write(start+7, 0))
	require.Equal(t, api.Cause_LOST, causeOf(start+6, true), "the later record may be of the same write")
}
