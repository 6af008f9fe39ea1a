package machine

import (
	"fmt"
	"slices"

	"github.com/parcelwise/waybill/api"
)

// scan is a write as the application knows it, in whichever copy of the file.
type scan struct {
	name, key, stream string
	size              int64
	// with has the keys of its parts.
	with []string
	// Nodes refuse one that is malformed, and a gateway swallows one that is poison. One that fails has a condition that does not hold.
	malformed, poison, fails bool
	followedUp               bool
	// outOfScope is set while the token does not cover it.
	outOfScope bool
	// earlier has those that were unsettled in its file when it was put, and share a shard with it.
	earlier []*scan
	// behind has those too that had ended by then.
	behind []*scan
	// sent says that a copy of it has left some device.
	sent bool
	// everApplied counts also what a recovery or a restore has dropped. mayDouble is the design's price.
	everApplied, mayDouble, cancelled, old bool
	results                                []*Answer
	// heldAs is the last id with which it has waited for a cancel that stood in for a farewell.
	heldAs int64
	// cost says how such a cancel made it expire, if one did.
	cost string
}

// keys has those of all records that the scan changes.
func (w *scan) keys() []string { return append([]string{w.key}, w.with...) }

// record is an entry of a shard's log: a completion record, and a scan or a claim if it applied one.
type record struct {
	at            int64
	client        string
	seq           int64
	answer        Answer
	scan          *scan
	stream, event string
	// place orders the writes that have applied, across all shards.
	place int
	// outages has the shards that had been down under the lineage in which it applied.
	outages []*shard
	// fenced has those that were closed at that moment.
	fenced []*shard
}

type shard struct {
	log []record
	// latest has each client's highest seq, and byID each record's place in the log.
	latest map[string]int64
	byID   map[Item]int
	// It has no owner until downUntil. Ids from before recovery number recovered are lost, as are those without a lineage below fence.
	downUntil, fullUntil, fence int64
	recovered                   int
	// closedUntil is when it serves again, after a restore or a recovery.
	closedUntil int64
	// recoveredAt outlasts a restore, which gives each shard the latest of all.
	recoveredAt int64
	// orphaned is the time of the last follow-up that has outlived its write.
	orphaned int64
	// orphans has the writes of all such.
	orphans []record
}

// cluster judges ids as internal/engine/once does.
type cluster struct {
	dates
	now, window, keep int64
	shards            []*shard
	// A restore counts the one up, and a recovery the other.
	restores, recoveries    int
	restoredAt, recoveredAt int64
	// steps has the dates of the recoveries since the last restore, and inherited that of the last one before.
	steps                 []int64
	inherited, generation int64
	lostClaims            bool
	applied               int
	// tables is set if the shards have stream tables, as from format 9 on.
	tables bool
	// fencedFor is how long a shard stays closed after a restore or a recovery.
	fencedFor int64
	// hidesParts is set if the token has prefixes.
	hidesParts bool
	// folded is the seq up to which the tables have folded all streams.
	folded int64
	// missed has the scans whose stream was searched in their shard, with no sign, at a time when the shard did not have them.
	missed map[*scan]bool
	scans  []*scan
}

func (c *cluster) lineage() string { return fmt.Sprintf("c%dr%d", c.restores, c.recoveries) }
func (c *cluster) horizon() int64  { return c.now - c.window - c.window/15 }

func (c *cluster) shardOf(key string) *shard { return c.shards[api.ShardOf(key, len(c.shards))] }

func (s *shard) add(r record) Answer {
	s.byID[Item{Client: r.client, Seq: r.seq}] = len(s.log)
	s.latest[r.client] = max(s.latest[r.client], r.seq)
	s.log = append(s.log, r)
	return r.answer
}

func (s *shard) evaluated(client string, seq int64) bool {
	place, recorded := s.byID[Item{Client: client, Seq: seq}]
	return recorded && s.log[place].answer.Cause != "CANCELLED" && s.log[place].answer.Cause != "AFTER_FAILED"
}

// cut keeps the log up to a time, and reports whether that has dropped a claim.
func (s *shard) cut(at int64) (claims bool) {
	log := s.log
	s.log, s.latest, s.byID = nil, map[string]int64{}, map[Item]int{}
	for _, r := range log {
		if r.at <= at {
			s.add(r)
		} else if r.event != "" {
			claims = true
		} else if r.scan != nil && (r.scan.followedUp || r.scan.with != nil) {
			s.orphaned, s.orphans = max(s.orphaned, r.at, r.seq), append(s.orphans, r)
		}
	}
	return claims
}

func (c *cluster) recover(s *shard, at int64) {
	c.noteRecovery(s)
	s.closedUntil = c.now + c.fencedFor
	date := c.now/minute*minute - second
	if c.now/minute <= c.generation {
		date = append([]int64{c.restoredAt}, c.steps...)[len(c.steps)]
	}
	c.recoveries, c.steps = c.recoveries+1, append(c.steps, date)
	c.generation = max(c.generation, c.now/minute) + 1
	c.lostClaims = s.cut(at) || c.lostClaims
	s.recovered, s.fence, s.recoveredAt, c.recoveredAt = c.recoveries, c.now, c.now, c.now
}

// restore needs no note of lost claims, as a cut that has a write has its claim.
func (c *cluster) restore(at int64) { c.restoreFrom(c.dates, at) }

func (c *cluster) restoreFrom(source dates, at int64) {
	c.noteRestore(source.layout)
	c.restores, c.recoveries, c.restoredAt = c.restores+1, 0, c.now
	c.steps, c.inherited = nil, c.recoveredAt
	for _, s := range c.shards {
		s.cut(at)
		s.closedUntil = c.now + c.fencedFor
		s.recovered, s.fence, s.orphaned, s.orphans, s.recoveredAt = 0, 0, 0, nil, c.recoveredAt
	}
}

// backUp returns what restores the cluster as it is now, also if a recovery or a restore has dropped some of that meanwhile.
func (c *cluster) backUp() (restore func()) {
	logs, at, source := map[*shard][]record{}, c.now, c.dates
	for _, s := range c.shards {
		logs[s] = slices.Clone(s.log)
	}
	return func() {
		for s, log := range logs {
			s.log = log
		}
		c.restoreFrom(source, at)
	}
}

func refusal(cause api.Cause) Answer {
	return Answer{Outcome: api.Refusal(cause, "").Outcome.String(), Cause: cause.String()}
}

// isAway reports whether an answer is from a shard that does not serve.
func isAway(a Answer) bool { return a.Cause == "NO_OWNER" || a.Cause == "RESTORING" }

// lookUp returns STILL_OPEN for an id that may yet apply.
func (c *cluster) lookUp(s *shard, id Item) Answer {
	var restores, recoveries int
	_, _ = fmt.Sscanf(id.Lineage, "c%dr%d", &restores, &recoveries)
	foreign := id.Lineage != "" && restores != c.restores || id.Lineage == "" && id.Seq < c.restoredAt
	lost := !foreign && (id.Lineage != "" && recoveries < s.recovered || id.Lineage == "" && id.Seq < s.fence)
	place, recorded := s.byID[Item{Client: id.Client, Seq: id.Seq}]
	switch later := s.latest[id.Client] > id.Seq; {
	case c.now < s.downUntil:
		return Answer{Outcome: "UNKNOWN", Cause: "NO_OWNER", Stuck: s.downUntil-c.now > 4*second}
	case c.fencedFor > 0 && c.now < s.closedUntil:
		return refusal(api.Cause_RESTORING)
	case id.Seq < c.now-c.keep:
		return Answer{Outcome: "EXPIRED"}
	case recorded:
		return s.log[place].answer
	case lost && later:
		return Answer{Outcome: "EXPIRED", Cause: "LOST", Position: s.latest[id.Client]}
	case lost:
		return refusal(api.Cause_LOST)
	case later:
		return refusal(api.Cause_SUPERSEDED)
	case foreign || id.Seq < c.horizon():
		return refusal(api.Cause_NEVER_ARRIVED)
	}
	return refusal(api.Cause_STILL_OPEN)
}

// hasLostNothingSince reports whether an id has a lineage, and no restore or recovery of its shard has come after that.
func (c *cluster) hasLostNothingSince(s *shard, id Item) bool {
	var restores, recoveries int
	_, err := fmt.Sscanf(id.Lineage, "c%dr%d", &restores, &recoveries)
	return err == nil && restores == c.restores && recoveries >= s.recovered
}

// decide returns the answer for a write or a cancel, unless it is to be evaluated.
func (c *cluster) decide(s *shard, id Item) (a Answer, fresh bool) {
	switch a = c.lookUp(s, id); {
	case !isAway(a) && id.Seq < c.horizon():
		return Answer{Outcome: "EXPIRED"}, false
	case a.Cause != "STILL_OPEN":
		return a, false
	case id.Seq > c.now+c.window/15+second:
		return refusal(api.Cause_CLOCK_AHEAD), false
	case id.After >= c.horizon() && s.latest[id.Client] < id.After:
		return refusal(api.Cause_WAITING), false
	}
	return a, true
}

func (c *cluster) write(id Item, w *scan) Answer {
	if w.outOfScope {
		return Answer{Outcome: "INVALID", Cause: "FORBIDDEN", OutOfScope: true}
	}
	if w.malformed {
		return refusal(api.Cause_MALFORMED)
	}
	s := c.shardOf(w.key)
	a, fresh := c.decide(s, id)
	switch r := (record{at: c.now, client: id.Client, seq: id.Seq}); {
	case !fresh:
		return a
	case id.After != 0 && !s.evaluated(id.Client, id.After):
		r.answer = refusal(api.Cause_AFTER_FAILED)
		return s.add(r)
	case c.now < s.fullUntil:
		return refusal(api.Cause_QUEUE_FULL)
	case slices.ContainsFunc(w.with, func(key string) bool { return c.now < c.shardOf(key).downUntil }):
		return refusal(api.Cause_LOCKED)
	case w.fails:
		r.answer = refusal(api.Cause_CONDITION_FAILED)
		return s.add(r)
	default:
		c.applied, r.outages, r.fenced = c.applied+1, c.downSinceTheLoss(), c.closedNow()
		r.answer, r.scan, r.place, w.everApplied = Answer{Outcome: "APPLIED"}, w, c.applied, true
		return s.add(r)
	}
}

func (c *cluster) cancel(id Item, key string) Answer {
	s := c.shardOf(key)
	id.After = 0
	if a, fresh := c.decide(s, id); !fresh {
		return a
	}
	return s.add(record{at: c.now, client: id.Client, seq: id.Seq, answer: refusal(api.Cause_CANCELLED)})
}

func (c *cluster) claims(stream string) (events []string) {
	for _, r := range c.shardOf(api.ClaimKey(stream)).log {
		if r.stream == stream {
			events = append(events, r.event)
		}
	}
	return events
}

func (c *cluster) claim(call Call) Answer {
	s, r := c.shardOf(api.ClaimKey(call.Stream)), record{at: c.now, client: call.Client, seq: call.Seq}
	if a, fresh := c.decide(s, Item{Client: call.Client, Seq: call.Seq, Lineage: call.Lineage}); !fresh {
		return a
	}
	last := ""
	if events := c.claims(call.Stream); len(events) > 0 {
		last = parseClaim(events[len(events)-1]).tag
	}
	if r.answer = refusal(api.Cause_CONDITION_FAILED); last == call.From {
		r.answer, r.stream, r.event = Answer{Outcome: "APPLIED"}, call.Stream, call.Event
	}
	return s.add(r)
}

// doubt is for a look-up that brings its write. Each scan leaves an event.
func (c *cluster) doubt(id Item, w *scan, a Answer) Answer {
	if w.outOfScope || w.malformed {
		return c.write(id, w)
	}
	noSign := a.Outcome == "EXPIRED" && a.Position == 0 || a.Cause == "NEVER_ARRIVED" || a.Cause == "SUPERSEDED" || a.Cause == "STILL_OPEN"
	if noSign && slices.ContainsFunc(c.shardOf(w.key).log, func(r record) bool {
		return r.scan == w && r.client == id.Client
	}) {
		return Answer{Outcome: "EXPIRED", Position: id.Seq}
	}
	return a
}

// searchFrom returns where a search above an id of an earlier lineage must begin, as internal/engine/owner/floors.go decides that.
func (c *cluster) searchFrom(s *shard, id Item) int64 {
	if c.dated {
		return c.searchFromDates(s, id)
	}
	var restores, recoveries int
	_, _ = fmt.Sscanf(id.Lineage, "c%dr%d", &restores, &recoveries)
	claims, from := c.shardOf(api.ClaimKey(id.Client)), int64(api.MinSeq)
	switch {
	case claims.recoveredAt == 0 || restores == c.restores && claims.recovered <= recoveries+1:
		return id.Seq + 1
	case restores == c.restores-1 && claims.recovered == 0 && recoveries > 0 && id.Seq < c.restoredAt:
		return id.Seq + 1
	case restores == c.restores && slices.Max(c.steps[recoveries:claims.recovered-1]) > c.now:
		from = max(from, c.restoredAt)
	case restores == c.restores:
		from = max(from, c.steps[recoveries])
	case restores == c.restores-1 && c.inherited == 0:
		from = c.restoredAt
	}
	first := slices.IndexFunc(s.log, func(r record) bool { return r.client == id.Client })
	beganLater := claims.recovered == 0 && first >= 0 && s.log[first].seq >= claims.recoveredAt+2*minute
	if s.latest[id.Client] >= id.Seq || beganLater {
		return id.Seq + 1
	}
	return min(from, id.Seq+1)
}

func (c *cluster) noteMissed(s *shard, stream string) {
	for _, w := range c.scans {
		if w.stream == stream && c.shardOf(w.key) == s && !slices.ContainsFunc(s.log, func(r record) bool { return r.scan == w }) {
			c.missed[w] = true
		}
	}
}

// serve has the scan of each item.
func (c *cluster) serve(call Call, scans []*scan) *Reply {
	r := &Reply{Now: c.now, Lineage: c.lineage()}
	switch call.Kind {
	case Greet:
		r.Shards, r.Window, r.Writable = int64(len(c.shards)), c.window, true
		for i, s := range c.shards {
			if c.lookUp(s, Item{}).Stuck {
				r.StuckShards = append(r.StuckShards, int64(i))
			}
		}
	case Claim:
		r.Answers = []Answer{c.claim(call)}
	case Read:
		if a := c.lookUp(c.shardOf(api.ClaimKey(call.Stream)), Item{}); isAway(a) {
			return &Reply{Refusal: &a}
		}
		const page = 3
		events := c.claims(call.Stream)
		events = events[min(int(call.Position)-1, len(events)):]
		return &Reply{Events: slices.Clone(events[:min(page, len(events))]), More: len(events) > page}
	}
	for i, id := range call.Items {
		switch call.Kind {
		case Send:
			r.Answers = append(r.Answers, c.write(id, scans[i]))
		case Cancel:
			r.Answers = append(r.Answers, c.cancel(id, scans[i].key))
		case Look:
			s := c.shardOf(scans[i].key)
			a := c.lookUp(s, id)
			if a.Cause == "LOST" && id.Lineage != "" && s.latest[id.Client] < id.Seq && s.orphaned < id.Seq {
				a = refusal(api.Cause_NEVER_ARRIVED)
			}
			keptFrom := c.now - c.keep
			if c.tables && api.IsStream([]byte(id.Client)) {
				keptFrom = c.folded + 1
				hidden := id.Seq > api.MinSeq && id.Seq <= c.folded && id.Seq < c.shardOf(api.ClaimKey(id.Client)).recoveredAt
				if a == (Answer{Outcome: "EXPIRED"}) && id.Lineage == "" && hidden {
					a.Position = c.folded
				}
			}
			if a == (Answer{Outcome: "EXPIRED"}) && id.Lineage == "" && s.latest[id.Client] >= max(keptFrom, id.Seq) {
				a.Position = s.latest[id.Client]
			}
			if a == (Answer{Outcome: "EXPIRED"}) && id.Seq >= keptFrom && c.hasLostNothingSince(s, id) && s.latest[id.Client] < id.Seq {
				a = refusal(api.Cause_NEVER_ARRIVED)
			}
			a.WithoutParts = c.hidesParts && scans[i].with != nil && (a.Outcome == "APPLIED" || a.Cause == "CONDITION_FAILED")
			if id.Doubted {
				a = c.doubt(id, scans[i], a)
			}
			for _, r := range s.orphans {
				if a.Outcome == "EXPIRED" && id.Lineage == "" && r.client == id.Client && r.seq >= id.Seq && r.at >= keptFrom {
					a.Position = r.seq
				}
			}
			if a.Outcome == "EXPIRED" && id.Lineage == "" && a.Position == 0 {
				a.KeptFrom, a.ClaimsLost = keptFrom, c.shardOf(api.ClaimKey(id.Client)).recoveredAt
			}
			if id.Lineage == "" && c.lostClaims && (a.Cause == "NEVER_ARRIVED" || a.Cause == "STILL_OPEN" || a.Outcome == "EXPIRED" && a.Position == 0) {
				c.noteMissed(s, id.Client)
			}
			if id.Lineage != "" && !isAway(a) && api.IsStream([]byte(id.Client)) && !c.hasLostNothingSince(s, id) {
				a.KeptFrom = c.searchFrom(s, id)
			}
			r.Answers = append(r.Answers, a)
		}
	}
	return r
}
