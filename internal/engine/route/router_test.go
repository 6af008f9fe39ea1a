package route_test

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/liveness"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/route"
	"github.com/parcelwise/waybill/internal/engine/wire"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// Node 2 has forwarded a call here, and node 3 turns out to be the owner.
func TestForwardedCallIsNeverForwardedAgain(t *testing.T) {
	for name, story := range map[string]func(r *rig, arrive func()){
		"the owner is known": func(r *rig, arrive func()) {
			r.follow(3, 5)
			arrive()
		},
		"there is no replica here": func(r *rig, arrive func()) {
			r.Local = nil
			r.Told(3, route.Hint{Node: 3, Term: 5})
			arrive()
		},
		"it was parked": func(r *rig, arrive func()) {
			arrive()
			r.Equal(1, r.Parked())
			r.follow(3, 5)
		},
		"the owner here resigned": func(r *rig, arrive func()) {
			r.follow(1, 4)
			arrive()
			r.follow(3, 5)
			r.Return(r.replica.calls)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			story(r, func() { r.Submit(r.Forwarded(2, 77, api.AppendMessage(nil, write(1, 1)))) })
			r.wait(2 * timeout.Call)
			r.Empty(r.forwarded(3))
			back := r.sent(2, wire.Reply)
			r.Len(back, 1)
			r.EqualValues(77, back[0].ID)
			response := new(api.Response)
			r.NoError(response.UnmarshalVT(back[0].Body))
			r.True(response.Hint.EqualVT(&api.Hint{Node: 3, Term: 5}))
			r.Equal(api.Cause_NO_OWNER, response.GetAnswer().Cause)
			r.EqualValues(1, r.env.Stats.Bounces)
		})
	}
}

func TestCallFollowsANewerHint(t *testing.T) {
	r := newRig(t)
	r.follow(2, 5)
	got := r.submit(write(1, 1))
	first := r.sent(2, wire.Forward)[0]
	r.Replied(2, first.ID, bounce(3, 6))
	second := r.sent(3, wire.Forward)[0]
	r.Empty(*got)

	r.Replied(3, second.ID, applied())
	r.Replied(3, second.ID, applied())
	r.Replied(2, first.ID, applied())
	r.Len(*got, 1)
	r.Equal(api.Outcome_APPLIED, (*got)[0].GetAnswer().Outcome)
	r.False(r.Busy())
}

func TestHintOfAGenerationThatTheMapLacksIsNotKept(t *testing.T) {
	r := newRig(t)
	r.Told(3, route.Hint{Node: 3, Term: membership.FirstTerm(1) + 1})
	r.Told(2, route.Hint{Node: 2, Term: 5})
	r.submit(write(1, 1))
	r.Len(r.sent(2, wire.Forward), 1)
}

func TestExOwnersCannotBounceACall(t *testing.T) {
	r := newRig(t)
	r.follow(2, 5)
	r.submit(write(1, 1))
	r.Replied(2, r.sent(2, wire.Forward)[0].ID, bounce(3, 4))
	r.wait(time.Second)
	r.Empty(append(r.forwarded(2), r.forwarded(3)...))
	r.Equal(route.Hint{Node: 2, Term: 5}, r.Hint())

	r.Told(2, route.Hint{Node: 2, Term: 5})
	r.Equal([]uint64{1}, r.forwarded(2), "it is the owner after all")
}

func TestCallsKeepTheirOrderThroughAFailover(t *testing.T) {
	r := newRig(t)
	r.follow(2, 5)
	r.submit(write(1, 1))
	r.submit(write(2, 1))
	r.Replied(2, r.sent(2, wire.Forward)[1].ID, bounce(2, 5))
	r.submit(write(3, 1))
	r.follow(3, 6)
	r.Equal([]uint64{1, 2, 3}, r.forwarded(3))
}

func TestCallsThatAnOwnerGaveBackGoFirst(t *testing.T) {
	r := newRig(t)
	r.follow(1, 5)
	r.submit(write(1, 1))
	r.follow(0, 6)
	r.submit(write(2, 1))
	r.Return(r.replica.calls)
	r.follow(3, 6)
	r.Equal([]uint64{1, 2}, r.forwarded(3))
}

func TestOnlyIdenticalCopiesAreMerged(t *testing.T) {
	r := newRig(t)
	copied := write(1, 1)
	copied.Tag = 9
	first, second, reuse := r.submit(write(1, 1)), r.submit(copied), r.submit(write(1, 2))
	r.follow(1, 5)
	r.Len(r.replica.calls, 2)

	r.replica.calls[0].Reply((&api.Answer{Outcome: api.Outcome_APPLIED}).Response())
	r.Equal([]int{1, 1, 0}, []int{len(*first), len(*second), len(*reuse)})
	r.Equal([]uint64{0, 9}, []uint64{(*first)[0].Tag, (*second)[0].Tag})
}

func TestOneSearchServesAllParkedCalls(t *testing.T) {
	questions := func(calls uint64) int {
		r := newRig(t)
		for seq := range calls {
			r.submit(write(1+seq, 1))
		}
		r.wait(time.Second)
		return len(r.sent(2, wire.WhoOwns))
	}
	if one, many := questions(1), questions(5000); one == 0 || many != one {
		t.Errorf("1 call caused %d questions, and 5,000 caused %d", one, many)
	}
}

func TestCallsLostWithALinkGoAgainOnTheNext(t *testing.T) {
	r := newRig(t)
	r.follow(2, 5)
	r.submit(write(1, 1))
	r.submit(write(2, 1))
	r.wait(600 * time.Millisecond)
	r.Equal([]uint64{1, 2}, r.forwarded(2), "a slow owner gets no copies")

	r.losePacket(2)
	r.submit(write(3, 1))
	r.wait(600 * time.Millisecond)
	r.Equal([]uint64{3, 1, 2}, r.forwarded(2))
}

func TestSearchesShareTheirPackets(t *testing.T) {
	var times [3][]time.Duration
	for i := range times {
		r := newRig(t)
		r.follow(2, 5)
		r.wait(time.Duration(i) * 25 * time.Millisecond)
		r.submit(write(1, 1))
		for r.env.Now.Mono < time.Minute+time.Second {
			if r.wait(25 * time.Millisecond); len(r.sent(3, wire.WhoOwns)) > 0 {
				times[i] = append(times[i], r.env.Now.Mono)
			}
		}
		r.NotEmpty(times[i])
		r.Subset(times[0], times[i])
	}
}

func TestEveryCallIsAnsweredByItsDeadline(t *testing.T) {
	for name, owner := range map[string]cluster.NodeID{"parked": 0, "forwarded": 2} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.follow(owner, 5)
			got := r.submit(write(1, 1))
			r.wait(timeout.Call - 25*time.Millisecond)
			r.Empty(*got)
			r.wait(25 * time.Millisecond)
			r.Len(*got, 1)
			r.Equal(api.Outcome_UNKNOWN, (*got)[0].GetAnswer().Outcome)
			r.False(r.Busy())
		})
	}
}

func TestQueuesAreBounded(t *testing.T) {
	for name, c := range map[string]struct {
		owner       cluster.NodeID
		step, limit uint64
	}{"parked": {0, 1, 32 << 10}, "forwarded": {2, 1, 32 << 10}, "copies": {0, 0, 1 + 128}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.follow(c.owner, 5)
			for i := range c.limit {
				r.Empty(*r.submit(write(1+i*c.step, 1)))
			}
			got := r.submit(write(1+c.limit*c.step, 1))
			r.Len(*got, 1)
			r.Equal(api.Cause_OVERLOADED, (*got)[0].GetAnswer().Cause)
		})
	}
}

func TestIsolatedNodeSendsClientsElsewhere(t *testing.T) {
	t.Run("from an owner that it watches", func(t *testing.T) { testIsolated(t, 2) })
	t.Run("from one that it does not", func(t *testing.T) { testIsolated(t, 4) })
}

func testIsolated(t *testing.T, owner cluster.NodeID) {
	r := newRig(t)
	r.follow(owner, 5)
	before := r.submit(write(1, 1))
	r.env.Peers.Watch([]cluster.NodeID{2, 3})
	r.env.Peers.Advance(r.env.Now.Mono, r.env.Peers.Condition(1), liveness.Pace{})
	r.Poll()
	for _, got := range []*replies{before, r.submit(write(2, 1))} {
		r.Len(*got, 1)
		r.Equal(api.Cause_NO_OWNER, (*got)[0].GetAnswer().Cause)
	}
}

func TestSlowNodeSendsClientsAwayButDeliversItsFollowUps(t *testing.T) {
	r := newRig(t)
	r.follow(2, 1)
	r.overrun()
	requireRefused := func(got *replies) {
		r.Len(*got, 1)
		r.Equal(api.Cause_NO_OWNER, (*got)[0].GetAnswer().Cause)
	}
	delivery := &api.Request{Request: &api.Request_Delivery{Delivery: &api.Delivery{Source: 1}}}
	requireRefused(r.submit(write(1, 1)))
	r.Empty(*r.submit(delivery))
	r.Len(r.sent(2, wire.Forward), 1)

	// Its owner sends it again, so it need not wait here, ahead of clients.
	r.linksFull = true
	requireRefused(r.submit(delivery))
}

func TestFullLinkGetsNoCallsCopiesOrOvertaking(t *testing.T) {
	r := newRig(t)
	r.follow(2, 1)
	r.submit(write(1, 1))
	r.Equal([]uint64{1}, r.forwarded(2))
	r.wait(timeout.Heartbeat)
	r.losePacket(2)

	r.linksFull = true
	r.submit(write(2, 1))
	r.wait(2 * time.Second)
	r.Empty(r.forwarded(2))

	r.linksFull = false
	r.submit(write(3, 1))
	r.wait(25 * time.Millisecond)
	r.Equal([]uint64{1, 2, 3}, r.forwarded(2))
}

func TestLossAfterLossSendsFewCopies(t *testing.T) {
	r := newRig(t)
	r.follow(2, 1)
	r.submit(write(1, 1))
	copies := 0
	for number := uint64(2); number < 2*uint64(timeout.Call/timeout.Heartbeat); number += 2 {
		r.wait(timeout.Heartbeat)
		r.env.Peers.Receive(2, &liveness.Heartbeat{Number: number}, identity.Sound, r.env.Now.Mono)
		copies += len(r.forwarded(2))
	}
	r.Equal(5, copies)
}

func TestABurstOfRefusalsOverflowsNoPacket(t *testing.T) {
	r := newRig(t)
	r.env.Limits = new(limit.Table)
	r.env.Limits.Set(limit.SectionBytes, 1000)
	r.outboxes[0].Limits = r.env.Limits
	forwarded := func(id uint64) *call.Call { return r.Forwarded(2, id, api.AppendMessage(nil, write(id, 1))) }
	const last = 100
	for id := uint64(1); id < last; id++ {
		forwarded(id).Refuse(api.Cause_OVERLOADED, "the request has waited too long for the owner")
	}
	forwarded(last).Reply((&api.Answer{Outcome: api.Outcome_APPLIED}).Response())

	r.Empty(r.outboxes[0].Dropped)
	back := r.sent(2, wire.Reply)
	r.EqualValues(1, back[0].ID)
	r.EqualValues(last, back[len(back)-1].ID)
}

func TestASearchInALargeClusterDialsFewStrangers(t *testing.T) {
	r := newRig(t)
	for id := range cluster.NodeID(1000) {
		r.env.Map.Nodes = append(r.env.Map.Nodes, cluster.Node{ID: id + 1})
	}
	r.submit(write(1, 1))
	r.wait(3 * time.Second)
	strangers := 0
	for _, node := range r.env.Map.Nodes[3:] {
		if len(r.sent(node.ID, wire.WhoOwns)) > 0 {
			strangers++
		}
	}
	r.InDelta(5, strangers, 1)
}

// The node that a client chose may run a later program than the owner's.
func TestForwardedWriteWithAnUnknownFieldIsNotTaken(t *testing.T) {
	r := newRig(t)
	r.follow(1, 1)
	request := write(1, 1)
	r.NotNil(r.Forwarded(2, 77, api.AppendMessage(nil, request)))
	request.GetWrite().ProtoReflect().SetUnknown([]byte{15 << 3, 1})
	r.Nil(r.Forwarded(2, 78, api.AppendMessage(nil, request)))
}

func TestAShardIsStuckOnlyIfNoOwnerHasShownItselfForLong(t *testing.T) {
	for name, test := range map[string]struct {
		meanwhile func(*rig)
		stuck     bool
	}{
		"no owner":                  {func(*rig) {}, true},
		"a silent one":              {func(r *rig) { r.follow(2, 1); r.wait(timeout.Ownerless) }, true},
		"one that answers a search": {func(r *rig) { r.follow(2, 1); r.wait(timeout.Ownerless); r.Told(2, route.Hint{Node: 2, Term: 1}) }, false},
		"one behind a full link":    {func(r *rig) { r.linksFull = true; r.follow(2, 1) }, false},
		"one that has just resigned": {func(r *rig) {
			r.follow(1, 1)
			r.wait(timeout.Ownerless)
			r.follow(0, 0)
			r.Return(r.replica.calls)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			got := r.submit(write(1, 1))
			r.wait(time.Second)
			test.meanwhile(r)
			r.wait(timeout.Call)
			r.Len(*got, 1)
			r.Equal(api.Outcome_UNKNOWN, (*got)[0].GetAnswer().Outcome)
			r.Equal(test.stuck, (*got)[0].GetAnswer().Stuck)
		})
	}
}

func TestEachRefusalOfABurstComesInALaterPacket(t *testing.T) {
	r := newRig(t)
	r.env.Limits = new(limit.Table)
	r.env.Limits.Set(limit.SectionBytes, 1000)
	r.outboxes[0].Limits = r.env.Limits
	refuseMany := func() (ids []uint64) {
		for id := uint64(1); id <= 100; id++ {
			r.Forwarded(2, id, api.AppendMessage(nil, write(id, 1))).Refuse(api.Cause_OVERLOADED, "too many requests are waiting for this owner")
			ids = append(ids, id)
		}
		return ids
	}
	want := refuseMany()
	var got []uint64
	for range want {
		for _, m := range r.sent(2, wire.Reply) {
			response := new(api.Response)
			r.NoError(response.UnmarshalVT(m.Body))
			r.Equal(api.Cause_OVERLOADED, response.GetAnswer().GetCause())
			got = append(got, m.ID)
		}
		r.env.SendOwed()
	}
	r.Equal(want, got)
	r.Empty(r.outboxes[0].Dropped)

	refuseMany()
	r.sent(2, wire.Reply)
	r.env.Now.Mono += timeout.Call
	r.env.SendOwed()
	r.Empty(r.sent(2, wire.Reply), "the other node has given them up")
}

func TestAWokenOwnerForwardsNoCallThatIsPastItsDeadline(t *testing.T) {
	r := newRig(t)
	r.follow(1, 5)
	old := r.submit(write(1, 1))
	r.env.Now.Mono += 20 * time.Second
	r.submit(write(2, 1))
	r.follow(2, 6)
	r.Return(r.replica.calls)
	r.Equal([]uint64{2}, r.forwarded(2))
	r.Equal(api.Cause_TIMED_OUT, (*old)[0].GetAnswer().GetCause())
}
