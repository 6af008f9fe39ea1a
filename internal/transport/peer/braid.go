package peer

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/recycle"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// Most kinds of TCP take every loss for congestion. At a loss of 0.1% a connection then keeps some 50 kB on its way,
// however wide the route, and over 25 ms that is 2 MB a second. So once a distant link has lost something, its sender
// braids it: the bytes are cut into numbered chunks, and each goes to the first strand that can send it at once.
// The first strand is the link's own connection. Others are dialed while all are full, and closed when they fall idle.
// The receiver puts the chunks in order again (weave.go), so nothing above can tell. See journal/lossy-links.md.
const (
	// distant is the least round trip at which a link is braided. Within a data centre one connection is enough, whatever it loses.
	distant = 2 * time.Millisecond
	// A route that has grown looks like a queue for as long as the kernel remembers the old one, which is 5 minutes.
	// So a queue keeps a full link from widening only for trustQueueFor. A new strand then measures the route afresh.
	trustQueueFor = time.Second
	// spareFor is how long a strand is kept without use.
	spareFor = 30 * time.Second
	// While all strands are full, the kernel is asked again after each pollGap. After maxPolling it is the receiver that
	// takes nothing, or nobody is there. The bytes then wait in the kernel, where the watchdog can tell which.
	pollGap, maxPolling = time.Millisecond, timeout.Heartbeat
)

// girth bounds a braid.
type girth struct {
	// Each of the strands carries about 2 MB a second at that loss and distance.
	strands int
	// No more are added where one segment in congested is lost.
	congested uint64
	// yields means that none are added for as long as the route seems to queue.
	yields bool
}

var (
	// Past a link's limit, more strands would only lose more.
	linkGirth = girth{strands: 32, congested: 6}
	// A node sends eight streams at once, and they must leave the route to its links.
	streamGirth = girth{strands: 8, congested: 100, yields: true}
)

// braid is the sending end of a link. It belongs to the goroutine that sends.
type braid struct {
	links *Links
	link  *link
	// mu lets the watchdogs read strands, and take what each has kept.
	mu      sync.Mutex
	strands []*strand
	// braided is set once the receiver has been told to expect chunks, and next is the number of the next.
	braided bool
	next    uint32
	// lostAt is when a strand was last seen to have sent something again.
	lostAt time.Time
	// From heldSince to heldAt, a queue has kept the link from widening.
	heldSince, heldAt time.Time
	// dialed brings the result of each dial, which is nil if it failed. dialing counts those that are to come.
	dialed  chan *idleConn
	dialing int
	dialAt  time.Time
}

// strand is one connection of a braid.
type strand struct {
	*watchdog
	// state is as of the last look.
	state  tcpState
	usedAt time.Time
	kept   unconfirmed
	// trailed is set if an empty chunk has followed the last.
	trailed bool
	// forget undoes the closing of the connection at the link's end.
	forget func() bool
}

func (l *Links) newBraid(k *link, silent func(error)) *braid {
	b := &braid{links: l, link: k}
	b.add(k.conn, silent)
	return b
}

func (b *braid) add(conn *idleConn, silent func(error)) *strand {
	s := &strand{usedAt: time.Now(), trailed: true}
	s.watchdog = watch(conn, b.links.muteFor, watchers{
		giveUp:  silent,
		relieve: func() { b.relieve(s) },
		vouches: func(limit time.Duration) bool { return b.vouches(s, limit) },
	})
	b.mu.Lock()
	defer b.mu.Unlock()
	b.strands = append(b.strands, s)
	return s
}

func (b *braid) stop() {
	for _, s := range b.strands {
		s.stop()
	}
}

func (b *braid) isDue() bool { return !b.braided && b.strands[0].distantAndLossy.Load() }

// prepare is called between frames, and begins to braid if it is time to.
func (b *braid) prepare() error {
	if !b.isDue() {
		return nil
	}
	b.braided, b.dialed = true, make(chan *idleConn)
	_, err := b.strands[0].Write(appendFrameHeader(nil, chunksFollow, 0))
	return err
}

func (b *braid) Write(p []byte) (written int, err error) {
	if !b.braided {
		return b.strands[0].Write(p)
	}
	for since := time.Now(); ; {
		b.takeDialed()
		for _, s := range b.strands {
			if size := min(b.room(s), len(p)-written); size > 0 {
				if err := b.send(s, p[written:written+size]); err != nil {
					return written, err
				}
				if written, since = written+size, time.Now(); written == len(p) {
					return written, b.tidy()
				}
			}
		}
		b.widen()
		if time.Since(since) > maxPolling {
			size := min(len(p)-written, smallBuffer)
			if err := b.send(b.strands[0], p[written:written+size]); err != nil {
				return written, err
			}
			if written += size; written == len(p) {
				return written, nil
			}
		} else if sleep.For(b.link.ctx, pollGap) != nil {
			return written, context.Cause(b.link.ctx)
		}
	}
}

// room returns the largest chunk that a strand could send at once.
func (b *braid) room(s *strand) int {
	state, _ := readTCPState(s.socket) // If it is closed it has no room, and the link is ending.
	if state.resent > s.state.resent {
		b.lostAt = time.Now()
	}
	s.state = state
	b.confirm(s)
	// TLS adds up to a part in 50. The last segment must still be used, as TCP widens only a window that was full.
	return min(state.room-state.room/50-frameHeaderSize-tlsRecordOverhead, maxChunk)
}

const tlsRecordOverhead = 22

func (b *braid) send(s *strand, data []byte) error {
	chunk := append(appendFrameHeader(recycle.Get(frameHeaderSize + len(data))[:0], uint32(len(data)), b.next), data...)
	b.keep(s, chunk)
	_, err := s.Write(chunk)
	b.next++
	s.usedAt, s.trailed = time.Now(), false
	return err
}

// tidy looks after the strands that have not just been used.
func (b *braid) tidy() error {
	for _, s := range b.strands {
		// TCP learns of a loss from what arrives after it. With nothing there it waits for 200 ms, and the whole link with it.
		if !s.trailed && time.Since(s.usedAt) > max(s.state.distance/4, distant) && len(b.strands) > 1 {
			s.trailed = true
			if _, err := s.Write(appendFrameHeader(nil, 0, 0)); err != nil {
				return err
			}
		}
	}
	if last := b.strands[len(b.strands)-1]; len(b.strands) > 1 && time.Since(last.usedAt) > b.links.spareFor {
		if state, _ := readTCPState(last.socket); !state.pending {
			b.mu.Lock()
			b.strands = slices.Delete(b.strands, len(b.strands)-1, len(b.strands))
			b.mu.Unlock()
			_, err := last.Write(appendFrameHeader(nil, goodbye, 0))
			last.stop()
			last.forget()
			_ = last.socket.Close() // The goodbye is still delivered.
			return err
		}
	}
	return nil
}

// widen dials half as many strands again, if it is loss that fills those there are, and no lack of room on the route or at its end.
func (b *braid) widen() {
	if b.dialing > 0 || time.Now().Before(b.dialAt) || time.Since(b.lostAt) > timeout.Memory {
		return
	}
	var sent, resent uint64
	queued, receiverFull := true, true
	for _, s := range b.strands {
		sent, resent = sent+s.state.sent, resent+s.state.resent
		queued = queued && (s.state.roundTrip > s.state.distance*3/2+2*distant || s.state.receiverFull)
		receiverFull = receiverFull && s.state.receiverFull
	}
	l, k := b.links, b.link
	if receiverFull || resent*k.girth.congested > sent || queued && (k.girth.yields || b.trustsQueue()) {
		return
	}
	for range min((len(b.strands)+1)/2, k.girth.strands-len(b.strands)) {
		started := l.spawn(func() {
			conn, err := l.dial(k.ctx, k.node, strandPath, k.id, timeout.Dial, timeout.Stuck)
			if err != nil && k.ctx.Err() == nil {
				l.warn("can't add a connection to a link", "peer", k.node, "error", fmt.Errorf("it loses packets, and is full: %w", err))
			}
			select {
			case b.dialed <- conn:
			case <-k.ctx.Done():
				if conn != nil {
					abort(conn.Conn)
				}
			}
		})
		if started {
			b.dialing++
		}
	}
}

// trustsQueue notes that the link is full and seems to queue, and reports whether that is recent.
func (b *braid) trustsQueue() bool {
	now := time.Now()
	if now.Sub(b.heldAt) > trustQueueFor {
		b.heldSince = now
	}
	b.heldAt = now
	return now.Sub(b.heldSince) < trustQueueFor
}

func (b *braid) takeDialed() {
	for b.dialing > 0 {
		select {
		case conn := <-b.dialed:
			if b.dialing--; conn == nil {
				b.dialAt = time.Now().Add(timeout.Dial)
				continue
			}
			b.links.counters.strands.Add(1)
			b.add(conn, b.link.end).forget = context.AfterFunc(b.link.ctx, func() { abort(conn.Conn) })
		default:
			return
		}
	}
}
