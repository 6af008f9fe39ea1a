package peer

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// inbound keeps one node's packets in order from one connection to the next.
type inbound struct {
	// newest is the connection with the highest ticket. Links.mu guards both.
	newest net.Conn
	ticket uint64
	// delivering is held for as long as a connection is read.
	delivering sync.Mutex
}

func (l *Links) acceptPackets(w http.ResponseWriter, r *http.Request) {
	from, conn, ok := l.admit(w, r)
	if !ok {
		return
	}
	// A goroutine of our own lets the HTTP server free its buffers.
	if !l.spawn(func() { l.receive(from, conn) }) {
		conn.Close()
	}
}

// receive delivers a connection's packets until it ends.
func (l *Links) receive(from cluster.NodeID, raw net.Conn) {
	defer abort(raw)
	defer context.AfterFunc(l.ctx, func() { abort(raw) })()

	// The sender gives up an unused link first, unless it has vanished.
	conn := &idleConn{Conn: raw, in: raw, limit: 2 * l.unusedAfter}
	// A sender waits for the welcome before it uses a connection, so those it
	// uses have rising tickets. One that it has given up fails the welcome, and
	// so can't displace the one in use.
	ticket := l.tickets.Add(1)
	if welcome(conn) != nil {
		return
	}
	in := l.supersede(from, raw, ticket)
	in.delivering.Lock()
	err := l.deliver(from, conn)
	in.delivering.Unlock()

	switch {
	case errors.Is(err, errBadFrame):
		l.counters.badPackets.Add(1)
		l.warn("broke a link that carried a bad packet", "node", from, "error", err)
	case err != errGoodbye && !errors.Is(err, net.ErrClosed):
		l.outboundTo(from).probe()
	}
}

// supersede ends the older of conn and the node's newest connection so far.
func (l *Links) supersede(from cluster.NodeID, conn net.Conn, ticket uint64) *inbound {
	l.mu.Lock()
	in := l.mu.inbound[from]
	if in == nil {
		in = new(inbound)
		l.mu.inbound[from] = in
	}
	older := conn
	if ticket > in.ticket {
		older = in.newest
		in.newest, in.ticket = socket(conn), ticket
	}
	l.mu.Unlock()
	if older != nil {
		abort(older)
	}
	return in
}

func (l *Links) deliver(from cluster.NodeID, conn net.Conn) error {
	frames := frameReader{in: &elasticReader{source: conn}}
	for {
		packet, err := frames.next()
		if err != nil {
			return err
		}
		l.counters.packetsReceived.Add(1)
		l.counters.bytesReceived.Add(uint64(len(packet)))
		l.config.Handler.Received(from, packet)
	}
}

// HangUp ends the links that bring packets, so that every sender must shake hands again.
func (l *Links) HangUp() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, in := range l.mu.inbound {
		abort(in.newest)
	}
}
