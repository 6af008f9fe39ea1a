package handshake

import (
	"container/list"
	"net"
	"net/netip"
)

// source is the connections from one address.
type source struct {
	prefix  netip.Prefix
	conns   list.List // the stalest first; never empty
	waiting list.List // those that wait for a turn, the oldest first
	turn    *list.Element
	rank    int // in byCrowd
}

func (s *source) stalest() *conn { return s.conns.Front().Value.(*conn) }

// prefixOf counts an IPv6 network as one address, since one machine has all of it.
func prefixOf(remote net.Addr) netip.Prefix {
	tcp, _ := remote.(*net.TCPAddr)
	address := tcp.AddrPort().Addr().Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), 64)) // The length is in range.
	return prefix
}

// byCrowd is a heap with the source of the most connections on top, and among equals the stalest.
type byCrowd []*source

func (h byCrowd) Len() int { return len(h) }

func (h byCrowd) Less(i, j int) bool {
	if a, b := h[i].conns.Len(), h[j].conns.Len(); a != b {
		return a > b
	}
	return h[i].stalest().progress.Before(h[j].stalest().progress)
}

func (h byCrowd) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].rank, h[j].rank = i, j
}

func (h *byCrowd) Push(s any) {
	s.(*source).rank = len(*h)
	*h = append(*h, s.(*source))
}

func (h *byCrowd) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
