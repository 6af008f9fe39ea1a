package audit_test

import (
	"context"
	"encoding/xml"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/audit"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

const (
	epoch  = 1_799_070_000_000_000
	window = 60_000 // Times in these tests are milliseconds since epoch.
)

func ms(n int) time.Time { return time.UnixMicro(epoch + int64(n)*1000) }

// story is a trace under construction. Each exchange takes one millisecond.
type story struct {
	exchanges  []*trace.Exchange
	faults     []trace.Fault
	clockError time.Duration
	leap       time.Duration
}

func (s *story) add(when int, request *api.Request, response *api.Response) *trace.Exchange {
	x := &trace.Exchange{Sent: ms(when), Received: ms(when + 1), Request: request, Response: response}
	s.exchanges = append(s.exchanges, x)
	return x
}

func (s *story) send(when int, w *api.WriteRequest, answer *api.Response) *trace.Exchange {
	return s.add(when, &api.Request{Request: &api.Request_Write{Write: w}}, answer)
}

func (s *story) lookUp(when int, w *api.WriteRequest, answer *api.Response) {
	s.add(when, &api.Request{Request: &api.Request_Outcome{Outcome: &api.WriteID{Client: w.Client, Seq: w.Seq, Key: w.Key}}}, answer)
}

func (s *story) read(when int, key string, record *api.Record) *trace.Exchange {
	return s.add(when, &api.Request{Request: &api.Request_Record{Record: &api.KeyRequest{Key: key}}},
		&api.Response{Response: &api.Response_Record{Record: record}})
}

// page reads a history that holds the events of the given writes.
func (s *story) page(when int, writes ...*api.WriteRequest) *api.HistoryPage {
	page := new(api.HistoryPage)
	for i, w := range writes {
		page.Events = append(page.Events, &api.Event{Position: uint64(i + 1), Event: "e", Client: w.Client, Seq: w.Seq})
	}
	s.add(when, &api.Request{Request: &api.Request_History{History: &api.HistoryRequest{Key: "k", Field: "h"}}},
		&api.Response{Response: &api.Response_History{History: page}})
	return page
}

func (s *story) audit(t *testing.T) *audit.Report {
	dir := t.TempDir()
	w, err := trace.Create(dir, "story", trace.Header{Shards: 1, Window: time.Minute, KeepOutcomes: time.Hour, ClockError: s.clockError})
	require.NoError(t, err)
	for _, x := range s.exchanges {
		w.Record(*x)
	}
	for _, f := range s.faults {
		w.Fault(f)
	}
	require.NoError(t, w.Close())
	report, err := audit.Run(context.Background(), []string{dir}, audit.Options{Workers: 2, PartitionSize: 32 << 10, Leap: s.leap})
	require.NoError(t, err)
	return report
}

func write(client string, when int, key string, ops ...*api.Op) *api.WriteRequest {
	return &api.WriteRequest{Client: client, Seq: uint64(ms(when).UnixMicro()), Key: key, Ops: ops}
}

func add(amount int64) *api.Op {
	return &api.Op{Op: &api.Op_Add{Add: &api.Add{Field: "c", Amount: amount}}}
}

func move(from, to string) *api.Op {
	return &api.Op{Op: &api.Op_Move{Move: &api.Move{Field: "s", From: from, To: to}}}
}

var event = &api.Op{Op: &api.Op_Append{Append: &api.Append{Field: "h", Event: "e"}}}

// applied takes an int for a total, a uint for a position a string for a state, and any other result as it is.
func applied(results ...any) *api.Response {
	answer := &api.Answer{Outcome: api.Outcome_APPLIED}
	for _, result := range results {
		r := new(api.Result)
		switch v := result.(type) {
		case int:
			r.Result = &api.Result_Total{Total: int64(v)}
		case uint:
			r.Result = &api.Result_Position{Position: uint64(v)}
		case string:
			r.Result = &api.Result_State{State: v}
		case *api.Result:
			r = v
		}
		answer.Results = append(answer.Results, r)
	}
	return answer.Response()
}

func refusal(cause api.Cause) *api.Response { return api.Refusal(cause, "because").Response() }

func expired() *api.Response {
	return (&api.Answer{Outcome: api.Outcome_EXPIRED, Reason: "old"}).Response()
}

func total(n int64) *api.Record { return &api.Record{Counters: map[string]int64{"c": n}} }

// collect is a write to a key of the client's own, with a follow-up for k.
func collect(client string, when int) *api.WriteRequest {
	w := write(client, when, "parcel/"+client, add(40))
	w.Then = []*api.FollowUp{{Key: "k", Ops: []*api.Op{add(40), event}}}
	return w
}

func driver(payments int64) *api.Record {
	return &api.Record{Counters: map[string]int64{"c": 40 * payments}, Histories: map[string]uint64{"h": uint64(payments)}}
}

func pick[T any](corrupt bool, right, wrong T) T {
	if corrupt {
		return wrong
	}
	return right
}

var (
	pay, payMore  = write("a", 0, "k", add(40)), write("b", 10, "k", add(5))
	scan, scanToo = write("a", 0, "k", event), write("b", 10, "k", event)
)

// Each story is told twice, and differs in one detail. Told right it must pass
// every check, and told wrong it must break the promise named.
var stories = []struct {
	name    string
	promise audit.Promise
	tell    func(s *story, bad bool)
}{
	{"the last write is missing at the end", audit.Saved, func(s *story, bad bool) {
		s.send(0, pay, applied(40))
		s.send(10, payMore, applied(45))
		s.read(20, "k", total(pick[int64](bad, 45, 40))).Kind = trace.Final
	}},
	{"a later write builds on the total before a lost one", audit.Saved, func(s *story, bad bool) {
		s.send(0, pay, applied(40))
		s.send(10, payMore, applied(pick(bad, 45, 5)))
	}},
	{"an open write does not excuse a lost one", audit.Saved, func(s *story, bad bool) {
		s.send(0, write("c", 0, "k", add(40)), nil)
		s.send(0, pay, applied(40))
		s.send(10, payMore, applied(pick(bad, 85, 5)))
	}},
	{"a counter that goes both ways loses a write", audit.Saved, func(s *story, bad bool) {
		s.send(0, pay, applied(40))
		s.send(10, write("b", 10, "k", add(-40)), applied(0))
		s.read(20, "k", total(pick[int64](bad, 0, 40))).Kind = trace.Final
	}},
	{"two moves leave one state", audit.Saved, func(s *story, bad bool) {
		s.send(0, write("a", 0, "k", move("", "x")), applied("x"))
		s.send(10, write("b", 10, "k", move(pick(bad, "x", ""), "y")), applied("y"))
	}},
	{"two events swap places", audit.Saved, func(s *story, bad bool) {
		s.send(0, scan, applied(uint(1)))
		s.send(10, scanToo, applied(uint(2)))
		s.page(20, pick(bad, scan, scanToo), pick(bad, scanToo, scan))
	}},
	{"an event's text changes", audit.Saved, func(s *story, bad bool) {
		s.send(0, scan, applied(uint(1)))
		s.page(20, scan).Events[0].Event = pick(bad, "e", "f")
	}},
	{"a retry is added twice, unseen in its answer", audit.Once, func(s *story, bad bool) {
		s.send(0, pay, applied(40)).Attempts = 2
		s.read(20, "k", total(pick[int64](bad, 40, 80)))
	}},
	{"a lost first attempt is added too", audit.Once, func(s *story, bad bool) {
		s.send(0, pay, nil).Kind = trace.Attempt
		s.send(5, pay, applied(pick(bad, 40, 80)))
	}},
	{"an open write is added twice", audit.Once, func(s *story, bad bool) {
		s.send(0, pay, nil)
		s.read(20, "k", total(pick[int64](bad, 40, 80)))
	}},
	{"an open write is appended twice", audit.Once, func(s *story, bad bool) {
		s.send(0, scan, nil)
		s.send(10, scanToo, nil)
		s.page(20, scan, pick(bad, scanToo, scan))
	}},
	{"an event that nobody sent", audit.Once, func(s *story, bad bool) {
		s.send(0, scan, nil)
		s.page(20, pick(bad, scan, scanToo))
	}},
	{"a read sees half an add", audit.Once, func(s *story, bad bool) {
		s.send(0, write("c", 0, "k", add(100)), nil)
		s.send(0, pay, applied(40))
		s.read(0, "k", total(pick[int64](bad, 40, 20)))
	}},
	{"a retry gets another result", audit.SameAnswer, func(s *story, bad bool) {
		s.send(0, pay, applied(40))
		s.send(10, pay, applied(pick(bad, 40, 80)))
	}},
	{"a look-up denies an applied write", audit.SameAnswer, func(s *story, bad bool) {
		s.send(0, pay, applied(40))
		s.lookUp(2*window, pay, pick(bad, applied(40), refusal(api.Cause_NEVER_ARRIVED)))
	}},
	{"a cancelled add shows in the total", audit.NeverApplied, func(s *story, bad bool) {
		s.send(0, pay, refusal(api.Cause_CANCELLED))
		s.read(20, "k", total(pick[int64](bad, 0, 40)))
	}},
	{"a refused event shows in the history", audit.NeverApplied, func(s *story, bad bool) {
		s.send(0, scan, refusal(api.Cause_SUPERSEDED))
		s.send(10, scanToo, nil)
		s.page(20, pick(bad, scanToo, scan))
	}},
	{"a write that was old on arrival applies", audit.NeverApplied, func(s *story, bad bool) {
		s.send(2*window, pay, expired()).Response.Now = uint64(ms(2 * window).UnixMicro())
		s.read(3*window, "k", total(pick[int64](bad, 0, 40)))
	}},
	{"other content is accepted under an id", audit.IDBound, func(s *story, bad bool) {
		s.send(0, pay, applied(40))
		s.send(10, write("a", 0, "k", add(41)), pick(bad, refusal(api.Cause_ID_REUSED), applied(40)))
	}},
	{"a true retry is called a reuse", audit.IDBound, func(s *story, bad bool) {
		s.send(0, pay, applied(40))
		s.send(10, pay, pick(bad, applied(40), refusal(api.Cause_ID_REUSED)))
	}},
	{"pipelined writes swap", audit.KeyOrder, func(s *story, bad bool) {
		s.send(1, write("a", 0, "k", event), applied(pick[uint](bad, 1, 2)))
		s.send(1, write("a", 1, "k", event), applied(pick[uint](bad, 2, 1)))
	}},
	{"a delayed write applies after its successor on another key", audit.ShardOrder, func(s *story, bad bool) {
		s.send(1, write("a", 1, "other", add(1)), applied(1))
		s.send(10, pay, pick(bad, refusal(api.Cause_SUPERSEDED), applied(40)))
	}},
	{"only reads show that writes to two keys swapped", audit.ShardOrder, func(s *story, bad bool) {
		s.send(0, pay, applied(40)).Received = ms(50)
		s.send(1, write("a", 1, "other", add(1)), applied(1)).Received = ms(50)
		s.read(10, "other", total(1))
		s.read(20, "k", total(pick[int64](bad, 40, 0)))
	}},
	{"a read misses an acknowledged write", audit.FreshReads, func(s *story, bad bool) {
		s.send(0, pay, applied(40))
		s.read(pick(bad, 1, 2), "k", total(0))
	}},
	{"reads go back while a write is in flight", audit.FreshReads, func(s *story, bad bool) {
		s.send(0, pay, applied(40)).Received = ms(50)
		s.read(10, "k", total(40))
		s.read(20, "k", total(pick[int64](bad, 40, 0)))
	}},
	{"a read is staler than it allowed", audit.StaleReads, func(s *story, bad bool) {
		s.send(0, pay, applied(40))
		s.read(pick(bad, 101, 102), "k", total(0)).Request.GetRecord().MaxStaleMillis = 100
		s.read(200, "k", total(40)).Request.GetRecord().MaxStaleMillis = 100
	}},
	{"a stale read binds no strong one", audit.FreshReads, func(s *story, bad bool) {
		s.send(0, pay, applied(40)).Received = ms(50)
		s.read(5, "k", total(40)).Request.GetRecord().MaxStaleMillis = 100
		s.read(10, "k", total(40)).Request.GetRecord().MaxStaleMillis = pick[uint32](bad, 100, 0)
		s.read(20, "k", total(0))
	}},
	{"a stale state", audit.FreshReads, func(s *story, bad bool) {
		s.send(0, write("a", 0, "k", move("", "x")), applied("x"))
		s.read(10, "k", &api.Record{States: map[string]string{"s": pick(bad, "x", "")}})
	}},
	{"a stale read, beyond what the clocks' error excuses", audit.FreshReads, func(s *story, bad bool) {
		s.clockError = 5 * time.Millisecond
		s.send(0, pay, applied(40))
		s.read(pick(bad, 10, 12), "k", total(0))
	}},
	{"a read sees the event without the cash", audit.Atomic, func(s *story, bad bool) {
		s.send(0, write("a", 0, "k", add(40), event), applied(40, uint(1)))
		s.read(0, "k", total(pick[int64](bad, 40, 0))).Response.GetRecord().Histories = map[string]uint64{"h": 1}
	}},
	{"two fields order two writes differently", audit.Atomic, func(s *story, bad bool) {
		s.send(0, write("a", 0, "k", add(1), event), applied(1, pick[uint](bad, 1, 2)))
		s.send(0, write("b", 0, "k", add(1), event), applied(2, pick[uint](bad, 2, 1)))
	}},
	{"a condition fails that held", audit.Linearizable, func(s *story, bad bool) {
		s.send(0, write("a", 0, "k", move("", "x")), applied("x"))
		s.send(10, write("b", 10, "k", move(pick(bad, "", "x"), "y")), refusal(api.Cause_CONDITION_FAILED))
	}},
	{"a stale read of a state that goes round", audit.Linearizable, func(s *story, bad bool) {
		s.send(0, write("a", 0, "k", move("", "x")), applied("x"))
		s.read(5, "k", &api.Record{States: map[string]string{"s": pick(bad, "x", "")}})
		s.send(10, write("a", 10, "k", move("x", "")), applied(""))
	}},
	{"a write takes effect before it is sent", audit.Linearizable, func(s *story, bad bool) {
		s.send(0, pay, applied(pick(bad, 40, 45)))
		s.send(10, payMore, applied(pick(bad, 45, 5)))
	}},
	{"an id expires early", audit.WindowKept, func(s *story, bad bool) {
		s.send(0, pay, applied(40))
		s.send(pick(bad, window, window-2), pay, expired())
	}},
	{"an id expires early because the cluster's time jumped", audit.WindowKept, func(s *story, bad bool) {
		s.send(0, pay, applied(40))
		s.send(10, pay, pick(bad, applied(40), expired())).Response.Now = uint64(ms(2 * window).UnixMicro())
	}},
	{"an id expires earlier than a leap of the wall clock explains", audit.WindowKept, func(s *story, bad bool) {
		s.leap = 20 * time.Second
		s.send(0, pay, applied(40))
		s.send(pick(bad, window, window-2)-20_000, pay, expired())
	}},
	{"an old id is still answered", audit.WindowClosed, func(s *story, bad bool) {
		s.send(0, pay, applied(40))
		s.send(pick(bad, window*6/5-1, window*6/5), pay, applied(40))
	}},
	{"an outcome is dropped early", audit.LookUp, func(s *story, bad bool) {
		s.send(0, pay, applied(40))
		s.lookUp(pick(bad, 61*window, 59*window), pay, expired())
	}},
	{"a settled id is called open", audit.LookUp, func(s *story, bad bool) {
		s.send(0, pay, applied(40))
		s.lookUp(pick(bad, 0, 10), pay, refusal(api.Cause_STILL_OPEN))
	}},
	{"a refusal has no reason", audit.WellFormed, func(s *story, bad bool) {
		s.send(0, pay, api.Refusal(api.Cause_NO_OWNER, pick(bad, "why", "")).Response())
	}},
	{"a result is of the wrong kind", audit.WellFormed, func(s *story, bad bool) {
		s.send(0, pay, pick(bad, applied(40), applied("x")))
	}},
	{"the status belies the outcome", audit.WellFormed, func(s *story, bad bool) {
		x := s.send(0, pay, refusal(api.Cause_NO_OWNER))
		x.Status, x.Response.GetAnswer().Now = pick(bad, 503, 409), epoch
	}},
	{"a page skips", audit.WellFormed, func(s *story, bad bool) {
		s.send(0, scan, applied(uint(1)))
		s.send(10, scanToo, applied(uint(2)))
		s.page(20, scan).Next = pick[uint64](bad, 2, 3)
	}},
	{"a follow-up is doubled", audit.FollowUpsOnce, func(s *story, bad bool) {
		s.send(0, collect("a", 0), applied(40))
		s.read(20, "k", driver(pick[int64](bad, 1, 2))).Kind = trace.Final
	}},
	{"a follow-up is lost", audit.FollowUpsOnce, func(s *story, bad bool) {
		s.send(0, collect("a", 0), applied(40))
		s.read(20, "k", driver(pick[int64](bad, 1, 0))).Kind = trace.Final
	}},
	{"a refused write's follow-up applies", audit.FollowUpsOnce, func(s *story, bad bool) {
		s.send(0, collect("a", 0), pick(bad, nil, refusal(api.Cause_CANCELLED))).Kind = trace.Probe
		s.read(20, "k", driver(1)).Kind = trace.Final
	}},
	{"one follow-up is doubled and another lost", audit.FollowUpsOnce, func(s *story, bad bool) {
		s.send(0, collect("a", 0), applied(40))
		s.send(10, collect("b", 10), applied(40))
		s.read(20, "k", driver(2)).Kind = trace.Final
		s.page(30, collect("a", 0), pick(bad, collect("b", 10), collect("a", 0)))
	}},
	{"a follow-up overtakes another", audit.FollowUpOrder, func(s *story, bad bool) {
		s.send(0, collect("a", 0), applied(40)).Received = ms(pick(bad, 15, 5))
		s.send(10, collect("b", 10), applied(40))
		s.page(30, collect("b", 10), collect("a", 0))
	}},
	{"a set applies again", audit.Edits, func(s *story, bad bool) {
		set := &api.Op{Op: &api.Op_Set{Set: &api.Set{Field: "s", To: "lost"}}}
		s.send(0, write("a", 0, "k", set), applied("lost"))
		s.send(10, write("b", 10, "k", move("lost", "found")), applied("found"))
		s.read(20, "k", &api.Record{States: map[string]string{"s": pick(bad, "found", "lost")}})
	}},
	{"a deleted event comes back", audit.Edits, func(s *story, bad bool) {
		afresh := write("b", 10, "k", &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Field: "h"}}}, event)
		s.send(0, scan, applied(uint(1)))
		s.send(10, afresh, applied(&api.Result{Result: &api.Result_Existed{Existed: true}}, uint(1)))
		s.page(20, pick(bad, afresh, scan))
	}},
	{"a trim takes too much", audit.Edits, func(s *story, bad bool) {
		trim := write("b", 10, "k", event, &api.Op{Op: &api.Op_Trim{Trim: &api.Trim{Field: "h", Before: 2}}})
		s.send(0, scan, applied(uint(1)))
		s.send(10, trim, applied(uint(2), &api.Result{Result: &api.Result_First{First: 2}}))
		trimmed := refusal(api.Cause_TRIMMED)
		trimmed.GetAnswer().Position = pick[uint64](bad, 2, 3)
		s.add(20, &api.Request{Request: &api.Request_History{History: &api.HistoryRequest{Key: "k", Field: "h", From: 1}}}, trimmed)
	}},
	{"a write waits too long", audit.BoundedWait, func(s *story, bad bool) {
		s.send(0, pay, applied(40)).Received = ms(pick(bad, 10_000, 10_001))
	}},
	{"only an outage excuses a wait", audit.BoundedWait, func(s *story, bad bool) {
		s.faults = []trace.Fault{{Kind: "kill", Start: ms(0), End: ms(5000), Outage: !bad}}
		s.send(0, pay, applied(40)).Received = ms(12_000)
	}},
}

func TestEveryCheckCanFail(t *testing.T) {
	neverBroken := map[string]bool{}
	for _, v := range new(story).audit(t).Verdicts {
		require.Equal(t, "not exercised", v.Status())
		neverBroken[v.Promise] = true
	}
	for _, c := range stories {
		t.Run(c.name, func(t *testing.T) {
			var right, wrong story
			c.tell(&right, false)
			require.Empty(t, right.audit(t).Broken())
			c.tell(&wrong, true)
			report := wrong.audit(t)
			require.Contains(t, report.Broken(), c.promise.String())
			require.NotEmpty(t, report.Verdicts[c.promise].Examples)
		})
		delete(neverBroken, c.promise.String())
	}
	require.Empty(t, neverBroken)
}

func TestImpactOfAFault(t *testing.T) {
	s := &story{faults: []trace.Fault{{Kind: "kill <9>", Nodes: []string{"n1"}, Start: ms(2000), End: ms(5000)}}}
	for when := 0; when < 8000; when += 10 {
		x := s.send(when, write("a", when, "k", add(1)), applied(when/10+1))
		if when >= 1990 && when < 2700 {
			x.Received, x.Attempts = ms(2700), 2
		}
	}
	report := s.audit(t)
	impact := report.Impacts[0]
	require.Equal(t, 710*time.Millisecond, impact.Longest())
	require.Equal(t, 2, impact.During.MostAttempts)
	require.Equal(t, 700*time.Millisecond, impact.NormalAfterStart)
	require.Zero(t, impact.NormalAfterEnd)
	require.NoError(t, xml.Unmarshal(report.Chart(), new(any)))
	var text strings.Builder
	report.Print(&text)
	require.Contains(t, text.String(), "710ms")
}

func TestAWaitThatOutlastsTheAftermathCounts(t *testing.T) {
	s := &story{faults: []trace.Fault{{Kind: "kill", Start: ms(1000), End: ms(2000)}}}
	s.send(16000, write("a", 16000, "k", add(1)), applied(1)).Received = ms(18500)
	require.Equal(t, 2500*time.Millisecond, s.audit(t).Impacts[0].After.Longest)
}

func TestCalmLeavesOutOnlyAFaultAndItsAftermath(t *testing.T) {
	s := &story{faults: []trace.Fault{{Kind: "kill", Start: ms(2000), End: ms(3000)}}}
	for i, w := range []struct{ due, answered int }{{500, 510}, {1500, 4000}, {17000, 18000}, {19000, 19300}} {
		s.send(w.due, write("a", w.due, "k", add(1)), applied(i+1)).Received = ms(w.answered)
	}
	calm := s.audit(t).Calm
	require.EqualValues(t, 2, calm.Writes)
	require.Equal(t, 300*time.Millisecond, calm.Longest)
}
