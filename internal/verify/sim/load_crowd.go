package sim

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

// The standard load, as in docs/contributors/benchmarks.md.
const (
	scannerShare                 = 0.12
	hubInFlight, scannerInFlight = 256, 4
	readShare                    = 0.1
	// newKeyShare of the writes start a record. The others go to one of the latest recentKeys.
	newKeyShare, recentKeys = 0.1, 4096
	// One client in badEvery loses requests and replies.
	badEvery, badLoss = 10, 0.05
	// crudeEvery is how often a crude client sends a copy of each open write.
	crudeEvery = 50 * time.Millisecond
)

var event100 = strings.Repeat("0123456789", 10)

// wait is one write, from when it was due to its final answer.
type wait struct {
	due, done time.Duration
	// ideal is when the ideal queue was done with it.
	ideal time.Duration
	// clean is set if its client's link loses nothing.
	clean bool
}

// caller is one scanner or hub server.
type caller struct {
	run    *loadRun
	policy oldClient
	bad    bool
	// alarm is when its timer fires.
	alarm time.Duration
}

// gather makes the clients.
func (r *loadRun) gather() {
	h, nodes := r.scenario.hardware, r.scenario.nodes
	add := func(to *[]*caller, kind string, count, inFlight int) {
		for i := range count {
			c := &caller{run: r, bad: i%badEvery == badEvery-1 && !r.probing, alarm: never}
			c.policy.start(c, fmt.Sprint(kind, i), kind == "hub", inFlight)
			*to = append(*to, c)
		}
	}
	add(&r.hubs, "hub", nodes*h.hubsEach, hubInFlight)
	add(&r.scanners, "scanner", nodes*h.scannersEach, scannerInFlight)
}

// arrive issues writes at the run's rate. They are a Poisson stream, and wait for no answer.
func (r *loadRun) arrive() {
	const tick = 500 * time.Microsecond
	for r.credit += r.rate * tick.Seconds(); r.credit > 0; r.credit -= r.dice.ExpFloat64() {
		r.issue()
	}
	r.serveIdeally(tick)
	if !r.over {
		r.after(tick, r.arrive)
	}
}

func (r *loadRun) issue() {
	c := pick(r.dice, r.hubs...)
	if r.dice.chance(scannerShare) {
		c = pick(r.dice, r.scanners...)
	}
	if r.dice.chance(newKeyShare) {
		r.keys = append(r.keys, "p"+strconv.Itoa(len(r.keys)))
	}
	key := pick(r.dice, r.keys[max(0, len(r.keys)-recentKeys):]...)
	if r.dice.chance(readShare) {
		c.policy.submit(recordRequest(key), func() {})
	}
	ops := []*api.Op{
		{Op: &api.Op_Append{Append: &api.Append{Field: historyField, Event: event100}}},
		{Op: &api.Op_Add{Add: &api.Add{Field: counterField, Amount: 1}}},
	}
	number := len(r.waits)
	r.waits = append(r.waits, wait{due: r.now, done: never, clean: !c.bad})
	c.policy.submit(&api.Request{Request: &api.Request_Write{Write: &api.WriteRequest{Key: key, Ops: ops}}}, func() {
		r.waits[number].done = r.now
		r.served++
		r.keepFull()
	})
}

// keepFull is the closed loop with which capacity is measured.
func (r *loadRun) keepFull() {
	for len(r.waits)-r.served < r.wanted {
		r.issue()
	}
}

// dial opens a connection, unless the machine is dark. The client must then give up by itself.
func (c *caller) dial(id cluster.NodeID, then func(*conn)) {
	r := c.run
	latency := r.costs[costLatency]
	r.after(latency, func() {
		n := r.nodes[id]
		switch {
		case r.health[id].dark:
		case n == nil || n.ended || !n.started:
			r.after(latency, func() { then(nil) })
		default:
			opened := &conn{caller: c, node: n, copies: make(map[*write][]frame)}
			// TCP, TLS and the upgrade take a round trip each.
			n.port.accept(opened, func() { r.after(5*latency, func() { then(opened) }) })
		}
	})
}

// send does not keep the request.
func (c *caller) send(to *conn, request *api.Request) {
	r, f := c.run, frame{tag: request.Tag}
	if sent := request.GetWrite(); sent != nil {
		r.attemptsMade++
		if f.write, f.after = r.writes[idOf(sent)], sent.After; f.write == nil {
			f.write = r.newWrite(&api.WriteRequest{Client: sent.Client, Seq: sent.Seq, After: sent.After, Key: sent.Key, Ops: sent.Ops})
		}
	} else {
		f.request = request.CloneVT()
	}
	c.transmit(to, f)
	if r.scenario.crude && f.write != nil {
		f.pestering = true
		c.pester(to, f)
	}
}

func (c *caller) transmit(to *conn, f frame) {
	if r := c.run; !c.bad || !r.dice.chance(badLoss) {
		r.after(r.costs[costLatency], func() { to.arrive(f) })
	}
}

// pester sends copies with no backoff, until some node has given the write's answer.
func (c *caller) pester(to *conn, f frame) {
	c.run.after(crudeEvery, func() {
		if f.write.final == nil && !to.closed {
			c.transmit(to, f)
			c.pester(to, f)
		}
	})
}

func (c *caller) hangUp(open *conn) {
	open.closed = true
	open.drop()
}

func (c *caller) receive(from *conn, response *api.Response) {
	if !c.bad || !c.run.dice.chance(badLoss) {
		c.policy.receive(from, response)
	}
}

func (c *caller) broken(open *conn) {
	if !open.closed {
		c.policy.broken(open)
	}
}

// wakeAt makes sure of a tick at the given time or before it.
func (c *caller) wakeAt(at time.Duration) {
	if at >= c.alarm {
		return
	}
	c.alarm = at
	c.run.after(max(at-c.run.now, 0), func() {
		if c.alarm == at {
			c.alarm = never
			c.policy.tick()
		}
	})
}
