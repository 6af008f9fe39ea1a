//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
)

// promise names the promise that a read breaks, by its kind.
func (x *X) promise(strong string) string {
	switch {
	case x.Who == "export":
		return "EX " + strong
	case x.Via == "list":
		return "LS " + strong
	case x.weak:
		return "SR " + strong
	case strings.HasSuffix(x.Via, " batch"):
		return "BT " + strong
	}
	return strong
}

// backdated makes a read with max_stale one that began so much earlier. One with a cursor or a wait stays strong.
func backdated(x *X) *X {
	if h := x.Req.GetHistory(); x.Req.MaxStaleMillis() == 0 || h.GetCursor() != "" || h.GetWaitMillis() != 0 {
		return x
	}
	early := *x
	early.weak, early.staleness = true, int64(x.Req.MaxStaleMillis())*1000
	early.T0 -= early.staleness
	return &early
}

// expandLists checks the form of each page, and makes it a read of every key in its range that the record knows.
func (c *checker) expandLists(reads map[string][]*X) {
	known := map[string]bool{}
	for _, w := range c.writes {
		known[w.key] = true
		for _, p := range w.parts {
			known[p.key] = true
		}
		for _, f := range w.body.GetThen() {
			known[f.Key] = true
		}
	}
	keys, gone := slices.Sorted(maps.Keys(known)), notFound()
	for _, x := range c.xs {
		if x.Via != "list" {
			continue
		} else if isFinal(x.Resp) {
			c.breach("LS form", "a list was refused", x)
		}
		if x.Page == nil {
			continue
		}
		c.counts["list pages"]++
		in, next, last, listed := x.List, x.Page.Next, x.List.After, map[string]bool{}
		read := func(key string, resp *api.Response) {
			reads[key] = append(reads[key], &X{T0: x.T0, T1: x.T1, Via: "list", Who: x.Who, Node: x.Node, List: in, Note: next, Req: recordOf(key), Resp: resp, weak: true})
		}
		for _, r := range x.Page.Records {
			if r.Key <= last || !strings.HasPrefix(r.Key, in.Prefix) || !r.Found || r.Refusal != nil || !known[r.Key] {
				c.breach("LS form", "a page has a key that is out of order, or out of place: "+r.Key, x)
				continue
			}
			last, listed[r.Key] = r.Key, true
			read(r.Key, asRead(r))
		}
		if limit := int(in.Limit); len(listed) > limit && (limit != 0 || len(listed) > 100) || x.Page.Now == 0 || next != "" && (next < last || next <= in.After) {
			c.breach("LS form", "a page is too long, lacks the time, or does not get on", x)
		}
		for _, key := range keys[sort.SearchStrings(keys, max(in.Prefix, in.After+"\x00")):] {
			if !strings.HasPrefix(key, in.Prefix) || next != "" && key > next {
				break
			} else if first, ok := c.firstSent[key]; !listed[key] && (!ok || first < x.T1) {
				read(key, gone)
			}
		}
	}
}

// checkEvents: a batched read has each history's newest events as of the same moment as the record.
func (c *checker) checkEvents(x *X) {
	r := x.Resp.GetWithEvents()
	p := c.places[total{r.Key, r.Counters["sum"]}]
	if p.life == nil {
		return
	}
	c.counts["records with events"]++
	size := 0
	for _, page := range r.Events {
		for _, e := range page.Events {
			size += sizeOf(e.Event) + len(e.Client) + 32
		}
	}
	for name := range r.Histories {
		page := r.Events[name]
		if page == nil {
			page = new(api.HistoryPage)
		}
		// All of a record's events share the room of one page. A history that is cut short says where it goes on.
		if f := p.state().history(name); size >= 448<<10 && page.Next != 0 && f.log != nil {
			first := max(f.trimmed, uint64(max(0, f.number-x.N)))
			if page.Next == first+uint64(len(page.Events))+1 && page.Next <= uint64(f.number) && slices.EqualFunc(page.Events, f.log.events[first:page.Next-1], sameEvent) {
				continue
			}
		}
		if !p.state().answers(&api.HistoryRequest{Field: name, Last: uint32(x.N)}, wrap(page), nil) {
			c.breach("BT events", "the events of "+name+" are not those of the record that they came with", x, p.state())
		}
	}
}

// checkStrict: a chain of strict writes has no gap, and is broken only behind one.
func (c *checker) checkStrict(w *write) {
	before := c.writes[id{w.client, w.body.GetAfter()}]
	if w.answer().GetCause() == api.Cause_AFTER_FAILED && (!w.body.GetStrict() || w.body.After == 0 || before != nil && (before.applied() || before.failed())) {
		c.breach("BT strict", "AFTER_FAILED without a gap", w.truth)
	} else if w.body.GetStrict() && (w.applied() || w.failed()) && before != nil && before.truth != nil && !before.applied() && !before.failed() {
		c.breach("BT strict", "a strict write was decided behind a gap", w.truth, before.truth)
	}
}

func sameOps(a, b []*api.Op) bool {
	return slices.EqualFunc(a, b, func(a, b *api.Op) bool { return proto.Equal(a, b) })
}

// margin is how far a page's `through` may be ahead of the recorder's clock.
const margin = 20_000

// checkChanges walks one consumer's changes along each record's states.
func (c *checker) checkChanges(xs []*X) {
	type seen struct {
		place
		expired bool
	}
	at, positions, given := map[string]seen{}, map[uint32]*api.Change{}, map[*state]bool{}
	from, prefix := xs[0].Ask.From, xs[0].Ask.Prefix
	// Each write that is sent after began must come as a change.
	through, began := int64(0), int64(never)
	for _, x := range xs {
		if x.Resp.GetAnswer().GetCause() == api.Cause_TRIMMED && c.KeepLog != 0 && x.T1-max(through, xs[0].T0) > c.KeepLog-second {
			c.counts["consumers that fell behind keep-log"]++
		} else if isFinal(x.Resp) || len(x.Changes.GetLost()) > 0 {
			c.breach("CH refused", "a consumer lost its place in a log that is kept", x)
		}
		for _, change := range x.Changes.GetChanges() {
			c.counts["changes "+change.Kind.String()]++
			broken := func(promise, what string, more ...any) {
				c.breach(promise, fmt.Sprintf("%s (%s from %v, at n%d, %.1f s)", what, x.Who, from, x.Node, c.clock(x.T1)), append([]any{change}, more...)...)
			}
			isRecord, last := change.Kind == api.Change_RECORD, positions[change.Shard]
			if last != nil && (change.Position < last.Position || change.Position == last.Position && !(isRecord && last.Kind == change.Kind)) {
				broken("CH position", "a shard's position did not rise", last)
			}
			if positions[change.Shard] = change; change.Shard != c.shard(change.Key) || !strings.HasPrefix(change.Key, prefix) || isRecord && from != api.ChangesRequest_RECORDS {
				broken("CH stray", "a change that was not asked for")
			}
			w, p := c.writes[id{change.Client, change.Seq}], place{}
			if change.Client != "" && (w == nil || w.truth != nil && !w.applied()) {
				broken("CH stray", "a change of a write that did not apply")
				continue
			} else if !c.checked[change.Key] {
				continue
			}
			if w != nil && change.Kind == api.Change_WRITE {
				if w = w.part(change.Key); w.whole != nil && onlyReads(w.body.Ops) && sameOps(change.Ops, w.body.Ops) {
					continue
				}
			}
			isMixed := change.Kind == api.Change_FOLLOW_UP && !isFeed(change.Key)
			if isMixed {
				w = c.changer(change)
			}
			was, has := at[change.Key]
			switch change.Kind {
			case api.Change_EXPIRY:
				// docs/clients/changes.md: "A record that has expired is left out, though its EXPIRY may still come."
				leftOut := !has && from == api.ChangesRequest_RECORDS && slices.ContainsFunc(c.lives[change.Key], func(l *life) bool {
					return l.end().expiresAt != 0 && int64(l.end().expiresAt) <= int64(change.Time)
				})
				if has && (was.expired || was.state() != was.life.end() || was.state().expiresAt == 0) || !has && from != api.ChangesRequest_NOW && !leftOut {
					broken("CH expiry", "an expiry that is not at the end of a record with a deadline")
				} else if has && int64(change.Time) < int64(was.state().expiresAt) {
					broken("CH expiry", "an expiry before its deadline", was.state())
				}
				at[change.Key] = seen{was.place, true}
				continue
			case api.Change_RECORD:
				p = c.places[total{change.Key, change.Record.GetCounters()["sum"]}]
				if p.life == nil || !c.shows(change.Key, p.state(), change.Record, 0, x.T1) {
					broken("CH record", "a record that no applied write left")
					continue
				} else if has {
					broken("CH twice", "a record came after a change of its own")
				}
			default:
				if len(change.Results) > 0 {
					if p = c.order[w]; change.Kind == api.Change_FOLLOW_UP && !isMixed {
						p = c.places[total{change.Key, change.Results[0].GetTotal()}]
					}
				}
				if p.life == nil || p.state().by != w || !sameOps(change.Ops, p.state().ops) || !sameResults(change.Results, p.state().results) ||
					change.Kind == api.Change_WRITE && w.key != change.Key {
					broken("CH content", "a change is not what its client sent and got")
					continue
				}
				switch anew := p.index == 0 && (!has || was.expired || len(was.state().fields) == 0); {
				case given[p.state()]:
					broken("CH twice", "a change came twice")
				case anew && was.life != nil && p.life.first < was.life.last:
					broken("CH order", "a record's lives came out of order", was.state())
				case !anew && (has || from != api.ChangesRequest_NOW) && (was.expired || was.place != place{p.life, p.index - 1}):
					broken("CH order", "a change does not follow the last of its key", was.index, p.index, was.expired)
				case p.state().seen < through-margin:
					broken("CH through", fmt.Sprint("a change came after `through` had passed it, at ", through), w.truth)
				case from == api.ChangesRequest_NOW && sinceOf(xs[0]) == 0 && p.state().seen < xs[0].T0:
					broken("CH stray", "a change from before the start", w.truth)
				case int64(change.Time) < w.sent-slack-second/2 || int64(change.Time)-slack > p.state().seen:
					broken("CH time", "a change's time is not when it was decided", w.truth)
				}
			}
			at[change.Key], given[p.state()] = seen{p, false}, true
		}
		if x.Changes != nil {
			if through = max(through, x.N); from == api.ChangesRequest_OLDEST {
				began = 0
			} else if from == api.ChangesRequest_NOW || through > 0 {
				began = min(began, max(x.T1, sinceOf(xs[0])+2*second))
			}
		}
	}
	for key, lives := range c.lives {
		if !strings.HasPrefix(key, prefix) || !c.checked[key] {
			continue
		}
		was := at[key]
		if was.life != nil && !was.expired && was.life.erased < through-margin {
			c.breach("CH missing", xs[0].Who+" was not told of an expiry that a read had shown", key, was.state())
		}
		for _, l := range lives {
			// A record that outlived the copying is in the records, if not in the changes.
			copied := from == api.ChangesRequest_RECORDS && (l.last > began || len(l.end().fields) > 0 && l.end().expiresAt == 0)
			covered := false
			for _, s := range slices.Backward(l.states) {
				if covered = covered || given[s]; s.seen < through-margin && (!given[s] && s.by.sent > began || copied && !covered) {
					c.breach("CH missing", fmt.Sprintf("%s (from %v) lacks a change of %s from before its `through` of %d", xs[0].Who, from, key, through), s.by.truth)
					break
				}
			}
		}
	}
}
