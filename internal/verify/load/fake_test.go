package load_test

import (
	"context"
	"maps"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/transport/server"
)

// bug is a way in which the fake breaks a promise.
type bug string

const (
	losesAdd         bug = "loses an add"
	doublesAdd       bug = "applies an add twice"
	repeatsTotal     bug = "answers an add with the total before it"
	losesEvent       bug = "loses an event"
	corruptsEvent    bug = "stores other text for an event"
	wrongState       bug = "answers with the old state"
	wrongPosition    bug = "answers with the next position"
	readsStale       bug = "reads from old state"
	refuses          bug = "refuses a good write"
	reapplies        bug = "keeps no completion record"
	changesAnswer    bug = "gives a retry other results"
	expiresEarly     bug = "expires ids inside the window"
	neverExpires     bug = "never expires an id"
	readsLoseCounter bug = "loses the counters in the end"
	// This one breaks no promise.
	missesFill bug = "is too busy for some writes of a fill"
)

// fake is a store in memory behind the real client port. It answers at once.
type fake struct {
	bug    bug
	window time.Duration
	nodes  []*api.NodeAddress
	shards []fakeShard
	calls  atomic.Int64
	// While silent is set, the load's calls get no answer but UNKNOWN.
	silent atomic.Bool
	// behind is how many µs its time has gone back.
	behind atomic.Int64
}

type fakeShard struct {
	mu      sync.Mutex
	records map[string]*fakeRecord
	answers map[fakeID]*api.Answer
	latest  map[string]uint64
}

type fakeID struct {
	client string
	seq    uint64
}

type fakeRecord struct {
	counters map[string]int64
	state    string
	events   []*api.Event
	expires  uint64
}

func startFake(t testing.TB, bug bug, shards int, window time.Duration) (f *fake, addrs []string) {
	f = &fake{bug: bug, window: window, shards: make([]fakeShard, shards)}
	for i := range f.shards {
		f.shards[i] = fakeShard{records: map[string]*fakeRecord{}, answers: map[fakeID]*api.Answer{}, latest: map[string]uint64{}}
	}
	var listeners []net.Listener
	for i, name := range []string{"n1", "n2", "n3"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners, addrs = append(listeners, listener), append(addrs, listener.Addr().String())
		f.nodes = append(f.nodes, &api.NodeAddress{Id: uint32(i + 1), Name: name, Address: addrs[i]})
	}
	port := server.New(server.Config{Backend: f})
	for _, listener := range listeners {
		go port.Serve(listener)
	}
	t.Cleanup(func() { port.Shutdown(context.Background()) })
	return f, addrs
}

func (f *fake) Now() uint64  { return uint64(time.Now().UnixMicro() - f.behind.Load()) }
func (f *fake) Ready() error { return nil }

func (f *fake) Cluster() string { return "fake" }

func (f *fake) Map(owners bool) *api.ShardMap {
	m := &api.ShardMap{Shards: uint32(len(f.shards)), WindowMicros: uint64(f.window.Microseconds()), Nodes: f.nodes}
	for i := 0; owners && i < len(f.shards); i++ {
		m.Owners, m.Terms = append(m.Owners, f.nodes[i%len(f.nodes)].Id), append(m.Terms, 1)
	}
	return m
}

// has reports whether the fake has the bug, and shows it on this call.
func (f *fake) has(b bug) bool { return f.bug == b && f.calls.Add(1)%20 == 0 }

func (f *fake) Submit(calls ...*call.Call) {
	for _, c := range calls {
		f.answer(c)
	}
}

func (f *fake) answer(c *call.Call) {
	s := &f.shards[api.ShardOf(c.Request().Key(), len(f.shards))]
	s.mu.Lock()
	response := f.respond(s, c.Request())
	s.mu.Unlock()
	response.Now = f.Now()
	c.Reply(response)
}

func (f *fake) respond(s *fakeShard, r *api.Request) *api.Response {
	record := s.records[r.Key()]
	switch {
	case r.GetWrite() != nil:
		answer := f.write(s, r.GetWrite())
		if f.silent.Load() {
			answer = api.Refusal(api.Cause_TIMED_OUT, "silent")
		}
		return answer.Response()
	case r.GetCancel() != nil:
		id := fakeID{r.GetCancel().Client, r.GetCancel().Seq}
		if s.answers[id] == nil {
			s.answers[id] = api.Refusal(api.Cause_CANCELLED, "cancelled")
		}
		return s.answers[id].Response()
	case record == nil:
		return &api.Response{Response: &api.Response_NotFound{NotFound: &api.Empty{}}}
	case r.GetHistory() != nil:
		return &api.Response{Response: &api.Response_History{History: &api.HistoryPage{Events: record.events}}}
	case strings.Contains(r.Key(), "/counter/") && f.bug == readsLoseCounter, f.has(readsStale):
		return &api.Response{Response: &api.Response_Record{Record: &api.Record{}}}
	}
	return &api.Response{Response: &api.Response_Record{Record: &api.Record{
		Counters:  maps.Clone(record.counters),
		States:    map[string]string{"state": record.state},
		Histories: map[string]uint64{"history": uint64(len(record.events))},
		ExpiresAt: record.expires,
	}}}
}

func (f *fake) write(s *fakeShard, w *api.WriteRequest) *api.Answer {
	id, age := fakeID{w.Client, w.Seq}, time.Duration(f.Now()-w.Seq)*time.Microsecond
	switch first := s.answers[id]; {
	case age > f.window*11/10 && f.bug != neverExpires, first != nil && f.bug == expiresEarly:
		return &api.Answer{Outcome: api.Outcome_EXPIRED}
	case first != nil && f.bug == changesAnswer:
		return &api.Answer{Outcome: api.Outcome_APPLIED, Results: first.Results[1:]}
	case first != nil && f.bug != reapplies:
		return first
	case first == nil && s.latest[w.Client] > w.Seq:
		return api.Refusal(api.Cause_SUPERSEDED, "superseded")
	case s.latest[w.Client] < w.After && f.Now()-w.After < uint64(f.window.Microseconds()):
		return api.Refusal(api.Cause_WAITING, "waiting")
	}
	if s.records[w.Key] == nil {
		s.records[w.Key] = &fakeRecord{counters: map[string]int64{}}
	}
	s.latest[w.Client] = max(s.latest[w.Client], w.Seq)
	s.answers[id] = f.apply(s.records[w.Key], w)
	return s.answers[id]
}

func (f *fake) apply(record *fakeRecord, w *api.WriteRequest) *api.Answer {
	if move := w.Ops[0].GetMove(); move != nil && move.From != record.state || f.has(refuses) {
		return api.Refusal(api.Cause_CONDITION_FAILED, "the state differs")
	}
	if strings.HasPrefix(w.Client, "filler") && f.has(missesFill) {
		return api.Refusal(api.Cause_NEVER_ARRIVED, "too late")
	}
	answer := &api.Answer{Outcome: api.Outcome_APPLIED}
	for _, op := range w.Ops {
		result := &api.Result{}
		switch op := op.Op.(type) {
		case *api.Op_Add:
			result.Result = &api.Result_Total{Total: f.add(record, op.Add)}
		case *api.Op_Append:
			result.Result = &api.Result_Position{Position: f.append(record, w, op.Append.Event)}
		case *api.Op_Move:
			record.state = op.Move.To
			result.Result = &api.Result_State{State: record.state}
			if f.has(wrongState) {
				result.Result = &api.Result_State{State: op.Move.From}
			}
		case *api.Op_Expire:
			record.expires = f.Now() + uint64(op.Expire.GetTtlSeconds())*1e6
			result.Result = &api.Result_ExpiresAt{ExpiresAt: record.expires}
		}
		answer.Results = append(answer.Results, result)
	}
	return answer
}

func (f *fake) add(record *fakeRecord, add *api.Add) int64 {
	total := record.counters[add.Field] + add.Amount
	record.counters[add.Field] = total
	switch {
	case f.has(losesAdd):
		record.counters[add.Field] -= add.Amount
	case f.has(doublesAdd):
		record.counters[add.Field] += add.Amount
	case f.has(repeatsTotal):
		total -= add.Amount
	}
	return total
}

func (f *fake) append(record *fakeRecord, w *api.WriteRequest, event string) uint64 {
	position := uint64(len(record.events) + 1)
	if f.has(corruptsEvent) {
		event = event[1:]
	}
	if !f.has(losesEvent) {
		record.events = append(record.events, &api.Event{Position: position, Event: event, Client: w.Client, Seq: w.Seq})
	}
	if f.has(wrongPosition) {
		position++
	}
	return position
}
