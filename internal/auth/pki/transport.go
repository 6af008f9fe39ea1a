package pki

import (
	"net/http"
	"sync"
)

// Transport returns base with the settings of ForNodes. It never reuses a
// connection from before a revocation or a change of ca.pem: either end may no longer be trusted.
func (c *Credentials) Transport(base *http.Transport) http.RoundTripper {
	base = base.Clone()
	base.TLSClientConfig = c.ForNodes()
	return &transport{credentials: c, pool: base, stale: c.TrustChanged()}
}

type transport struct {
	credentials *Credentials

	mu    sync.Mutex
	pool  *http.Transport
	stale <-chan struct{}
}

func (t *transport) current() *http.Transport {
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-t.stale:
		t.pool.CloseIdleConnections()
		t.pool, t.stale = t.pool.Clone(), t.credentials.TrustChanged()
	default:
	}
	return t.pool
}

func (t *transport) RoundTrip(r *http.Request) (*http.Response, error) {
	return t.current().RoundTrip(r)
}

func (t *transport) CloseIdleConnections() { t.current().CloseIdleConnections() }
