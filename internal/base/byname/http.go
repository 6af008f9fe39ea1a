package byname

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptrace"
	"time"
)

// recheck is how often the name of a connection that is in use is looked up again.
const recheck = 5 * time.Second

// pooled is a connection that remembers the name by which it was dialed.
type pooled struct {
	net.Conn
	host string
	book *Book
}

// strayed reports whether the name leads elsewhere now.
func (c *pooled) strayed() bool {
	at := c.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	if known := c.book.ask(c.host, recheck); known.misleads() {
		return at != known.held
	}
	return c.book.Strayed(c.host, at)
}

// DialPooled is the DialContext of an http.Transport that is used through Follow.
func (d *Dialer) DialPooled(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := d.DialContext(ctx, network, address)
	if host, _, _ := net.SplitHostPort(address); err == nil && IsName(host) {
		conn = &pooled{conn, host, d.book()}
	}
	return conn, err
}

// Client returns an HTTP client that keeps to the package's rule. It sets the transport's DialContext.
func Client(transport *http.Transport) *http.Client {
	transport.DialContext = new(Dialer).DialPooled
	return &http.Client{Transport: Follow{transport}}
}

// Follow makes a request the last on its connection, if that connection's name has come to lead elsewhere.
// Otherwise a pool that is never idle would keep, for good, whatever a wrong name once led to.
type Follow struct{ http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (f Follow) RoundTrip(request *http.Request) (*http.Response, error) {
	trace := new(httptrace.ClientTrace)
	request = request.Clone(httptrace.WithClientTrace(request.Context(), trace))
	trace.GotConn = func(got httptrace.GotConnInfo) {
		conn := got.Conn
		if secure, ok := conn.(*tls.Conn); ok {
			conn = secure.NetConn()
		}
		if c, ok := conn.(*pooled); ok && got.Reused && c.strayed() {
			request.Header.Set("Connection", "close")
		}
	}
	return f.RoundTripper.RoundTrip(request)
}

// CloseIdleConnections is that of http.Transport.
func (f Follow) CloseIdleConnections() {
	(&http.Client{Transport: f.RoundTripper}).CloseIdleConnections()
}
