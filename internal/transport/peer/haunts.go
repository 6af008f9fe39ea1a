package peer

import (
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/byname"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

// haunt is where a node last passed the handshake of our dial. It may still be there when its name has come to lead elsewhere.
type haunt struct {
	// address is what was dialed, at is where that led, and roundTrip is how long it took to connect.
	address   string
	at        netip.AddrPort
	roundTrip time.Duration
	// calledFrom is where the node has dialed us from since then, if it has.
	calledFrom netip.Addr
}

// haunts has one for each node that we have reached.
type haunts struct {
	mu     sync.Mutex
	byNode map[cluster.NodeID]haunt
}

func farEnd(conn net.Conn) netip.AddrPort {
	at, _ := netip.ParseAddrPort(conn.RemoteAddr().String()) // Links are over TCP.
	return at
}

func (h *haunts) reached(node cluster.NodeID, there haunt) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.byNode == nil {
		h.byNode = make(map[cluster.NodeID]haunt)
	}
	h.byNode[node] = there
}

func (h *haunts) calledBy(node cluster.NodeID, from netip.Addr) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if last, known := h.byNode[node]; known {
		last.calledFrom = from
		h.byNode[node] = last
	}
}

// missed returns a node's haunt, if a dial of its address does not go there, and the node has not shown that it has moved with its name.
func (h *haunts) missed(node cluster.NodeID, address string, names *byname.Book) (haunt, bool) {
	h.mu.Lock()
	last := h.byNode[node]
	h.mu.Unlock()
	host, _, _ := net.SplitHostPort(address)
	return last, last.address == address && names.Strayed(host, last.at.Addr()) && names.Strayed(host, last.calledFrom)
}

// holdEnds lets all of the process's dials find both nodes of a link while it lasts, wherever their names lead.
func (l *Links) holdEnds(k *link) {
	for node, end := range map[cluster.NodeID]net.Addr{k.node: k.conn.RemoteAddr(), l.config.Self: k.conn.LocalAddr()} {
		if address, known := l.config.Address(node); known {
			l.names.Hold(k.ctx, address, end)
		}
	}
}
