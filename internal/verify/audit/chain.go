package audit

import (
	"cmp"
	"slices"

	"github.com/parcelwise/waybill/internal/verify/trace"
)

// chain is a field that never takes a value twice, so that each value has a
// rank and the ranks give the order in which everything happened.
type chain struct {
	*field
	links []link
	// slack is how far open writes could have raised the rank, all together.
	slack int64
}

// link is an applied write, which took the rank from `from` to `to`, or a read,
// which saw `to`.
type link struct {
	write    *write
	read     *exchange
	value    value
	from, to int64
	// It took effect after sent and before received.
	sent, received micros
}

func (k *link) evidence() *exchange {
	if k.write != nil {
		return k.write.answer
	}
	return k.read
}

// chainOf ranks f's values, if it can. If not, it checks f's balance instead.
func (a *auditor) chainOf(f *field) (*chain, bool) {
	rank := f.numberRanks()
	if f.kind == state {
		rank = f.stateRanks()
	}
	if rank == nil {
		a.checkBalance(f)
		return nil, false
	}
	c := &chain{field: f, links: make([]link, 0, len(f.steps)+len(f.sightings))}
	for _, s := range f.open {
		c.slack += max(s.change, -s.change)
	}
	for _, s := range f.steps {
		c.links = append(c.links, link{s.write, nil, s.after, rank(s.before), rank(s.after), s.sent, s.settled})
	}
	for _, s := range f.sightings {
		c.links = append(c.links, link{nil, s.exchange, s.value, rank(s.value), rank(s.value), at(s.Sent), at(s.Received)})
	}
	// A write comes before the reads that saw it, and those go in the order answered.
	slices.SortFunc(c.links, func(x, y link) int {
		return cmp.Or(cmp.Compare(x.to, y.to), cmp.Compare(x.from, y.from), cmp.Compare(x.received, y.received))
	})
	return c, true
}

// numberRanks ranks a history, or a counter that moves only one way.
func (f *field) numberRanks() func(value) int64 {
	up, down := true, true
	for _, steps := range [][]step{f.steps, f.open} {
		for _, s := range steps {
			up, down = up && s.change > 0, down && s.change < 0
		}
	}
	switch {
	case up:
		return func(v value) int64 { return v.number }
	case down:
		return func(v value) int64 { return -v.number }
	}
	return nil
}

// stateRanks ranks states that lie on one path from "". Any other state gets -1.
func (f *field) stateRanks() func(value) int64 {
	if len(f.open) > 0 {
		return nil
	}
	next := make(map[string]string, len(f.steps))
	for _, s := range f.steps {
		next[s.before.state] = s.after.state
	}
	depth, current := map[string]int64{"": 0}, ""
	for i := range f.steps {
		following, ok := next[current]
		if _, seen := depth[following]; !ok || seen {
			return nil
		}
		depth[following], current = int64(i+1), following
	}
	return func(v value) int64 {
		if rank, ok := depth[v.state]; ok {
			return rank
		}
		return -1
	}
}

func (a *auditor) checkChain(c *chain) {
	a.checkContinuity(c)
	a.checkRealTime(c)
	a.checkKeyOrder(c)
	var lastRead micros
	for _, s := range c.sightings {
		lastRead = max(lastRead, at(s.Sent))
	}
	c.vouch(lastRead)
}

// checkContinuity checks that each link starts where the one before it ended.
func (a *auditor) checkContinuity(c *chain) {
	var previous link
	slack := c.slack
	for _, k := range c.links {
		evidence := shown(previous.evidence(), k.evidence())
		switch gap := k.from - previous.to; {
		case k.from < 0 || gap > slack:
			a.unexplained(c.field, k.value, gap, evidence)
		case gap >= 0:
			slack -= gap
		case previous.write != nil:
			a.broke(Saved, evidence, "%v and %v both built on the same value of %v, so one was lost", previous.write, k.write, c.field)
		default:
			a.broke(Once, evidence, "a read saw %v at %s, a value that %v passed over", c.field, c.show(previous.value), k.write)
		}
		if k.from >= 0 {
			previous = k
		}
	}
}

// unexplained reports a change that no applied or open write accounts for. It
// blames a refused write if one would have made just that change.
func (a *auditor) unexplained(f *field, v value, gap int64, evidence []*exchange) {
	const maxSuspects = 1000
	for _, s := range f.refused[:min(len(f.refused), maxSuspects)] {
		if f.kind == state && s.after == v || f.kind == counter && max(s.change, -s.change) == gap {
			a.broke(NeverApplied, append(evidence, s.content, s.answer), "%v reached %s, as if the refused write %v had applied", f, f.show(v), s.write)
			return
		}
	}
	a.broke(Once, evidence, "%v reached %s, which applying each write once does not explain", f, f.show(v))
}

// checkRealTime checks that nothing was answered before something of lower rank was sent.
func (a *auditor) checkRealTime(c *chain) {
	var soonest, soonestWrite *link   // Among the links after this one.
	var soonestRead, higherRead *link // The same for strong reads, and for those of them that saw a higher rank.
	for i := len(c.links) - 1; i >= 0; i-- {
		k := &c.links[i]
		if i+1 < len(c.links) && c.links[i+1].to != k.to {
			higherRead = soonestRead
		}
		switch {
		case soonest == nil || k.from < 0:
		case k.write != nil:
			k.write.latest = min(k.write.latest, soonest.received)
			if soonest.received < k.sent {
				a.broke(Linearizable, shown(soonest.evidence(), k.write.content), "%v took effect on %v before it was sent", k.write, c.field)
			}
		case soonestWrite != nil && soonestWrite.received < k.sent:
			promise := freshness(k.read)
			if k.read.Kind == trace.Final {
				promise = Saved
			}
			a.broke(promise, shown(soonestWrite.evidence(), k.read), "a read saw %v at %s, %v after %v was acknowledged at %s",
				c.field, c.show(k.value), (k.sent - soonestWrite.received).duration(), soonestWrite.write, c.show(soonestWrite.value))
		case higherRead != nil && higherRead.received < k.sent:
			a.broke(freshness(k.read), shown(higherRead.read, k.read), "%v went back from %s to %s between two reads", c.field, c.show(higherRead.value), c.show(k.value))
		}
		if k.read != nil && maxStale(k.read) == 0 && (soonestRead == nil || k.received < soonestRead.received) {
			soonestRead = k
		}
		if k.write != nil && (soonestWrite == nil || k.received < soonestWrite.received) {
			soonestWrite = k
		}
		soonest = c.soonestFrom(i, soonest)
	}
	var lastSent, lastStrong micros
	for _, k := range c.links {
		lastSent = max(lastSent, k.sent)
		if k.read == nil || maxStale(k.read) == 0 {
			lastStrong = max(lastStrong, k.sent)
		}
		if k.write != nil {
			k.write.earliest, k.write.unseenAt = max(k.write.earliest, lastSent), max(k.write.unseenAt, lastStrong)
		}
	}
}

// soonestFrom takes in link i. Reads of one value may come in any order, so
// they count only from the first of them, which was answered soonest.
func (c *chain) soonestFrom(i int, soonest *link) *link {
	k := &c.links[i]
	if k.read != nil && i > 0 && c.links[i-1].read != nil && c.links[i-1].to == k.to {
		return soonest
	}
	if soonest == nil || k.received < soonest.received {
		return k
	}
	return soonest
}

func (a *auditor) checkKeyOrder(c *chain) {
	latest := map[string]*write{}
	for _, k := range c.links {
		w := k.write
		if w == nil {
			continue
		}
		among := a.orderedWith(w, c.key)
		if earlier := latest[among]; earlier != nil {
			a.tested(KeyOrder, earlier.sent, w.settled)
			if earlier.seq > w.seq {
				a.broke(KeyOrder, shown(earlier.answer, w.answer), "%v applied to %v before %v", earlier, c.field, w)
			}
		}
		latest[among] = w
	}
}
