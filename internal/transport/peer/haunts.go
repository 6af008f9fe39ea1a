package peer

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/byname"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// haunt is where a node last passed the handshake of our dial. It may still be there when its name has come to lead elsewhere.
// Until our first dial, it is where its name first led.
type haunt struct {
	// address is what was dialed, at is where that led, and roundTrip is how long it took to connect.
	address   string
	at        netip.AddrPort
	roundTrip time.Duration
	// calledFrom is where the node has dialed us from since then, if it has.
	calledFrom netip.Addr
}

// haunts has one for each node that we have reached or located.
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
	h.setLocked(node, there)
}

func (h *haunts) guess(node cluster.NodeID, there haunt) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.byNode[node].address != there.address {
		h.setLocked(node, there)
	}
}

func (h *haunts) of(node cluster.NodeID) haunt {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.byNode[node]
}

func (h *haunts) setLocked(node cluster.NodeID, there haunt) {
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
	last := h.of(node)
	host, _, _ := net.SplitHostPort(address)
	return last, last.address == address && names.Strayed(host, last.at.Addr()) && names.Strayed(host, last.calledFrom)
}

// Locate looks up the name of a node that has no haunt yet. It may be wrong by the time of our first dial.
func (l *Links) Locate(ctx context.Context, node cluster.NodeID) {
	address, _ := l.config.Address(node)
	host, port, _ := net.SplitHostPort(address)
	if !byname.IsName(host) || l.haunts.of(node).address == address {
		return
	}
	if found := l.names.Find(ctx, host); len(found) > 0 {
		at, _ := netip.ParseAddrPort(net.JoinHostPort(found[0].String(), port)) // The map's ports are numbers.
		l.haunts.guess(node, haunt{address: address, at: at, roundTrip: timeout.MaxRedial})
	}
}

// holdEnds lets all of the process's dials find both nodes of a link while it lasts, wherever their names lead.
func (l *Links) holdEnds(k *link) {
	for node, end := range map[cluster.NodeID]net.Addr{k.node: k.conn.RemoteAddr(), l.config.Self: k.conn.LocalAddr()} {
		if address, known := l.config.Address(node); known {
			l.names.Hold(k.ctx, address, end)
		}
	}
}
