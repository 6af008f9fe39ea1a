package conformance

import (
	"bytes"
	"context"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// moment is a point on the way of a write.
type moment int

const (
	leaving  moment = iota // the device has sent it, and no node has it yet
	answered               // a node has said that it applied, and the device has not heard
)

// network has a proxy in front of each node, for HTTP and for the stream.
type network struct {
	t       *testing.T
	cluster *devcluster.Cluster
	web     *http.Client
	proxies []*httptest.Server
	caFile  string
	// asked counts the HTTP requests of the device, refused or not.
	asked atomic.Int64
	// ahead is added to each time that a node tells, in microseconds.
	ahead atomic.Uint64
	// hidesWindow has answers lose that header.
	hidesWindow atomic.Bool
	// rate, if it is set, is the bytes a second that each connection carries each way.
	rate atomic.Int64
	// era counts the calls of comeBack. A connection carries requests only in the one in which it began.
	era atomic.Int64

	mu sync.Mutex
	// online ends when the device goes offline.
	online    context.Context
	goOffline context.CancelFunc
	// bad loses, copies and delays messages at random.
	bad bool
	// lapsed is a token that no node takes any more.
	lapsed string
	traps  map[moment]func()
	// meddle sees each HTTP request first. It may change it, or answer it and return true.
	meddle func(http.ResponseWriter, *http.Request) (answered bool)
	// decide, if set, gives each write, cancel and look-up its fate, also on the stream.
	decide func(item) fate
	// onAnswer is called as a node's answer to an HTTP request is about to be passed on.
	onAnswer func(path string, status int)
	// ways has those to some nodes, by their names.
	ways map[string]*way
}

func newNetwork(t *testing.T, cluster *devcluster.Cluster) *network {
	n := &network{t: t, cluster: cluster, caFile: filepath.Join(t.TempDir(), "ca.pem"), traps: map[moment]func(){}}
	n.web = &http.Client{Transport: &http.Transport{TLSClientConfig: cluster.TLS()}}
	n.setOnline(true)
	for _, node := range cluster.Nodes() {
		proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { n.serve(w, r, node) }))
		proxy.Config.ErrorLog = log.New(io.Discard, "", 0) // Killed devices leave handshakes unfinished.
		proxy.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, beganIn{}, n.era.Load())
		}
		proxy.Listener = slowListener{proxy.Listener, &n.rate}
		proxy.StartTLS()
		t.Cleanup(proxy.Close)
		n.proxies = append(n.proxies, proxy)
	}
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: n.proxies[0].Certificate().Raw})
	require.NoError(t, os.WriteFile(n.caFile, authority, 0o600))
	return n
}

func (n *network) urls() (urls []string) {
	for _, proxy := range n.proxies {
		urls = append(urls, proxy.URL)
	}
	return urls
}

func (n *network) change(edit func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	edit()
}

// setOnline also breaks whatever is on its way.
func (n *network) setOnline(online bool) {
	n.change(func() {
		if n.goOffline != nil {
			n.goOffline()
		}
		if online {
			n.online, n.goOffline = context.WithCancel(n.t.Context())
		}
	})
}

// beganIn is the key, in a connection's context, of its era.
type beganIn struct{}

// comeBack goes online, and loses what the device sent in its last moment offline, which a proxy may not have read yet.
func (n *network) comeBack() {
	n.era.Add(1)
	n.setOnline(true)
}

// trap loses the next write at that moment, and runs act first.
func (n *network) trap(at moment, act func()) {
	n.change(func() { n.traps[at] = act })
}

// springs reports whether a write that has reached this moment is caught in a trap.
func (n *network) springs(at moment) bool {
	var act func()
	n.change(func() {
		act = n.traps[at]
		delete(n.traps, at)
	})
	if act != nil {
		act()
	}
	return act != nil
}

// chance is true this often while the network is bad.
func (n *network) chance(share float64) (happens bool) {
	n.change(func() { happens = n.bad && rand.Float64() < share })
	return happens
}

// loses may also hold a message up.
func (n *network) loses() bool {
	if n.chance(0.1) {
		time.Sleep(rand.N(100 * time.Millisecond))
	}
	return n.chance(0.05)
}

// mayCopy now and then delivers a write to some node once more, inside the window or after it.
func (n *network) mayCopy(write []byte, authorization string) {
	if !n.chance(0.2) {
		return
	}
	nodes := n.cluster.Nodes()
	time.AfterFunc(rand.N(pastWindow), func() {
		if response, err := n.send(n.t.Context(), nodes[rand.N(len(nodes))].URL()+"/v1/write", authorization, write); err == nil {
			response.Body.Close()
		}
	})
}

// passedOn leads to the headers of a request that is passed on.
type passedOn struct{}

func (n *network) send(ctx context.Context, url, authorization string, body []byte) (*http.Response, error) {
	method := http.MethodGet
	if len(body) > 0 {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", authorization)
	given, _ := ctx.Value(passedOn{}).(http.Header)
	for _, name := range []string{"Content-Type", api.ClusterHeader, api.LineageHeader, api.KnownHeader, api.AddressesHeader, api.RequestHeader} {
		if value := given.Get(name); value != "" {
			request.Header.Set(name, value)
		}
	}
	if request.URL.Path == api.StreamPath {
		request.Header.Set("Connection", "Upgrade")
		request.Header.Set("Upgrade", api.StreamProtocol)
	}
	return n.web.Do(request)
}

// serve carries one HTTP request. To lose it or its answer is to hang up.
func (n *network) serve(w http.ResponseWriter, r *http.Request, node *devcluster.Node) {
	if n.travel(w, r, node) {
		return
	}
	n.asked.Add(1)
	var online context.Context
	var meddle func(http.ResponseWriter, *http.Request) bool
	var onAnswer func(string, int)
	authorization := r.Header.Get("Authorization")
	n.change(func() {
		meddle, onAnswer = n.meddle, n.onAnswer
		if online = n.online; authorization == "Bearer "+n.lapsed {
			authorization += "x"
		}
	})
	hangUpIf := func(lost bool) {
		if lost || online.Err() != nil {
			panic(http.ErrAbortHandler)
		}
	}

	if r.Context().Value(beganIn{}) != n.era.Load() {
		hangUpIf(true)
	}
	if meddle != nil && meddle(w, r) {
		return
	}
	body, err := io.ReadAll(r.Body)
	hangUpIf(err != nil)
	items := itemsOfRequest(r, body)
	fate, refusals := n.fatesOf(items, authorization)
	hangUpIf(fate.lost || n.loses())
	refused := slices.ContainsFunc(refusals, func(a *api.Answer) bool { return a != nil })
	switch {
	case fate.garbled:
		body, refused = garbleBody(body), false
	case refused && batchFields[r.URL.Path] == "":
		refuseAlone(w, items[0], refusals[0])
		return
	case refused:
		body = withoutRefused(r, body, refusals)
	}
	response, err := n.send(context.WithValue(online, passedOn{}, r.Header), node.URL()+r.URL.RequestURI(), authorization, body)
	hangUpIf(err != nil)
	defer response.Body.Close()
	if response.StatusCode == http.StatusSwitchingProtocols {
		n.relay(online, w, response, authorization)
		return
	}
	body, err = io.ReadAll(response.Body)
	hangUpIf(err != nil || fate.unheard)
	applied := slices.ContainsFunc(items, item.isWrite) && bytes.Contains(body, []byte(`"APPLIED"`))
	hangUpIf(applied && n.springs(answered) || n.loses())
	if refused {
		body = withRefused(response, body, refusals)
	}
	if onAnswer != nil {
		onAnswer(r.URL.Path, response.StatusCode)
	}
	maps.Copy(w.Header(), response.Header)
	if n.hidesWindow.Load() {
		w.Header().Del(api.WindowHeader)
	}
	if response.Close {
		w.Header().Set("Connection", "close")
	}
	w.WriteHeader(response.StatusCode)
	_, err = w.Write(toldTime.ReplaceAllFunc(body, func(field []byte) []byte {
		now, _ := strconv.ParseUint(string(toldTime.FindSubmatch(field)[1]), 10, 64)
		return fmt.Appendf(nil, `"now":"%d"`, now+n.ahead.Load())
	}))
	hangUpIf(err != nil)
}

var toldTime = regexp.MustCompile(`"now":"(\d+)"`)
