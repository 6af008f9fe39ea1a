package server

import (
	"cmp"
	"slices"
	"sync/atomic"
)

// Bytes are held in large requests that are still arriving, and in answers that are not yet sent. Only the client
// can free those. So each token's name has a count within the node's, and can't take what the others need:
//
//   - While the node has plenty, a name may hold half of the node's limit.
//   - After that, it may hold a small part of what is still free.
//   - Enough names could use up even that. So those that hold the most lose their streams, until a quarter is free
//     of what streams can have. What HTTP and gRPC hold can't be taken back, and is no reason to close a stream.

// scarcePart is that small part.
const scarcePart = 8

// buffers counts such bytes.
type buffers struct {
	atomic.Int64
	limit int64
	// node is nil in the node's own count.
	node *buffers
}

// part returns a new count, which may have half of b.
func (b *buffers) part() *buffers { return &buffers{limit: b.limit / 2, node: b} }

// take counts more bytes in a part, or fewer if they are negative, and reports whether the limits hold.
func (b *buffers) take(bytes int64) (fits bool) {
	b.node.Add(bytes)
	b.Add(bytes)
	return b.hasRoom(0)
}

// hasRoom reports whether a part may take so many more bytes.
func (b *buffers) hasRoom(bytes int64) bool {
	held, free := b.Load(), b.node.limit-b.node.Load()
	return held <= b.limit && (free >= b.node.limit*3/8 || held+bytes <= free/scarcePart)
}

func (b *buffers) ample() bool { return b.Load() < b.limit/2 && b.node.Load() < b.node.limit/2 }

// buffersOf returns the count that a client's bytes go to. Without tokens, each stream or request has its own.
func (s *Server) buffersOf(p *pass) *buffers {
	if p.account == nil {
		return s.buffered.part()
	}
	return p.account.buffered
}

// holdAnswer counts an answer in JSON until release. Escapes can make one larger than any name may hold on a small node. One of those at a time goes uncounted.
func (s *Server) holdAnswer(p *pass, size int64) (release func(), fits bool) {
	held := s.buffersOf(p)
	if size > max(held.limit, smallBodySize) {
		return s.oversize.Unlock, s.oversize.TryLock()
	}
	if held.take(size) || size <= smallBodySize {
		return func() { held.take(-size) }, true
	}
	held.take(-size)
	return nil, false
}

// dropHoarders leaves the streams three quarters of what they hold and what is free.
func (s *Server) dropHoarders() {
	free := s.buffered.limit - s.buffered.Load()
	if free >= s.buffered.limit/4 {
		return
	}
	type holder struct {
		stream      *stream
		own, ofName int64
	}
	var holders []holder
	var held int64
	s.mu.Lock()
	defer s.mu.Unlock()
	for st := range s.streams {
		if own := st.in.counted.Load() + st.out.unsent.Load(); own > freeInboxSize {
			holders, held = append(holders, holder{st, own, st.out.buffered.Load()}), held+own
		}
	}
	excess := held - (held+free)*3/4
	slices.SortFunc(holders, func(a, b holder) int { return cmp.Or(cmp.Compare(b.ofName, a.ofName), cmp.Compare(b.own, a.own)) })
	for i := 0; i < len(holders) && excess > 0; i++ {
		s.metrics.dropped(droppedNoMemory)
		holders[i].stream.carrier.hangUp()
		excess -= holders[i].own
	}
}
