package server

import (
	"cmp"
	"fmt"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/route"
	"github.com/parcelwise/waybill/internal/model/call"
)

// A read of many records is made of one read for each, so that a record and its events are of one moment.

// maxOpenPages bounds the reads with events that one request has open, as each can bring half a megabyte.
const maxOpenPages = 256

// gathering is one such request, on its own goroutine.
type gathering struct {
	*visit
	request *api.RecordsRequest
	records []gathered
	// next is the first record that is still to be asked for, and replies has room for the reads that are open.
	next, open int
	replies    chan *httpCall
	// held is the size of all the records.
	held loan
	// left counts the records that are neither read nor refused.
	left int
	// refusal is the whole request's.
	refusal *api.Answer
	// linkFull is set if a record's answer has not fitted its link, and leftBefore is what left was when the reads last began.
	linkFull   *api.Answer
	leftBefore int
}

type gathered struct {
	*api.KeyedRecord
	size int
	// done is set once it is read or refused.
	done bool
}

// records returns the records, or else the response that refuses the request.
func (v *visit) records(decode func([]byte, *api.RecordsRequest) error) (*api.RecordBatch, *api.Response) {
	request := new(api.RecordsRequest)
	refusal := v.take(func(data []byte) *api.Answer {
		if err := decode(data, request); err != nil {
			return malformed(err)
		}
		return request.Check()
	})
	if refusal != nil {
		return nil, v.refuse(refusal)
	}
	defer v.leave()
	all := new(api.RecordBatch)
	for _, key := range request.Keys {
		all.Records = append(all.Records, &api.KeyedRecord{Key: key})
	}
	if refusal := v.readEach(request, all.Records); refusal != nil {
		return nil, v.refuse(refusal)
	}
	for _, r := range all.Records {
		v.metrics.count(kindRead, r.Refusal.GetOutcome(), r.Refusal.GetCause())
	}
	return all, nil
}

// readEach fills in records that have only their keys, in the way that a request asks. It returns the refusal of them all, if any.
func (v *visit) readEach(request *api.RecordsRequest, records []*api.KeyedRecord) *api.Answer {
	g := &gathering{visit: v, request: request, left: len(records), held: v.lend(v.ctx, v.pass), replies: make(chan *httpCall, len(records))}
	defer g.held.release()
	for _, r := range records {
		g.records = append(g.records, gathered{KeyedRecord: r})
	}
	g.refuseForbidden()
	g.leftBefore = g.left
	g.run()
	return g.refusal
}

// refuseForbidden comes before any read, as one refusal may be the whole request's.
func (g *gathering) refuseForbidden() {
	for i := 0; i < len(g.records) && g.pass.grant != nil && g.refusal == nil; i++ {
		if refusal := g.pass.grant.ForbidsKey(g.records[i].Key); refusal != nil {
			g.pass.account.pay(1)
			g.refuseOne(i, refusal)
		}
	}
}

func (g *gathering) run() {
	started := time.Now()
	defer func() { g.metrics.waited(kindRead, time.Since(started)) }()
	late := time.NewTimer(timeout.Reply)
	defer late.Stop()
	for g.submit(); g.left > 0 && g.refusal == nil; g.submit() {
		if g.request.Partial {
			late.Reset(min(timeout.Batch, timeout.Reply-time.Since(started)))
		}
		select {
		case c := <-g.replies:
			g.takeReply(c)
			for range len(g.replies) {
				g.takeReply(<-g.replies)
			}
		case <-late.C:
			if g.request.Partial {
				g.refuseRest(api.Refusal(api.Cause_STILL_OPEN, "the record was not read when the others were: ask for it again"))
			} else {
				g.refusal = noAnswer()
			}
		case <-g.stopped:
			g.refusal = api.Refusal(api.Cause_NOT_SERVING, "this node has stopped: ask another")
		case <-g.ctx.Done():
			g.refusal = noAnswer()
		}
	}
}

// read names no field if it wants events, and so gets those of all histories.
func (g *gathering) read(key string) *api.Request {
	maxStale, _ := g.request.StaleMillis() // It has passed Check.
	if g.request.Last == 0 {
		return &api.Request{Request: &api.Request_Record{Record: &api.KeyRequest{Key: key, MaxStaleMillis: maxStale}}}
	}
	return &api.Request{Request: &api.Request_History{History: &api.HistoryRequest{Key: key, Last: g.request.Last, MaxStaleMillis: maxStale}}}
}

// submit makes the reads that there is room for. The rest wait for an open one to end, if there is any.
func (g *gathering) submit() {
	g.beginAgain()
	var calls []*call.Call
	for ; g.next < len(g.records) && (g.request.Last == 0 || g.open < maxOpenPages) && g.refusal == nil; g.next++ {
		r := g.records[g.next]
		if r.done {
			continue
		}
		refusal := cmp.Or(g.calls.refusal(g.pass, false, g.pass.openWork()), g.crowded())
		if refusal != nil && g.open > 0 {
			break
		}
		read := g.read(r.Key)
		if refusal == nil {
			refusal = g.stuckRefusal(r.Key, read.MaxStaleMillis())
		}
		if refusal != nil {
			g.refuseOne(g.next, refusal)
			continue
		}
		c := g.newCall(g.pass, read, g.replies)
		c.index, calls = g.next, append(calls, &c.call)
		g.open++
	}
	if len(calls) > 0 {
		g.backend.Submit(calls...)
	}
}

// beginAgain goes back to the records whose answers did not fit their links, as long as each pass reads some.
// The request's own answers may have filled the links, so a client that sent it again would only meet the same refusal.
func (g *gathering) beginAgain() {
	switch {
	case g.linkFull == nil || g.open > 0 || g.refusal != nil:
	case g.left == g.leftBefore:
		g.refusal = g.linkFull
	default:
		g.next, g.leftBefore, g.linkFull = 0, g.left, nil
	}
}

func (g *gathering) takeReply(c *httpCall) {
	r := &g.records[c.index]
	if g.open--; r.done {
		return
	}
	if answer := c.response.GetAnswer(); answer.GetReason() == route.LinkFull && !g.request.Partial {
		g.linkFull = answer
		return
	} else if answer != nil {
		g.refuseOne(c.index, answer)
		return
	}
	if record := c.response.GetRecord(); record != nil {
		r.Found, r.Counters, r.States, r.Histories, r.ExpiresAt = true, record.Counters, record.States, record.Histories, record.ExpiresAt
	} else if whole := c.response.GetWithEvents(); whole != nil {
		r.Found, r.Counters, r.States, r.Histories, r.ExpiresAt, r.Events = true, whole.Counters, whole.States, whole.Histories, whole.ExpiresAt, whole.Events
	}
	if g.resize(c.index, c.response.SizeVT()); !r.done && g.refusal == nil {
		r.done, g.left = true, g.left-1
	}
}

// resize refuses a record if the answer has no room for its new size.
func (g *gathering) resize(index, size int) {
	r := &g.records[index]
	more := size - r.size
	r.size = size
	switch fits := g.held.take(more); {
	case more <= 0:
	case !fits:
		g.refuseOne(index, overloaded(tooManyAnswers))
	case g.held.Size() > api.MaxRecordsSize && !g.request.Partial:
		g.refuseOne(index, api.Refusal(api.Cause_TOO_LARGE,
			fmt.Sprintf("the answer would be over the limit of %d bytes: ask for fewer records or events", api.MaxRecordsSize)))
	case g.held.Size() > api.MaxRecordsSize:
		// Any one record fits, so each answer has at least one.
		g.refuseRest(api.Refusal(api.Cause_OVERLOADED, "the answer is full: ask for this record again"))
	}
}

func (g *gathering) refuseOne(index int, refusal *api.Answer) {
	if !g.request.Partial {
		g.refusal = refusal
		return
	}
	r := &g.records[index]
	*r.KeyedRecord = api.KeyedRecord{Key: r.Key, Refusal: g.sign(refusal)}
	r.done, g.left = true, g.left-1
	g.resize(index, 0)
}

func (g *gathering) refuseRest(refusal *api.Answer) {
	for i, r := range g.records {
		if !r.done {
			g.refuseOne(i, refusal)
		}
	}
}
