package peer

import (
	"context"
	"net"
	"net/http"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// maxStreams bounds the streams that a node serves at once.
const maxStreams = 384

// maxUnsent lets a stream that pauses leave the link soon. The kernel would go on sending for seconds from its buffer.
const maxUnsent = 32 << 10

// OpenStream opens a connection of its own to a node's Handler.Stream. ctx
// bounds only the opening. At both ends, a read or write that makes no progress
// for 30 seconds fails, whatever deadline is set; and the connection has a
// CloseWrite method. The caller closes it.
func (l *Links) OpenStream(ctx context.Context, to cluster.NodeID) (net.Conn, error) {
	if l.ctx.Err() != nil {
		return nil, net.ErrClosed
	}
	trust := l.trust(to)
	conn, err := l.dial(ctx, to, streamPath, 0, timeout.Dial, l.streamIdle)
	if err != nil {
		return nil, err
	}
	limitUnsent(socket(conn.Conn), maxUnsent)
	return l.newStream(trust, conn), nil
}

func (l *Links) acceptStream(w http.ResponseWriter, r *http.Request) {
	select {
	case l.streams <- struct{}{}:
	default:
		http.Error(w, "this node serves too many streams", http.StatusServiceUnavailable)
		return
	}
	trust := l.trustIn(r)
	from, raw, ok := l.admit(w, r)
	if !ok {
		<-l.streams
		return
	}
	conn := l.newStream(trust, &idleConn{Conn: raw, in: raw, limit: l.streamIdle})
	finish := func() {
		conn.Close()
		<-l.streams
	}
	started := l.spawn(func() {
		defer finish()
		if l.welcome(conn) == nil {
			l.config.Handler.Stream(from, conn)
		}
	})
	if !started {
		finish()
	}
}

// stream is a connection that Links.Close and Links.HangUp break.
type stream struct {
	*idleConn
	forget func() bool
}

func (l *Links) newStream(trust context.Context, conn *idleConn) *stream {
	return &stream{conn, context.AfterFunc(trust, func() { abort(conn.Conn) })}
}

func (s *stream) Close() error {
	s.forget()
	return s.idleConn.Close()
}
