package outbox

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox/internal/machine"
)

const (
	// A batch is one request for each item, on the client's stream. As over HTTP, it ends once some have been
	// answered and the rest are late, so that a dead shard holds up no other. Each may need time to get through, too.
	lateAfter      = time.Second
	bytesPerSecond = 5000

	claimsPerPage = 100
)

var unanswered = machine.Answer{Outcome: "UNKNOWN", Cause: "TIMED_OUT", Reason: "there was no answer"}

// exchange is a call under way.
type exchange struct {
	*Outbox
	call   machine.Call
	cancel context.CancelFunc

	mu    sync.Mutex
	reply machine.Reply
	// open counts the requests that have not ended, and openBytes their sizes.
	open, openBytes int
	heard, ended    bool
	late            *time.Timer
}

func (d *driver) call(call machine.Call) {
	requests := d.requestsOf(call)
	x := &exchange{Outbox: d.Outbox, call: call, open: len(requests)}
	for _, r := range requests {
		x.openBytes += r.SizeVT()
		x.reply.Answers = append(x.reply.Answers, unanswered)
	}
	var ctx context.Context
	ctx, x.cancel = context.WithCancel(context.Background())
	for i, r := range requests {
		size := r.SizeVT()
		done := func(response *api.Response, err error) { x.take(i, size, response, err) }
		if err := d.client.Attempt(ctx, r, done); err != nil {
			done(nil, err)
		}
	}
}

func (d *driver) requestsOf(call machine.Call) (requests []*api.Request) {
	switch record := api.ClaimKey(call.Stream); call.Kind {
	case machine.Greet:
		return []*api.Request{{Request: &api.Request_Map{Map: &api.MapRequest{Client: call.Client}}}}
	case machine.Claim:
		return []*api.Request{{Request: &api.Request_Write{Write: &api.WriteRequest{
			Client: call.Client, Seq: uint64(call.Seq), Lineage: call.Lineage, Key: record,
			Ops: []client.Op{client.Move("last", call.From, call.To), client.Append("claims", call.Event)},
		}}}}
	case machine.Read:
		return []*api.Request{{Request: &api.Request_History{History: &api.HistoryRequest{
			Key: record, Field: "claims", From: uint64(call.Position), Limit: claimsPerPage,
		}}}}
	}
	for _, item := range call.Items {
		e, _, _ := d.file.queue.byNumber[uint64(item.Number)].decode() // It was decoded at Open, or encoded since.
		id := &api.WriteID{Client: item.Client, Seq: uint64(item.Seq), Lineage: item.Lineage, Key: e.Write.ID.Key, Trace: call.Kind == machine.Look, FateSuffices: true}
		if item.Doubted {
			id.Doubted = &api.Doubted{Write: e.write().request()}
		}
		request := &api.Request{Request: &api.Request_Outcome{Outcome: id}}
		switch call.Kind {
		case machine.Cancel:
			request.Request = &api.Request_Cancel{Cancel: id}
		case machine.Send:
			request.Request = &api.Request_Write{Write: &api.WriteRequest{
				Client: id.Client, Seq: id.Seq, Lineage: id.Lineage, After: uint64(item.After), Strict: item.After != 0,
				Key: id.Key, Ops: e.Write.Ops, With: e.Write.With, Then: e.Write.Then,
			}}
		}
		requests = append(requests, request)
	}
	return requests
}

// take notes the end of one request.
func (x *exchange) take(i, size int, response *api.Response, err error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if refusal, ok := errors.AsType[*client.RefusedError](err); ok {
		response = api.Refusal(refusal.Cause, refusal.Reason).Response()
	}
	if x.ended {
		return
	}
	if response != nil {
		x.note(i, response)
	}
	x.open, x.openBytes = x.open-1, x.openBytes-size
	switch wait := lateAfter + time.Duration(x.openBytes)*time.Second/bytesPerSecond; {
	case x.open == 0:
		x.end()
	case x.late != nil:
		x.late.Reset(wait)
	case x.heard:
		x.late = time.AfterFunc(wait, func() {
			x.mu.Lock()
			defer x.mu.Unlock()
			x.end()
		})
	}
}

func (x *exchange) note(i int, response *api.Response) {
	r := &x.reply
	x.heard, r.Now, r.Lineage = true, max(r.Now, int64(response.Now)), response.Lineage
	switch answer, kind := response.GetAnswer(), x.call.Kind; {
	case answer != nil && (kind == machine.Greet || kind == machine.Read):
		r.Refusal = new(machineAnswer(answer))
	case answer != nil:
		r.Answers[i] = machineAnswer(answer)
	case kind == machine.Greet:
		got := response.GetMap()
		r.Shards, r.Window, r.Writable = int64(got.GetShards()), int64(got.GetWindowMicros()), got.GetWritable()
		for _, shard := range got.GetStuck() {
			r.StuckShards = append(r.StuckShards, int64(shard))
		}
	case kind == machine.Read:
		for _, event := range response.GetHistory().GetEvents() {
			r.Events = append(r.Events, event.Event)
		}
		r.More = response.GetHistory().GetNext() != 0
	}
}

func (x *exchange) end() {
	if x.ended {
		return
	}
	x.ended = true
	x.cancel()
	if x.late != nil {
		x.late.Stop()
	}
	r := reply{at: now(), call: x.call.ID}
	if x.heard {
		r.Reply = &x.reply
	}
	x.post(func(in *inbox) { in.replies = append(in.replies, r) })
}
