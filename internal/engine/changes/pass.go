package changes

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

const (
	// overshoot is by how much a page may pass its size. So may each node's reply its share. Only a single entry may be larger.
	overshoot = 256 << 10
	// A pass asks for so many times the places that the last one had room for.
	spanGrowth = 4
	// listedStuck bounds the stuck shards that a page names.
	listedStuck = 64
)

// An Exchange is a query for a node. Its Reply stays nil if the node does not answer.
type Exchange struct {
	Node  cluster.NodeID
	Query *Query
	Reply *Reply
	// places has the number of each shard's in the cursor.
	places []int
}

// A search is for one shard's run, in one pass.
type search struct {
	found *run
	// Of the nodes that were tried, those in heard have said what they keep. They have named the keepers, which may have more.
	tried, heard, keepers []cluster.NodeID
	// first, if replicas no longer have the place, is the next that any of them has.
	first uint64
	// ownerLacks is set if the owner is one of those.
	ownerLacks bool
	// copies gives the shard its next piece of records, settles its oldest place, and skipped leaves it out of the pass.
	copies, settles, skipped bool
	// rests is set if it had reached its goal when the pass began. It is then asked only for its checksum.
	rests bool
	// starts has the run of each replica that has settled it.
	starts []*run
	// probed is set if it awaits its copy, and was asked only to see whether anybody serves it.
	probed bool
}

type pass struct {
	*Reader
	layout   *cluster.Map
	owners   Owners
	searches []search
	// restarts has the places that have accepted a loss, and go on at the present.
	restarts []int
	// room is for the changes of one round of exchanges, which send makes.
	room int
	send func([]*Exchange)
}

// Pass asks for each shard's next changes once, until the page has about size bytes. It returns the refusal, if any.
// Now is a cluster time from before the call. Send gives each exchange its reply, and may be called several times.
func (r *Reader) Pass(layout *cluster.Map, owners Owners, now uint64, size int, send func([]*Exchange)) *api.Answer {
	c := &r.cursor
	if layout.LineageName() != c.lineage || layout.Restoring() {
		return api.Refusal(api.Cause_RESTORING, "the cluster is being restored or recovered")
	}
	p := &pass{Reader: r, layout: layout, owners: owners, searches: make([]search, len(c.places)), room: size - r.size, send: send}
	keys := p.chooseCopies()
	p.chooseStarts()
	open := make([]int, 0, len(c.places))
	for n := range c.places {
		i := (c.turn + n) % len(c.places)
		p.searches[i].rests = c.goals[i] == reached
		if (p.searches[i].rests || c.span != 0 && n >= c.span) && c.places[i].follows == 0 && !p.searches[i].settles {
			p.searches[i].skipped = true
		} else if !p.awaitsCopy(i) {
			open = append(open, i)
		}
	}
	if !p.search(open) || !p.replaceCopies(mostKeys-keys) {
		if refusal := r.putBack(); refusal != nil {
			return refusal
		}
		return r.Pass(layout, owners, now, size, send) // No log can contradict the new places, and the page must have them.
	}
	p.judgeStarts(now)
	if refusal := p.merge(now, size); refusal != nil {
		return refusal
	}
	p.restart()
	return nil
}

// search asks one node after another for some places. It returns false if a log contradicts the cursor.
func (p *pass) search(open []int) bool {
	c := &p.cursor
	for len(open) > 0 {
		exchanges := p.plan(open, p.room)
		p.send(exchanges)
		open = open[:0]
		for _, e := range exchanges {
			if e.Reply != nil {
				c.latest = max(c.latest, e.Reply.latest)
			}
			for n, i := range e.places {
				if e.Reply != nil && e.Reply.runs[n].status == rewound {
					return false
				} else if !p.hear(i, e, n) {
					open = append(open, i)
				}
			}
		}
		slices.SortFunc(open, func(a, b int) int {
			return (a-c.turn+len(c.places))%len(c.places) - (b-c.turn+len(c.places))%len(c.places)
		})
	}
	return true
}

// plan leaves out the places that have no node left to ask.
func (p *pass) plan(open []int, room int) (exchanges []*Exchange) {
	c, byNode := &p.cursor, map[cluster.NodeID]*Exchange{}
	for _, i := range open {
		node := p.owners.next(p.layout, c.shard(i), &p.searches[i])
		if node == 0 {
			continue
		}
		e := byNode[node]
		if e == nil {
			e = &Exchange{Node: node, Query: &Query{lineage: c.lineage, prefix: p.request.Prefix, until: p.request.Until, latest: c.latest, stride: c.stride, since: c.since}}
			byNode[node], exchanges = e, append(exchanges, e)
		}
		e.Query.asks, e.places = append(e.Query.asks, ask{c.places[i], c.shard(i), p.searches[i].copies, p.searches[i].settles, c.goals[i], c.limit(i, p.layout.KeepLog)}), append(e.places, i)
	}
	for _, e := range exchanges {
		e.Query.Room = max(room/len(exchanges), 1)
	}
	return exchanges
}

// hear takes what an exchange says of its nth shard, and reports whether it is the owner's last word. Others' are kept in case that never comes.
func (p *pass) hear(i int, e *Exchange, n int) bool {
	s, shard := &p.searches[i], p.cursor.shard(i)
	if e.Reply != nil && e.Reply.runs[n].status != elsewhere {
		r := &e.Reply.runs[n]
		if r.status == gone {
			s.first, s.ownerLacks = min(cmp.Or(s.first, r.next), r.next), s.ownerLacks || r.owned
		} else {
			if s.found == nil || r.beats(s.found) {
				s.found = r
			}
			if r.first != 0 {
				s.starts = append(s.starts, r)
			}
			if p.owners.note(shard, r.leader); r.owned && len(r.keepers) == 0 {
				s.keepers = nil
				return true
			}
		}
		s.heard, s.keepers = append(s.heard, e.Node), append(s.keepers, r.keepers...)
	} else if e.Reply != nil && e.Reply.runs[n].unreceived {
		s.heard = append(s.heard, e.Node)
	}
	s.tried = append(s.tried, e.Node)
	return false
}

// beats reports whether a run is better than another replica's from the same place.
func (r *run) beats(other *run) bool {
	switch {
	case r.first != other.first:
		return r.first < other.first
	case r.owned || other.owned:
		return r.owned
	case r.place != other.place:
		return r.next > other.next
	}
	// The best run speaks for all followers, so one whose log ends here must not hide one that has more.
	return other.unreceived || other.status == whole && r.status != whole
}

// putBack is for a log that contradicts the cursor within its lineage. No place can be trusted then, and the oldest changes would come twice.
func (r *Reader) putBack() *api.Answer {
	if !r.request.AcceptLoss {
		return rewoundRefusal()
	}
	c := &r.cursor
	for i := range c.places {
		c.places[i], r.lost = startOf(max(r.request.From, api.ChangesRequest_NOW)), append(r.lost, c.shard(i))
	}
	c.latest, c.through, c.swept, c.span, c.atEnd = 0, 0, 0, 0, false
	clear(c.goals)
	clear(c.fronts)
	r.runs, r.size, r.count = nil, 0, 0
	return nil
}

// merge takes the runs that fit, in turn.
func (p *pass) merge(now uint64, size int) *api.Answer {
	c := &p.cursor
	c.atEnd, p.stuck, p.advanced = true, nil, false
	start, inTurn, sameRound, passed, all := c.turn, true, true, 0, now
	for n := range c.places {
		i := (start + n) % len(c.places)
		found, through := p.searches[i].found, uint64(0)
		switch {
		case p.searches[i].rests && sameRound:
			c.atEnd, all, through = false, 0, c.swept
		case p.searches[i].skipped, p.searches[i].rests:
			c.atEnd, inTurn = false, false
		case p.awaitsCopy(i) && (found != nil || !p.searches[i].probed):
			c.atEnd = false
		case found == nil, found.unreceived && !found.owned && p.searches[i].ownerLacks: // Such a follower needs a snapshot itself.
			if refusal := p.miss(i); refusal != nil {
				return refusal
			}
		case p.size > 0 && len(found.changes) > 0 && p.size+len(found.changes) > size+overshoot:
			c.atEnd, inTurn = false, false
		default:
			through = p.take(i, now)
			inTurn = p.pace(i, through, sameRound) && inTurn
		}
		if all = min(all, through); inTurn {
			c.swept, c.turn, passed = min(c.swept, through), (i+1)%len(c.places), passed+1
			if c.turn == 0 {
				c.endRound(p.layout.KeepLog)
				sameRound = false
			}
		}
	}
	c.through = max(c.through, all)
	if c.span = spanGrowth * (passed + 2*len(p.layout.Nodes)); c.span >= len(c.places) {
		c.span = 0
	}
	return nil
}

// take adds a shard's run to the page, and returns the time that it has been read up to, or 0.
func (p *pass) take(i int, now uint64) (through uint64) {
	c, found := &p.cursor, p.searches[i].found
	advances := found.place != c.places[i]
	if advances {
		p.moved[i], p.advanced = true, true
	}
	if found.lasts != 0 && found.lasts < now {
		c.fronts[i] = (now-found.lasts)/frontUnit + 1
	}
	c.places[i], c.atEnd = found.place, c.atEnd && found.status == whole
	if len(found.changes) > 0 {
		p.runs, p.size, p.count = append(p.runs, found.changes), p.size+len(found.changes), p.count+found.count
	}
	if p.searches[i].ownerLacks && (advances || found.status != whole) {
		c.atEnd = false
	} else if !found.owned {
		p.noteStuck(c.shard(i))
	}
	switch {
	case found.mode != exact:
		return 0
	case p.request.Until != 0:
		return min(found.time, now) // It also wants the changes that were decided by then, and acknowledged later.
	}
	return min(max(found.time, found.through), now)
}

// miss is for a shard that no node has served.
func (p *pass) miss(i int) *api.Answer {
	c, s := &p.cursor, &p.searches[i]
	at, shard := &c.places[i], c.shard(i)
	switch {
	case s.first == 0 || !s.heardAll():
		if p.noteStuck(shard); at.next == 0 && at.mode != copying {
			return api.Refusal(api.Cause_NO_OWNER, fmt.Sprintf("too few replicas of shard %d answer, so a consumer can't start there", shard))
		}
		return nil
	case p.moved[i]:
		c.atEnd = false // A loss comes before all that its page has of the shard, so this is for the next.
		return nil
	case !p.request.AcceptLoss:
		if at.mode == oldest && c.since != 0 {
			return api.Refusal(api.Cause_TRIMMED, fmt.Sprintf("the time is too old: the log of shard %d does not reach back to it", shard))
		}
		return api.Refusal(api.Cause_TRIMMED, fmt.Sprintf("the cursor is too old: the next changes of shard %d are no longer kept", shard))
	case p.request.From == api.ChangesRequest_OLDEST:
		if at.next, at.follows = s.first, 0; at.mode == oldest {
			at.mode = exact
		}
	case p.request.From == api.ChangesRequest_NOW:
		p.restarts, c.atEnd = append(p.restarts, i), false
		return nil
	default:
		*at = place{next: at.next, mode: copying}
	}
	p.lost, c.atEnd, c.fronts[i] = append(p.lost, shard), false, 0
	return nil
}

// restart tells of a loss only together with the place at which the shard goes on.
// A consumer may read the shard's records afresh once it is told, and is owed all that follows.
func (p *pass) restart() {
	c := &p.cursor
	old := make([]place, len(p.restarts))
	for n, i := range p.restarts {
		old[n], c.places[i], p.searches[i] = c.places[i], place{next: c.places[i].next, mode: newest}, search{}
	}
	agree := p.search(slices.Clone(p.restarts))
	for n, i := range p.restarts {
		if found := p.searches[i].found; agree && found != nil {
			c.places[i], p.lost = found.place, append(p.lost, c.shard(i))
		} else {
			c.places[i] = old[n]
			p.noteStuck(c.shard(i))
		}
	}
}

func (p *pass) noteStuck(shard uint32) {
	p.owners.passOver(p.layout, shard)
	if len(p.stuck) < listedStuck {
		p.stuck = append(p.stuck, shard)
	}
}
