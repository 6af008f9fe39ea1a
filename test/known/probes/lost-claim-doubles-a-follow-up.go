//go:build ignore

package owner_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/engine/owner"
)

func TestKnownLostClaimDoublesAFollowUp(t *testing.T) {
	source, target := newRig(t), newRig(t)
	target.catchDeliveries(1)
	sent := source.catchDeliveries(2)
	deliver := func() {
		for len(*sent) > 0 {
			d := (*sent)[0]
			*sent = (*sent)[1:]
			seen, to := d.CloneVT(), []*rig{source, target}[d.Target]
			seen.Source = d.Target // Each rig takes itself for shard 0.
			source.owner.Delivered(d, to.settled(to.submit(&api.Request{Request: &api.Request_Delivery{Delivery: seen}})).response)
			source.settle()
		}
	}
	w := source.withFollowUp(addOne("van/a", start-100, 0), 1)
	w.Then[0].Ops = []client.Op{client.Add("cash", 40)}
	source.settled(source.send(w))
	deliver()

	source = newRig(t)
	sent = source.catchDeliveries(2)
	source.applied.Times.Fence, source.applied.Times.Lost = start+1, start+1
	source.owner = owner.New(source.env, 0, source.applied)
	search := func() *api.Answer {
		source.wait(time.Second)
		asked := source.submit(&api.Request{Request: &api.Request_Outcome{Outcome: &api.WriteID{Client: "van/a", Seq: api.MinSeq, Key: "hub", Trace: true}}})
		source.settle()
		deliver()
		return asked.answer()
	}
	for range 2 { // The target's mark is taken, and then agreed.
		search()
	}
	require.NotZero(t, search().Position)

	if os.Getenv("CONTROL") == "" {
		target.idle(3 * keep)
	}
	answer := search()
	require.Equal(t, api.Outcome_EXPIRED, answer.Outcome)
	require.NotZero(t, answer.Position, "the search finds no sign of a write whose follow-up was done, so a backup would send it again")
}
