//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/parcelwise/waybill/api"
)

const (
	never = math.MaxInt64
	// slack is how far cluster time may be from the recorder's.
	slack = 600_000
)

type id struct {
	client string
	seq    uint64
}

func idIn(x *X) (id, bool) {
	switch r := x.Req.GetRequest().(type) {
	case *api.Request_Write:
		return id{r.Write.Client, r.Write.Seq}, true
	case *api.Request_Cancel:
		return id{r.Cancel.Client, r.Cancel.Seq}, true
	case *api.Request_Outcome:
		return id{r.Outcome.Client, r.Outcome.Seq}, true
	}
	return id{}, false
}

// write is all that the record has of one id.
type write struct {
	id
	key  string
	body *api.WriteRequest
	xs   []*X
	// truth is the earliest final answer.
	truth *X
	// It was decided between sent and acked. Cancelled is when the first cancel left.
	sent, acked, cancelled int64
	// Each of a write's parts is a write too, whose whole is that write.
	parts []*write
	whole *write
	// A follow-up to an ordinary record is a write too, whose source is the write that carried it.
	source *write
}

func (w *write) answer() *api.Answer {
	if w.truth == nil {
		return nil
	}
	return w.truth.Resp.GetAnswer()
}
func (w *write) applied() bool { return w.answer().GetOutcome() == api.Outcome_APPLIED }
func (w *write) failed() bool  { return w.answer().GetCause() == api.Cause_CONDITION_FAILED }
func (w *write) ttl() (last int64) {
	for _, op := range w.body.Ops {
		if op.GetExpire() != nil {
			last = int64(op.GetExpire().TtlSeconds) * second
		}
	}
	return last
}
func (w *write) amount() int64 { return w.body.Ops[0].GetAdd().Amount }

type checker struct {
	Setup
	xs        []*X
	writes    map[id]*write
	byAmount  map[int64]*write
	followUps map[int64]*write
	notices   []*X
	faults    []*X
	skips     map[uint32][]skip
	lineage   string
	firstSent map[string]int64
	// These have each record's states. Checked has the keys whose states are all known.
	lives   map[string][]*life
	order   map[*write]place
	places  map[total]place
	checked map[string]bool
	calm    int64
	broken  map[string][]string
	counts  map[string]int
	notes   []string
}

func (c *checker) breach(promise, what string, evidence ...any) {
	c.counts["BROKEN "+promise]++
	if len(c.broken[promise]) < 3 {
		for _, e := range evidence {
			text := fmt.Sprint(e)
			what += "\n      " + text[:min(len(text), 1500)]
		}
		c.broken[promise] = append(c.broken[promise], what)
	}
}

func (c *checker) shard(key string) uint32 { return api.ShardOf(key, c.Shards) }

func judge(xs []*X) *checker {
	c := &checker{xs: xs, writes: map[id]*write{}, byAmount: map[int64]*write{}, followUps: map[int64]*write{}, broken: map[string][]string{}, counts: map[string]int{}, calm: never}
	reads := map[string][]*X{}
	c.skips, c.firstSent, c.checked = map[uint32][]skip{}, map[string]int64{}, map[string]bool{}
	c.lives, c.order, c.places = map[string][]*life{}, map[*write]place{}, map[total]place{}
	consumers := map[string][]*X{}
	for _, x := range xs {
		switch x.Via {
		case "setup":
			c.Setup = *x.Setup
		case "calm":
			c.calm = x.T0
		case "fault":
			c.faults = append(c.faults, x)
			c.counts["faults"]++
			c.counts["fault "+x.Who]++
		case "trouble":
			c.breach(x.Who, x.Note)
		case "lib", "feed", "list", "events", "refused", "cleared", "disk", "solo", "solo changes", "solo export":
		case "notice":
			c.notices = append(c.notices, x)
			c.counts["notices of unread requests"]++
		case "changes":
			consumers[x.Who] = append(consumers[x.Who], x)
		default:
			c.counts["via "+x.Via]++
			if w := x.Req.GetWrite(); w != nil && len(w.Ops) == 0 {
				if isFinal(x.Resp) && x.Resp.GetAnswer().GetCause() != api.Cause_MALFORMED {
					c.breach("BT bad write", "a write without operations was not refused as malformed", x)
				}
				continue
			}
			c.checkForm(x)
			if i, ok := idIn(x); ok {
				c.gather(i, x)
			} else if isFinal(x.Resp) {
				if x = backdated(x); x.weak {
					c.counts["stale reads"]++
				}
				reads[x.Req.Key()] = append(reads[x.Req.Key()], x)
			}
		}
	}
	for _, w := range c.writes {
		c.checkAnswers(w)
	}
	for _, w := range c.writes {
		c.checkStrict(w)
	}
	c.settleByWitness(consumers["witness"])
	for _, w := range c.writes {
		c.splitParts(w)
	}
	c.splitFollowUps()
	c.checkClients()
	c.expandLists(reads)
	c.findSkips(reads)
	byKey := map[string][]*write{}
	for _, w := range c.writes {
		byKey[w.key] = append(byKey[w.key], w)
		for _, p := range w.parts {
			if !onlyReads(p.body.Ops) || p.failed() {
				byKey[p.key] = append(byKey[p.key], p)
			}
		}
	}
	for _, f := range c.followUps {
		byKey[f.key] = append(byKey[f.key], f)
	}
	for key := range reads {
		if _, written := byKey[key]; !written {
			byKey[key] = nil
		}
	}
	order := c.order
	for key, writes := range byKey {
		if key[0] != 'f' {
			c.checkKey(key, writes, reads[key], order)
		}
	}
	c.checkFollowUps(reads, order)
	c.checkSerial(reads)
	for _, x := range xs {
		if x.Via == "events" {
			c.checkEvents(x)
		} else if x.Who == "export" {
			c.checkExport(x)
		}
	}
	for _, pages := range consumers {
		c.checkChanges(pages)
	}
	c.compareConsumers(consumers)
	c.measureDeadlines(reads)
	c.checkErasure()
	c.checkSolos()
	c.checkLibrary()
	c.checkWaits()
	return c
}

func (c *checker) gather(i id, x *X) {
	w := c.writes[i]
	if w == nil {
		w = &write{id: i, key: x.Req.Key(), sent: never, acked: never, cancelled: never}
		c.writes[i] = w
	}
	w.xs = append(w.xs, x)
	if body := x.Req.GetWrite(); body != nil && x.Who != "reuser" {
		if w.sent = min(w.sent, x.T0); w.body == nil {
			w.body = body
		}
		c.firstSent[w.key] = min(cmp.Or(c.firstSent[w.key], never), x.T0)
		if other := c.byAmount[w.amount()]; other != nil && other != w {
			c.breach("G1 one id", "a write was sent under two ids", other.xs[0], x)
		}
		c.byAmount[w.amount()] = w
	} else if x.Req.GetCancel() != nil {
		w.cancelled = min(w.cancelled, x.T0)
	}
	if o := x.Resp.GetAnswer().GetOutcome(); (o == api.Outcome_APPLIED || o == api.Outcome_NOT_APPLIED) && x.T1 < w.acked {
		w.truth, w.acked = x, x.T1
	} else if original := x.Resp.GetAnswer().GetOriginal(); original != nil && x.Req.GetWrite() != nil && x.T1 < w.acked {
		// With a short keep-outcomes, this may be the only answer that has the results.
		told := *x
		told.Resp = answered(original.CloneVT())
		told.Resp.Now, told.Resp.GetAnswer().Now = x.Resp.Now, x.Resp.GetAnswer().Now
		w.truth, w.acked = &told, x.T1
	}
}

// checkForm looks at one answer alone.
func (c *checker) checkForm(x *X) {
	a := x.Resp.GetAnswer()
	if x.Resp == nil && x.Status != 0 {
		c.breach("B1 form", "an HTTP answer that is not in the contract", x)
	}
	if _, isID := idIn(x); x.Resp != nil && a == nil && isID {
		c.breach("B1 form", "no outcome", x)
	}
	if a == nil {
		return
	}
	if c.lineage = cmp.Or(c.lineage, a.Lineage); a.Lineage != "" && a.Lineage != c.lineage {
		c.breach("LN lineage", "the lineage changed, with no recovery", x)
	}
	outcome := []api.Outcome{api.Outcome_NOT_APPLIED, api.Outcome_UNKNOWN, api.Outcome_INVALID, api.Outcome_EXPIRED}[a.Cause/10]
	status := map[api.Outcome]int{api.Outcome_APPLIED: 200, api.Outcome_NOT_APPLIED: 409, api.Outcome_UNKNOWN: 503, api.Outcome_EXPIRED: 410, api.Outcome_INVALID: 400}[a.Outcome]
	if a.Cause == api.Cause_ID_REUSED {
		status = 422
	}
	switch {
	case a.Cause != 0 && a.Outcome != outcome, a.Outcome != api.Outcome_APPLIED && a.Reason == "", status == 0:
		c.breach("B1 form", "the outcome, cause and reason do not fit", x)
	case x.Via == "http" && x.Status != status:
		c.breach("B2 status", "the wrong HTTP status", x)
	case x.Resp.Now == 0 && a.Outcome != api.Outcome_UNKNOWN:
		c.breach("E16 now", "a final answer without the time", x)
	case x.Resp.Now != 0 && (int64(x.Resp.Now) < x.T0-slack || int64(x.Resp.Now) > x.T1+slack):
		c.breach("E10 time", fmt.Sprintf("`now` is %+.3f s from the request's start", float64(int64(x.Resp.Now)-x.T0)/1e6), x)
	case a.Cause == api.Cause_LOST, a.Cause == api.Cause_REWOUND, a.Cause == api.Cause_RESTORING, a.Cause == api.Cause_MALFORMED, a.Cause == api.Cause_TOO_LARGE:
		c.breach("B27 cause", "a cause that nothing here gives reason for", x)
	}
}

// checkAnswers compares all the answers to one id.
func (c *checker) checkAnswers(w *write) {
	truth := w.answer()
	if truth != nil {
		c.counts["id "+strings.TrimSuffix(fmt.Sprint(truth.Outcome, " ", truth.Cause), " CAUSE_UNSPECIFIED")]++
	} else if w.body != nil {
		c.counts["id unsettled"]++
	}
	if (w.applied() || w.failed()) && w.sent > w.acked {
		c.breach("B20 invented", "an id was decided before any copy was sent", w.truth)
		w.truth = nil
		return
	}
	if truth.GetCause() == api.Cause_CANCELLED && w.cancelled > w.acked {
		c.breach("B18 cancel", "CANCELLED without a cancel", w.truth)
	}
	shut, expired := int64(never), (*X)(nil)
	for _, x := range w.xs {
		a, seq, isLookUp := x.Resp.GetAnswer(), int64(w.seq), x.Req.GetOutcome() != nil
		switch a.GetOutcome() {
		case api.Outcome_APPLIED, api.Outcome_NOT_APPLIED:
			if x != w.truth {
				c.counts["repeated answers"]++
			}
			recorded := func(a *api.Answer) bool {
				return a.Cause == api.Cause_CONDITION_FAILED || a.Cause == api.Cause_CANCELLED
			}
			switch {
			case x.Who == "reuser":
				c.breach("B6 reuse", "other content under a used id was not refused", w.truth, x)
			case a.Outcome != truth.Outcome:
				c.breach("B3 B4 final", "one id has two outcomes", w.truth, x)
			case !sameResults(a.Results, truth.Results), !w.sameParts(x):
				c.breach("B3 results", "one id has two results", w.truth, x)
			case (recorded(a) || recorded(truth)) && (a.Cause != truth.Cause || a.Reason != truth.Reason || !sameFailure(a, truth)):
				c.breach("B4 same", "one id has two refusals", w.truth, x)
			case !isLookUp && x.T0-seq > c.Window*6/5+slack:
				c.breach("B8 late", "a retry past 1.2 windows was not EXPIRED", x)
			case a.Cause == api.Cause_NEVER_ARRIVED && x.T1-seq < c.Window:
				c.breach("B21 early", "NEVER_ARRIVED inside the window", x)
			case a.Cause != truth.Cause && x.T1-seq < c.Window:
				c.breach("B4 same", "one id has two causes within the window", w.truth, x)
			}
		case api.Outcome_EXPIRED:
			c.counts["EXPIRED"]++
			c.checkOriginal(w, x)
			if limit := map[bool]int64{false: c.Window, true: c.Keep}[isLookUp]; x.T1-seq < limit {
				c.breach("B8 B20 early", "EXPIRED too early", x)
			}
			if x.T1 < shut {
				shut, expired = x.T1, x
			}
		case api.Outcome_INVALID:
			c.counts["ID_REUSED"]++
			if x.Who != "reuser" {
				c.breach("B6 reuse", "a true copy was INVALID", x)
			}
		case api.Outcome_UNKNOWN:
			if a.Cause == api.Cause_LOCKED {
				c.counts["LOCKED"]++
			}
			switch {
			case a.Cause == api.Cause_STILL_OPEN && !isLookUp:
				if !strings.HasSuffix(x.Via, " batch") || x.T1-x.T0 < second {
					c.breach("BT open", "STILL_OPEN to a write that had not waited for a second in a batch", x)
				}
			case a.Cause == api.Cause_STILL_OPEN && x.T0 > w.acked:
				c.breach("B20 open", "STILL_OPEN after a final answer", w.truth, x)
			case a.Cause == api.Cause_STILL_OPEN && x.T0-seq > c.Window*6/5+slack:
				c.breach("B20 open", "STILL_OPEN past the window", x)
			case a.Cause == api.Cause_CLOCK_AHEAD && seq < x.T0-slack:
				c.breach("B22 ahead", "CLOCK_AHEAD for a seq in the past", x)
			case a.Cause == api.Cause_WAITING && x.Req.GetWrite().GetAfter() == 0:
				c.breach("B17 after", "WAITING without `after`", x)
			}
		}
	}
	for _, x := range w.xs {
		if o := x.Resp.GetAnswer().GetOutcome(); x.T0 > shut && x.Req.GetOutcome() == nil && (o == api.Outcome_APPLIED || o == api.Outcome_NOT_APPLIED) {
			c.breach("B8 stays", "an id that was EXPIRED did not stay so", expired, x)
		}
	}
	if w.applied() && w.sent > shut {
		c.breach("A9 expired", "a write applied that was first sent after EXPIRED", expired, w.truth)
	}
	// After EXPIRED no copy can apply, so what has applied had done so by then.
	if w.sent < shut {
		w.acked = min(w.acked, shut)
	}
}

// checkClients checks each client's order in each shard, and narrows the times of its writes by that order.
func (c *checker) checkClients() {
	type lane struct {
		client string
		shard  uint32
	}
	lanes := map[lane][]*write{}
	for _, w := range c.writes {
		l := lane{w.client, c.shard(w.key)}
		lanes[l] = append(lanes[l], w)
	}
	for _, ws := range lanes {
		slices.SortFunc(ws, func(a, b *write) int { return cmp.Compare(a.seq, b.seq) })
		for i, w := range ws {
			if w.answer().GetCause() != api.Cause_SUPERSEDED {
				continue
			}
			// Some later id must have had a copy that was free to go first.
			excused := slices.ContainsFunc(ws[i+1:], func(later *write) bool {
				return slices.ContainsFunc(later.xs, func(x *X) bool {
					body, by := x.Req.GetWrite(), w.truth.T1
					return x.T0 < by && (x.Req.GetCancel() != nil || body != nil && (body.After < w.seq || by-int64(body.After) > c.Window))
				})
			})
			if !excused {
				c.breach("B16 B17 superseded", "SUPERSEDED, though no later write could go first", w.truth)
			}
		}
		sent, acked := int64(0), int64(never)
		for _, w := range ws {
			if w.applied() || w.failed() {
				sent = max(sent, w.sent)
				w.sent = sent
			}
		}
		for _, w := range slices.Backward(ws) {
			if w.applied() || w.failed() {
				acked = min(acked, w.acked)
				if w.acked = acked; w.acked < w.sent {
					c.breach("A5 order", "a client's write was decided after a later one to the shard had its answer", w.truth)
					w.acked = w.truth.T1
				}
			} else if w.answer().GetCause() == api.Cause_CANCELLED {
				acked = min(acked, w.acked)
			}
		}
	}
}

// life is a record from its first write until it expires or is deleted.
type life struct {
	states []*state
	// It surely had begun by first, and surely lasted until last.
	first, last int64
	// None of its states lasted beyond until.
	until int64
	// By gone a read had shown that it had expired. By erased a strong one had, which takes an entry in the log.
	gone, erased int64
}

func (l *life) end() *state   { return l.states[len(l.states)-1] }
func (p place) state() *state { return p.life.states[p.index] }

// total names a state.
type total struct {
	key string
	sum int64
}

type place struct {
	life  *life
	index int
}

func (c *checker) checkKey(key string, writes []*write, reads []*X, order map[*write]place) {
	next := map[int64]*write{}
	var starts []*write
	count := 0
	for _, w := range writes {
		if w.truth == nil && w.body != nil {
			c.counts["keys left unchecked"]++
			return
		}
		if !w.applied() {
			continue
		}
		if len(w.answer().Results) != len(w.body.Ops) {
			c.breach("B3 results", "not one result for each operation", w.truth)
			return
		}
		count++
		if before := w.answer().Results[0].GetTotal() - w.amount(); before == 0 {
			starts = append(starts, w)
		} else if other := next[before]; other != nil {
			c.breach("A2 lost", "two applied writes followed the same one, so one was lost", other.truth, w.truth)
			return
		} else {
			next[before] = w
		}
	}
	var lives []*life
	for _, w := range starts {
		l, s, seqs := new(life), absent, map[string]uint64{}
		for w != nil {
			real := w.answer().Results
			after, results := s.apply(w.body.Ops, w.id, real, true)
			if after == nil || !sameResults(results, real) {
				c.breach("B10-B15 results", "a write's results are not those of its operations", s, w.truth, w.body, results)
				return
			}
			for i, op := range w.body.Ops {
				if ttl := int64(op.GetExpire().GetTtlSeconds()) * second; ttl != 0 {
					after.setter = w
					// An entry's time may be half a second old when a write joins it.
					if at := int64(real[i].GetExpiresAt()) - ttl; at < w.sent-slack-second/2 || at > w.acked+slack {
						c.breach("E2 deadline", fmt.Sprintf("a time to live counts from %.3f s after the write was sent", float64(at-w.sent)/1e6), w.truth)
					}
				}
			}
			if w.seq < seqs[c.lane(w)] {
				c.breach("A5 order", "a client's writes to a record applied out of order", w.truth)
			}
			seqs[c.lane(w)] = w.seq
			after.by, after.born, after.seen, after.used = w, w.sent, w.acked, w.sent
			order[w] = place{l, len(l.states)}
			l.states, s = append(l.states, after), after
			count--
			if w = nil; len(s.fields) > 0 {
				w = next[s.fields["sum"].number]
			}
		}
		lives = append(lives, l)
	}
	if count > 0 {
		orphan := slices.MinFunc(slices.Collect(maps.Values(next)), func(a, b *write) int {
			return cmp.Or(cmp.Compare(order[a].index, order[b].index), cmp.Compare(a.acked, b.acked))
		})
		c.breach("A3 B4 phantom", fmt.Sprintf("%d writes to %s build on a total that no applied write made: one applied twice, or a refused one applied", count, key), orphan.truth)
		return
	}
	c.checkLives(key, lives, writes, reads)
}

// checkLives checks a record's states against real time, and then all that was seen of them.
func (c *checker) checkLives(key string, lives []*life, writes []*write, reads []*X) {
	bySum, logOf := map[int64]*state{}, map[string]*history{}
	for _, l := range lives {
		for i, s := range l.states {
			if len(s.fields) > 0 {
				bySum[s.fields["sum"].number], c.places[total{key, s.fields["sum"].number}] = s, place{l, i}
			}
		}
	}
	for _, x := range reads {
		if r := x.Resp.GetRecord(); r != nil {
			c.counts["record reads"]++
			if s := bySum[r.Counters["sum"]]; s == nil || !c.shows(key, s, r, x.T0, x.T1) {
				c.breach(x.promise("C1 content"), "a read shows a record that no applied write left", x, s)
			} else if !x.weak {
				s.seen, s.used, s.shown = min(s.seen, x.T1), max(s.used, x.T0), max(s.shown, x.T0)
			}
		}
	}
	for _, l := range lives {
		born, died := int64(0), int64(never)
		for i, s := range l.states {
			// A state was made after every use of the one before.
			born = max(born, s.born)
			if i > 0 {
				born = max(born, l.states[i-1].used)
			}
			s.born = born
			s.used = max(s.used, born)
		}
		for i, s := range slices.Backward(l.states) {
			s.died = died
			if s.expiresAt != 0 {
				// A write that was on its way before the deadline may be decided in an entry that is half a second old.
				_, deadline := c.standing(key, s, never, never)
				if next := l.states[min(i+1, len(l.states)-1)]; max(s.shown, next.by.sent) > deadline+slack+second/2 {
					c.breach("E4 late", "a record was seen or written after its deadline", s, s.by.truth, next.by.truth)
				} else if early := s.born - (int64(s.expiresAt) - s.by.ttl()); s.setter == s.by && early > 2*second {
					// A time to live counts from when the owner decided the write, although that may commit much later.
					c.counts["times to live that began before a read without their write, ms"] = max(c.counts["times to live that began before a read without their write, ms"], int(early/1000))
				}
			}
			if died = min(died, s.seen); died < s.born {
				c.breach("A6 C1 stale", fmt.Sprintf("%s: a read or write missed one that had been acknowledged or seen %.3f s before it began", key, float64(s.born-died)/1e6), s, s.by.truth)
				return
			}
		}
		l.first, l.last = died, l.states[len(l.states)-1].used
	}
	// One life ends before the next begins.
	slices.SortFunc(lives, func(a, b *life) int { return cmp.Compare(a.first, b.first) })
	lasts := func(l *life) int64 {
		if s := l.states[len(l.states)-1]; len(s.fields) == 0 {
			return l.last
		} else if s.expiresAt == 0 {
			return never
		} else {
			deadline, _ := c.standing(key, s, never, never)
			return max(l.last, deadline-slack)
		}
	}
	for i, a := range lives {
		end := a.states[len(a.states)-1]
		for _, b := range lives[i+1:] {
			if b.first < lasts(a) && a.first < lasts(b) {
				c.breach("A2 E4 overlap", key+" began anew while its record had neither expired nor been deleted", end, end.by.truth, b.states[0].by.truth)
				return
			}
			if a.first < lasts(b) {
				end.died = min(end.died, b.first)
			}
			if b.first > lasts(a) && end.died != never {
				break
			}
		}
		// The last deadline ends only the states that have it. The write that set it may commit after it has passed.
		byNext := end.died
		if end.expiresAt != 0 {
			_, deadline := c.standing(key, end, never, never)
			end.died = min(end.died, max(end.used, deadline+slack+second/2))
		}
		for _, s := range a.states {
			if s.died = min(s.died, byNext); s.expiresAt == end.expiresAt {
				s.died = min(s.died, end.died)
			}
			a.until = max(a.until, s.died)
			s.latest = a.until
		}
		c.counts["lives"]++
	}
	c.lives[key], c.checked[key] = lives, true
	c.checkGone(lives, reads)
	during := func(t0, t1 int64) (states []*state) {
		covered := false
		for _, l := range lives {
			covered = covered || l.first < t0 && t1 < lasts(l)
			if l.states[0].born > t1 || l.until < t0 {
				continue
			}
			i := sort.Search(len(l.states), func(i int) bool { return l.states[i].latest >= t0 })
			for ; i < len(l.states) && l.states[i].born <= t1; i++ {
				if l.states[i].died >= t0 {
					states = append(states, l.states[i])
				}
			}
		}
		if !covered {
			states = append(states, absent)
		}
		return states
	}
	for _, w := range writes {
		if w.failed() && w.answer().FailedPart == nil {
			states := during(w.sent, w.acked)
			if !slices.ContainsFunc(states, func(s *state) bool { return s.refuses(w) }) {
				c.breach("B11 B12 condition", "a condition failed that held throughout, or not as the answer says", w.truth, w.body, states)
			}
		}
	}
	incarnation := func(field, cursor string) string {
		start, _ := (&api.HistoryRequest{Cursor: cursor}).Start()
		return fmt.Sprint(field, " ", start.Incarnation)
	}
	for _, x := range reads {
		h := x.Req.GetHistory()
		if r := x.Resp.GetRecord(); h == nil && r != nil {
			if s := bySum[r.Counters["sum"]]; x.weak && s != nil && (s.died < x.T0 || s.by.sent > x.T1) {
				c.breach(x.promise("stale"), fmt.Sprintf("a read is %.3f s staler than it may be", float64(x.T0-s.died)/1e6), x, s)
			}
			continue
		}
		states := during(x.T0, x.T1)
		if x.weak {
			states = ahead(lives, states, x)
		}
		if h == nil {
			c.counts["404s"]++
			if x.Resp.GetNotFound() == nil || !slices.ContainsFunc(states, func(s *state) bool { return len(s.fields) == 0 }) {
				c.breach(x.promise("C2 E4 gone"), "a record that existed was not found", x, states)
			}
			continue
		}
		c.counts["history reads"]++
		if a := x.Resp.GetAnswer(); a != nil {
			c.counts[a.Cause.String()]++
		}
		if x.Resp.GetAnswer().GetCause() == api.Cause_REPLACED && cameAndWent(lives, states, x) {
			continue
		}
		i := slices.IndexFunc(states, func(s *state) bool { return s.answers(h, x.Resp, logOf[incarnation(h.Field, h.Cursor)]) })
		if page := x.Resp.GetHistory(); i < 0 {
			c.breach(x.promise("C1 C3 C15 page"), "a page of history fits no state that the record had meanwhile", x, states)
		} else if len(page.GetEvents()) > 0 && page.Cursor != "" {
			name, log := incarnation(h.Field, page.Cursor), states[i].history(h.Field).log
			if logOf[name] != nil && logOf[name] != log {
				c.breach("C15 cursor", "two histories have the same cursors", x)
			}
			logOf[name] = log
		} else if page != nil && len(page.Events) == 0 && (x.Via == "http" || x.Via == "grpc") && x.T1-x.T0 < int64(h.WaitMillis)*1000-5000 {
			c.breach("C6 wait", "an empty page came before the time was up", x)
		} else if page != nil && len(page.Events) == 0 && h.WaitMillis > 1000 && x.T1-x.T0 > second && c.wasCalm(x) {
			c.counts["empty waits"]++
			if !slices.ContainsFunc(during(x.T1-second*7/10, x.T1), func(s *state) bool { return s.answers(h, x.Resp, nil) }) {
				c.breach("C6 wake", "a waiting read slept through a change", x, states)
			}
		}
	}
}

// ahead adds the states whose writes had been sent, but which no strong read showed yet. A weak read may.
func ahead(lives []*life, states []*state, x *X) []*state {
	for _, l := range lives {
		i := sort.Search(len(l.states), func(i int) bool { return l.states[i].born > x.T1 })
		for ; i < len(l.states) && l.states[i].by.sent <= x.T1; i++ {
			states = append(states, l.states[i])
		}
	}
	return states
}

// checkFollowUps takes each feed's order from the pages that were read, and then checks it as any record.
func (c *checker) checkFollowUps(reads map[string][]*X, order map[*write]place) {
	type followUp struct {
		*write
		index int
	}
	due := map[string]map[string]followUp{}
	for _, w := range c.writes {
		for i, f := range w.body.GetThen() {
			if !isFeed(f.Key) {
				continue
			}
			if due[f.Key] == nil {
				due[f.Key] = map[string]followUp{}
			}
			due[f.Key][f.Ops[1].GetAppend().Event] = followUp{w, i}
		}
	}
feeds:
	for key, expected := range due {
		var events []*api.Event
		for _, x := range reads[key] {
			for _, e := range x.Resp.GetHistory().GetEvents() {
				if e.Position == 0 || e.Position > 1<<24 {
					continue
				}
				events = append(events, make([]*api.Event, max(0, int(e.Position)-len(events)))...)
				events[e.Position-1] = e
			}
		}
		if c.calm == never || slices.Contains(events, nil) {
			c.counts["keys left unchecked"]++
			continue
		}
		l, s := new(life), absent
		done, lastIn, lastOf, sent := map[string]bool{}, map[*life]int{}, map[string]uint64{}, map[uint32]*write{}
		for _, e := range events {
			f, known := expected[e.Event]
			switch {
			case !known || f.truth != nil && !f.applied():
				c.breach("D1 stray", "a follow-up applied whose write did not", e)
				continue feeds
			case done[e.Event]:
				c.breach("D1 twice", "a follow-up applied twice", e)
				continue feeds
			}
			done[e.Event] = true
			source, p := c.shard(f.key), order[f.write]
			lane := fmt.Sprint(f.client, " ", source)
			if sent[source] != nil && f.acked < sent[source].sent || p.life != nil && p.index < lastIn[p.life] || f.seq < lastOf[lane] {
				c.breach("D2 order", "follow-ups from one shard applied out of order", e, f.truth)
			}
			if sent[source] == nil || f.sent > sent[source].sent {
				sent[source] = f.write
			}
			lastIn[p.life], lastOf[lane] = p.index, f.seq
			s, _ = s.apply(f.body.Then[f.index].Ops, f.id, nil, true)
			s.by, s.born, s.seen = f.write, f.sent, never
			l.states = append(l.states, s)
			c.counts["follow-ups"]++
		}
		for text, f := range expected {
			if f.applied() && !done[text] {
				c.breach("D1 missing", "a follow-up of an applied write had not applied once the cluster was calm", key, text, f.truth)
			}
		}
		// A page shows the feed's length as a read of the record does.
		for _, x := range reads[key] {
			if page := x.Resp.GetHistory().GetEvents(); len(page) > 0 && !x.weak && int(page[len(page)-1].Position) <= len(l.states) {
				s := l.states[page[len(page)-1].Position-1]
				s.seen = min(s.seen, x.T1)
			}
		}
		if len(l.states) > 0 {
			c.checkLives(key, []*life{l}, nil, reads[key])
		}
		next := map[string]uint64{}
		for _, x := range c.xs {
			if x.Via != "feed" || x.Req.Key() != key {
				continue
			}
			if x.Resp == nil {
				c.breach("G20 consumer", "a consumer lost its place in a feed that is never trimmed", x)
			}
			for _, e := range x.Resp.GetHistory().GetEvents() {
				if next[x.Who]++; e.Position != next[x.Who] || int(e.Position) > len(events) || !sameEvent(e, events[e.Position-1]) {
					c.breach("G20 consumer", "a consumer skipped or repeated an event", x)
					next[x.Who] = e.Position
				}
				c.counts["consumed"]++
			}
		}
	}
}

// checkLibrary compares what the library told its caller with what its messages show.
func (c *checker) checkLibrary() {
	last := map[string]*write{}
	for _, x := range c.xs {
		if x.Via != "lib" {
			continue
		}
		c.counts["lib "+x.Note]++
		body := x.Req.GetWrite()
		w := c.byAmount[body.Ops[0].GetAdd().Amount]
		switch x.Note {
		case "applied":
			if w == nil || !w.applied() || !sameResults(w.answer().Results, x.Resp.GetAnswer().Results) || !w.sameParts(x) || w.id != (id{body.Client, body.Seq}) {
				c.breach("G2 library", "nil, and the write did not apply so", x)
			}
		case "notapplied":
			if w != nil && w.applied() {
				c.breach("G2 library", "ErrNotApplied, and the write applied", x, w.truth)
			} else if w != nil && strings.HasPrefix(x.Who, "steady") && w.answer().GetCause() == api.Cause_SUPERSEDED && x.T1-x.T0 < c.Window && !c.wasCancelled(w) {
				c.breach("G1 superseded", "the library let a write be overtaken by a later one", x, w.truth)
			}
		case "notsent":
			if w != nil && x.Who != "rescuer" {
				c.breach("G2 library", "ErrNotSent, and the write was sent", x, w.xs[0])
			} else if w != nil {
				c.breach("G2 saved", "ErrNotSent, which lets the caller issue it again, for a saved write that had been sent", x, w.truth)
			}
		case "expired":
			if isCancel := x.N == 1; x.T1-int64(body.Seq) < c.Keep && !isCancel {
				c.breach("G6 library", "ErrExpired while outcomes are kept", x)
			}
		case "unknown":
			if strings.HasPrefix(x.Who, "steady") {
				c.breach("G1 library", "a write with no deadline had no answer in the end", x)
			}
		default:
			c.breach("G2 library", "no answer, or not one of the five errors that fit", x)
		}
		if w != nil && w.applied() && x.Who != "rescuer" {
			lane := fmt.Sprint(x.Who, " ", c.shard(w.key))
			if before := last[lane]; before != nil && (before.client != w.client || before.seq > w.seq) {
				c.breach("G1 G4 order", "ids are not in the order of the calls", before.truth, w.truth)
			}
			last[lane] = w
		}
	}
}

func (c *checker) wasCalm(x *X) bool {
	return !slices.ContainsFunc(c.faults, func(f *X) bool { return f.Who != "move" && f.T0 < x.T1 && f.T1+3*second > x.T0 })
}

func (c *checker) wasCancelled(w *write) bool { return w.cancelled < w.acked }

// checkWaits judges the steady clients' writes, from the end of the last outage, and single requests to sound nodes, which get 6 s for the promised 4.
func (c *checker) checkWaits() {
	var waits []int64
	var worst *X
	var longest int64
	longestIn := map[*X]int64{}
	limit, over := opt.limit.Microseconds(), map[string]int{}
	for _, x := range c.xs {
		steady := x.Via == "lib" && strings.HasPrefix(x.Who, "steady")
		single := x.Via == "http" || x.Via == "stream" || x.Via == "grpc" || x.Via == "list" && x.Who != "export" || strings.HasSuffix(x.Via, " batch")
		from, excused := x.T0+int64(x.Req.GetHistory().GetWaitMillis())*1000, false
		if x.T1 == 0 || !steady && !(single && x.T1-from > 6*second) {
			continue
		}
		var during []string
		for _, f := range c.faults {
			if f.T0 < x.T1 && f.T1+12*second > x.T0 {
				// A connection that has lost packets may take as long again to recover.
				excused = excused || f.N&(1<<x.Node) != 0 || f.Who == "overload" || f.Who == "lossyall"
			}
			if f.T0 < x.T1 && f.T1 > x.T0 {
				if steady {
					longestIn[f] = max(longestIn[f], x.T1-x.T0)
				}
				if during = append(during, f.Who+" "+f.Note); f.Status == 1 && steady {
					from = max(from, f.T1)
				}
			}
		}
		wait := x.T1 - from
		// A node that leaves requests unread, and says so, has 10 s.
		if x.Via == "stream" && wait <= 10*second {
			excused = excused || slices.ContainsFunc(c.notices, func(n *X) bool { return n.Node == x.Node && n.T0 > x.T0-3*second && n.T0 < x.T1 })
		}
		if steady {
			if waits = append(waits, wait); wait > longest {
				longest, worst = wait, x
			}
		}
		if wait > limit && steady {
			over[strings.Join(during, "; ")]++
		} else if single && !excused {
			c.breach("F3 F4 silence", fmt.Sprintf("a request to a sound node had no answer in %.1f s", float64(wait)/1e6), x, during)
		}
	}
	if slices.Sort(waits); worst != nil {
		at := func(share float64) float64 { return float64(max(0, waits[int(share*float64(len(waits)-1))])) / 1e6 }
		c.notes = append(c.notes, fmt.Sprintf("waits of %d steady writes: median %.3f s, p99 %.2f s, longest %.2f s (%s, from %.1f s)",
			len(waits), at(0.5), at(0.99), at(1), worst.Who, float64(worst.T0-c.xs[0].T0)/1e6))
	}
	for _, f := range c.faults {
		if opt.verbose && f.Status == 0 && !strings.Contains(opt.faults, "/") && longestIn[f] > 2*second {
			c.notes = append(c.notes, fmt.Sprintf("  longest wait %.1f s in the fault at %.0f s: %s %s", float64(longestIn[f])/1e6, float64(f.T0-c.xs[0].T0)/1e6, f.Who, f.Note))
		}
	}
	for during, count := range over {
		if what := fmt.Sprintf("%d writes waited over %v, during: %s", count, opt.limit, during); opt.waits {
			c.breach("A7 wait", what)
		} else {
			c.notes = append(c.notes, what)
		}
	}
}

func (c *checker) report() (status int) {
	var counts []string
	for _, name := range slices.Sorted(maps.Keys(c.counts)) {
		counts = append(counts, fmt.Sprint(name, " ", c.counts[name]))
	}
	fmt.Println(strings.Join(counts, ", "))
	for _, note := range c.notes {
		fmt.Println(note)
	}
	if left := c.counts["keys left unchecked"]; left > 0 {
		fmt.Printf("NOT JUDGED: %d keys, as some write to each has no known outcome\n", left)
	}
	promises := slices.Sorted(maps.Keys(c.broken))
	for _, promise := range promises {
		for _, what := range c.broken[promise] {
			fmt.Printf("  %s: %s\n", promise, what)
		}
	}
	if len(promises) > 0 {
		fmt.Println("BUG: the record breaks " + strings.Join(promises, "; "))
		return 1
	}
	fmt.Printf("OK: %d lines of record break no promise\n", len(c.xs))
	return 0
}

// cameAndWent reports whether x has a cursor from before a first event, and a history has existed since that is gone in one of these states.
func cameAndWent(lives []*life, states []*state, x *X) bool {
	h := x.Req.GetHistory()
	var issued uint64
	if fmt.Sscanf(h.Cursor, "%x-", &issued); issued>>63 == 0 || x.Resp.GetAnswer().Position != 0 {
		return false
	}
	for _, l := range lives {
		for _, s := range l.states {
			if s.by == nil || s.born > x.T1 || s.seen < int64(issued<<1>>1)-slack ||
				!slices.ContainsFunc(s.by.body.Ops, func(op *api.Op) bool { return op.GetAppend().GetField() == h.Field }) {
				continue
			}
			log := s.history(h.Field).log
			if log == nil || slices.ContainsFunc(states, func(now *state) bool { return now.history(h.Field).log != log && (now == absent || now.died >= s.born) }) {
				return true
			}
		}
	}
	return false
}
