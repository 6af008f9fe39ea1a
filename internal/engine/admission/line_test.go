package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/model/call"
)

const honest call.Sender = 1000

func TestHostileSendersShutOutNobody(t *testing.T) {
	backdated := func(*rig) *api.Request { return write(epoch - 600e6) }
	for name, attack := range map[string]struct {
		senders, shards, each int
		request               func(*rig) *api.Request
	}{
		"backdated writes":        {1, 1, 100, backdated},
		"one for each shard":      {1, 100, 1, backdated},
		"many names":              {200, 1, 5, backdated},
		"a minute's worth":        {1, 1, 5000, func(r *rig) *api.Request { return write(r.now.Cluster) }},
		"a minute's worth, reads": {1, 1, 5000, func(*rig) *api.Request { return page }},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, attack.shards, 1<<30)
			r.limits.table.Set(limit.RoundWork, 4)
			step := func() {
				r.allowance.room = call.Charge{}
				for sender := range call.Sender(attack.senders) {
					for shard, s := range r.shards {
						for l := s.lineOf(sender + 1); l == nil || len(l.waiting) < attack.each; l = s.lineOf(sender + 1) {
							r.offerAs(sender+1, shard, attack.request(r))
						}
					}
				}
				r.finishAll()
				r.round(10 * time.Millisecond)
			}
			for range 100 {
				step()
			}
			for _, request := range []func() *api.Request{func() *api.Request { return write(r.now.Cluster) }, func() *api.Request { return page }} {
				r.allowance.room = call.Charge{}
				for c, began := r.offerAs(honest, 0, request()), r.now.Mono; !slices.Contains(r.order, c); step() {
					r.Less(r.now.Mono-began, 2*maxHeadStart)
				}
			}
		})
	}
}

func TestAFullQueueHasRoomForANewcomer(t *testing.T) {
	r := newRig(t, 1, 32<<20)
	for r.refused == 0 {
		r.offerAs(1, 0, write(epoch-600e6))
	}
	r.offerAs(honest, 0, write(epoch))
	r.Equal(1, r.refused)
}

func TestSendersThatAskForLittleGoOldestFirst(t *testing.T) {
	r := newRig(t, 1, 1<<30)
	request := write(epoch - 3e6)
	fresh, retried, next := r.offerAs(1, 0, write(epoch-1)), r.offerAs(2, 0, request.CloneVT()), r.offerAs(2, 0, write(epoch-2))
	r.offerAs(2, 0, request)
	delivery := r.offer(0, write(epoch-3))
	r.round(time.Millisecond)
	r.Equal([]*call.Call{retried, delivery, next, fresh}, r.order)
	r.Equal(1, retried.Copies())
	r.Zero(r.waiting + r.shards[0].work + len(r.shards[0].named))
}

func TestASendersBusyShardWaitsNoLongerThanItsOthers(t *testing.T) {
	const shards, perRound = 500, 200
	r := newRig(t, shards, 1<<30)
	r.limits.table.Set(limit.RoundWork, perRound)
	// It keeps a second's work open, and sends a tenth of its calls to shard 0.
	for sent := 0; r.now.Mono < time.Minute+10*time.Second; r.round(10 * time.Millisecond) {
		r.finishAll()
		for r.allowance.room = (call.Charge{}); r.waiting < 100*perRound; sent++ {
			r.offerAs(1, min(sent%10, 1)*(sent%(shards-1)), write(r.now.Cluster))
		}
	}
	r.Zero(r.refused)
	r.Less(r.shards[0].work, r.waiting/5)
}

func TestLongQueuesOfOtherShardsDoNotHoldUpANewcomer(t *testing.T) {
	r := newRig(t, 9, 1<<30)
	r.limits.table.Set(limit.RoundWork, 2*batch)
	for n := range 5000 {
		r.offerAs(1, 1+n%8, write(epoch))
	}
	rounds := func(count int) {
		for range count {
			r.finishAll()
			r.round(10 * time.Millisecond)
		}
	}
	rounds(60)
	c := r.offerAs(honest, 0, write(r.now.Cluster))
	rounds(10)
	r.True(slices.Contains(r.order, c))
}

func TestSlowPagesThatFillTheMemoryDoNotHoldUpANewcomer(t *testing.T) {
	r := newRig(t, 25, 32<<20)
	for n := range 500 {
		c := call.New(page, r)
		c.AllowPage()
		r.offerCall(1, 1+n%24, c)
	}
	finishPages := func(count int) {
		for range count {
			r.finish(slices.IndexFunc(r.open, func(open []*call.Call) bool { return len(open) > 0 }), 1)
			r.round(10 * time.Millisecond)
		}
	}
	r.round(time.Millisecond)
	finishPages(150)
	c := r.offerAs(honest, 0, write(r.now.Cluster))
	finishPages(60)
	r.True(slices.Contains(r.order, c))
}
