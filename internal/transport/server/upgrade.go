package server

import (
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

const upgraded = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + api.StreamProtocol + "\r\n\r\n"

func wantsStream(r *http.Request) bool {
	return strings.EqualFold(r.Header.Get("Upgrade"), api.StreamProtocol)
}

// serveUpgrade turns an HTTP connection into a stream. It returns at once, which
// frees net/http's buffers and the deep stack of its goroutine.
func (s *Server) serveUpgrade(w http.ResponseWriter, r *http.Request) {
	if !wantsStream(r) {
		writeResponse(w, s.refusal(api.Cause_MALFORMED,
			`this path is for the client library, and needs the header "Upgrade: `+api.StreamProtocol+`"`))
		return
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		writeResponse(w, s.refusal(api.Cause_MALFORMED, "the stream needs HTTP/1.1"))
		return
	}
	// A client may send its first frames without waiting for the upgrade.
	early, _ := buffered.Peek(buffered.Reader.Buffered())

	if confirmUpgrade(conn) != nil || s.startStream(passOf(r), early) != nil {
		conn.Close()
		s.farewell(conn)
	}
}

func confirmUpgrade(conn net.Conn) error {
	if err := conn.SetWriteDeadline(time.Now().Add(timeout.SlowClient)); err != nil {
		return err
	}
	if _, err := conn.Write([]byte(upgraded)); err != nil {
		return err
	}
	return conn.SetWriteDeadline(time.Time{})
}
