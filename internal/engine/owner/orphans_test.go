package owner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/engine/owner"
)

func TestASearchFindsTheFollowUpOfALostWrite(t *testing.T) {
	target := newRig(t)
	target.catchDeliveries(1)
	var source *rig
	var sent *[]*api.Delivery
	deliver := func() {
		for len(*sent) > 0 {
			d, to := (*sent)[0], []*rig{source, target}
			*sent = (*sent)[1:]
			seen := d.CloneVT()
			seen.Source = d.Target // Each rig takes itself for shard 0.
			delivery := to[d.Target].submit(&api.Request{Request: &api.Request_Delivery{Delivery: seen}})
			source.owner.Delivered(d, to[d.Target].settled(delivery).response)
			source.settle()
		}
	}
	open := func(lost uint64) {
		source = newRig(t)
		sent = source.catchDeliveries(2)
		source.applied.Times.Fence, source.applied.Times.Lost = lost, lost
		source.owner = owner.New(source.env, 0, source.applied)
	}
	open(0)
	for seq := range uint64(3) {
		w := source.withFollowUp(addOne("van/a", start-100+seq, 0), 1)
		w.Then[0].Ops = []client.Op{client.Add("cash", 40)}
		source.settled(source.send(w))
		deliver()
	}

	open(start + 1) // The recovery has lost all three.
	search := func(client string, seq uint64) *api.Answer {
		source.wait(time.Second)
		asked := source.submit(&api.Request{Request: &api.Request_Outcome{Outcome: &api.WriteID{Client: client, Seq: seq, Key: "hub", Trace: true}}})
		source.settle()
		deliver()
		return asked.answer()
	}
	signOf := func(client string, seq uint64) uint64 {
		answer := search(client, seq)
		require.Equal(t, api.Outcome_EXPIRED, answer.Outcome)
		return answer.Position
	}
	for range 2 { // The target's mark is taken, and then agreed.
		require.Equal(t, api.Cause_RESTORING, search("van/a", api.MinSeq).Cause)
	}
	for range 2 {
		require.NotZero(t, signOf("van/a", api.MinSeq))
		require.EqualValues(t, start-98, signOf("van/a", start-98))
		require.Zero(t, signOf("van/a", start-97), "the file accounts for all three")
		require.Zero(t, signOf("van/b", api.MinSeq))
		// The next owner need not ask for marks again.
		source.applied.Private = true
		source.failOver(0)
		source.settle()
	}

	// The target forgets first, as the source's outage did not count. The search then says that it could not have found them.
	require.Less(t, search("van/b", api.MinSeq).KeptFrom, uint64(start-100))
	target.idle(3 * keep)
	forgotten := search("van/a", api.MinSeq)
	require.Zero(t, forgotten.Position)
	require.Greater(t, forgotten.KeptFrom, uint64(start))
}
