package names

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

// Go never sends a request for a loopback address to a proxy, so only nodes that go by names can show this.
func TestNodesIgnoreTheProxyOfTheirEnvironment(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t.Errorf("the proxy was asked for %s %s", r.Method, r.URL)
		w.WriteHeader(http.StatusForbidden)
	}))
	t.Cleanup(proxy.Close)
	cluster, _, _ := start(t, 3, "HTTP_PROXY="+proxy.URL, "HTTPS_PROXY="+proxy.URL, "NO_PROXY=", "no_proxy=")
	awaitReady(t, operator(t, cluster, cluster.Node("n1")))
}
