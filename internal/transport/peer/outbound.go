package peer

import (
	"context"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

const (
	// complaintGap is the least time between two warnings about one node.
	complaintGap = time.Minute
	// startGrace is how long a node that was never reached may be taken to be starting.
	startGrace = 10 * time.Second
)

// outbound is the link to one node. It has a goroutine only while it is in use.
type outbound struct {
	links *Links
	node  cluster.NodeID
	wake  chan struct{}

	mu struct {
		sync.Mutex
		queue   queue
		running bool
		// suspect means that a link with the node broke, and that no dial has
		// yet shown whether its process is still there.
		suspect bool
	}

	// These belong to the goroutine.
	lastUsed   time.Time
	complained time.Time
	firstDial  time.Time
	reached    bool
}

func (o *outbound) enqueue(packet []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.mu.queue.push(packet, time.Now()) {
		o.links.counters.droppedFull.Add(1)
		return
	}
	o.rouse()
}

// probe has the link find out whether the node's process is gone. If it is
// connected no dial is needed: that connection would break too.
func (o *outbound) probe() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.mu.suspect = true
	o.rouse()
}

// rouse starts or wakes the goroutine. The caller holds mu.
func (o *outbound) rouse() {
	if !o.mu.running {
		o.mu.running = o.links.spawn(o.run)
	}
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

// setSuspect returns the old value.
func (o *outbound) setSuspect(suspect bool) (was bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	was, o.mu.suspect = o.mu.suspect, suspect
	return was
}

// run dials and sends for as long as there is a reason to.
func (o *outbound) run() {
	l := o.links
	o.lastUsed = time.Now()
	if o.firstDial.IsZero() {
		o.firstDial = o.lastUsed
	}
	for failures := 0; o.wanted(); failures++ {
		began := time.Now()
		conn, err := l.dial(l.ctx, o.node, packetsPath, timeout.Stuck)
		o.dropStale()
		if err != nil {
			o.failed(err)
		} else {
			o.reached = true
			l.counters.connects.Add(1)
			o.setSuspect(o.serve(conn) != errGoodbye)
			if time.Since(began) > timeout.MaxRedial {
				failures = 0
			}
		}
		_ = sleep.For(l.ctx, redialGap(failures)-time.Since(began))
	}
}

// redialGap is the time from the start of one dial to the next. The first two
// redials come at once, because a dying process may hang up on one before it
// stops listening.
func redialGap(failures int) time.Duration {
	if failures < 2 {
		return 0
	}
	return min(timeout.MinRedial<<min(failures-2, 10), timeout.MaxRedial)
}

// wanted reports whether to dial again. If not, the goroutine must end.
func (o *outbound) wanted() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Since(o.lastUsed) > o.links.unusedAfter {
		o.mu.suspect = false
	}
	o.mu.running = o.links.ctx.Err() == nil && (o.mu.suspect || len(o.mu.queue.packets) > 0)
	return o.mu.running
}

// failed acts on a dial's error.
func (o *outbound) failed(err error) {
	l := o.links
	if refused(err) && o.setSuspect(false) && l.ctx.Err() == nil {
		l.config.Handler.Gone(o.node)
	}
	starting := !o.reached && time.Since(o.firstDial) < startGrace
	if !starting && time.Since(o.complained) > complaintGap {
		o.complained = time.Now()
		l.warn("can't reach a peer", "error", err)
	}
}

// confirm tells the Handler of a silence, if a new connection meets it too.
func (o *outbound) confirm(s silence) {
	l := o.links
	address, known := l.config.Address(o.node)
	if !known {
		return
	}
	ctx, cancel := context.WithTimeout(l.ctx, timeout.LastCall+2*s.roundTrip)
	defer cancel()
	if conn, err := l.connect(ctx, address); err == nil {
		abort(conn)
	} else if !refused(err) && l.ctx.Err() == nil {
		l.config.Handler.Silent(o.node)
	}
}

func (o *outbound) dropStale() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.links.counters.droppedUnreachable.Add(uint64(o.mu.queue.dropBefore(time.Now().Add(-timeout.Silence))))
}
