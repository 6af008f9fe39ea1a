package server

import (
	"cmp"
	"context"
	"slices"

	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/call/fair"
)

// Bytes are held in large requests that are still arriving, and in answers that are not yet sent. Only the client
// can free those. So each token's name has a count within the node's, and can't take what the others need:
//
//   - While the node has plenty, a name may hold half of the node's limit.
//   - After that, it may hold a small part of what is still free.
//   - Enough names could use up even that. So a name may also claim its due, which ends the HTTP and gRPC requests of those that hold the most: see package fair.
//   - Those also lose their streams, until a quarter is free of what streams can have. What HTTP and gRPC hold is no reason to close a stream.

// scarcePart is that small part.
const scarcePart = 8

// nodeBuffers counts all such bytes.
type nodeBuffers struct {
	fair.Memory
	limit int64
}

// setLimit leaves an eighth for the requests that have been recalled.
func (n *nodeBuffers) setLimit(bytes int64) { n.limit, n.Limit = bytes, bytes*7/8 }

func (n *nodeBuffers) free() int64 { return n.limit - n.Used() }

// buffers is one name's part of them.
type buffers struct {
	*fair.Share
	node *nodeBuffers
}

func (n *nodeBuffers) part(sender call.Sender) *buffers { return &buffers{n.Open(sender), n} }

func (b *buffers) limit() int64 { return b.node.limit / 2 }

// take counts more of a stream's bytes, or fewer if they are negative, and reports whether they fit.
func (b *buffers) take(bytes int64) (fits bool) {
	b.Add(bytes)
	return bytes <= 0 || b.hasRoom(0)
}

// hasRoom reports whether a part may take so many more bytes.
func (b *buffers) hasRoom(bytes int64) bool {
	held, free := b.Held(), b.node.free()
	return held <= b.limit() && (free >= b.node.limit*3/8 || held+bytes <= free/scarcePart || b.Claim(bytes))
}

func (b *buffers) ample() bool { return b.Held() < b.limit()/2 && b.node.Used() < b.node.limit/2 }

// buffersOf returns the count that a client's bytes go to. Without tokens, each stream or request has its own.
func (s *Server) buffersOf(p *pass) *buffers {
	if p.account == nil {
		return s.buffered.part(0)
	}
	return p.account.buffered
}

// loan is what one request over HTTP or gRPC holds of the buffers.
type loan struct {
	*fair.Loan
	from *buffers
}

func (s *Server) lend(ctx context.Context, p *pass) loan {
	from := s.buffersOf(p)
	return loan{from.Lend(ctx), from}
}

// take counts more bytes, or fewer if they are negative, and reports whether the request may go on. A small one always may.
func (l loan) take(bytes int) (fits bool) {
	l.Resize(l.Size() + int64(bytes))
	return bytes <= 0 || l.Size() <= smallBodySize || l.from.hasRoom(0)
}

// release gives all back, and returns how much that was.
func (l loan) release() int {
	defer l.Resize(0)
	return int(l.Size())
}

// holdAnswer counts an answer in JSON until release. Escapes can make one larger than any name may hold on a small node. One of those at a time goes uncounted.
func (v *visit) holdAnswer(size int) (release func(), fits bool) {
	held := v.lend(v.ctx, v.pass)
	if int64(size) > max(held.from.limit(), smallBodySize) {
		return func() { v.oversize.Leave(v.ctx) }, v.oversize.TryEnter(v.ctx)
	}
	if fits = held.take(size); !fits {
		held.release()
	}
	return func() { held.release() }, fits
}

// dropHoarders leaves the streams three quarters of what they hold and what is free.
func (s *Server) dropHoarders() {
	free := s.buffered.free()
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
			holders, held = append(holders, holder{st, own, st.out.buffered.Held()}), held+own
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
