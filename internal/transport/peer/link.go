package peer

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// link is one connection with a node. Both ends read it, and either may send on it.
type link struct {
	node cluster.NodeID
	conn *idleConn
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
func (l *Links) newLink(trust context.Context, node cluster.NodeID, conn *idleConn, dialed bool) *link {
	k := &link{node: node, conn: conn, dialed: dialed, ticket: l.tickets.Add(1)}
	k.ctx, k.end = context.WithCancelCause(trust)
	context.AfterFunc(k.ctx, func() { abort(conn.Conn) })
	return k
}

// sayGoodbye returns once the other end has hung up, which it does when it has read all that we sent.
func (k *link) sayGoodbye() {
	k.leaving.Store(true)
	defer time.AfterFunc(timeout.Silence, func() { k.end(errGoodbye) }).Stop()
	_, _ = k.conn.Write(appendFrameHeader(nil, goodbye, 0)) // The reader meets any error too.
	<-k.ctx.Done()
}
