package owner_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func TestNamesThatFillTheQueueLeaveRoomForOthers(t *testing.T) {
	effort.SkipUnlessThorough(t)
	r := newRig(t)
	r.catchDeliveries(2)
	large := []*api.Op{{Op: &api.Op_Append{Append: &api.Append{Field: "h", Event: strings.Repeat("x", 60<<10)}}}}
	// Each write has an identity of its own, as an outbox's has.
	tags := 0
	fill := func(name string, ops []*api.Op) {
		for outcome := api.Outcome_APPLIED; outcome == api.Outcome_APPLIED; tags++ {
			w := r.withFollowUp(addOne(fmt.Sprint(name, "/", tags), start, 0), 1)
			w.Then[0].Ops = ops
			outcome = r.settled(r.send(w)).answer().Outcome
		}
	}
	for i := range 100 {
		fill(fmt.Sprint("thief-", i), large)
		fill(fmt.Sprint("thief-", i), addOne("", 0, 0).Ops)
	}
	for _, client := range []string{"scanner/1", "scanner/2"} {
		require.Equal(t, api.Outcome_APPLIED, r.settled(r.send(r.withFollowUp(addOne(client, start, 0), 1))).answer().Outcome)
	}
}

func TestOneNameLeavesTheReserveHoweverManyTargetsAreAway(t *testing.T) {
	const shards, queueBytes = 8, 1 << 20
	r := newRig(t)
	sent := r.catchDeliveries(shards)
	r.env.Limits.Set(limit.QueueBytes, queueBytes)
	large := []*api.Op{{Op: &api.Op_Append{Append: &api.Append{Field: "h", Event: strings.Repeat("x", 8<<10)}}}}
	tags := 0
	applies := func(name string, target uint32, ops []*api.Op) bool {
		tags++
		w := r.withFollowUp(addOne(fmt.Sprint(name, "/", tags), start, 0), target)
		w.Then[0].Ops = ops
		return r.settled(r.send(w)).answer().Outcome == api.Outcome_APPLIED
	}
	// The second round finds the reserve given back.
	for range 2 {
		for target := uint32(1); target < shards; target++ {
			for applies("thief", target, large) {
			}
		}
		names := 0
		for ; applies(fmt.Sprint("scanner-", names), 1, addOne("", 0, 0).Ops); names++ {
			require.Less(t, names, queueBytes/8/192, "the reserve has a bound")
		}
		require.Greater(t, names, 100)
		for ; len(*sent) > 0; *sent = (*sent)[1:] {
			r.acknowledge((*sent)[0])
		}
	}
}

func TestNoNumberOfTokensTakesAnotherNamesPlace(t *testing.T) {
	r := newRig(t)
	sent := r.catchDeliveries(3)
	r.env.Limits.Set(limit.QueueBytes, 64<<10)
	tags := 0
	applies := func(name string, target uint32) bool {
		tags++
		w := r.withFollowUp(addOne(fmt.Sprint(name, "/", tags), start, 0), target)
		w.Then[0].Ops = []*api.Op{{Op: &api.Op_Append{Append: &api.Append{Field: "h", Event: strings.Repeat("x", 4<<10)}}}}
		a := &attempt{t: t}
		c := call.New(&api.Request{Request: &api.Request_Write{Write: w}}, a)
		c.Sender, c.Deadline = call.SenderOf(name), r.now.Mono+timeout.Call
		r.owner.Submit(c)
		return r.settled(a).answer().Outcome == api.Outcome_APPLIED
	}
	eachThief := func(want bool) {
		for i := range 50 {
			require.Equal(t, want, applies(fmt.Sprint("thief-", i), 1), i)
		}
	}
	for applies("thief", 1) {
	}
	eachThief(true)
	for range 2 {
		eachThief(false)
		require.True(t, applies("van", 2))
		require.True(t, applies("van", 2), "own places take no room from other targets")
		r.applied.Private, *sent = true, nil
		r.failOver(0)
	}
	require.True(t, applies("scanner", 1))

	for ; len(*sent) > 0; *sent = (*sent)[1:] {
		r.acknowledge((*sent)[0])
		r.settle()
	}
	for applies("thief", 1) {
	}
	eachThief(true)
}

func TestRefusedFollowUpsHoldUpNoOthers(t *testing.T) {
	r := newRig(t)
	sent := r.catchDeliveries(1)
	ask := func(request *api.Request) *api.Response { return r.settled(r.submit(request)).response }
	operate := func(request *api.RefusedRequest) *api.RefusedPage {
		return ask(&api.Request{Request: &api.Request_Refused{Refused: request}}).GetRefused()
	}
	seq := uint64(start - 1e6)
	refuse := func(count int) {
		for range count {
			seq++
			w := addOne("thief", seq, 0)
			w.Then = []*api.FollowUp{{Key: "nobody", Ops: []*api.Op{{Op: &api.Op_Expire{Expire: &api.Expire{TtlSeconds: 1}}}}}}
			r.settled(r.send(w))
			d := (*sent)[len(*sent)-1]
			require.NotNil(t, ask(&api.Request{Request: &api.Request_Delivery{Delivery: d}}).GetDelivered())
			r.acknowledge(d)
		}
	}
	requireListed := func(first, last uint64) {
		for from := uint64(1); from != 0; {
			page := operate(&api.RefusedRequest{From: from})
			for _, refused := range page.Refused {
				require.Equal(t, []uint64{first, start - 1e6 + first}, []uint64{refused.Position, refused.Seq})
				first++
			}
			from = page.Next
		}
		require.Equal(t, last+1, first)
	}

	refuse(2500)
	requireListed(1, 2500)
	r.applied.Private = true
	r.failOver(0)
	operate(&api.RefusedRequest{ClearThrough: 2000})
	requireListed(2001, 2500)
	operate(&api.RefusedRequest{ClearThrough: 2500})
	requireListed(2501, 2500)
}
