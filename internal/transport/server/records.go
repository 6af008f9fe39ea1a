package server

import (
	"fmt"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/model/call"
)

// A read of many records is made of ordinary reads: one for each record, and then one for each of its
// histories. Those ask for the events up to the length that the record showed, so that the two agree.

// maxOpenPages bounds the reads of histories that one request has open, as each can bring half a megabyte.
const maxOpenPages = 256

// gathering is one such request, on its own goroutine.
type gathering struct {
	*visit
	request *api.RecordsRequest
	records []gathered
	// queue has the reads that are still to be made, and replies has room for those that are open.
	queue     []read
	replies   chan *httpCall
	open      int
	openPages int
	// held counts size, which is that of all the records.
	held *buffers
	size int
	// complete and left count the records that are read whole, and those that are neither that nor refused.
	complete, left int
	// refusal is the whole request's.
	refusal *api.Answer
}

type gathered struct {
	*api.KeyedRecord
	size int
	// lacks counts its reads that are queued or open.
	lacks int
}

type read struct {
	index   int
	request *api.Request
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
	g := &gathering{visit: v, request: request, left: len(request.Keys), held: v.buffersOf(v.pass)}
	defer func() { g.held.take(int64(-g.size)) }()
	g.replies = make(chan *httpCall, len(request.Keys)+maxOpenPages)
	all := new(api.RecordBatch)
	for i, key := range request.Keys {
		all.Records = append(all.Records, &api.KeyedRecord{Key: key})
		g.records = append(g.records, gathered{KeyedRecord: all.Records[i]})
		g.want(i, &api.Request{Request: &api.Request_Record{Record: &api.KeyRequest{Key: key}}})
	}
	if g.run(); g.refusal != nil {
		return nil, v.refuse(g.refusal)
	}
	for _, r := range all.Records {
		v.metrics.count(kindRead, r.Refusal.GetOutcome(), r.Refusal.GetCause())
	}
	return all, nil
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

func (g *gathering) want(index int, request *api.Request) {
	g.records[index].lacks++
	g.queue = append(g.queue, read{index, request})
}

// submit makes the queued reads that there is room for. The rest wait for an open one to end, if there is any.
func (g *gathering) submit() {
	var calls []*call.Call
	for ; len(g.queue) > 0 && g.openPages < maxOpenPages && g.refusal == nil; g.queue = g.queue[1:] {
		next := g.queue[0]
		if g.records[next.index].Refusal != nil {
			continue
		}
		refusal := g.calls.refusal(g.pass, false, g.pass.openWork())
		if refusal == nil && g.quota.exceeds(g.calls.capacity) {
			refusal = overloaded("this node has too many requests open")
		}
		if refusal != nil && g.open > 0 {
			break
		}
		if refusal == nil {
			refusal = g.stuckRefusal(next.request.Key())
		}
		if refusal != nil {
			g.refuseOne(next.index, refusal)
			continue
		}
		c := g.newCall(g.pass, next.request, g.replies)
		c.index, calls = next.index, append(calls, &c.call)
		if g.open++; next.request.GetHistory() != nil {
			g.openPages++
		}
	}
	if len(calls) > 0 {
		g.backend.Submit(calls...)
	}
}

func (g *gathering) takeReply(c *httpCall) {
	r, history := &g.records[c.index], c.call.History()
	if g.open--; history != nil {
		g.openPages--
	}
	switch answer := c.response.GetAnswer(); {
	case r.Refusal != nil:
		return
	case answer.GetCause() == api.Cause_TRIMMED:
		g.wantEvents(c.index, history.Field, answer.Position)
	case answer != nil:
		g.refuseOne(c.index, answer)
		return
	case history != nil:
		r.addEvents(history.Field, c.response.GetHistory())
	case c.response.GetRecord() != nil:
		g.takeRecord(c.index, c.response.GetRecord())
	}
	if g.resize(c.index, r.size+c.response.SizeVT()+len(history.GetField())); r.Refusal == nil && g.refusal == nil {
		if r.lacks--; r.lacks == 0 {
			g.complete, g.left = g.complete+1, g.left-1
		}
	}
}

func (g *gathering) takeRecord(index int, record *api.Record) {
	r := g.records[index]
	r.Found, r.Counters, r.States, r.Histories, r.ExpiresAt = true, record.Counters, record.States, record.Histories, record.ExpiresAt
	for field, length := range record.Histories {
		g.wantEvents(index, field, length-min(length, uint64(g.request.Last))+1)
	}
}

// wantEvents asks for those from a position up to the history's length in the record.
func (g *gathering) wantEvents(index int, field string, from uint64) {
	r := g.records[index]
	if length := r.Histories[field]; from <= length {
		history := &api.HistoryRequest{Key: r.Key, Field: field, From: from, Limit: uint32(length - from + 1)}
		g.want(index, &api.Request{Request: &api.Request_History{History: history}})
	}
}

// addEvents leaves Next only on a page that was too large for all that was asked.
func (r *gathered) addEvents(field string, page *api.HistoryPage) {
	if len(page.GetEvents()) == 0 {
		return // They have been trimmed or deleted meanwhile.
	}
	if r.Events == nil {
		r.Events = map[string]*api.HistoryPage{}
	}
	r.Events[field] = &api.HistoryPage{Events: page.Events}
	if page.Next <= r.Histories[field] {
		r.Events[field].Next = page.Next
	}
}

// resize refuses a record if the answer has no room for its new size.
func (g *gathering) resize(index, size int) {
	r := &g.records[index]
	more := size - r.size
	g.size, r.size = g.size+more, size
	switch fits := g.held.take(int64(more)); {
	case more <= 0:
	case !fits && g.size > smallBodySize:
		g.refuseOne(index, overloaded(tooManyAnswers))
	case size > api.MaxRecordsSize || g.size > api.MaxRecordsSize && !g.request.Partial:
		g.refuseOne(index, api.Refusal(api.Cause_TOO_LARGE,
			fmt.Sprintf("the answer would be over the limit of %d bytes: ask for fewer records or events", api.MaxRecordsSize)))
	case g.size > api.MaxRecordsSize:
		full := api.Refusal(api.Cause_OVERLOADED, "the answer is full: ask for this record again")
		// Until one is complete, the others go on in the room that this one leaves. So each answer has at least one.
		if g.refuseOne(index, full); g.complete > 0 {
			g.refuseRest(full)
		}
	}
}

func (g *gathering) refuseOne(index int, refusal *api.Answer) {
	if !g.request.Partial {
		g.refusal = refusal
		return
	}
	r := &g.records[index]
	*r.KeyedRecord = api.KeyedRecord{Key: r.Key, Refusal: g.sign(refusal)}
	r.lacks, g.left = 0, g.left-1
	g.resize(index, 0)
}

func (g *gathering) refuseRest(refusal *api.Answer) {
	for i, r := range g.records {
		if r.lacks > 0 {
			g.refuseOne(i, refusal)
		}
	}
}
