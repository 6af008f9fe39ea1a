package conformance

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// These are for clients/conformance/rules/nearest-node.md.
var (
	staleCases = []testCase{{"stale-reads", time.Hour, staleReads}}
	homeCases  = []testCase{
		{"goes-home", time.Hour, goesHome},
		{"goes-home-that-was-slow", time.Hour, goesHomeThatWasSlow},
		{"goes-home-after-lost-probes", time.Hour, goesHomeAfterLostProbes},
		{"goes-home-after-a-break", time.Hour, goesHomeAfterABreak},
	}
)

// way is that of HTTP requests to one node.
type way struct {
	// missed counts the calls that came while it was dark.
	missed atomic.Int64

	delay time.Duration
	// breaks is how many more calls it loses, and calls how many it has carried. A dark one also loses probes.
	breaks, calls atomic.Int64
	dark          atomic.Bool
	// onProbe, if set, is called before a probe is answered.
	onProbe func(*http.Request)
}

// travel answers a library's probe of a node's distance, which is none of its calls, and reports whether r was one.
func (n *network) travel(w http.ResponseWriter, r *http.Request, node *devcluster.Node) (wasProbe bool) {
	var its *way
	var offline bool
	n.change(func() { its, offline = n.ways[node.Name], n.online.Err() != nil })
	wasProbe = r.URL.Path == "/readyz"
	if its != nil {
		if its.dark.Load() && !wasProbe {
			its.missed.Add(1)
		}
		if time.Sleep(its.delay); its.dark.Load() || !wasProbe && its.breaks.Add(-1) >= 0 {
			panic(http.ErrAbortHandler)
		} else if !wasProbe {
			its.calls.Add(1)
		} else if its.onProbe != nil {
			its.onProbe(r)
		}
	}
	if wasProbe { // As a node does. Else a library may open a connection for each probe, and time its handshake too.
		w.Header().Set(api.RequestHeader, r.Header.Get(api.RequestHeader))
	}
	if wasProbe && offline {
		w.WriteHeader(http.StatusBadGateway)
	}
	return wasProbe
}

var staleReadsMetric = regexp.MustCompile(`(?m)^waybill_stale_reads_total (\d+)`)

func (r *rig) staleReadsServed() (sum int) {
	admin, err := r.cluster.Token("operator", token.Admin, 1)
	require.NoError(r.t, err)
	for _, node := range r.cluster.Nodes() {
		response, err := r.network.send(r.t.Context(), node.URL()+"/metrics", "Bearer "+admin, nil)
		require.NoError(r.t, err)
		text, err := io.ReadAll(response.Body)
		require.NoError(r.t, err)
		response.Body.Close()
		served, _ := strconv.Atoi(string(staleReadsMetric.FindSubmatch(text)[1]))
		sum += served
	}
	return sum
}

func staleReads(t *testing.T, r *rig) {
	const maxStale = 3 * time.Second
	d := r.start(nil)
	for _, event := range []string{"first", "second", "third"} {
		d.write(parcel, collect(event)...)
	}
	time.Sleep(maxStale)
	read := func(verb, key, field string) (got reply) {
		before := r.staleReadsServed()
		for began := time.Now(); r.staleReadsServed() == before; {
			require.Less(t, time.Since(began), patience, "no replica answers %s by itself", verb)
			got = d.do(verb, object{"key": key, "keys": []string{key}, "field": field, "from": 1, "limit": 2, "max_stale_ms": maxStale.Milliseconds()})
		}
		return got
	}
	require.Equal(t, "12000", read("get", parcel, "history").Counters["cents"])
	require.Equal(t, []string{"first", "second"}, texts(read("history", parcel, "history")))
	require.Empty(t, read("history", parcel, "never").Events)
	require.Empty(t, read("newest", "never", "history").Events)
	require.Nil(t, read("get", "never", "history").Counters)
	if r.language != "go" { // Its Records is made of those.
		require.Equal(t, []string{"second", "third"}, texts(read("records", parcel, "history").Records[0]))
		r.network.meddleWith(1, http.MethodGet, answerWith(http.StatusOK, `{}`))
	}
	require.Equal(t, []string{"second", "third"}, texts(d.do("newest", object{"key": parcel, "field": "history", "limit": 2, "max_stale_ms": maxStale.Milliseconds()})))
}

const (
	farAway = 80 * time.Millisecond
	// probes is how many make a measurement.
	probes = 4
)

// traveller is a device with one node at home, and two far away.
type traveller struct {
	*driver
	far    *way
	events []string
}

// startAbroad has home dark for the first write.
func startAbroad(r *rig, home, far *way) *traveller {
	r.network.change(func() { r.network.ways = map[string]*way{"n1": far, "n2": home, "n3": far} })
	d := &traveller{driver: r.start(nil), far: far}
	home.dark.Store(true)
	require.False(r.t, d.writesAtHome())
	home.dark.Store(false)
	return d
}

func (d *traveller) writesAtHome() bool {
	before := d.far.calls.Load()
	d.events = append(d.events, "")
	requireApplied(d.rig.t, d.write(parcel, collect("")...), collected(len(d.events))...)
	return d.far.calls.Load() == before
}

func (d *traveller) awaitHome() {
	for began := time.Now(); !d.writesAtHome(); {
		require.Less(d.rig.t, time.Since(began), patience, "it stays far away")
	}
}

func goesHome(t *testing.T, r *rig) {
	home := new(way)
	d := startAbroad(r, home, &way{delay: farAway})
	d.awaitHome()
	require.True(t, d.writesAtHome())
	home.breaks.Store(1)
	require.True(t, d.writesAtHome(), "one broken connection is no reason to leave")
	r.requireStored(parcel, d.events...)
}

// goesHomeThatWasSlow has home seem the furthest when it is first measured.
func goesHomeThatWasSlow(_ *testing.T, r *rig) {
	var seen atomic.Int64
	home := &way{onProbe: func(*http.Request) {
		if seen.Add(1) <= probes {
			time.Sleep(3 * farAway)
		}
	}}
	startAbroad(r, home, &way{delay: farAway}).awaitHome()
}

// goesHomeAfterLostProbes has the first measurement of each node fail.
func goesHomeAfterLostProbes(_ *testing.T, r *rig) {
	var seen sync.Map
	loseFirst := func(probe *http.Request) {
		if _, again := seen.LoadOrStore(probe.Host, true); !again {
			panic(http.ErrAbortHandler)
		}
	}
	startAbroad(r, &way{onProbe: loseFirst}, &way{delay: farAway, onProbe: loseFirst}).awaitHome()
}

// goesHomeAfterABreak breaks the connection in use while home is being measured, which goes on once the call has come again.
func goesHomeAfterABreak(_ *testing.T, r *rig) {
	far := &way{delay: farAway}
	breakOne := sync.OnceFunc(func() { far.breaks.Store(1) })
	home := &way{onProbe: func(probe *http.Request) {
		for breakOne(); far.breaks.Load() >= 0 && probe.Context().Err() == nil; {
			time.Sleep(time.Millisecond)
		}
	}}
	startAbroad(r, home, far).awaitHome()
}
