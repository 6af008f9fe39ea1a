package peer

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// inbound keeps one node's packets in order from one link to the next.
type inbound struct {
	// newest is the link with the highest ticket that the node sends on, or nil. Links.mu guards it.
	newest *link
	// delivering is held for as long as a link is read.
	delivering sync.Mutex
}

func (l *Links) acceptPackets(w http.ResponseWriter, r *http.Request) {
	trust := l.trustIn(r)
	from, conn, ok := l.admit(w, r)
	if !ok {
		return
	}
	// A sender waits for the welcome before it uses a connection, so those it
	// uses have rising tickets. One that it has given up fails the welcome, and
	// so can't displace the one in use.
	k := l.newLink(trust, linkName{from, linkIn(r)}, &idleConn{Conn: conn, in: conn, limit: timeout.Stuck}, false)
	_, listed := l.config.Address(from)

	// A goroutine of our own lets the HTTP server free its buffers.
	l.spawn(func() {
		if err := l.welcome(k.conn); err != nil {
			k.end(err)
			return
		}
		if listed {
			l.haunts.calledBy(from, farEnd(conn).Addr())
			l.outboundTo(from).offer(k)
		}
		l.receive(k)
	})
}

// receive delivers a link's packets until it ends. TCP's keep-alive ends one whose other machine has vanished.
func (l *Links) receive(k *link) {
	defer abort(k.conn.Conn)
	err := l.deliver(k)
	switch {
	case errors.Is(err, errBadFrame):
		l.counters.badPackets.Add(1)
		l.warn("broke a link that carried a bad packet", "peer", k.node, "error", err)
	case err == errGoodbye:
		l.retire(k)
	case !k.dialed && !k.leaving.Load() && k.ctx.Err() == nil:
		l.outboundTo(k.node).probe()
	}
	k.end(err)
}

func (l *Links) deliver(k *link) error {
	source := &elasticReader{source: k.conn.in}
	if k.dialed {
		// The node may never send on this one, and then it must displace no other.
		if err := source.fill(); err != nil {
			return err
		}
	}
	in := l.supersede(k)
	in.delivering.Lock()
	defer in.delivering.Unlock()
	if k.ctx.Err() != nil {
		// A newer link may have had its turn, so what this one has read is too late.
		return context.Cause(k.ctx)
	}

	frames := frameReader{in: source}
	for heardAt := (time.Time{}); ; {
		packet, err := frames.next()
		if err == nil {
			l.noteReceived(k, packet)
			l.config.Handler.Received(k.node, packet)
			before := heardAt
			if heardAt = time.Now(); len(packet) < worthWaking/2 && frames.in == source && len(source.unread) == 0 {
				busy := heardAt.Sub(before) < l.busyGap
				if !busy {
					busy, err = l.lendQuiet(k, &frames)
				}
				if busy && err == nil {
					err = l.lend(k, &frames)
				}
			}
		}
		if err == errBraided && l.beginWeaving(k, &frames) {
			continue
		} else if err != nil {
			return err
		}
	}
}

func (l *Links) noteReceived(k *link, packet []byte) {
	k.heard.Store(true)
	l.counters.packetsReceived.Add(1)
	l.counters.bytesReceived.Add(uint64(len(packet)))
}

var errSuperseded = errors.New("the node has a newer link")

// supersede ends the older of a link and its node's newest so far.
func (l *Links) supersede(k *link) *inbound {
	l.mu.Lock()
	in := l.mu.inbound[k.node]
	if in == nil {
		in = new(inbound)
		l.mu.inbound[k.node] = in
	}
	older := k
	if in.newest == nil || k.ticket > in.newest.ticket {
		older, in.newest = in.newest, k
	}
	l.mu.Unlock()
	if older != nil {
		older.end(errSuperseded)
	}
	return in
}

// retire lets a node that has said goodbye on a link go on with an older one.
func (l *Links) retire(k *link) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if in := l.mu.inbound[k.node]; in.newest == k {
		in.newest = nil
	}
}
