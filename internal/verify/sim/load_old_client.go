package sim

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

// oldClient is a model of package client's time-outs, pings and choice of nodes, which read the clock and so cannot run here.
type oldClient struct {
	*caller
	name     string
	direct   bool
	inFlight int
	lastSeq  uint64
	numbered uint64
	lossy    bool
	tokens   float64
	tickedAt time.Duration

	queued, active []*oldCall
	links          []oldLink
	home           cluster.NodeID
	hints          map[uint32]*api.Hint
}

type oldCall struct {
	request            *api.Request
	shard              uint32
	done               func()
	on, avoid          cluster.NodeID
	first, sentAt, due time.Duration
	setbacks           int
}

type oldLink struct {
	conn                               *conn
	dialAt, shunnedTo, heldAt, heardAt time.Duration
	pingedAt, echoedTo                 time.Duration
	owed                               int
}

const oldFailover, oldShun, oldPing = 1400 * time.Millisecond, 3 * time.Second, 1 << 63

func (c *oldClient) start(owner *caller, name string, direct bool, inFlight int) {
	r := owner.run
	*c = oldClient{caller: owner, name: name, direct: direct, inFlight: inFlight, lossy: owner.bad, tokens: float64(inFlight + 10), hints: map[uint32]*api.Hint{}}
	c.links, c.home = make([]oldLink, len(r.machines)+1), pick(r.dice, r.machines...).id
	for _, m := range r.machines {
		if direct || m.id == c.home {
			c.usable(m.id, 0)
		}
	}
}

func (c *oldClient) submit(request *api.Request, done func()) {
	c.queued = append(c.queued, &oldCall{request: request, done: done, shard: api.ShardOf(request.Key(), c.run.shape.shards)})
	c.admit()
}

func (c *oldClient) admit() {
	for ; len(c.queued) > 0 && len(c.active) < c.inFlight; c.queued = c.queued[1:] {
		c.active = append(c.active, c.queued[0])
		c.try(c.queued[0])
	}
}

// usable dials a node that would suit, if it has no connection.
func (c *oldClient) usable(id, avoid cluster.NodeID) bool {
	l, now := &c.links[id], c.run.now
	if id == avoid || now < l.shunnedTo {
		return false
	}
	if l.conn == nil && now >= l.dialAt {
		l.dialAt = now + oldShun
		c.dial(id, func(opened *conn) {
			if l.dialAt = c.run.now + c.run.dice.between(200*time.Millisecond, time.Second); opened == nil {
				l.shunnedTo = l.dialAt
			} else if l.conn == nil && !opened.severed {
				l.conn = opened
			}
			c.wakeAt(c.run.now)
		})
	}
	return l.conn != nil
}

func (c *oldClient) pick(w *oldCall) cluster.NodeID {
	r := c.run
	owner := r.layout().Placements[w.shard].Nodes[0]
	if hint := c.hints[w.shard]; hint != nil {
		owner = cluster.NodeID(hint.Node)
	}
	if c.direct && c.usable(owner, w.avoid) {
		return owner
	}
	for range 8 {
		l := &c.links[c.home]
		if c.usable(c.home, w.avoid) {
			return c.home
		}
		if dialling := c.home != w.avoid && r.now >= l.shunnedTo && l.dialAt > r.now+oldShun-250*time.Millisecond; dialling && !c.direct {
			break
		}
		c.home = pick(r.dice, r.machines...).id
	}
	w.avoid = 0
	return 0
}

func (c *oldClient) try(w *oldCall) {
	r := c.run
	c.wakeAt(r.now + 50*time.Millisecond)
	write := w.request.GetWrite()
	var after uint64
	for _, earlier := range c.active {
		if earlier == w || write == nil {
			break
		}
		if earlier.shard == w.shard && earlier.request.GetWrite() != nil {
			if earlier.on == 0 {
				return
			}
			after = earlier.request.GetWrite().Seq
		}
	}
	if w.on = c.pick(w); w.on == 0 {
		return
	}
	if w.first == 0 {
		c.numbered++
		w.first, w.request.Tag = r.now, c.numbered
		if write != nil {
			c.lastSeq = max(c.lastSeq+1, uint64(r.trueTime()+r.time.ahead))
			write.Client, write.Seq = c.name, c.lastSeq
		}
	}
	if write != nil {
		write.After = after
	}
	timeout := max(2*(r.now-w.first), oldFailover)
	if c.lossy {
		timeout = 100 * time.Millisecond << min(w.setbacks, 6)
	}
	w.sentAt, w.due = r.now, r.now+min(timeout, 5*time.Second)
	l := &c.links[w.on]
	if l.owed++; l.owed == 1 {
		l.heardAt = r.now
	}
	c.send(l.conn, w.request)
}

func (c *oldClient) withdraw(w *oldCall, wait time.Duration) {
	if w.on != 0 {
		c.links[w.on].owed--
	}
	w.on, w.due = 0, c.run.now+wait
}

func (c *oldClient) earn(tokens float64) { c.tokens = min(c.tokens+tokens, float64(c.inFlight+10)) }

func (c *oldClient) goAround(w *oldCall) {
	if w.avoid = w.on; !c.direct {
		c.links[w.on].shunnedTo = c.run.now + oldShun
	}
}

func (c *oldClient) tick() {
	now := c.run.now
	c.earn(max(2, float64(c.inFlight)/16) * (now - c.tickedAt).Seconds())
	c.tickedAt = now
	for id := range c.links {
		switch l := &c.links[id]; {
		case l.conn == nil || l.owed == 0 || now-l.heardAt < 200*time.Millisecond:
		case now-l.heardAt > 800*time.Millisecond:
			l.shunnedTo = now + oldShun
			c.broken(l.conn)
		case now-l.pingedAt >= 200*time.Millisecond:
			l.pingedAt = now
			c.send(l.conn, &api.Request{Tag: oldPing | uint64(now), Request: &api.Request_Ping{Ping: &api.Empty{}}})
		}
	}
	for _, w := range c.active {
		if w.on != 0 && now >= w.due {
			if l := &c.links[w.on]; l.heldAt > w.sentAt && (now-w.sentAt < 5*time.Second || l.echoedTo < w.sentAt+oldFailover) {
				w.due = now + oldFailover
				continue
			}
			if c.tokens < 1 {
				continue
			}
			if c.tokens--; now-w.sentAt >= oldFailover {
				c.goAround(w)
			}
			w.setbacks++
			c.withdraw(w, 0)
		}
		if w.on == 0 && now >= w.due {
			c.try(w)
		}
	}
	if len(c.active) > 0 {
		c.wakeAt(now + 50*time.Millisecond)
	}
}

func (c *oldClient) broken(open *conn) {
	id := open.node.machine.id
	if c.hangUp(open); c.links[id].conn != open {
		return
	}
	c.links[id].conn = nil
	for _, w := range c.active {
		if w.on == id {
			c.withdraw(w, 0)
		}
	}
	c.wakeAt(c.run.now)
}

func (c *oldClient) receive(from *conn, response *api.Response) {
	r, l := c.run, &c.links[from.node.machine.id]
	l.heardAt = r.now
	if hint := response.Hint; hint != nil && c.direct && hint.Term > c.hints[hint.Shard].GetTerm() {
		c.hints[hint.Shard] = hint
	}
	if response.Tag == 0 {
		l.heldAt = r.now
		return
	}
	at := slices.IndexFunc(c.active, func(w *oldCall) bool { return w.request.Tag == response.Tag })
	if at < 0 {
		return
	}
	w, answer := c.active[at], response.GetAnswer()
	l.echoedTo = max(l.echoedTo, w.sentAt)
	if answer.GetOutcome() != api.Outcome_UNKNOWN {
		c.withdraw(w, 0)
		c.active = slices.Delete(c.active, at, at+1)
		c.earn(1)
		w.done()
		c.admit()
	} else if w.on == from.node.machine.id {
		if answer.Cause == api.Cause_NO_OWNER || answer.Cause == api.Cause_NOT_SERVING {
			c.goAround(w)
		}
		backoff := min(20*time.Millisecond<<min(w.setbacks, 8), 2*time.Second)
		w.setbacks++
		c.withdraw(w, r.dice.between(backoff/2, backoff)-(r.now-w.sentAt))
	}
}
