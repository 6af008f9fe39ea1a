package server

import "sync/atomic"

// buffers counts the bytes that are held in large requests that are still arriving, and in answers that are not yet sent.
// Only the client can free those. So each token's name has a count within the node's, and can't take what the others need.
type buffers struct {
	atomic.Int64
	limit int64
	// node is nil in the node's own count.
	node *buffers
}

// part returns a new count, which may have half of b.
func (b *buffers) part() *buffers { return &buffers{limit: b.limit / 2, node: b} }

// take counts more bytes, or fewer if they are negative, and reports whether the limits hold.
func (b *buffers) take(bytes int64) (fits bool) {
	fitsNode := b.node == nil || b.node.take(bytes)
	return b.Add(bytes) <= b.limit && fitsNode
}

func (b *buffers) full() bool { return b.Load() > b.limit || b.node != nil && b.node.full() }

func (b *buffers) ample() bool { return b.Load() < b.limit/2 && (b.node == nil || b.node.ample()) }

// buffersOf returns the count that a client's bytes go to.
func (s *Server) buffersOf(p *pass) *buffers {
	if p.account == nil {
		return &s.buffered
	}
	return p.account.buffered
}
