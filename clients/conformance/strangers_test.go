package conformance

import (
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// strangerCases are for the libraries that speak HTTP. The Go library has tests of its own, on virtual time.
var strangerCases = []testCase{
	{"stranger-at-a-nodes-address", time.Hour, strangerAtANodesAddress},
	{"stranger-at-a-gateways-address", time.Hour, strangerAtAGatewaysAddress},
	{"first-addresses-are-down", time.Hour, firstAddressesAreDown},
	{"old-machines", time.Hour, oldMachines},
}

func proxyTo(t *testing.T, node *devcluster.Node) *httputil.ReverseProxy {
	target, err := url.Parse(node.URL())
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	return proxy
}

// startOtherCluster returns the only node of a new cluster without TLS.
func startOtherCluster(t *testing.T) *devcluster.Node {
	other, err := devcluster.Start(t.Context(), devcluster.Config{Dir: t.TempDir(), Binary: binary, Nodes: 1, Shards: shards})
	require.NoError(t, err)
	t.Cleanup(func() { other.Close() })
	return other.Nodes()[0]
}

// restoreInto fills another cluster from a backup of the rig's, which goes on running.
func (r *rig) restoreInto(other *devcluster.Node) {
	archive := r.t.TempDir()
	r.operate(r.cluster.Nodes()[0], "backup", "--to", archive)
	output, err := exec.Command(binary, "restore", "--from", archive, "--beside-old", "--addr", other.Listen).CombinedOutput()
	require.NoError(r.t, err, "%s", output)
}

// plainAddresses are three without TLS. The first that a client tries leads to a stranger, and the others to the rig's cluster.
type plainAddresses struct {
	urls []string
	// If listed is set they pass for the nodes' own. While down is set only the stranger answers, and while mended is set it has gone.
	listed, down, mended atomic.Bool
}

func newPlainAddresses(t *testing.T, r *rig) *plainAddresses {
	a, stranger := new(plainAddresses), proxyTo(t, startOtherCluster(t))
	var first atomic.Value
	oursAnswers := make(chan struct{})
	r.network.change(func() {
		signal := sync.OnceFunc(func() { close(oursAnswers) })
		r.network.onAnswer = func(string, int) { signal() }
	})
	for _, node := range r.cluster.Nodes() {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if first.CompareAndSwap(nil, request.Host); first.Load() == request.Host && !a.mended.Load() {
				// The case is about a client that both clusters answer, so a crowded machine must not make ours late.
				select {
				case <-oursAnswers:
				case <-time.After(5 * time.Second):
				}
				stranger.ServeHTTP(w, request)
				return
			}
			if a.down.Load() {
				panic(http.ErrAbortHandler)
			}
			if a.listed.Load() && request.Header.Get(api.AddressesHeader) != "" {
				request.Header.Set(api.AddressesHeader, strings.Join(r.cluster.Addresses(), ","))
			}
			r.network.serve(w, request.WithContext(context.WithValue(request.Context(), beganIn{}, int64(0))), node)
		}))
		t.Cleanup(server.Close)
		a.urls = append(a.urls, server.URL)
	}
	return a
}

func strangerAtANodesAddress(t *testing.T, r *rig) {
	addresses := newPlainAddresses(t, r)
	addresses.listed.Store(true)
	d := r.start(object{"nodes": addresses.urls, "ca": ""})
	requireApplied(t, d.write(parcel, collect("first")...), collected(1)...)
	r.requireStored(parcel, "first")
}

// No map has the addresses, so nothing says which of the two clusters is the client's.
func strangerAtAGatewaysAddress(t *testing.T, r *rig) {
	addresses := newPlainAddresses(t, r)
	d := r.start(object{"nodes": addresses.urls, "ca": "", "timeout_ms": 2000})
	for began, reason := time.Now(), ""; !strings.Contains(reason, "more than one cluster"); {
		require.Less(t, time.Since(began), patience, reason)
		refused := d.write(parcel, collect("disputed")...)
		require.Equal(t, "NOT_SENT", refused.Cause)
		reason = refused.Reason
	}

	addresses.down.Store(true)
	require.Equal(t, "NOT_SENT", d.write(parcel, collect("alone")...).Cause)

	addresses.mended.Store(true)
	addresses.down.Store(false)
	require.Eventually(t, func() bool {
		return d.write(parcel, collect("agreed")...).Outcome == "APPLIED"
	}, patience, time.Millisecond)
}

// A new client compares five of its addresses at a time. Here the five that it tries first never answer.
func firstAddressesAreDown(t *testing.T, r *rig) {
	const compared = 5
	var tried atomic.Int64
	var urls []string
	for range compared + 1 {
		isDown := sync.OnceValue(func() bool { return tried.Add(1) <= compared })
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if isDown() {
				panic(http.ErrAbortHandler)
			}
			request = request.WithContext(context.WithValue(request.Context(), beganIn{}, int64(0)))
			r.network.serve(w, request, r.cluster.Nodes()[0])
		}))
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	d := r.start(object{"nodes": urls, "ca": ""})
	requireApplied(t, d.write(parcel, collect("first")...), collected(1)...)
}

// oldMachines has the rig's nodes play the machines that a recovery gave up. A proxy plays their successors, by adding a recovery to their lineage.
func oldMachines(t *testing.T, r *rig) {
	const recovery = "AAAAAAAAAAE"
	successors := proxyTo(t, r.cluster.Nodes()[0])
	successors.Transport = r.network.web.Transport
	successors.ModifyResponse = func(response *http.Response) error {
		if lineage := response.Header.Get(api.LineageHeader); lineage != "" {
			response.Header.Set(api.LineageHeader, lineage+recovery)
		}
		return nil
	}
	var recovered atomic.Bool
	var served, refused atomic.Int64
	r.network.change(func() {
		r.network.meddle = func(w http.ResponseWriter, request *http.Request) bool {
			if !recovered.Load() {
				return false
			}
			request.Header.Del(api.LineageHeader)
			successors.ServeHTTP(w, request)
			return true
		}
	})
	d := r.start(nil)
	requireApplied(t, d.write(parcel, collect("first")...), collected(1)...)
	recovered.Store(true)
	d.do("get", object{"key": parcel})

	r.network.change(func() {
		r.network.onAnswer = func(path string, status int) {
			if path == "/v1/record" && status == http.StatusOK {
				served.Add(1)
			} else if path == "/v1/record" {
				refused.Add(1)
			}
		}
	})
	recovered.Store(false)
	read := d.begin("get", object{"key": parcel})
	require.Eventually(t, func() bool { return served.Load() > 0 || refused.Load() >= 3 }, patience, 10*time.Millisecond)
	require.Zero(t, served.Load(), "an old machine has answered a read")
	recovered.Store(true)
	require.Equal(t, "4000", read().Counters["cents"])
}
