package server

import (
	"sync"

	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/model/call"
)

const (
	// submitBatch calls go to the backend together, or fewer if they are large, or at the end of a pass.
	submitBatch = 32
	// maxSpareCalls covers the ups and downs of a poller's open calls. More go to spareCalls, which the collector empties.
	maxSpareCalls = 1024
)

var spareCalls = sync.Pool{New: func() any { return new(streamCall) }}

// intake is a poller's way to make calls and submit them, without touching what
// other goroutines use for each one. A nil intake does it one call at a time, for any goroutine.
type intake struct {
	spare []*streamCall
	batch []*call.Call
	work  int64 // of the batch, which its quota does not count yet
}

func (in *intake) newCall() *streamCall {
	if in == nil || len(in.spare) == 0 {
		return spareCalls.Get().(*streamCall)
	}
	last := len(in.spare) - 1
	c := in.spare[last]
	in.spare[last], in.spare = nil, in.spare[:last]
	if last >= 2 {
		prefetch.ObjectToChange(in.spare[last-2])
	}
	return c
}

func (in *intake) recycle(c *streamCall) {
	if in == nil || len(in.spare) == maxSpareCalls {
		spareCalls.Put(c)
		return
	}
	in.spare = append(in.spare, c)
}

func (in *intake) submit(backend Backend, q *quota, c *call.Call, work int64) {
	if in == nil {
		q.add(work)
		backend.Submit(c)
		return
	}
	in.batch, in.work = append(in.batch, c), in.work+work
	if len(in.batch) == submitBatch || in.work >= submitBatch {
		in.flush(backend, q)
	}
}

func (in *intake) flush(backend Backend, q *quota) {
	if len(in.batch) > 0 {
		q.add(in.work)
		backend.Submit(in.batch...)
		clear(in.batch)
		in.batch, in.work = in.batch[:0], 0
	}
}
