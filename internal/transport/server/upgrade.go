package server

import (
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

const upgraded = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + api.StreamProtocol + "\r\n"

const unknownCluster = "this node does not know the cluster yet: use another"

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
	if why := s.shut(); why != nil {
		writeResponse(w, s.stamp(shutRefusal(why).Response()))
		return
	}
	cluster := s.backend.Cluster()
	if cluster == "" {
		// It may yet become a node of any cluster, and a client checks that only here.
		writeResponse(w, s.refusal(api.Cause_NOT_SERVING, unknownCluster))
		return
	}
	if refusal := s.behindClient(r); refusal != nil {
		writeResponse(w, refusal)
		return
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		writeResponse(w, s.refusal(api.Cause_MALFORMED, "the stream needs HTTP/1.1"))
		return
	}
	// A client may send its first frames without waiting for the upgrade.
	early, _ := buffered.Peek(buffered.Reader.Buffered())

	p := passOf(r)
	p.lineage = s.lineage()
	if s.news != nil && r.Header.Get(api.HintsHeader) != "" {
		p.news = s.news()
	}
	headers := api.ClusterHeader + ": " + cluster + "\r\n" + api.LineageHeader + ": " + p.lineage + "\r\n"
	if s.isStranger(r) {
		headers += api.UnrelatedHeader + ": true\r\n"
	}
	if source := s.sourceFor(r); source != "" {
		headers += api.SourceHeader + ": " + source + "\r\n"
	}
	if s.listsAddresses(r) {
		headers += api.ListedHeader + ": true\r\n"
	}
	if confirmUpgrade(conn, headers) != nil || s.startStream(p, early) != nil {
		conn.Close()
		s.farewell(conn)
	}
}

func confirmUpgrade(conn net.Conn, headers string) error {
	if err := conn.SetWriteDeadline(time.Now().Add(timeout.SlowClient)); err != nil {
		return err
	}
	if _, err := conn.Write([]byte(upgraded + headers + "\r\n")); err != nil {
		return err
	}
	return conn.SetWriteDeadline(time.Time{})
}
