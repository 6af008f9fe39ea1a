package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/wire"
	"github.com/parcelwise/waybill/internal/model/call"
)

// flight is a forwarded call. Its call is nil once it has landed.
type flight struct {
	number uint64
	// place is its own in Env.young.
	place uint64
	call  *call.Call
	to    cluster.NodeID
	kind  wire.Kind
	// near is set if it went to a replica for being near, and not for being the owner.
	near bool
	// Each resend doubles the wait for the next. The replies to many copies could overflow a packet, which is one more loss.
	resends uint8
	// due is when an answer could first be expected.
	sent, due time.Duration
}

// flights are listed by number, which is the order of forwarding.
type flights struct {
	list []flight
	// late is set from when any is in trouble, until all have landed.
	late bool
	// open counts those that have not landed, and started all there ever were.
	open    int
	started uint64
}

// land ends a flight and returns its call.
func (r *Router) land(f *flight) *call.Call {
	c := f.call
	f.call = nil
	r.flights.open--
	r.flights.late = r.flights.late && r.flights.open > 0
	r.env.young.remove(f.place)
	return c
}

// trim drops the landed flights once they are most of the list. It cannot wait
// for the oldest, which the owner may hold for a second while thousands pass it.
func (fs *flights) trim() {
	if len(fs.list) > 2*fs.open {
		fs.list = slices.DeleteFunc(fs.list, func(f flight) bool { return f.call == nil })
	}
}

func (r *Router) forward(c *call.Call, to cluster.NodeID, kind wire.Kind) {
	r.launch(flight{call: c, to: to, kind: kind})
}

func (r *Router) launch(f flight) {
	fs := &r.flights
	if r.now() >= f.call.Deadline {
		// This node was paused. The client has sent the call elsewhere, and this copy would go ahead of all new ones.
		r.refuse(f.call, api.Cause_TIMED_OUT, "the request has waited too long at this node")
		return
	}
	if r.env.Limits.Reached(limit.RoutedCalls, fs.open) {
		r.refuse(f.call, api.Cause_OVERLOADED, "too many requests are on their way to the shard's owner")
		return
	}
	r.env.Stats.Forwards++
	f.number, f.place = fs.started, r.env.young.add(r, &f)
	fs.list = append(fs.list, f)
	fs.open++
	fs.started++
	r.sendFlight(&fs.list[len(fs.list)-1])
}

func (r *Router) sendFlight(f *flight) {
	f.sent, f.due = r.now(), r.now()
	body := r.env.scratch[:0]
	if f.call.Waits() {
		// The owner gets what is left of the wait, which another may have had a part of.
		request := f.call.Request().CloneVT()
		f.due = max(f.call.WaitsUntil(), f.sent+time.Millisecond)
		request.GetHistory().SetWait(f.due - f.sent)
		body = api.AppendMessage(body, request)
	} else {
		body = f.call.AppendRequest(body)
	}
	r.sendBody(f.to, wire.Message{Kind: f.kind, ID: r.env.FirstID + f.number, Body: body, Sender: uint32(f.call.Sender), Scoped: f.call.Scoped})
}

// Replied takes the reply to a forwarded call.
func (r *Router) Replied(from cluster.NodeID, id uint64, encoded []byte) {
	i, listed := slices.BinarySearchFunc(r.flights.list, id-r.env.FirstID, func(f flight, number uint64) int {
		return cmp.Compare(f.number, number)
	})
	if !listed || r.flights.list[i].call == nil {
		return
	}
	var learnt bool
	if e, ok := api.CutUsual(encoded); ok {
		learnt, r.ownedAt = r.learn(Hint{Node: cluster.NodeID(e.Node), Term: e.Term}), r.now()
		e.Now = max(e.Now, r.env.Now.Cluster)
		r.addHint(&e)
		r.land(&r.flights.list[i]).ReplyEncoded(e)
	} else {
		response := new(api.Response)
		if response.UnmarshalVT(encoded) != nil {
			return // It is as good as lost.
		}
		learnt = r.learn(Hint{Node: cluster.NodeID(response.Hint.GetNode()), Term: response.Hint.GetTerm()})
		if f := &r.flights.list[i]; f.near && response.GetAnswer().GetOutcome() == api.Outcome_UNKNOWN {
			r.recall(func(other *flight) bool { return other == f || learnt && r.isAstray(other) })
			return
		}
		if response.GetAnswer().GetCause() == api.Cause_NO_OWNER {
			if r.flights.list[i].kind == wire.Relay {
				r.relay = 0
			} else {
				r.denied = !learnt
			}
			r.recall(func(f *flight) bool { return f.to == from })
			return
		}
		r.reply(r.land(&r.flights.list[i]), response)
	}
	r.flights.trim()
	if learnt {
		r.recallFlights()
	}
}

// recallFlights takes back the calls that went to anyone but the hinted owner.
func (r *Router) recallFlights() { r.recall(r.isAstray) }

func (r *Router) isAstray(f *flight) bool { return f.to != r.hint.Node && !f.near }

// recall parks forwarded calls again, ahead of those that came after them. If a
// copy did reach an owner, the next copy finds its completion record.
func (r *Router) recall(lost func(*flight) bool) {
	var calls []*call.Call
	for i := range r.flights.list {
		if f := &r.flights.list[i]; f.call != nil && lost(f) {
			calls = append(calls, r.land(f))
		}
	}
	r.flights.trim()
	r.reroute(calls)
}

// pollFlights reports whether any flight is overdue. Most nodes that we
// forward to are not watched, so that is how their deaths and lost packets show.
func (r *Router) pollFlights() (overdue bool) {
	r.recall(func(f *flight) bool {
		if f.near && r.now()-f.due >= timeout.Overdue {
			r.env.Suspects = append(r.env.Suspects, f.to)
			return true
		}
		return r.env.outOfReach(f.to) || r.env.Peers.Remote() && r.now()-f.due >= timeout.Contact && r.othersDoBetter(f.to)
	})
	for i := range r.flights.list {
		f := &r.flights.list[i]
		switch {
		case f.call == nil:
		case r.now() >= f.call.Deadline && r.env.Peers.Live(f.to):
			// Another node would do no better.
			r.giveUp(r.land(f), api.Cause_TIMED_OUT, "the shard's owner did not settle the request in time", r.env.HasRoom(f.to))
		case r.now() >= f.call.Deadline:
			r.giveUp(r.land(f), api.Cause_NO_OWNER, "the shard's owner did not answer this node in time", r.env.HasRoom(f.to))
		case r.now()-f.due >= timeout.Overdue:
			overdue = true
			if r.now()-f.due >= timeout.Overdue<<f.resends && r.env.Peers.LostSince(f.to, f.sent) && r.hasRoomToResend(f) {
				f.resends++
				r.sendFlight(f)
			}
		}
	}
	r.flights.trim()
	return overdue
}

// hasRoomToResend counts the request's own size. Resends come first in a round, and if one
// filled its section, the loss of what follows would have it sent again, and so on for ever.
func (r *Router) hasRoomToResend(f *flight) bool {
	return r.env.HasRoom(f.to) && r.fitsHalfSection(f.to, f.call.RequestSize())
}

func (r *Router) fitsHalfSection(to cluster.NodeID, size int) bool {
	return 2*(r.env.Outbox.Size(to)+size) <= r.env.Limits.Of(limit.SectionBytes)
}
