package peer

import (
	"bufio"
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// maxStreams bounds the streams that a node serves at once.
const maxStreams = 384

// maxUnsent lets a stream that pauses leave the link soon. The kernel would go on sending for seconds from its buffer.
const maxUnsent = 32 << 10

// OpenStream opens a connection of its own to a node's Handler.Stream. ctx
// bounds only the opening. At both ends, a read or write that makes no progress
// for 30 seconds fails, whatever deadline is set. The caller closes it.
//
// What the caller writes goes in frames, and is braided where a link would be. So only one goroutine may write at a time.
func (l *Links) OpenStream(ctx context.Context, to cluster.NodeID) (net.Conn, error) {
	if l.ctx.Err() != nil {
		return nil, net.ErrClosed
	}
	trust, name := l.trust(to), linkName{to, rand.Uint64()}
	conn, err := l.dial(ctx, to, streamPath, name.id, timeout.Dial, l.streamIdle)
	if err != nil {
		return nil, err
	}
	limitUnsent(socket(conn.Conn), maxUnsent)
	k := l.newLink(trust, name, conn, true)
	k.girth = streamGirth
	// It is for the caller to say how long the first connection may be silent.
	return &openedStream{stream{conn, k}, l.newBraid(k, func(error) {})}, nil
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
	k := l.newLink(trust, linkName{from, linkIn(r)}, &idleConn{Conn: raw, in: raw, limit: l.streamIdle}, false)
	k.girth = streamGirth
	conn := l.newAcceptedStream(k)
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
	net.Conn
	link *link
}

func (s stream) Close() error {
	defer s.link.end(net.ErrClosed) // By itself this would discard what is unsent.
	return s.Conn.Close()
}

type openedStream struct {
	stream
	braid *braid
}

func (s *openedStream) Write(p []byte) (int, error) {
	if err := s.braid.prepare(); err != nil {
		return 0, err
	}
	err := writeBuffered(s.braid, func(out *bufio.Writer) {
		for piece := range slices.Chunk(p, largeBuffer) {
			writeFrame(out, piece)
		}
	})
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

type acceptedStream struct {
	stream
	frames pieceReader
}

func (l *Links) newAcceptedStream(k *link) *acceptedStream {
	frames := frameReader{in: k.conn}
	next := func() ([]byte, error) {
		piece, err := frames.next()
		if err == errBraided && l.beginWeaving(k, &frames) {
			return frames.next()
		}
		return piece, err
	}
	return &acceptedStream{stream{k.conn, k}, pieceReader{next: next}}
}

func (s *acceptedStream) Read(p []byte) (int, error) { return s.frames.Read(p) }
