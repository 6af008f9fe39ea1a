package server

// A gateway keeps idle connections for minutes, in a pool for each of its processes, and each connection counts for the
// last token that used it. One burst could so keep a token's requests out of a node if they come by any other way.

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

var processStart = time.Now()

// idleness holds the time, counted from processStart, since which a connection has had no request open, or 0 while it has one.
type idleness struct{ since atomic.Int64 }

func (i *idleness) note(state http.ConnState) {
	if state == http.StateIdle {
		i.since.Store(int64(time.Since(processStart)))
	} else {
		i.since.Store(0)
	}
}

func (i *idleness) exceeds(limit time.Duration) bool {
	since := time.Duration(i.since.Load())
	return since != 0 && time.Since(processStart)-since > limit
}

// hangUpOnTheIdle makes room for a name that has been refused a connection. Any client of HTTP/1.1 expects
// that of a connection that it has not used lately. A stream never counts as idle, and gRPC's connections stay.
func (s *Server) hangUpOnTheIdle(name string) {
	s.accounts.mu.Lock()
	defer s.accounts.mu.Unlock()
	a := s.accounts.byName[name]
	if a == nil || time.Since(a.searchedAt) < time.Second {
		return
	}
	a.searchedAt = time.Now()
	for conn := range a.conns {
		if p, ok := s.passes.Load(conn); ok && p.(*pass).idleSince.exceeds(timeout.RollCall) && !speaksHTTP2(conn) {
			go conn.Close() // TLS says goodbye, which may block.
		}
	}
}

func speaksHTTP2(conn net.Conn) bool {
	secured, ok := conn.(*tls.Conn)
	return ok && secured.ConnectionState().NegotiatedProtocol == "h2"
}
