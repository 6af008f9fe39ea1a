package sim

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
)

const (
	// maxOpen bounds the writes that one client has in flight.
	maxOpen = 6
	// farAhead is when a client stops waiting for cluster time to reach an id.
	farAhead = 10 * time.Second
)

// client follows the rules for retries, and tries all that they allow.
type client struct {
	world *world
	name  string
	// offset turns the simulator's time into the client's idea of cluster time. It is 0 until it has one.
	offset  int64
	lastSeq uint64
	// open has the writes whose outcomes it does not know, oldest first.
	open        []*write
	asleepUntil time.Duration
}

func (w *world) newClient() *client {
	c := &client{world: w, name: w.newClientName()}
	w.clients = append(w.clients, c)
	return c
}

func (w *world) startClients() {
	for range w.shape.clients {
		w.newClient().live()
	}
	if w.shape.followUps > 0 {
		w.every(time.Second/2, w.tendRefused)
	}
	w.startParts()
	if w.shape.hasStreams() {
		w.every(time.Second/4, w.openOutbox)
	}
	w.startSubscribers()
	if w.shape.staleReads {
		w.startStaleReaders()
	}
	if w.shape.feeds > 0 {
		w.startConsumers()
	}
}

// live does one thing after another until the faults stop.
func (c *client) live() {
	w := c.world
	if w.calm {
		return
	}
	next := c
	switch roll := w.dice.IntN(200); {
	case w.now < c.asleepUntil:
	case roll < 70 || c.offset == 0:
		c.read()
	case roll < 194:
		for range pick(w.dice, 1, 1, 1, 3) {
			if len(c.open) < maxOpen && w.usesFeed() {
				c.issue(w.addParts(w.addFollowUps(c.draftForFeed())))
			} else if len(c.open) < maxOpen {
				c.issue(w.addParts(w.addFollowUps(c.draft(pick(w.dice, w.keys...)))))
			}
		}
	case roll < 196:
		c.sleep()
	case roll < 198:
		stranger := w.newClient()
		stranger.offset = epoch + pick(w.dice, -24*time.Hour, 24*time.Hour).Microseconds()
		stranger.issue(stranger.draft(pick(w.dice, w.keys...)))
	default:
		next = w.newClient()
	}
	w.after(w.dice.between(0, w.shape.think), next.live)
}

// sleep may outlast the window, on a device whose clock may stand still meanwhile.
func (c *client) sleep() {
	w := c.world
	nap := w.dice.between(0, min(2*w.shape.window, 8*time.Second))
	c.asleepUntil = w.now + nap
	c.offset -= pick(w.dice, 0, nap, time.Hour).Microseconds()
}

// sample takes the time from a response that came promptly.
func (c *client) sample(response *api.Response, asked time.Duration) {
	if w := c.world; response.Now != 0 && (c.offset == 0 || w.now-asked < 300*time.Millisecond) {
		c.offset = int64(response.Now) - w.now.Microseconds()
	}
}

func (c *client) read() {
	w, asked := c.world, c.world.now
	w.transmit(w.anyRead(), nil, func(response *api.Response) { c.sample(response, asked) })
}

func (w *world) anyRead() *api.Request {
	key := pick(w.dice, w.keys...)
	request := recordRequest(key)
	switch w.dice.IntN(8) {
	case 0:
		request.Request = &api.Request_Route{Route: &api.KeyRequest{Key: key}}
	case 1, 2:
		length := len(w.ledgerOf(key).record(key).events)
		from, limit := uint64(max(0, length+1-w.dice.IntN(8))), uint32(w.dice.IntN(6))
		request.Request = &api.Request_History{History: &api.HistoryRequest{Key: key, Field: historyField, From: from, Limit: limit}}
	}
	if w.usesFeed() {
		request = w.readFeed()
	}
	return request
}

// draft makes the client's next write. Every write counts itself and appends
// its own id, so any record shows which writes it has had. Some also have a condition.
func (c *client) draft(key string) *write {
	w := c.world
	c.lastSeq = max(c.lastSeq+1, uint64(w.now.Microseconds()+c.offset))
	request := &api.WriteRequest{Client: c.name, Seq: c.lastSeq, Key: key}
	for _, earlier := range c.open {
		if w.ledgerOf(earlier.request.Key) == w.ledgerOf(key) {
			request.After = earlier.request.Seq
		}
	}
	request.Ops = w.countingOps(key, idOf(request).String())
	if w.dice.chance(w.shape.expiry) {
		request.Ops = append(request.Ops, expireOp(w.anyLife()))
	}
	return w.newWrite(request)
}

// countingOps returns the operations that append a text to a record, count that, and may have a condition.
func (w *world) countingOps(key, text string) []*api.Op {
	add := &api.Add{Field: counterField, Amount: 1}
	ops := []*api.Op{
		{Op: &api.Op_Append{Append: &api.Append{Field: historyField, Event: text}}},
		{Op: &api.Op_Add{Add: add}},
	}
	switch w.dice.IntN(8) {
	case 0:
		add.Max = new(int64(len(w.ledgerOf(key).record(key).events) + w.dice.IntN(3)))
	case 1, 2:
		move := &api.Move{Field: stateField, From: pick(w.dice, "", "out", "in"), To: pick(w.dice, "", "out", "in")}
		ops = append(ops, &api.Op{Op: &api.Op_Move{Move: move}})
	}
	return ops
}

func (c *client) issue(wr *write) {
	c.open = append(c.open, wr)
	c.pursue(wr)
}

// pursue sends a write, its cancel or its look-up until the outcome is known.
func (c *client) pursue(wr *write) {
	w := c.world
	if !slices.Contains(c.open, wr) {
		return
	}
	w.after(w.dice.between(20*time.Millisecond, 1500*time.Millisecond), func() { c.pursue(wr) })
	if w.now < c.asleepUntil {
		return
	}
	request, asked := wr.copy(), w.now
	switch roll := w.dice.IntN(30); {
	case wr.toldExpired || roll == 0:
		request = wr.lookUp()
	case wr.orphaned || roll == 1:
		request = wr.cancel()
	}
	w.transmit(request, wr, func(response *api.Response) {
		c.sample(response, asked)
		c.hear(wr, request, response)
	})
}

func (c *client) hear(wr *write, request *api.Request, response *api.Response) {
	switch answer := response.GetAnswer(); {
	case !slices.Contains(c.open, wr):
	case answer.Outcome == api.Outcome_EXPIRED && request.GetOutcome() == nil:
		wr.toldExpired = true
	case answer.Cause == api.Cause_CLOCK_AHEAD && wr.request.Seq > response.Now+uint64(farAhead.Microseconds()):
		// Neither a retry nor a cancel can settle it for a long while.
		c.close(wr)
		for _, later := range c.open {
			later.orphaned = later.orphaned || later.request.After == wr.request.Seq
		}
	case answer.Outcome != api.Outcome_UNKNOWN:
		c.close(wr)
		c.world.haunt(wr)
	}
}

func (c *client) close(wr *write) {
	c.open = slices.DeleteFunc(c.open, func(open *write) bool { return open == wr })
}

// haunt may send a settled id again, at any time up to well past its window.
func (w *world) haunt(wr *write) {
	if w.calm || !w.dice.chance(0.4) {
		return
	}
	delay := pick(w.dice, w.dice.upTo(4*time.Second), w.dice.between(0, min(3*w.shape.window/2, 15*time.Second)))
	w.after(delay, func() {
		form := pick(w.dice, wr.copy, wr.copy, wr.copy, wr.cancel, wr.lookUp, wr.lookUp, wr.reuse)
		request := form()
		if w.recoveryIsDue && request.GetWrite() != nil {
			// A deposed owner may log other content under the id, and a recovery keep that. The ledger knows one content for an id.
			request = wr.copy()
		}
		w.transmit(request, wr, func(*api.Response) { w.haunt(wr) })
	})
}
