package sim

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client/session"
	"github.com/parcelwise/waybill/internal/transport/turn"
)

const (
	// badLoss is the chance that a bad link loses a request, and that it loses a reply.
	badLoss = 0.05
	// crudeEvery is how often a crude client sends a copy of each open write.
	crudeEvery = 50 * time.Millisecond
	// dialTimeout and startWait are as in package client, and synRetry as in TCP.
	dialTimeout, startWait, synRetry = 5 * time.Second, 3 * time.Second, time.Second
)

var errNetwork = errors.New("the simulated connection has failed")

// caller is one scanner or hub server. It is the Host of the Go library's real session.
type caller struct {
	run     *loadRun
	session *session.Session
	bad     bool
	// handshake is what its connection costs a node.
	handshake time.Duration
	// weight is how many real requests each of its own stands for. Scanners are thinned in number, and keep as many in flight.
	weight int
	// alarm is when its timer fires.
	alarm time.Duration
}

func (r *loadRun) newCaller(config session.Config, bad bool) *caller {
	c := &caller{run: r, bad: bad, handshake: r.costs[costHandshake], weight: 1, alarm: never}
	if config.Direct {
		c.handshake /= time.Duration(r.scenario.hardware.weight) // Hub servers are not thinned.
		c.weight = r.scenario.hardware.weight
	}
	config.MaxQueued, config.Rand = math.MaxInt32, r.dice.Rand
	for _, m := range r.machines {
		config.Addrs = append(config.Addrs, m.String())
	}
	c.session = session.New(config, c)
	// The first connections come at a pace that the nodes can take.
	spread := 2 * r.costs.of(costHandshake, uint64(r.scenario.hardware.scannersEach))
	r.after(r.dice.between(0, spread), func() { c.submit(&session.Call{Kind: session.Map}) })
	return c
}

func (c *caller) submit(call *session.Call) { must(c.session.Submit(c.run.now, call)) }

func (c *caller) read(key string) {
	c.submit(&session.Call{Request: api.Request{Request: recordRequest(key).Request}})
}

// Done implements session.Host.
func (c *caller) Done(call *session.Call, response *api.Response, why error) {
	number, isWrite := call.Owner.(int)
	if !isWrite {
		return
	}
	r := c.run
	if response.GetAnswer().GetOutcome() != api.Outcome_APPLIED {
		r.violate(TrueRefusals, "a write with no condition ends with %v (%v)", response, why)
	}
	r.waits[number].done, r.waits[number].write = r.now, r.writes[idOf(&call.Write)]
	r.served++
}

// WakeAt implements session.Host.
func (c *caller) WakeAt(at time.Duration) {
	c.alarm = at
	c.run.after(max(at-c.run.now, 0), func() {
		if c.alarm == at {
			c.alarm = never
			c.session.Tick(c.run.now)
		}
	})
}

// dialling is a dial that is under way.
type dialling struct {
	*caller
	dial  *session.Dial
	to    *machine
	ended bool
	// deadline is when its present step fails.
	deadline time.Duration
}

// Dial implements session.Host.
func (c *caller) Dial(dial *session.Dial) (cancel func()) {
	r := c.run
	to := r.machines[slices.IndexFunc(r.machines, func(m *machine) bool { return m.String() == dial.Addr })]
	d := &dialling{caller: c, dial: dial, to: to}
	d.allowTime()
	r.after(2*r.costs[costLatency], d.connect)
	return func() { r.after(0, d.fail) }
}

func (d *dialling) allowTime() {
	d.deadline = d.run.now + dialTimeout
	d.run.after(dialTimeout, func() {
		if d.run.now == d.deadline {
			d.fail()
		}
	})
}

func (d *dialling) fail() {
	if !d.ended {
		d.ended = true
		d.session.DialFailed(d.run.now, d.dial, errNetwork)
	}
}

// connect takes a round trip each for TCP, TLS and the upgrade. The node pays even if the client has given up.
func (d *dialling) connect() {
	r := d.run
	switch n := r.nodes[d.to.id]; {
	case d.ended:
	case r.health[d.to.id].dark:
		r.after(synRetry, d.connect)
	case n.ended:
		d.fail()
	default:
		d.session.Accepted(r.now, d.dial)
		d.allowTime()
		opened, began := &conn{caller: d.caller, node: n, dialling: d, copies: make(map[*write][]frame)}, r.now
		n.port.accept(opened, func() { d.upgrade(opened, began, r.now+startWait) })
	}
}

// upgrade ends the dial. A node that is starting keeps a patient one for a while.
func (d *dialling) upgrade(opened *conn, began, until time.Duration) {
	r, n := d.run, opened.node
	if d.dial.Patient && r.now < until && (!n.started || n.clusterTime() == 0) {
		n.after(turn.WatchInterval, func() { d.upgrade(opened, began, until) })
		return
	}
	r.after(4*r.costs[costLatency], func() {
		if d.ended || opened.severed {
			opened.Close()
			return
		}
		d.ended = true
		opened.link = d.session.Dialled(r.now, d.dial, opened, r.now-began)
	})
}

// Send implements session.Conn.
func (c *conn) Send(request *api.Request, _ time.Duration) {
	r, f := c.caller.run, frame{tag: request.Tag}
	sent := request.GetWrite()
	if sent == nil {
		f.request = request.CloneVT()
		c.transmit(f)
		return
	}
	r.attemptsMade++
	if f.write, f.after = r.writes[idOf(sent)], sent.After; f.write == nil {
		f.write = r.newWrite(&api.WriteRequest{Client: sent.Client, Seq: sent.Seq, After: sent.After, Key: sent.Key, Ops: sent.Ops})
	}
	r.note(f.write, "sent to", c.node)
	c.transmit(f)
	if r.scenario.crude {
		f.write.sends++
		f.pestering = true
		c.pester(f, f.write.sends)
	}
}

func (c *conn) transmit(f frame) {
	if r := c.caller.run; !c.caller.bad || !r.dice.chance(badLoss) {
		r.after(r.costs[costLatency], func() { c.arrive(f) })
	}
}

// pester sends copies of a write's latest attempt with no backoff, until some node has given its answer.
func (c *conn) pester(f frame, send int) {
	c.caller.run.after(crudeEvery, func() {
		if f.write.final == nil && f.write.sends == send && !c.closed {
			c.transmit(f)
			c.pester(f, send)
		}
	})
}

// Flush implements session.Conn. Nothing is held back.
func (c *conn) Flush() {}

// Full implements session.Conn. A client's calls in flight fit into any socket.
func (c *conn) Full() bool { return false }

// CloseIfSilent implements session.Conn. A simulated client is never late to read.
func (c *conn) CloseIfSilent() { c.caller.run.after(0, c.broke) }

// Close implements session.Conn.
func (c *conn) Close() {
	c.closed = true
	c.drop()
}

func (c *conn) receive(response *api.Response) {
	if r := c.caller.run; !c.caller.bad || !r.dice.chance(badLoss) {
		c.caller.session.Received(r.now, c.link, response)
	}
}

func (c *conn) broke() {
	if c.link == nil {
		c.dialling.fail()
	} else if !c.closed {
		c.caller.session.Broke(c.caller.run.now, c.link, errNetwork)
	}
}
