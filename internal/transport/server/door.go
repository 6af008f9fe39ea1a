package server

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/model/call"
)

// door leads HTTP and gRPC requests to the backend.
type door struct {
	*Server
	quota *quota
	stuck stuckShards
	// overdue counts the batches that the backend has left open for longer than it does while its rounds run.
	overdue atomic.Int32
}

// source has one request's bytes: a POST's body, a GET's query, or a message of gRPC.
type source interface {
	// read returns them, or the refusal. They count against the node's buffers until release, which returns how many did.
	read() ([]byte, *api.Answer)
	release() int
}

// visit is one request's way through the door.
type visit struct {
	*door
	ctx  context.Context
	pass *pass
	kind kind
	from source
	// checksum is set once the request has been read to its end.
	checksum string
}

// take reads the request and gives it to decode. It returns the refusal, if any. Unless it does, the visit must leave.
func (v *visit) take(decode func([]byte) *api.Answer) (refusal *api.Answer) {
	// A request can't be left unread here, and waiting costs less than a refusal. So only memory turns one away.
	if refusal := v.crowded(); refusal != nil {
		return refusal
	}
	v.count(httpWork)
	var data []byte
	if refusal = v.pass.forbidsKind(v.kind); refusal == nil {
		data, refusal = v.from.read()
	}
	if refusal == nil && v.pauses.abandoned(v.ctx) {
		v.from.release()
		v.leave()
		return noAnswer()
	}
	if refusal == nil {
		v.checksum, refusal = api.Checksum(data), decode(data)
	}
	size := v.from.release() // The quota counts its calls from here on.
	if refusal != nil {
		// No other limit would hold back a client whose requests lead nowhere. Its next request waits.
		v.pass.account.pay(invalidChores + size/bytesPerChore)
		v.leave()
	}
	return refusal
}

func (v *visit) leave() { v.count(-httpWork) }

func (v *visit) count(work int64) {
	v.quota.add(work)
	if a := v.pass.account; a != nil {
		a.visiting.Add(work)
	}
}

// crowded returns the refusal if the door has no room for more. One name could fill it on a small node, so there is a sixth more for those that have little open.
func (v *visit) crowded() *api.Answer {
	const littlePart = 128
	room, a := v.calls.capacity, v.pass.account
	if !v.quota.exceeds(room) || a != nil && a.open.Load()+a.visiting.Load() < room/littlePart && !v.quota.exceeds(room+room/6) {
		return nil
	}
	return overloaded("this node has too many requests open")
}

// sign gives an INVALID answer the request's checksum.
func (v *visit) sign(answer *api.Answer) *api.Answer {
	if answer.GetOutcome() == api.Outcome_INVALID {
		answer = answer.CloneVT() // The backend may share one answer among the copies of a write.
		answer.Checksum = v.checksum
	}
	return answer
}

// refuse returns the response to a request that is refused whole.
func (v *visit) refuse(refusal *api.Answer) *api.Response {
	return v.conclude(v.kind, v.stamp(v.sign(refusal).Response()))
}

// lead takes a lone request to the backend, and waits for the response. Decode returns it checked, or the refusal.
func (v *visit) lead(decode func([]byte) (*api.Request, *api.Answer)) *api.Response {
	var request *api.Request
	refusal := v.take(func(data []byte) (refusal *api.Answer) {
		if request, refusal = decode(data); refusal != nil {
			return refusal
		}
		if request.GetHistory().IsWhole() {
			return api.NoField()
		}
		return v.pass.forbids(request)
	})
	if refusal != nil {
		return v.stamp(v.sign(refusal).Response())
	}
	response := v.serve(request)
	if answer := response.GetAnswer(); answer != nil {
		response.Response = &api.Response_Answer{Answer: v.sign(answer)}
	}
	return response
}

func (v *visit) serve(request *api.Request) *api.Response {
	history := request.GetHistory()
	refusal := v.calls.refusal(v.pass, history.Wait() > 0, v.pass.openWork())
	if refusal == nil {
		refusal = v.stuckRefusal(request.Key(), request.MaxStaleMillis())
	}
	switch {
	case refusal != nil:
		v.leave()
		return v.stamp(refusal.Response())
	case history.Wait() > 0:
		v.leave()
		return v.awaitEvent(history)
	}
	defer v.leave()
	started := time.Now()
	defer func() { v.metrics.waited(v.kind, time.Since(started)) }()
	if history.GetCursor() != "" {
		return v.poll(request)
	}
	return v.ask(v.pass, request, nil)
}

// poll reads a feed. Libraries hang up on a poll that is late, and its connection counts among the token's until this returns.
func (v *visit) poll(request *api.Request) *api.Response {
	// A client that has only closed its sending side looks the same, and still gets an answer that comes so soon.
	const prompt = time.Second
	abandoned := make(chan struct{})
	defer time.AfterFunc(prompt, func() { context.AfterFunc(v.ctx, func() { close(abandoned) }) }).Stop()
	return v.ask(v.pass, request, abandoned)
}

// awaitEvent asks again and again, as no call lasts long. So a read finds its way after a failover as any other call does.
func (v *visit) awaitEvent(history *api.HistoryRequest) *api.Response {
	for end := time.Now().Add(history.Wait()); ; {
		response := v.ask(v.pass, &api.Request{Request: &api.Request_History{History: history}}, nil)
		if v.pass.grant != nil {
			if lapsed := v.tokens.Lapsed(v.pass.grant, time.Now()); lapsed != nil {
				return v.stamp(lapsed.Response())
			}
		}
		page, left := response.GetHistory(), time.Until(end)
		if page == nil || len(page.Events) > 0 || left <= 0 || v.ctx.Err() != nil {
			return response
		}
		if v.calls.closed.Load() {
			return v.refusal(api.Cause_NOT_SERVING, "this node is stopping: ask another")
		}
		history = history.Again(page, left)
	}
}

func (d *door) ask(p *pass, request *api.Request, abandoned <-chan struct{}) *api.Response {
	replies := make(chan *httpCall, 1)
	d.backend.Submit(&d.newCall(p, request, replies).call)

	late := time.NewTimer(timeout.Reply)
	defer late.Stop()
	select {
	case c := <-replies:
		return c.response
	case <-late.C:
	case <-abandoned:
	case <-d.stopped:
		return d.refusal(api.Cause_NOT_SERVING, "this node has stopped: retry the same id on another")
	}
	return d.stamp(noAnswer().Response())
}

func noAnswer() *api.Answer {
	return api.Refusal(api.Cause_TIMED_OUT, "this node got no answer in time: retry the same id, perhaps on another node")
}

// httpCall counts as open until the backend replies, even if the client has
// been answered: until then the backend holds the request.
type httpCall struct {
	call     call.Call
	door     *door
	account  *account
	replies  chan<- *httpCall
	response *api.Response
	// index is for a maker that has many.
	index int
}

// newCall returns a call that is counted as open. Replies must have room for it.
func (d *door) newCall(p *pass, request *api.Request, replies chan<- *httpCall) *httpCall {
	c := &httpCall{door: d, account: p.account, replies: replies}
	c.call.Reset(request, p.replier(request, c))
	p.sign(&c.call)
	c.call.Prepare()
	d.countOpen(c.account, &c.call, 1)
	return c
}

func (c *httpCall) Reply(response *api.Response) {
	c.door.noteStuck(&c.call, response)
	c.door.countOpen(c.account, &c.call, -1)
	c.response = response
	c.replies <- c
}

func (d *door) countOpen(a *account, c *call.Call, sign int64) {
	d.quota.add(sign * d.calls.count(a, loadOf(c), sign))
}
