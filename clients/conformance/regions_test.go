package conformance

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// These are for docs/clients/regions.md.
var (
	staleCases = []testCase{{"stale-reads", time.Hour, staleReads}}
	homeCases  = []testCase{{"goes-home", time.Hour, goesHome}}
)

// way is that of HTTP requests to one node.
type way struct {
	// missed counts the calls that came while it was dark.
	missed atomic.Int64

	delay time.Duration
	// breaks is how many more calls it loses, and calls how many it has carried. A dark one also loses probes.
	breaks, calls atomic.Int64
	dark          atomic.Bool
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
		}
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

func goesHome(t *testing.T, r *rig) {
	home, far := new(way), &way{delay: 80 * time.Millisecond}
	r.network.change(func() { r.network.ways = map[string]*way{"n1": far, "n2": home, "n3": far} })
	d := r.start(nil)
	var events []string
	writesAtHome := func() bool {
		before := far.calls.Load()
		events = append(events, "")
		requireApplied(t, d.write(parcel, collect("")...), collected(len(events))...)
		return far.calls.Load() == before
	}
	awaitHome := func() {
		for began := time.Now(); !writesAtHome(); {
			require.Less(t, time.Since(began), patience, "it stays far away")
		}
	}
	home.dark.Store(true)
	require.False(t, writesAtHome())
	home.dark.Store(false)
	awaitHome()
	require.True(t, writesAtHome())
	home.breaks.Store(1)
	require.True(t, writesAtHome(), "one broken connection is no reason to leave")
	r.requireStored(parcel, events...)
}
