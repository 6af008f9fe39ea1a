package server

import (
	"net"
	"net/http"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/prefetch"
)

// receiveBuffer is about how many bytes a stream may have on their way, or unread in the kernel.
const receiveBuffer = 128 << 10

// countConnection hangs up on a client that is one too many. A hijacked
// connection stays in the count until its stream ends.
func (s *Server) countConnection(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		if s.connections.Add(1) > s.maxConnections {
			s.metrics.dropped(droppedTooMany)
			conn.Close()
		}
	case http.StateActive, http.StateIdle:
		if p, ok := s.passes.Load(conn); ok && s.tokens != nil {
			p.(*pass).idleSince.note(state)
		}
	case http.StateClosed:
		s.farewell(conn)
	}
}

// connectionLimit keeps clients from taking the file descriptors that the log and the store need.
func connectionLimit() int64 { return int64(limit.OpenFiles().Clients) }

// boundReceiving keeps the kernel from holding megabytes for each stream that waits its turn.
// It has one pool for all sockets, and once that is spent it drops the nodes' own packets too.
func boundReceiving(conn net.Conn) {
	if tcp, ok := innermost(conn).(interface{ SetReadBuffer(int) error }); ok {
		_ = tcp.SetReadBuffer(receiveBuffer) // The stream works without.
	}
}

// innermost returns the connection beneath TLS and any other wrapper.
func innermost(conn net.Conn) net.Conn {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		return innermost(wrapper.NetConn())
	}
	return conn
}

// startStream takes over conn, unless it fails or the server has stopped.
func (s *Server) startStream(pass *pass, early []byte) error {
	boundReceiving(pass.conn)
	st, start := s.pollers.adopt(pass, early)
	if st == nil {
		st, start = newPump(s, pass, early)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.streams == nil {
		return http.ErrServerClosed
	}
	if err := start(); err != nil {
		return err
	}
	s.streams[st] = struct{}{}
	return nil
}

func (s *Server) forget(st *stream) {
	s.mu.Lock()
	delete(s.streams, st)
	s.mu.Unlock()
	s.farewell(st.pass.conn)
}

func (s *Server) eachStream(visit func(*stream)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// This runs ten times a second, and finds every stream cold.
	var ahead [16]*stream
	count := 0
	for st := range s.streams {
		prefetch.Object(st)
		next := &ahead[count%len(ahead)]
		if *next != nil {
			visit(*next)
		}
		*next, count = st, count+1
	}
	for _, st := range ahead[:min(count, len(ahead))] {
		visit(st)
	}
}

func (s *Server) owesAnswers() (owes bool) {
	s.eachStream(func(st *stream) { owes = owes || st.owesAnswers() })
	return owes
}
