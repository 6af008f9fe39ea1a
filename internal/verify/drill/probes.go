package drill

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

const (
	probeCounter = "cash"
	probeHistory = "history"
)

// probe is one short story, told by a client of its own.
type probe struct {
	*prober
	ctx    context.Context
	random *rand.Rand
	client string
	// The probes of one era share a few keys, so that they contend and Porcupine can still cope.
	era     int
	lastSeq uint64
}

var probes = []func(*probe){
	(*probe).retryLater,
	(*probe).raceCopies,
	(*probe).cancelFirst,
	(*probe).sendBackwards,
	(*probe).reuseID,
	(*probe).contend,
	(*probe).readElsewhere,
	(*probe).wrongClock,
}

// feedProbes need the format that follow-ups do.
var feedProbes = []func(*probe){(*probe).edit}

func (p *probe) key(kind string, among int) string {
	return p.use(fmt.Sprintf("probe/%s/%d/%d", kind, p.era, p.random.IntN(among)))
}

// write stamps a write from this machine's clock, which the nodes share.
func (p *probe) write(key string, ops ...*api.Op) *api.WriteRequest {
	p.lastSeq = max(p.lastSeq+1, uint64(time.Now().UnixMicro()))
	return &api.WriteRequest{Client: p.clientName(p.client), Seq: p.lastSeq, Key: key, Ops: ops}
}

func (p *probe) payment(key string) *api.WriteRequest {
	return p.write(key, client.Add(probeCounter, 1+p.random.Int64N(1e6)), client.Append(probeHistory, p.client))
}

func (p *probe) try(request *api.Request) *api.Response {
	return p.once(p.ctx, trace.Probe, p.members(), request)
}

func (p *probe) settle(request *api.Request) *api.Response {
	return p.insist(p.ctx, trace.Probe, p.members(), request)
}

// revisit comes back to an id inside the window, at its very end, and past it.
func (p *probe) revisit(w *api.WriteRequest) {
	born := time.UnixMicro(int64(w.Seq))
	for _, age := range []float64{0.9 * p.random.Float64(), 0.98, 1.201, 1.3 + p.random.Float64()} {
		if sleep.For(p.ctx, time.Until(born.Add(time.Duration(age*float64(p.Window))))) != nil {
			return
		}
		if p.random.IntN(4) == 0 {
			p.try(cancelling(w))
		} else {
			p.settle(writing(w))
		}
		p.try(lookingUp(w))
	}
}

// retryLater first asks about an id that is yet to be sent, whose fate no node may foretell.
func (p *probe) retryLater() {
	w := p.payment(p.key("cash", 16))
	p.try(lookingUp(w))
	p.try(writing(w))
	p.revisit(w)
}

// raceCopies sends one id to every node at once, half of the time with a cancel among the copies.
func (p *probe) raceCopies() {
	w := p.payment(p.key("cash", 16))
	var group sync.WaitGroup
	if p.random.IntN(2) == 0 {
		group.Go(func() { p.settle(cancelling(w)) })
	}
	for _, n := range p.members() {
		group.Go(func() { p.once(p.ctx, trace.Probe, []*node{n}, writing(w)) })
	}
	group.Wait()
	p.revisit(w)
}

func (p *probe) cancelFirst() {
	w := p.payment(p.key("cash", 16))
	p.try(lookingUp(w))
	p.settle(cancelling(w))
	p.settle(writing(w))
	p.revisit(w)
}

// sendBackwards lets a client's second write to a shard arrive before its first.
func (p *probe) sendBackwards() {
	key := p.key("cash", 16)
	first := p.payment(key)
	if p.random.IntN(2) == 0 {
		key = p.keyIn(api.ShardOf(key, p.Shards), key)
	}
	second := p.payment(key)
	if p.random.IntN(2) == 0 {
		second.After = first.Seq
	}
	var group sync.WaitGroup
	group.Go(func() { p.settle(writing(second)) })
	_ = sleep.For(p.ctx, time.Duration(p.random.IntN(100))*time.Millisecond)
	p.settle(writing(first))
	group.Wait()
	p.revisit(first)
}

func (p *probe) reuseID() {
	w := p.payment(p.key("cash", 16))
	if p.settle(writing(w)).GetAnswer().GetOutcome() != api.Outcome_APPLIED {
		return
	}
	other := w.CloneVT()
	other.Ops[0].GetAdd().Amount++
	_ = sleep.For(p.ctx, time.Duration(p.random.Float64()*float64(p.Window)))
	p.try(writing(other))
}

// contend makes writes whose conditions often fail, on fields whose values come round again.
func (p *probe) contend() {
	key, states := p.key("gate", 2), []string{"", "open", "shut"}
	state := p.settle(reading(key)).GetRecord().GetStates()["state"]
	amount := []int64{-2, -1, 1, 2}[p.random.IntN(4)]
	w := p.write(key, client.Move("state", state, states[p.random.IntN(len(states))]), client.AddWithin("bags", amount, 0, 3))
	var group sync.WaitGroup
	rival := &api.WriteRequest{Client: w.Client + "-rival", Seq: w.Seq, Key: key, Ops: w.Ops}
	group.Go(func() { p.settle(writing(rival)) })
	p.settle(writing(w))
	group.Wait()
	p.revisit(w)
}

// readElsewhere asks every node for a write that was just acknowledged. A node
// that is cut off or deposed gets its chance to answer from old state.
func (p *probe) readElsewhere() {
	key := p.key("cash", 16)
	results := p.settle(writing(p.payment(key))).GetAnswer().GetResults()
	var group sync.WaitGroup
	for _, n := range p.members() {
		request := reading(key)
		if len(results) == 2 && p.random.IntN(2) == 0 {
			request = paging(key, max(results[1].GetPosition(), 3)-2, 5)
		}
		group.Go(func() { p.once(p.ctx, trace.Probe, []*node{n}, request) })
	}
	group.Wait()
}

// wrongClock stamps a write as a device would whose clock is off by a day.
func (p *probe) wrongClock() {
	const day = uint64(24 * time.Hour / time.Microsecond)
	w := p.payment(p.key("clock", 4))
	if p.random.IntN(10) == 0 {
		w.Seq += day
	} else {
		w.Seq -= day
	}
	p.try(writing(w))
	p.settle(writing(p.payment(w.Key)))
}

// edit sets, trims and deletes. A late copy would undo what others have done since, or bring back what is gone.
func (p *probe) edit() {
	key := p.key("edit", 2)
	length := p.settle(reading(key)).GetRecord().GetHistories()[probeHistory]
	event, position := client.Append(probeHistory, p.client), 1+p.random.Uint64N(length+2)
	choices := [][]*api.Op{
		{event}, {event, event, client.Add(probeCounter, 1)}, {event, client.Set("state", p.client)},
		{client.Trim(probeHistory, position)}, {event, client.Trim(probeHistory, position)},
		{client.Delete(probeHistory), event}, {client.Delete("state"), client.Delete(probeCounter), client.Delete(probeHistory)},
	}
	w := p.write(key, choices[p.random.IntN(len(choices))]...)
	p.settle(writing(w))
	p.try(paging(key, position, 5))
	p.revisit(w)
	p.try(reading(key))
}
