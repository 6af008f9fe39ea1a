package server

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// After an outage all clients dial while the nodes still start. Each that is turned away has paid for a
// handshake, with the processors that the start needs, and then pays for another. So a client that has
// nowhere else to go may ask to be kept, with the header "Prefer: wait=SECONDS" of RFC 7240.

// noteStart closes started once the node can check a token, and tell the map and the time.
func (s *Server) noteStart() {
	if !s.hasStarted() && s.window.Load() != 0 && s.backend.Now() != 0 && (s.tokens == nil || s.tokens.Revocations.Known()) {
		close(s.started)
	}
}

func (s *Server) hasStarted() bool {
	select {
	case <-s.started:
		return true
	default:
		return false
	}
}

// awaitStart keeps such a request from next until then. It costs no more than a connection that has sent nothing yet.
func (s *Server) awaitStart(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if wait := preferredWait(r); wait > 0 && wantsStream(r) {
			select {
			case <-s.started:
			case <-time.After(wait):
			case <-r.Context().Done():
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

func preferredWait(r *http.Request) time.Duration {
	text, _ := strings.CutPrefix(r.Header.Get("Prefer"), "wait=")
	seconds, _ := strconv.ParseUint(text, 10, 16)
	return min(time.Duration(seconds)*time.Second, timeout.Call)
}
