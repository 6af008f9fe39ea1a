//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
)

func firstAmount(ops []*api.Op) int64 {
	if len(ops) == 0 {
		return 0
	}
	return ops[0].GetAdd().GetAmount()
}

// splitFollowUps makes each follow-up to an ordinary record a write of its own to that key.
// No client is told its results, so they are taken from the first change that shows it. They must then fit the totals that clients were told.
func (c *checker) splitFollowUps() {
	type sight struct {
		x       *X
		change  *api.Change
		refusal *api.RefusedFollowUp
	}
	applied, refused := map[int64]sight{}, map[int64]sight{}
	cleared, listed := map[int64][]*X{}, map[[2]uint64]*api.RefusedFollowUp{}
	for _, x := range c.xs {
		if x.Via == "cleared" {
			cleared[x.N] = append(cleared[x.N], x)
		}
	}
	for _, x := range c.xs {
		for _, change := range x.Changes.GetChanges() {
			if amount := firstAmount(change.Ops); change.Kind == api.Change_FOLLOW_UP && !isFeed(change.Key) && applied[amount].x == nil {
				applied[amount] = sight{x: x, change: change}
			}
		}
		for _, r := range x.Resp.GetRefused().GetRefused() {
			at, amount := [2]uint64{uint64(x.N), r.Position}, firstAmount(r.GetFollowUp().GetOps())
			switch before := refused[amount]; {
			case r.Gap != nil || r.InDoubt || r.Part || r.FollowUp == nil || isFeed(r.FollowUp.Key):
				c.breach("D4 listed", "a loss or a part is listed as refused, with no recovery", r)
			case listed[at] != nil && !proto.Equal(listed[at], r):
				c.breach("D4 listed", "one position of a list has two entries", listed[at], r)
			case before.x != nil && before.refusal.Position != r.Position:
				c.breach("D1 twice", "a follow-up was refused twice", before.refusal, r)
			case slices.ContainsFunc(cleared[x.N], func(y *X) bool { return y.T1 < x.T0 && uint64(y.Status) >= r.Position }):
				c.breach("D4 cleared", "an entry came back after it was cleared", r)
			case before.x == nil:
				refused[amount], listed[at] = sight{x: x, refusal: r}, r
			}
		}
	}
	for _, w := range c.writes {
		for _, then := range w.body.GetThen() {
			if isFeed(then.Key) {
				continue
			}
			amount := firstAmount(then.Ops)
			did, failed := applied[amount], refused[amount]
			delete(refused, amount)
			f := &write{id: w.id, key: then.Key, body: &api.WriteRequest{Key: then.Key, Ops: then.Ops}, source: w, sent: w.sent, acked: never}
			// A consumer may be shown a change a moment before a strong read is.
			decided := func(x *X, a *api.Answer) {
				f.acked = x.T1 + second
				f.truth = &X{T0: w.sent, T1: f.acked, Note: "the follow-up for " + then.Key, Req: writeOf(w.body), Resp: answered(a)}
			}
			switch {
			case w.truth != nil && !w.applied():
				if did.x != nil || failed.x != nil {
					c.breach("D1 stray", "a follow-up applied, or was refused, whose write did not apply", w.truth, did.change, failed.refusal)
				}
				continue
			case did.x != nil && failed.x != nil:
				c.breach("D1 twice", "a follow-up both applied and was refused", did.change, failed.refusal)
			case did.x != nil:
				c.counts["mixed follow-ups applied"]++
				decided(did.x, &api.Answer{Outcome: api.Outcome_APPLIED, Results: did.change.Results})
			case failed.x != nil:
				c.counts["mixed follow-ups refused"]++
				decided(failed.x, &api.Answer{Outcome: api.Outcome_NOT_APPLIED, Cause: api.Cause_CONDITION_FAILED})
				if r := failed.refusal; (id{r.Client, r.Seq}) != w.id || r.FollowUp.Key != then.Key || !sameOps(r.FollowUp.Ops, then.Ops) {
					c.breach("D4 listed", "a refused follow-up is not listed as it was sent", r, then)
				}
			case w.applied() && c.calm != never:
				c.breach("D1 missing", "a follow-up of an applied write was neither a change nor listed as refused, once the cluster was calm", then, w.truth)
			}
			c.firstSent[f.key] = min(cmp.Or(c.firstSent[f.key], never), w.sent)
			c.followUps[amount] = f
		}
	}
	for _, s := range refused {
		c.breach("D1 stray", "a follow-up is listed that nobody sent", s.refusal)
	}
}

// orderMixed adds to the serial order: a follow-up comes after its write, those of one key's writes keep their order, and a record's lives follow each other as its changes say.
func (c *checker) orderMixed(g *precedence) {
	type route struct {
		from *life
		to   string
	}
	routes := map[route][]*write{}
	for _, f := range c.followUps {
		if p := c.order[f.source]; f.truth != nil && p.life != nil {
			g.add(f.source, f)
			routes[route{p.life, f.key}] = append(routes[route{p.life, f.key}], f)
		}
	}
	for _, fs := range routes {
		slices.SortFunc(fs, func(a, b *write) int { return cmp.Compare(c.order[a.source].index, c.order[b.source].index) })
		for i := range fs {
			// One write may have three for a key, which apply separately.
			for _, earlier := range fs[max(0, i-5):i] {
				if earlier.source != fs[i].source {
					g.add(earlier, fs[i])
				}
			}
		}
	}
	last := map[string]*write{}
	for _, x := range c.xs {
		for _, change := range x.Changes.GetChanges() {
			if w := c.changer(change); x.Who == "witness" && c.order[w].life != nil {
				if before := last[change.Key]; before != nil && c.order[before].life != c.order[w].life {
					c.counts["lives put in order"]++
					g.add(before.transaction(), w.transaction())
				}
				last[change.Key] = w
			}
		}
	}
}

// changer gives the write, part or mixed follow-up that a change is of, or nil.
func (c *checker) changer(change *api.Change) *write {
	switch w := c.writes[id{change.Client, change.Seq}]; {
	case w == nil:
	case change.Kind == api.Change_WRITE:
		return w.part(change.Key)
	case change.Kind == api.Change_FOLLOW_UP && !isFeed(change.Key):
		if f := c.followUps[firstAmount(change.Ops)]; f != nil && f.source == w && f.key == change.Key {
			return f
		}
	}
	return nil
}

// sinceOf gives the time at which a consumer was asked to start, or 0.
func sinceOf(first *X) int64 {
	if t, err := time.Parse(time.RFC3339Nano, first.Ask.Cursor); err == nil {
		return t.UnixMicro()
	}
	return 0
}

// compareConsumers holds every consumer against the witness, which has all changes. That also covers expiries, the parts that only read, and starts at a time.
func (c *checker) compareConsumers(consumers map[string][]*X) {
	logs, through, ofParts := map[uint32][]*api.Change{}, int64(0), map[*write]int{}
	for _, x := range consumers["witness"] {
		through = max(through, x.N)
		for _, change := range x.Changes.GetChanges() {
			if log := logs[change.Shard]; len(log) > 0 && change.Time < log[len(log)-1].Time {
				c.breach("CH time", "a shard's time went back", log[len(log)-1], change)
			}
			logs[change.Shard] = append(logs[change.Shard], change)
			ofParts[c.changer(change)]++
		}
	}
	for _, w := range c.writes {
		for _, p := range w.parts {
			if p.applied() && onlyReads(p.body.Ops) && p.acked < through-margin && ofParts[p] != 1 {
				c.breach("CH missing", fmt.Sprint("a part that adds 0 came as so many changes: ", ofParts[p]), p.truth)
			}
		}
	}
	for who, xs := range consumers {
		first, next, reached := xs[0], map[uint32]int{}, int64(0)
		since := sinceOf(first)
		if who == "witness" || through == 0 || first.Ask.From == api.ChangesRequest_RECORDS {
			continue
		}
		wanted := func(change *api.Change) bool {
			return strings.HasPrefix(change.Key, first.Ask.Prefix) && int64(change.Time) >= since
		}
		for _, x := range xs {
			reached = max(reached, x.N)
			for _, change := range x.Changes.GetChanges() {
				log := logs[change.Shard]
				i, found := slices.BinarySearchFunc(log, change.Position, func(a *api.Change, p uint64) int { return cmp.Compare(a.Position, p) })
				from, begun := next[change.Shard]
				switch c.counts["changes compared"]++; {
				case !wanted(change):
					c.breach("CH since", fmt.Sprint(who, " got a change from before the time that it gave, ", since), change)
				case i == len(log) && int64(change.Time) > through-second:
				case !found || !proto.Equal(log[i], change):
					c.breach("CH differ", who+" and the witness have different changes at one position", change, log[min(i, len(log)):min(i+1, len(log))])
				case (begun || since != 0) && from < i && slices.ContainsFunc(log[from:i], wanted):
					c.breach("CH differ", fmt.Sprint(who, " passed over a change that the witness has; it began at ", since), log[from+slices.IndexFunc(log[from:i], wanted)], change)
				}
				next[change.Shard] = i + 1
			}
		}
		if since == 0 {
			continue
		}
		c.counts["starts at a time"]++
		for shard, log := range logs {
			for _, change := range log[min(next[shard], len(log)):] {
				if int64(change.Time) > reached {
					break
				}
				if p := c.order[c.changer(change)]; wanted(change) && p.life != nil && p.state().seen < reached-margin {
					c.breach("CH since", fmt.Sprint(who, " lacks a change from after ", since, " and before its `through` of ", reached), change)
					break
				}
			}
		}
	}
}

// answersBackwards is answers for the order NEWEST, once the start is known to be good.
func (f field) answersBackwards(h *api.HistoryRequest, start api.Cursor, page *api.HistoryPage) bool {
	last := min(uint64(f.number), cmp.Or(start.Position, never))
	want, got, size := min(uint64(cmp.Or(h.Limit, 100)), last-min(last, f.trimmed)), uint64(len(page.Events)), 0
	if got > want {
		return false
	}
	for i, e := range page.Events {
		if !sameEvent(e, f.log.events[last-1-uint64(i)]) {
			return false
		}
		size += sizeOf(e.Event) + len(e.Client) + 32
	}
	if got < want && size < 448<<10 {
		return false
	}
	if got == 0 || last-got == f.trimmed {
		return page.Next == 0 && page.Cursor == ""
	}
	cursor, _ := (&api.HistoryRequest{Cursor: page.Cursor}).Start()
	return page.Next == last-got && (h.Cursor == "" || cursor.Position == page.Next && cursor.Incarnation != 0 && (start.Incarnation == 0 || start.Incarnation == cursor.Incarnation))
}

// checkExport: each record of an export has exactly the events that it kept in that state.
func (c *checker) checkExport(x *X) {
	c.counts["exports"]++
	for _, r := range x.Page.Records {
		p := c.places[total{r.Key, r.Counters["sum"]}]
		if p.life == nil {
			continue
		}
		c.counts["exported records"]++
		for name := range r.Histories {
			var want []*api.Event
			if f := p.state().history(name); f.log != nil {
				want = f.log.events[f.trimmed:f.number]
			}
			if got := r.Events[name].GetEvents(); !slices.EqualFunc(got, want, sameEvent) {
				c.breach("EX events", fmt.Sprintf("an export has %d events of %s in %s, which are not the %d that it kept", len(got), name, r.Key, len(want)), p.state())
			}
		}
	}
}

// checkOriginal: what an EXPIRED answer carries is the id's one outcome.
func (c *checker) checkOriginal(w *write, x *X) {
	if o, truth := x.Resp.GetAnswer().GetOriginal(), w.answer(); o != nil && truth != nil && x.Who != "reuser" {
		if c.counts["originals"]++; o.Outcome != truth.Outcome || !sameResults(o.Results, truth.Results) {
			c.breach("B3 original", "EXPIRED carries another result than the id had", w.truth, x)
		}
	}
}

// measureDeadlines notes how long after its deadline a record was still shown or written to, and how long before it a record was gone.
// It goes by the deadline that the shard itself told, and so needs no allowance for faults.
func (c *checker) measureDeadlines(reads map[string][]*X) {
	most := func(name string, by int64) { c.counts[name+", ms"] = max(c.counts[name+", ms"], int(by/1000)) }
	for key, xs := range reads {
		for _, x := range xs {
			if at := int64(x.Resp.GetRecord().GetExpiresAt()); at != 0 && x.T0+x.staleness > at {
				if most("shown past its deadline by", x.T0+x.staleness-at); x.T0+x.staleness-at > slack {
					c.breach(x.promise("E4 shown"), fmt.Sprintf("a read of %s that began %.3f s after the deadline that it shows", key, float64(x.T0+x.staleness-at)/1e6), x)
				}
			}
		}
	}
	for key, lives := range c.lives {
		for _, l := range lives {
			for i, s := range l.states[:len(l.states)-1] {
				if _, deadline := c.standing(key, s, never, never); s.expiresAt != 0 {
					most("written past its deadline by", l.states[i+1].by.sent-deadline)
				}
			}
			if at := int64(l.end().expiresAt); at != 0 && l.gone != never && l.gone != 0 {
				most("gone before its deadline by", at-l.gone)
			}
		}
	}
}

// checkErasure: the tag of an event that was trimmed, deleted or has expired is in no node's files after erase-within.
// The manual leaves out the time of faults, and a sixteenth of keep-log for each move, of which a quarter of keep-log is allowed.
func (c *checker) checkErasure() {
	if c.Erase == 0 {
		return
	}
	gone := map[string]int64{}
	drop := func(events []*api.Event, at int64) {
		for _, e := range events {
			if tag, _, ok := strings.Cut(e.Event, " "); ok {
				gone[tag] = at
			}
		}
	}
	for key, lives := range c.lives {
		for _, l := range lives {
			for i, s := range l.states {
				next, at := absent, int64(never)
				if i+1 < len(l.states) {
					next, at = l.states[i+1], l.states[i+1].seen
				} else if s.expiresAt != 0 {
					_, at = c.standing(key, s, never, never)
				}
				for name, f := range s.fields {
					if after := next.history(name); f.log != nil && after.log != f.log {
						drop(f.log.events[f.trimmed:f.number], at)
					} else if f.log != nil {
						drop(f.log.events[f.trimmed:min(after.trimmed, uint64(f.number))], at)
					}
				}
			}
		}
	}
	for _, x := range c.xs {
		if x.Via != "disk" {
			continue
		}
		late, worst, example := map[string]int{}, int64(0), ""
		for found := range strings.FieldsSeq(x.Note) {
			tag, file, _ := strings.Cut(found, "=")
			c.counts["tags on disks"]++
			at, isGone := gone[tag]
			if !isGone || at == never || x.T0-at < c.Erase {
				continue
			}
			over := x.T0 - at - c.Erase - c.KeepLog/4
			for _, f := range c.faults {
				if f.T1 > at && f.T0 < x.T0 && (f.N != 0 || f.Status == 1) {
					over -= f.T1 - f.T0 + 2*second
				}
			}
			if c.counts["erased tags on disks, past erase-within"]++; over > 0 {
				if late[file]++; over > worst {
					worst, example = over, tag
				}
			}
		}
		for _, at := range gone {
			if at != never && x.T0-at > c.Erase {
				c.counts["erased tags sought"]++
			}
		}
		if len(late) > 0 {
			c.breach("ER late", fmt.Sprintf("at %.0f s, n%d still has erased events, up to %.0f s later than is allowed (%s), in %v",
				c.clock(x.T0), x.Node, float64(worst)/1e6, example, slices.Sorted(maps.Keys(late))), late)
		}
	}
}

// settleByWitness takes an id whose outcome was forgotten before anyone learnt it, and that has no change, for not applied.
// If it did apply, the totals of its record give that away.
func (c *checker) settleByWitness(witness []*X) {
	changed := map[id]bool{}
	for _, x := range witness {
		for _, change := range x.Changes.GetChanges() {
			changed[id{change.Client, change.Seq}] = true
		}
	}
	if len(witness) == 0 || witness[len(witness)-1].N < c.calm {
		return
	}
	for _, w := range c.writes {
		if w.truth == nil && w.body != nil && !changed[w.id] {
			c.counts["ids settled by the witness"]++
			w.truth = &X{T0: w.sent, T1: c.calm, Req: writeOf(w.body), Resp: answered(&api.Answer{Outcome: api.Outcome_NOT_APPLIED, Cause: api.Cause_NEVER_ARRIVED})}
		}
	}
}
