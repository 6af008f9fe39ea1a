package peer

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"

	"github.com/parcelwise/waybill/internal/cluster"
)

// inbound keeps one node's packets in order from one connection to the next.
type inbound struct {
	// newest is the connection that the sender uses. Links.mu guards it.
	newest net.Conn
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
	// The sender can't use this connection before the welcome, so all that the
	// older ones still deliver was sent earlier.
	in := l.supersede(from, raw)
	if welcome(conn) != nil {
		return
	}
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

// supersede makes conn the newest connection from a node, and ends the last.
func (l *Links) supersede(from cluster.NodeID, conn net.Conn) *inbound {
	l.mu.Lock()
	in := l.mu.inbound[from]
	if in == nil {
		in = new(inbound)
		l.mu.inbound[from] = in
	}
	older := in.newest
	in.newest = socket(conn)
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
