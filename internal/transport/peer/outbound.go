package peer

import (
	"context"
	"errors"
	"math/rand/v2"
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
	// maxSlowDials is how many nodes are dialed at once whose last handshake ran out of time.
	maxSlowDials = 4
)

// outbound sends to one node. It has a goroutine only while it is in use.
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
		// offered is the latest link that the node has dialed, until we send on it.
		offered *link
		// giveUp ends the latest dial, if that is still under way. It may be nil.
		giveUp func()
		// idle is the link in use, while the goroutine has nothing to send on it. It may be nil.
		idle *braid
	}

	// lastUsed belongs to whoever may write: the goroutine, or the holder of mu while the link is idle.
	lastUsed time.Time

	// These belong to the goroutine.
	complained time.Time
	firstDial  time.Time
	reached    bool
	// slow means that the last dial's handshake ran out of time.
	slow bool
}

func (o *outbound) send(packet []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.sendDirectly(packet) {
		return
	}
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

// offer says that the node takes packets on a link that it has dialed.
func (o *outbound) offer(k *link) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.mu.offered == nil || k.ticket > o.mu.offered.ticket {
		o.mu.offered = k
	}
	// The node may have dropped our own handshake unheard. To end that at once could cost two nodes that dial together both links.
	if o.mu.giveUp != nil {
		time.AfterFunc(timeout.Dial, o.mu.giveUp)
	}
}

// mustGiveWay reports whether to leave the link in use for the offered one. The caller holds mu.
func (o *outbound) mustGiveWay() bool {
	return o.mu.offered != nil && o.mu.offered.ctx.Err() == nil && o.links.config.Self > o.node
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
		k, err := o.open()
		o.dropStale()
		if err != nil {
			o.failed(err)
		} else {
			o.reached, o.slow = true, false
			o.setSuspect(o.serve(k) != errGoodbye)
			if time.Since(began) > timeout.MaxRedial {
				failures = 0
			}
		}
		_ = sleep.For(l.ctx, redialGap(failures)-time.Since(began))
	}
}

// open returns the link that the node has dialed, or else dials one.
func (o *outbound) open() (*link, error) {
	l, patience := o.links, timeout.Dial
	ctx, cancel := context.WithCancelCause(l.ctx)
	defer cancel(nil)
	o.mu.Lock()
	o.mu.giveUp = func() { cancel(errSlowHandshake) }
	o.mu.Unlock()
	k := o.takeOffer()
	// Handshakes that were late take turns, so that they end however many there are.
	for k == nil && o.slow && patience == timeout.Dial {
		select {
		case l.slowDials <- struct{}{}:
			defer func() { <-l.slowDials }()
			patience = l.slowDialFor
		case <-o.wake:
		case <-l.ctx.Done():
			return nil, l.ctx.Err()
		}
		k = o.takeOffer()
	}
	if k != nil {
		return k, nil
	}

	trust, id := l.trust(o.node), rand.Uint64()
	conn, err := l.dial(ctx, o.node, packetsPath, id, patience, timeout.Stuck)
	if err != nil {
		return nil, err
	}
	l.counters.connects.Add(1)
	k = l.newLink(trust, linkName{o.node, id}, conn, true)
	l.spawn(func() { l.receive(k) })
	return k, nil
}

// takeOffer returns the link that the node has dialed, if that still works.
func (o *outbound) takeOffer() *link {
	o.mu.Lock()
	defer o.mu.Unlock()
	k := o.mu.offered
	if o.mu.offered = nil; k == nil || k.ctx.Err() != nil {
		return nil
	}
	return k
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
	o.slow = errors.Is(err, errSlowHandshake)
	if refused(err) && o.setSuspect(false) && l.ctx.Err() == nil {
		l.config.Handler.Gone(o.node)
	}
	starting := !o.reached && time.Since(o.firstDial) < startGrace
	if !starting && time.Since(o.complained) > complaintGap {
		o.complained = time.Now()
		l.warn("can't reach a peer", "peer", o.node, "error", err)
	}
}

// confirm tells the Handler of a silence, if a new connection meets it too.
func (o *outbound) confirm(s silence) {
	l := o.links
	address, known := l.config.Address(o.node)
	if !known {
		return
	}
	if conn, err := l.connect(l.ctx, address, lastCall(s.roundTrip)); err == nil {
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
