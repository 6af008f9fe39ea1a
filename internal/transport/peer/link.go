package peer

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// linkName is how a strand finds its link. The id is random, and the dialer's choice.
type linkName struct {
	node cluster.NodeID
	id   uint64
}

// link is one connection with a node. Both ends read it, and either may send on it.
type link struct {
	linkName
	conn *idleConn
	// weave returns where the node's chunks meet, if it braids the link.
	weave func() *weave
	girth girth
	// dialed is set if this node opened it.
	dialed bool
	// ticket rises from link to link.
	ticket uint64

	// ctx ends with the connection, and has the reason as its cause.
	ctx context.Context
	end context.CancelCauseFunc
	// heard is set by each packet that comes, and leaving once we have said goodbye.
	heard, leaving atomic.Bool
}

// newLink returns a link that ends with trust, at the latest.
func (l *Links) newLink(trust context.Context, name linkName, conn *idleConn, dialed bool) *link {
	k := &link{linkName: name, conn: conn, girth: linkGirth, dialed: dialed, ticket: l.tickets.Add(1)}
	k.ctx, k.end = context.WithCancelCause(trust)
	k.weave = sync.OnceValue(func() *weave { return newWeave(k.ctx, k.girth) })
	l.holdEnds(k)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mu.open[name] = k
	context.AfterFunc(k.ctx, func() {
		abort(conn.Conn)
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.mu.open, name)
	})
	return k
}

// sayGoodbye returns once the other end has hung up, which it does when it has read all that we sent.
func (k *link) sayGoodbye(out io.Writer) {
	k.leaving.Store(true)
	defer time.AfterFunc(timeout.Silence, func() { k.end(errGoodbye) }).Stop()
	_, _ = out.Write(appendFrameHeader(nil, goodbye, 0)) // The reader meets any error too.
	<-k.ctx.Done()
}
