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
	{"stranger-after-a-login-page", time.Hour, strangerAfterALoginPage},
	{"stranger-beside-a-nameless-gateway", time.Hour, strangerBesideANamelessGateway},
	{"stranger-against-nameless-gateways", time.Hour, strangerAgainstNamelessGateways},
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
func (r *rig) restoreInto(other *devcluster.Node, flags ...string) {
	archive := r.t.TempDir()
	r.operate(r.cluster.Nodes()[0], "backup", "--to", archive)
	output, err := exec.Command(binary, append([]string{"restore", "--from", archive, "--beside-old", "--addr", other.Listen}, flags...)...).CombinedOutput()
	require.NoError(r.t, err, "%s", output)
}

// plainAddresses are three without TLS. The first that a client tries leads to a stranger, and the others to the rig's cluster.
type plainAddresses struct {
	urls []string
	// If listed is set they pass for the nodes' own. While down is set only the stranger answers, and while mended is set it has gone.
	listed, down, mended atomic.Bool
	// While muted is set the stranger does not answer a client that compares its addresses. Any answer of the rig's cluster clears it.
	muted atomic.Bool
	// strayed says that the stranger has been sent a write.
	strayed atomic.Bool
	// While it is set, intercept sees each request first, and may answer it.
	intercept atomic.Pointer[func(http.ResponseWriter, *http.Request) (answered bool)]
}

func newPlainAddresses(t *testing.T, r *rig) *plainAddresses {
	a, stranger := new(plainAddresses), proxyTo(t, startOtherCluster(t))
	var first atomic.Value
	oursAnswers := make(chan struct{})
	r.network.change(func() {
		signal := sync.OnceFunc(func() { close(oursAnswers) })
		r.network.onAnswer = func(string, int) {
			a.muted.Store(false)
			signal()
		}
	})
	for _, node := range r.cluster.Nodes() {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if intercept := a.intercept.Load(); intercept != nil && (*intercept)(w, request) {
				return
			}
			if first.CompareAndSwap(nil, request.Host); first.Load() == request.Host && !a.mended.Load() {
				a.strayed.CompareAndSwap(false, request.Method == http.MethodPost)
				if request.Header.Get(api.AddressesHeader) == "" && a.muted.Load() {
					stranger.ServeHTTP(w, request)
					return
				}
				// The case is about a client that both clusters answer, so a crowded machine must not make ours late.
				select {
				case <-oursAnswers:
				case <-time.After(5 * time.Second):
				}
				for end := time.Now().Add(5 * time.Second); a.muted.Load(); time.Sleep(time.Millisecond) {
					if time.Now().After(end) {
						panic(http.ErrAbortHandler)
					}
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

// The device's network answers in the nodes' place at first. That must not end the comparing of clusters.
func strangerAfterALoginPage(t *testing.T, r *rig) {
	addresses := newPlainAddresses(t, r)
	addresses.muted.Store(true)
	d := r.start(object{"nodes": addresses.urls, "ca": "", "timeout_ms": 2000})
	for _, status := range []int{http.StatusFound, http.StatusOK, http.StatusForbidden, http.StatusTooManyRequests} {
		page := func(w http.ResponseWriter, _ *http.Request) bool {
			w.WriteHeader(status)
			_, _ = io.WriteString(w, `{"message":"log in first"}`)
			return true
		}
		addresses.intercept.Store(&page)
		require.Equal(t, "NOT_SENT", d.write(parcel, collect("kept out")...).Cause)
	}
	addresses.intercept.Store(nil)
	// A round that began before the login may hear only the rig's cluster.
	for began, got := time.Now(), (reply{}); got.Outcome != "APPLIED" && !strings.Contains(got.Reason, "more than one cluster"); {
		require.Less(t, time.Since(began), patience, got.Reason)
		got = d.write(parcel, collect("disputed")...)
	}
	require.False(t, addresses.strayed.Load())
}

// namelessWriter is a gateway that drops the cluster's name.
type namelessWriter struct{ http.ResponseWriter }

func (w namelessWriter) WriteHeader(status int) {
	w.Header().Del(api.ClusterHeader)
	w.ResponseWriter.WriteHeader(status)
}

// Only a gateway that hides the name answers at first. The other addresses must still be compared before they are used.
func strangerBesideANamelessGateway(t *testing.T, r *rig) {
	addresses := newPlainAddresses(t, r)
	var gatewayIsDown atomic.Bool
	way := func(w http.ResponseWriter, request *http.Request) bool {
		isGateway := "http://"+request.Host == addresses.urls[0]
		if isGateway == gatewayIsDown.Load() {
			panic(http.ErrAbortHandler)
		}
		if isGateway {
			r.network.serve(namelessWriter{w}, request.WithContext(context.WithValue(request.Context(), beganIn{}, int64(0))), r.cluster.Nodes()[0])
		}
		return isGateway
	}
	addresses.intercept.Store(&way)
	d := r.start(object{"nodes": addresses.urls, "ca": ""})
	requireApplied(t, d.write(parcel, collect("first")...), collected(1)...)

	addresses.muted.Store(true)
	gatewayIsDown.Store(true)
	asked := r.network.asked.Load()
	d.writeAsync(parcel, collect("second")...)
	require.Eventually(t, func() bool { return addresses.strayed.Load() || r.network.asked.Load() >= asked+2 }, patience, time.Millisecond)
	gatewayIsDown.Store(false)
	require.False(t, addresses.strayed.Load())
	requireApplied(t, d.waitAsync(1), collected(2)...)
	r.requireStored(parcel, "first", "second")
}

// Two gateways hide the name of the rig's cluster, and a stranger gives its own. Later the third address leads to the rig's too.
func strangerAgainstNamelessGateways(t *testing.T, r *rig) {
	addresses := newPlainAddresses(t, r)
	// The case is about a client that both clusters answer, whether or not its request names one.
	answered := map[bool]*atomic.Bool{false: {}, true: {}}
	way := func(w http.ResponseWriter, request *http.Request) bool {
		oursHas := answered[request.Header.Get(api.ClusterHeader) != ""]
		if "http://"+request.Host == addresses.urls[0] {
			for end := time.Now().Add(5 * time.Second); !oursHas.Load() && time.Now().Before(end); {
				time.Sleep(time.Millisecond)
			}
			return false
		}
		r.network.serve(namelessWriter{w}, request.WithContext(context.WithValue(request.Context(), beganIn{}, int64(0))), r.cluster.Nodes()[0])
		oursHas.Store(true)
		return true
	}
	addresses.intercept.Store(&way)
	d := r.start(object{"nodes": addresses.urls, "ca": "", "timeout_ms": 2000})
	for began, reason := time.Now(), ""; !strings.Contains(reason, "more than one cluster"); {
		require.Less(t, time.Since(began), patience, reason)
		refused := d.write(parcel, collect("disputed")...)
		require.Equal(t, "NOT_SENT", refused.Cause)
		reason = refused.Reason
	}
	require.False(t, addresses.strayed.Load())

	addresses.mended.Store(true)
	requireApplied(t, d.beginAny("write_async", parcel, "agreed")(), collected(1)...)
	r.requireStored(parcel, "agreed")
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
