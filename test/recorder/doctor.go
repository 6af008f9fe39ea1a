//go:build linux

package main

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// doctor falsifies a clean record in one way at a time. The checker must name the right promise each time.
func doctor(clean []*X, words []string) (status int) {
	base := judge(clean)
	calm := base.calm
	var judges sync.WaitGroup
	var missed atomic.Bool
	room := make(chan struct{}, min(4, runtime.NumCPU()))
	outcome := func(x *X) api.Outcome { return x.Resp.GetAnswer().GetOutcome() }
	cause := func(x *X) api.Cause { return x.Resp.GetAnswer().GetCause() }
	writeIn := func(x *X) *write { i, _ := idIn(x); return base.writes[i] }
	wire := func(x *X) bool { return x.Via == "stream" || x.Via == "grpc" }
	repeat := func(x *X) bool { return wire(x) && outcome(x) == api.Outcome_APPLIED && x.T0 > writeIn(x).acked }
	// sole is the first copy of a write, which had its answer. If it is doctored, all else about its id is dropped.
	sole := func(x *X) bool {
		return wire(x) && x.Req.GetWrite() != nil && writeIn(x).truth == x && writeIn(x).xs[0] == x && writeIn(x).cancelled > x.T1
	}
	// only is such a one that applied to a busy, lasting record.
	only := func(x *X) bool {
		return sole(x) && outcome(x) == api.Outcome_APPLIED && keyOf(x) == "k/0" && strings.HasPrefix(x.Who, "plain")
	}
	refuse := func(cause api.Cause) func(*X) {
		return func(x *X) { x.Resp.Response = &api.Response_Answer{Answer: api.Refusal(cause, "doctored")} }
	}
	later := func(by int64) func(*X) {
		return func(x *X) {
			x.T0, x.T1 = x.T0+by, x.T1+by
			if x.Resp.GetNow() != 0 {
				x.Resp.Now += uint64(by)
			}
		}
	}
	page := func(x *X, prefix string) bool {
		return wire(x) && x.T0 < calm && strings.HasPrefix(keyOf(x), prefix) && len(x.Resp.GetHistory().GetEvents()) > 2
	}
	inWindow := func(x *X) bool { return x.T1-int64(writeIn(x).seq) < base.Window/2 }
	batched := func(x *X) bool { return strings.HasSuffix(x.Via, " batch") }
	busy := func(x *X) bool { return keyOf(x) == "k/0" && x.Resp.GetRecord() != nil && x.T0 < calm }
	isBusy := func(r *api.KeyedRecord) bool { return r.Key == "k/0" }
	listed := func(x *X) bool { return len(x.Page.GetRecords()) > 1 && slices.ContainsFunc(x.Page.Records, isBusy) }
	sentinel := func(x *X) bool { return x.Who == "sentinel" && x.Resp.GetRecord() != nil }
	expiring := func(x *X) bool {
		p := base.places[total{keyOf(x), x.Resp.GetRecord().GetCounters()["sum"]}]
		return wire(x) && x.Req.MaxStaleMillis() == 0 && p.life != nil && p.state() == p.life.end() && p.life.gone != never
	}
	// changeIn finds one of a busy key, so that others follow it.
	changeIn := func(x *X, kind api.Change_Kind) *api.Change {
		for _, change := range x.Changes.GetChanges() {
			if change.Kind == kind && !onlyReads(change.Ops) && (change.Key == "k/0" || change.Key == "f/0" || kind == api.Change_EXPIRY && change.Key[0] == 'm' && len(change.Key) < 5) {
				return change
			}
		}
		return nil
	}
	hasChange := func(kind api.Change_Kind) func(*X) bool {
		return func(x *X) bool {
			return changeIn(x, kind) != nil && len(x.Changes.Changes) > 20 && (kind == api.Change_RECORD || x.Ask.From == api.ChangesRequest_OLDEST && x.T1 < calm)
		}
	}
	dropChange := func(kind api.Change_Kind) func(*X) {
		return func(x *X) {
			i := slices.Index(x.Changes.Changes, changeIn(x, kind))
			x.Changes.Changes = slices.Delete(x.Changes.Changes, i, i+1)
		}
	}
	contest := func(x *X) bool {
		return sole(x) && x.T0 < calm && strings.HasPrefix(x.Who, "contender") && len(x.Req.GetWrite().With) > 0
	}
	changesPart := func(x *X) bool {
		return contest(x) && outcome(x) == api.Outcome_APPLIED && !onlyReads(x.Req.GetWrite().With[0].Ops)
	}
	partTotal := func(x *X) *int64 { return &x.Resp.GetAnswer().With[0].Results[0].Result.(*api.Result_Total).Total }
	isPart := func(c *api.Change) bool {
		return c.Kind == api.Change_WRITE && strings.HasPrefix(c.Key, "k/x") && base.writes[id{c.Client, c.Seq}].key != c.Key && !onlyReads(c.Ops)
	}
	isMixed := func(c *api.Change) bool { return c.Kind == api.Change_FOLLOW_UP && c.Key == "k/0" }
	witnessed := func(is func(*api.Change) bool) func(*X) bool {
		return func(x *X) bool {
			return x.Who == "witness" && x.T1 < calm && slices.ContainsFunc(x.Changes.GetChanges(), is)
		}
	}
	isExpiry := func(c *api.Change) bool { return c.Kind == api.Change_EXPIRY }
	addsNothing := func(c *api.Change) bool { return c.Kind == api.Change_WRITE && onlyReads(c.Ops) }
	backwards := func(x *X) bool { return x.Req.GetHistory().NewestFirst() && page(x, "k/") && !backdated(x).weak }
	exported := func(x *X) bool { return x.Who == "export" && x.T0 > calm }
	startsAtATime := func(x *X) bool { return x.Ask != nil && sinceOf(x) != 0 && len(x.Changes.GetChanges()) > 0 }
	for _, d := range []struct {
		what, promise string
		pick          func(*X) bool
		change        func(*X)
	}{
		{"a retry gets another total", "B3 results", repeat, func(x *X) { x.Resp.GetAnswer().Results[0] = &api.Result{Result: &api.Result_Total{Total: 1}} }},
		{"a retry of an applied write is refused", "B3 B4 final", repeat, refuse(api.Cause_CONDITION_FAILED)},
		{"a look-up is still open after the answer", "B20 open", func(x *X) bool { return repeat(x) && x.Req.GetOutcome() != nil }, refuse(api.Cause_STILL_OPEN)},
		{"a retry in the window is EXPIRED", "B8 B20 early", func(x *X) bool { return repeat(x) && inWindow(x) }, func(x *X) {
			x.Resp.Response = &api.Response_Answer{Answer: &api.Answer{Outcome: api.Outcome_EXPIRED, Reason: "doctored"}}
		}},
		{"a retry past the window is answered", "B8 late", func(x *X) bool { return repeat(x) && x.Req.GetWrite() != nil }, later(base.Window * 2)},
		{"a refused write has applied", "A3 B4 phantom", only, refuse(api.Cause_CONDITION_FAILED)},
		{"a write applies twice", "A2 lost", only, func(x *X) { x.Resp.GetAnswer().Results[0].Result.(*api.Result_Total).Total += writeIn(x).amount() }},
		{"a write is superseded by nothing", "B16 B17 superseded", func(x *X) bool {
			return sole(x) && cause(x) == api.Cause_CONDITION_FAILED && strings.HasPrefix(x.Who, "plain")
		}, refuse(api.Cause_SUPERSEDED)},
		{"a write is cancelled by nobody", "B18 cancel", only, refuse(api.Cause_CANCELLED)},
		{"an acknowledged write is lost", "A2 lost", func(x *X) bool { return only(x) && x.Resp.GetAnswer().Results[0].GetTotal() > writeIn(x).amount() }, func(x *X) {
			// A twin has the same place in the record's order.
			twin := &X{T0: x.T0, T1: x.T1, Via: x.Via, Req: x.Req.CloneVT(), Resp: x.Resp.CloneVT()}
			twin.Req.GetWrite().Client, twin.Req.GetWrite().Then = "twin", nil
			twin.Req.GetWrite().Ops[0].GetAdd().Amount++
			twin.Resp.GetAnswer().Results[0].Result.(*api.Result_Total).Total++
			extra = []*X{twin}
		}},
		{"a write applies before an earlier one of its client", "A5 order", only, func(x *X) { x.Req.GetWrite().Seq -= uint64(8 * second); x.Req.GetWrite().After = 0 }},
		{"a read is 3 s stale", "A6 C1 stale", func(x *X) bool {
			return keyOf(x) == "k/0" && x.Resp.GetRecord() != nil && x.T0 < calm && x.Req.MaxStaleMillis() == 0
		}, later(3 * second)},
		{"a read has a wrong state", "C1 content", func(x *X) bool { return wire(x) && len(x.Resp.GetRecord().GetStates()) > 0 && !backdated(x).weak }, func(x *X) { x.Resp.GetRecord().States["s"] = "doctored" }},
		{"a record is not found", "C2 E4 gone", func(x *X) bool {
			return keyOf(x) == "k/0" && x.Resp.GetRecord() != nil && x.T0 > calm && x.Who == "last"
		}, func(x *X) { x.Resp = notFound() }},
		{"a record goes before its deadline", "C2 E4 gone", func(x *X) bool {
			return x.Who == "last" && keyOf(x)[0] == 'u' && x.T0 > calm && int64(x.Resp.GetRecord().GetExpiresAt()) > x.T1+2*second
		}, func(x *X) { x.Resp = notFound() }},
		{"a record outlives its deadline", "E4 shown", func(x *X) bool {
			return x.Who == "last" && keyOf(x)[0] == 'u' && x.T0 > calm && x.Resp.GetRecord().GetExpiresAt() != 0
		}, func(x *X) { later(int64(x.Resp.GetRecord().ExpiresAt) - x.T0 + second)(x) }},
		{"a page lacks an event", "C1 C3 C15 page", func(x *X) bool { return page(x, "k/") && !backdated(x).weak }, func(x *X) { h := x.Resp.GetHistory(); h.Events = slices.Delete(h.Events, 1, 2) }},
		{"an event bears another id", "C1 C3 C15 page", func(x *X) bool { return page(x, "k/") && !backdated(x).weak }, func(x *X) { x.Resp.GetHistory().Events[1].Seq++ }},
		{"a cursor goes on in silence", "C1 C3 C15 page", func(x *X) bool { return wire(x) && cause(x) == api.Cause_REPLACED && x.Resp.GetAnswer().Position > 3 }, func(x *X) {
			x.Resp = wrap(&api.HistoryPage{Cursor: x.Req.GetHistory().Cursor})
			x.T0 = x.T1 + 2*second
			x.T1 = x.T0 + 3*second
		}},
		{"a condition fails that held", "B11 B12 condition", func(x *X) bool {
			return sole(x) && cause(x) == api.Cause_CONDITION_FAILED && keyOf(x)[0] == 'k' && len(x.Req.GetWrite().With) == 0
		}, func(x *X) { x.Req.GetWrite().Ops = x.Req.GetWrite().Ops[:1] }},
		{"a follow-up is lost", "D1 missing", func(x *X) bool { return only(x) && len(x.Req.GetWrite().Then) > 0 }, func(x *X) {
			f := x.Req.GetWrite().Then[0].CloneVT()
			f.Ops[1].GetAppend().Event = "doctored"
			x.Req.GetWrite().Then = append(x.Req.GetWrite().Then, f)
		}},
		{"a follow-up comes from nowhere", "D1 stray", func(x *X) bool { return only(x) && len(x.Req.GetWrite().Then) > 0 }, func(x *X) { x.Req.GetWrite().Then = nil }},
		{"a consumer skips an event", "G20 consumer", func(x *X) bool { return x.Via == "feed" }, func(x *X) { h := x.Resp.GetHistory(); h.Events = h.Events[1:] }},
		{"the library says not sent", "G2 library", func(x *X) bool { return x.Via == "lib" && x.Note == "applied" && x.Who != "rescuer" }, func(x *X) { x.Note = "notsent" }},
		{"a reused id is taken", "B6 reuse", func(x *X) bool { return wire(x) && cause(x) == api.Cause_ID_REUSED }, func(x *X) { x.Resp.Response = writeIn(x).truth.Resp.Response }},
		{"a write waits 11 s", "A7 wait", func(x *X) bool { return x.Via == "lib" && strings.HasPrefix(x.Who, "steady") }, func(x *X) { x.T1 = calm + 11*second }},
		{"a batch gives a retry another total", "B3 results", func(x *X) bool { return batched(x) && outcome(x) == api.Outcome_APPLIED && x.T0 > writeIn(x).acked }, func(x *X) {
			x.Resp.GetAnswer().Results[0] = &api.Result{Result: &api.Result_Total{Total: 1}}
		}},
		{"a batch lets a write be overtaken", "B16 B17 superseded", func(x *X) bool {
			return strings.HasPrefix(x.Who, "batcher") && cause(x) == api.Cause_CONDITION_FAILED && len(writeIn(x).xs) == 1
		}, refuse(api.Cause_SUPERSEDED)},
		{"a batch lacks an answer", "B1 form", batched, func(x *X) { x.Resp, x.Status = nil, 200 }},
		{"a batch takes a malformed write", "BT bad write", func(x *X) bool { return cause(x) == api.Cause_MALFORMED }, refuse(api.Cause_CONDITION_FAILED)},
		{"a batch gives up at once", "BT open", func(x *X) bool {
			return batched(x) && x.Req.GetWrite() != nil && outcome(x) == api.Outcome_APPLIED && x.T1-x.T0 < second/2
		}, refuse(api.Cause_STILL_OPEN)},
		{"a batched look-up is open after the answer", "B20 open", func(x *X) bool {
			return batched(x) && x.Req.GetOutcome() != nil && outcome(x) == api.Outcome_APPLIED && x.T0 > writeIn(x).acked
		}, refuse(api.Cause_STILL_OPEN)},
		{"a batched read misses a record", "BT C2 E4 gone", func(x *X) bool { return batched(x) && busy(x) && x.Req.MaxStaleMillis() == 0 }, func(x *X) { x.Resp = notFound() }},
		{"a record comes with older events", "BT events", func(x *X) bool { return len(x.Resp.GetWithEvents().GetEvents()["h"].GetEvents()) > 1 }, func(x *X) {
			h := x.Resp.GetWithEvents().Events["h"]
			h.Events = h.Events[:len(h.Events)-1]
		}},
		{"a strict write goes on behind a gap", "BT strict", func(x *X) bool { return cause(x) == api.Cause_AFTER_FAILED && writeIn(x).truth == x }, refuse(api.Cause_CONDITION_FAILED)},
		{"a write fails for no gap", "BT strict", only, refuse(api.Cause_AFTER_FAILED)},
		{"a write is told of a restore", "B27 cause", repeat, refuse(api.Cause_RESTORING)},
		{"the lineage changes", "LN lineage", func(x *X) bool { return x.Resp.GetAnswer().GetLineage() != "" }, func(x *X) { x.Resp.GetAnswer().Lineage = "doctored" }},
		{"a read is 3 s staler than its max_stale", "SR stale", func(x *X) bool { return busy(x) && x.Req.MaxStaleMillis() == 1000 }, later(4 * second)},
		{"a stale page is too old", "SR C1 C3 C15 page", func(x *X) bool { return page(x, "k/0") && x.Req.GetHistory().Last > 0 && backdated(x).weak }, later(12 * second)},
		{"a stale read shows half a write", "SR C1 content", func(x *X) bool { return busy(x) && x.Req.MaxStaleMillis() > 0 }, func(x *X) { x.Resp.GetRecord().Histories["h"]-- }},
		{"a list lacks a record", "LS C2 E4 gone", listed, func(x *X) { x.Page.Records = slices.DeleteFunc(x.Page.Records, isBusy) }},
		{"a list has a record twice", "LS form", listed, func(x *X) { x.Page.Records[1] = x.Page.Records[0] }},
		{"a list ends early", "LS C2 E4 gone", func(x *X) bool { return listed(x) && x.Page.Next != "" }, func(x *X) { x.Page.Next = "" }},
		{"a list is 3 s stale", "LS stale", listed, later(3 * second)},
		{"a change is left out", "CH missing", hasChange(api.Change_WRITE), dropChange(api.Change_WRITE)},
		{"a follow-up's change is left out", "CH order", hasChange(api.Change_FOLLOW_UP), dropChange(api.Change_FOLLOW_UP)},
		{"an expiry is left out", "CH order", hasChange(api.Change_EXPIRY), dropChange(api.Change_EXPIRY)},
		{"a record is left out of a copy", "CH order", hasChange(api.Change_RECORD), dropChange(api.Change_RECORD)},
		{"a copy has a wrong record", "CH record", hasChange(api.Change_RECORD), func(x *X) { changeIn(x, api.Change_RECORD).Record.Counters["c"] = 99 }},
		{"a change comes twice", "CH twice", hasChange(api.Change_WRITE), func(x *X) { x.Changes.Changes = append(x.Changes.Changes, changeIn(x, api.Change_WRITE)) }},
		{"a page of changes is back to front", "CH position", hasChange(api.Change_WRITE), func(x *X) { slices.Reverse(x.Changes.Changes) }},
		{"a change has other operations", "CH content", hasChange(api.Change_WRITE), func(x *X) { changeIn(x, api.Change_WRITE).Ops[0].GetAdd().Amount++ }},
		{"a change is of no write", "CH stray", hasChange(api.Change_WRITE), func(x *X) { changeIn(x, api.Change_WRITE).Client = "doctored" }},
		{"a change has a wrong time", "CH time", hasChange(api.Change_WRITE), func(x *X) { changeIn(x, api.Change_WRITE).Time += uint64(30 * second) }},
		{"an expiry comes early", "CH expiry", hasChange(api.Change_EXPIRY), func(x *X) { changeIn(x, api.Change_EXPIRY).Time -= uint64(30 * second) }},
		{"`through` is 3 s ahead", "CH through", hasChange(api.Change_WRITE), func(x *X) { x.N = x.T1 + 3*second }},
		{"a consumer loses its place", "CH refused", hasChange(api.Change_WRITE), func(x *X) { x.Resp = answered(api.Refusal(api.Cause_TRIMMED, "doctored")) }},
		{"a deadline is put off for nothing", "TM put off", sentinel, func(x *X) { later(300 * second)(x); x.Resp.GetRecord().ExpiresAt += uint64(10 * second) }},
		{"a deadline comes forward", "TM forward", sentinel, func(x *X) { x.Resp.GetRecord().ExpiresAt -= uint64(100 * second) }},
		{"one record's deadline moves alone", "C1 content", expiring, func(x *X) { x.Resp.GetRecord().ExpiresAt += uint64(second / 10) }},
		{"a sound node is silent for 11 s", "F3 F4 silence", func(x *X) bool { return wire(x) && busy(x) && x.T0 < calm-15*second }, func(x *X) { x.T1 += 11 * second }},
		{"parts: a retry gets another total", "B3 results", func(x *X) bool { return repeat(x) && len(x.Resp.GetAnswer().With) > 0 }, func(x *X) { *partTotal(x)++ }},
		{"parts: an answer lacks one", "AT results", changesPart, func(x *X) { x.Resp.GetAnswer().With = x.Resp.GetAnswer().With[1:] }},
		{"parts: one applies twice", "A2 lost", changesPart, func(x *X) { *partTotal(x) += x.Req.GetWrite().With[0].Ops[0].GetAdd().Amount }},
		{"parts: one of an applied write is lost", "C2 E4 gone", changesPart, func(x *X) {
			gone := atMoment(x, 2, 3)
			gone.Req, gone.Resp = recordOf("k/db"), notFound()
			extra = []*X{joint(x, 0, 1, "k/da", 1, 1, "k/db", 1, 1), gone}
		}},
		{"parts: one of a refused write applies", "A3 B4 phantom", changesPart, func(x *X) {
			x.Req.GetWrite().Key, x.Req.GetWrite().Then = "k/da", nil
			refuse(api.Cause_CONDITION_FAILED)(x)
		}},
		{"parts: a refusal tells a wrong value", "B11 B12 condition", func(x *X) bool {
			return contest(x) && x.Resp.GetAnswer().FailedPart != nil && x.Resp.GetAnswer().Current.GetState() != ""
		}, func(x *X) { x.Resp.GetAnswer().Current.Result = &api.Result_State{State: "doctored"} }},
		{"parts: a refusal names a wrong key", "AT results", func(x *X) bool { return contest(x) && x.Resp.GetAnswer().FailedPart != nil }, func(x *X) { x.Resp.GetAnswer().FailedKey = keyOf(x) }},
		{"parts: a change is left out", "CH missing", func(x *X) bool {
			return x.Ask.GetFrom() == api.ChangesRequest_OLDEST && x.T1 < calm && slices.ContainsFunc(x.Changes.GetChanges(), isPart)
		}, func(x *X) { x.Changes.Changes = slices.DeleteFunc(x.Changes.Changes, isPart) }},
		{"parts: one reads a state that had been replaced", "AT serial", func(x *X) bool {
			return contest(x) && outcome(x) == api.Outcome_APPLIED && !changesPart(x) && base.places[total{x.Req.GetWrite().With[0].Key, *partTotal(x)}].index > 20
		}, func(x *X) {
			p := base.places[total{x.Req.GetWrite().With[0].Key, *partTotal(x)}]
			*partTotal(x) = p.life.states[p.index-10].fields["sum"].number
		}},
		{"parts: two reads show half a write", "AT serial", busy, halfAWrite},
		{"parts: two writes have opposite orders in two records", "AT serial", busy, oppositeOrders},
		{"parts: two writes each miss the other", "AT serial", busy, writeSkew},
		{"mixed: a follow-up is lost", "D1 missing", only, func(x *X) {
			x.Req.GetWrite().Then = append(x.Req.GetWrite().Then, client.Then("k/1", client.Add("sum", 1)))
		}},
		{"mixed: a follow-up applies twice", "A2 lost", witnessed(isMixed), func(x *X) {
			c := x.Changes.Changes[slices.IndexFunc(x.Changes.Changes, isMixed)]
			c.Results[0].Result.(*api.Result_Total).Total += firstAmount(c.Ops)
			first = []*X{{Via: "changes", Who: "doctored", T0: x.T0, T1: x.T1, Ask: &api.ChangesRequest{From: api.ChangesRequest_NOW}, Changes: &api.ChangePage{Changes: []*api.Change{c}}}}
		}},
		{"mixed: a follow-up is refused and applies", "D1 twice", witnessed(isMixed), func(x *X) {
			c := x.Changes.Changes[slices.IndexFunc(x.Changes.Changes, isMixed)]
			r := &api.RefusedFollowUp{Position: 1 << 40, Client: c.Client, Seq: c.Seq, FollowUp: client.Then(c.Key, c.Ops...)}
			extra = []*X{{Via: "refused", T0: x.T0, T1: x.T1, Resp: &api.Response{Response: &api.Response_Refused{Refused: &api.RefusedPage{Refused: []*api.RefusedFollowUp{r}}}}}}
		}},
		{"mixed: a cleared entry comes back", "D4 cleared", func(x *X) bool { return x.Via == "refused" }, later(300 * second)},
		{"mixed: a part that adds 0 is no change", "CH missing", witnessed(addsNothing), func(x *X) { x.Changes.Changes = slices.DeleteFunc(x.Changes.Changes, addsNothing) }},
		{"mixed: two consumers get different expiries", "CH differ", witnessed(isExpiry), func(x *X) { x.Changes.Changes[slices.IndexFunc(x.Changes.Changes, isExpiry)].Time++ }},
		{"mixed: a start at a time is late", "CH differ", startsAtATime, func(x *X) { x.Ask.Cursor = time.UnixMicro(sinceOf(x) - second).Format(time.RFC3339Nano) }},
		{"mixed: a start at a time is early", "CH since", startsAtATime, func(x *X) { x.Ask.Cursor = time.UnixMicro(sinceOf(x) + second).Format(time.RFC3339Nano) }},
		{"mixed: a page backwards lacks an event", "C1 C3 C15 page", backwards, func(x *X) { h := x.Resp.GetHistory(); h.Events = slices.Delete(h.Events, 1, 2) }},
		{"mixed: an export lacks a record", "EX C2 E4 gone", exported, func(x *X) { x.Page.Records = slices.DeleteFunc(x.Page.Records, isBusy) }},
		{"mixed: an export lacks an event", "EX events", exported, func(x *X) {
			h := x.Page.Records[slices.IndexFunc(x.Page.Records, isBusy)].Events["h"]
			h.Events = h.Events[1:]
		}},
		{"mixed: one replica has another event", "SR C1 C3 C15 page", func(x *X) bool { return x.Who == "replica" && len(x.Resp.GetHistory().GetEvents()) > 0 }, func(x *X) {
			x.Resp.GetHistory().Events[0].Event += "?"
		}},
		{"mixed: EXPIRED carries another result", "B3 original", func(x *X) bool {
			return wire(x) && outcome(x) == api.Outcome_EXPIRED && writeIn(x).applied() && x.Who != "reuser"
		}, func(x *X) {
			x.Resp.GetAnswer().Original = api.Refusal(api.Cause_CANCELLED, "doctored")
		}},
		{"mixed: an erased event stays on a disk", "ER late", func(x *X) bool {
			p := base.order[writeIn(x)]
			return sole(x) && p.life != nil && p.state().history("h").log != nil && len(p.life.end().fields) == 0 && strings.Contains(p.state().history("h").log.events[0].Event, " ")
		}, func(x *X) {
			tag, _, _ := strings.Cut(base.order[writeIn(x)].state().history("h").log.events[0].Event, " ")
			setup := base.Setup
			setup.Erase = 180 * second
			extra = []*X{{Via: "setup", Setup: &setup}, {Via: "disk", T0: x.T0 + 1000*second, T1: x.T0 + 1000*second, Note: tag + "=file"}}
		}},
		{"an id that was EXPIRED is answered again", "B8 stays", func(x *X) bool {
			return wire(x) && x.Req.GetWrite() != nil && outcome(x) == api.Outcome_EXPIRED && writeIn(x).applied() && x.Who != "reuser"
		}, func(x *X) {
			extra = []*X{{T0: x.T1 + 1, T1: x.T1 + 2, Via: "stream", Req: x.Req, Resp: writeIn(x).truth.Resp}}
		}},
		{"solo: a record has a field too many", "SO model", func(x *X) bool { return x.Via == "solo" && len(x.Resp.GetRecord().GetCounters()) > 0 }, func(x *X) { x.Resp.GetRecord().Counters["doctored"] = 1 }},
		{"solo: a change is left out", "SO change", func(x *X) bool { return x.Via == "solo changes" }, func(x *X) { x.Changes.Changes = x.Changes.Changes[1:] }},
		{"solo: an export lacks a record", "SO export", func(x *X) bool { return x.Via == "solo export" }, func(x *X) { x.Page.Records = x.Page.Records[1:] }},
		{"an expired record comes back", "E4 back", expiring, later(300 * second)},
	} {
		if len(words) > 0 && !slices.ContainsFunc(words, func(w string) bool { return strings.Contains(d.what, w) }) {
			continue
		}
		var fitting []int
		for i, x := range clean {
			if (x.Req != nil || x.Page != nil || x.Changes != nil || x.Via == "refused") && d.pick(x) {
				fitting = append(fitting, i)
			}
		}
		if len(fitting) == 0 {
			fmt.Printf("no line to doctor: %s\n", d.what)
			status = max(status, 2)
			continue
		}
		i, xs := fitting[len(fitting)/2], slices.Clone(clean)
		x := *xs[i]
		x.Req, x.Resp, xs[i], extra = x.Req.CloneVT(), x.Resp.CloneVT(), &x, nil
		x.Page, x.Changes, x.Ask, first = x.Page.CloneVT(), x.Changes.CloneVT(), x.Ask.CloneVT(), nil
		if d.change(&x); extra != nil {
			xs = append(xs, extra...)
		}
		xs = slices.Insert(xs, 1, first...)
		if sole(clean[i]) {
			others := writeIn(clean[i]).xs
			xs = slices.DeleteFunc(xs, func(x *X) bool { return slices.Contains(others, x) })
		}
		room <- struct{}{}
		judges.Go(func() {
			c, verdict := judge(xs), "caught"
			if c.counts["BROKEN "+d.promise] <= base.counts["BROKEN "+d.promise] {
				verdict = "MISSED"
				missed.Store(true)
			}
			fmt.Printf("%s: %s %q\n", verdict, d.what, slices.Sorted(maps.Keys(c.broken)))
			<-room
		})
	}
	if judges.Wait(); missed.Load() {
		return 1
	}
	return status
}

func keyOf(x *X) string {
	if x.Req == nil {
		return ""
	}
	return x.Req.Key()
}

// These have the lines that a change adds at the end, and at the start.
var extra, first []*X
