package server

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// HTTP/2 is served for gRPC alone. It lets one connection have many requests at
// once, so these bounds stand in for HTTP/1.1's one at a time.
const (
	maxCallsPerConnection = maxPerClient / connectionsPerClient
	// maxHeldPerConnection bounds its large requests and answers, taken together.
	maxHeldPerConnection = 4 << 20
)

func allowHTTP2(server *http.Server) {
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	server.HTTP2 = &http.HTTP2Config{
		MaxConcurrentStreams:          maxCallsPerConnection,
		MaxReadFrameSize:              16 << 10,
		MaxReceiveBufferPerConnection: 128 << 10,
		WriteByteTimeout:              timeout.SlowClient,
	}
}

// WithProtocols prefers HTTP/1.1, which alone has the stream's upgrade. A gRPC
// client offers only HTTP/2, and so gets that.
func WithProtocols(config *tls.Config) *tls.Config {
	config = config.Clone()
	if config != nil {
		config.NextProtos = []string{"http/1.1", "h2"}
	}
	return config
}

func (s *Server) splitByProtocol(rest http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case isRPC(r):
			s.rpc.ServeHTTP(w, r)
		case r.ProtoMajor > 1:
			s.turnAway(w, api.Refusal(api.Cause_MALFORMED, "HTTP/2 is served only for gRPC with protobuf: use HTTP/1.1"))
		default:
			rest.ServeHTTP(w, r)
		}
	})
}

// shared is what the requests that are open on one connection have in common.
type shared struct {
	held atomic.Int64

	// mu also guards the connection's pass.
	mu sync.Mutex
	// closing is set once a token is refused, and no other is checked after that:
	// a stranger could send hundreds before it heard of the end.
	closing       bool
	refusedHeader string
	refusal       *api.Answer
}

// authenticateRequest checks r's token. Under HTTP/2 it gives r a pass of its own, as
// the next request may show another token while r is still open.
func (s *Server) authenticateRequest(r *http.Request) (*http.Request, *api.Answer) {
	p, header := passOf(r), r.Header.Get("Authorization")
	if r.ProtoMajor == 1 {
		return r, s.authenticate(p, header)
	}
	shared := p.shared
	shared.mu.Lock()
	defer shared.mu.Unlock()
	var refusal *api.Answer
	switch {
	case !shared.closing:
		refusal = s.authenticate(p, header)
		if refusal != nil {
			shared.closing, shared.refusedHeader, shared.refusal = true, header, refusal
		}
	case shared.refusal != nil && header == shared.refusedHeader:
		refusal = shared.refusal
	default:
		refusal = api.Refusal(api.Cause_NOT_SERVING, "this connection is closing: retry the same id on another")
	}
	own := *p
	return r.WithContext(context.WithValue(r.Context(), passKey{}, &own)), refusal
}

// end frees the connection's place in its account. A request of HTTP/2 can
// outlive its connection, and must not take another.
func (p *pass) end(in *accounts) {
	p.shared.mu.Lock()
	defer p.shared.mu.Unlock()
	p.shared.closing = true
	in.leave(p.account, p.conn)
}

// room is the memory that one call holds, counted for its connection and for the node.
type room struct {
	loan   loan
	shared *shared
	body   io.ReadCloser
	// err is why the request could not be read to its end.
	err error
}

// take counts size bytes until release, and reports whether the call may go on.
func (m *room) take(size int) bool {
	fits, inConnection := m.loan.take(size), m.shared.held.Add(int64(size))
	return fits && (m.loan.Size() <= smallBodySize || inConnection <= maxHeldPerConnection)
}

// release returns how many bytes were counted.
func (m *room) release() int {
	m.shared.held.Add(-m.loan.Size())
	return m.loan.release()
}

// Read counts a request as it arrives, not as it is announced.
func (m *room) Read(p []byte) (int, error) {
	n, err := m.body.Read(p)
	if !m.take(n) {
		n, err = 0, errNoMemory
	}
	if m.err == nil && err != io.EOF {
		m.err = err
	}
	return n, err
}

func (m *room) Close() error { return m.body.Close() }
