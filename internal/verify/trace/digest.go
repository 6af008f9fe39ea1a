package trace

import (
	"encoding/base64"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/api"
)

const digestSize = 12

// Digest shortens an event to a hash, since the auditor only compares events.
// A digest is its own digest, so traces may hold either form.
func Digest(event string) string {
	if len(event) <= digestSize {
		return event
	}
	var sum [8]byte
	binary.LittleEndian.PutUint64(sum[:], xxhash.Sum64String(event))
	text := [digestSize]byte{'#'}
	base64.RawURLEncoding.Encode(text[1:], sum[:])
	return string(text[:])
}

// digestRequest returns r with its events shortened, and leaves r unchanged.
func digestRequest(r *api.Request) *api.Request {
	w := r.GetWrite()
	if w == nil {
		return r
	}
	short := &api.WriteRequest{Client: w.Client, Seq: w.Seq, After: w.After, Key: w.Key, Ops: digestOps(w.Ops)}
	for _, f := range w.Then {
		short.Then = append(short.Then, &api.FollowUp{Key: f.Key, Ops: digestOps(f.Ops)})
	}
	for _, p := range w.With {
		short.With = append(short.With, &api.Part{Key: p.GetKey(), Ops: digestOps(p.GetOps())})
	}
	return &api.Request{Request: &api.Request_Write{Write: short}}
}

func digestOps(whole []*api.Op) []*api.Op {
	ops := make([]*api.Op, len(whole))
	for i, op := range whole {
		if a := op.GetAppend(); a != nil {
			op = &api.Op{Op: &api.Op_Append{Append: &api.Append{Field: a.Field, Event: Digest(a.Event)}}}
		}
		ops[i] = op
	}
	return ops
}

// digestResponse returns r with its events shortened, and leaves r unchanged.
func digestResponse(r *api.Response) *api.Response {
	page := r.GetHistory()
	if page == nil {
		return r
	}
	short := &api.HistoryPage{Next: page.Next, Events: make([]*api.Event, len(page.Events))}
	for i, e := range page.Events {
		short.Events[i] = &api.Event{Position: e.Position, Event: Digest(e.Event), Client: e.Client, Seq: e.Seq}
	}
	return &api.Response{Now: r.Now, Response: &api.Response_History{History: short}}
}
