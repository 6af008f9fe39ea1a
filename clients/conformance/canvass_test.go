package conformance

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// strangerComesFirst has three addresses without TLS. The first that a new client tries leads to one cluster, and the others name another.
func strangerComesFirst(t *testing.T, r *rig) {
	stranger := proxyToAnotherCluster(t)
	// A client waits only a second for the others, which a crowded machine may miss. So there are three clients.
	for range 3 {
		var first atomic.Value
		var allStrange atomic.Bool
		var urls []string
		for range 3 {
			address := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				if first.CompareAndSwap(nil, request.Host); first.Load() == request.Host || allStrange.Load() {
					stranger.ServeHTTP(w, request)
					return
				}
				w.Header().Set(api.ClusterHeader, "ours")
			}))
			t.Cleanup(address.Close)
			urls = append(urls, address.URL)
		}
		d := r.start(object{"nodes": urls, "ca": "", "timeout_ms": 5000})
		if d.write(parcel, collect("astray")...).Cause != "NOT_SENT" {
			continue
		}
		allStrange.Store(true)
		require.Eventually(t, func() bool { return d.write(parcel, collect("agreed")...).Outcome == "APPLIED" }, patience, apart/10)
		return
	}
	t.Fatal("each client wrote to the stranger")
}
