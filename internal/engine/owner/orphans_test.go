package owner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/owner"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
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

func TestASearchIsAnsweredAfterARecoveryUnderFormat5(t *testing.T) {
	const orphaned = start - 5
	r := newRig(t)
	sent := r.catchDeliveries(1)
	r.settled(r.write(start-100, 0))
	key := followup.StateKey()
	// That format has no list of targets: Last, then Slots, Cleared, Refused, Spill and Orphaned.
	head := codec.AppendUints(codec.AppendFixed([]byte{record.OpaqueMark}, orphaned), 0, 0, 0, 0, orphaned)
	r.store.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, r.applied.Times), &entry.Write{Key: key[:], Head: head}))
	r.applied.Private, r.applied.Times.Fence, r.applied.Times.Lost = true, start+1, start+1
	r.failOver(0)

	var asked *attempt
	for range 3 { // The first searches have the targets agree.
		r.wait(time.Second)
		asked = r.submit(&api.Request{Request: &api.Request_Outcome{Outcome: &api.WriteID{Client: "van/a", Seq: api.MinSeq, Key: "hub", Trace: true}}})
		for r.settle(); len(*sent) > 0; r.settle() {
			d := (*sent)[0]
			*sent = (*sent)[1:]
			r.owner.Delivered(d, r.settled(r.submit(&api.Request{Request: &api.Request_Delivery{Delivery: d}})).response)
		}
	}
	require.Equal(t, api.Outcome_EXPIRED, asked.answer().Outcome)
	require.Greater(t, asked.answer().KeptFrom, uint64(orphaned), "it could have found no sign of those follow-ups")
}
