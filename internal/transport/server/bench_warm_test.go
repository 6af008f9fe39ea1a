package server

import (
	"strings"
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

// BenchmarkWarmWrite is the port's own work for a scan and its answer, with no system call and all in the cache.
func BenchmarkWarmWrite(b *testing.B) {
	results := []*api.Result{{Result: &api.Result_State{State: "loaded"}}, {Result: &api.Result_Position{Position: 7}}}
	answer := api.AppendMessage(nil, &api.Answer{Outcome: api.Outcome_APPLIED, Results: results})
	const now = 1_800_000_000_000_000
	s := New(Config{Backend: &fakeBackend{submit: func(c *call.Call) { c.ReplyEncoded(api.Encoded{Body: answer, Now: now}) }}})
	defer s.Shutdown(b.Context())
	st := newStream(s, new(pass), nil, nobody{})
	st.intake, st.replies = new(intake), &replies{added: func() {}}
	scan := &api.WriteRequest{Client: "hub-17/ABCDEFGHIJKL", Seq: now, Key: "run/parcel/0-1234567", Ops: []*api.Op{
		api.NewMove("state", "sorted", "loaded"), api.NewAppend("history", strings.Repeat("x", 100)),
	}}
	frame := api.AppendFrame(nil, &api.Request{Tag: 1 << 30, Request: &api.Request_Write{Write: scan}})
	started := time.Now()
	b.ReportAllocs()
	for i := 1; b.Loop(); i++ {
		st.copies.highest = 0 // The same write is not to be taken for a copy.
		st.in.filled(copy(st.room(false), frame))
		st.takeTurn(started)
		if i%submitBatch == 0 {
			st.replies.finish(st.intake)
			for chunk := st.out.next(); len(chunk) > 0; chunk = st.out.next() {
				st.out.advance(len(chunk))
			}
		}
	}
}
