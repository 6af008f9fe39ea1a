package conformance

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/auth/token"
)

// slowListener holds its connections to a rate, while that is set.
type slowListener struct {
	net.Listener
	rate *atomic.Int64
}

func (l slowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return slowConn{conn, l.rate}, err
}

type slowConn struct {
	net.Conn
	rate *atomic.Int64
}

// move moves at most a tenth of a second's bytes.
func (c slowConn) move(data []byte, how func([]byte) (int, error)) (int, error) {
	rate := int(c.rate.Load())
	if rate == 0 {
		return how(data)
	}
	n, err := how(data[:min(len(data), rate/10)])
	time.Sleep(time.Duration(n) * time.Second / time.Duration(rate))
	return n, err
}

func (c slowConn) Read(data []byte) (int, error) { return c.move(data, c.Conn.Read) }

func (c slowConn) Write(data []byte) (sent int, err error) {
	for n := 0; sent < len(data) && err == nil; sent += n {
		n, err = c.move(data[sent:], c.Conn.Write)
	}
	return sent, err
}

// slowLink takes the largest event up and down a link of 40 kbit/s, which is 13 s each way.
func slowLink(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	settings["timeout_ms"] = 2 * patience.Milliseconds()
	d, signature := r.start(settings), strings.Repeat("x", api.MaxEventSize)
	r.network.rate.Store(5000)
	d.put(parcel, signature)
	requireApplied(t, d.wait(d.put(parcel, "behind it")), collected(2)...)
	page := d.do("follow", object{"key": parcel, "field": "history", "cursor": ""})
	require.True(t, slices.Equal([]string{signature, "behind it"}, texts(page)))
}

// silentNode stops reading as the largest write begins, with every byte of it escaped, so that it fills the buffers on the way.
func silentNode(t *testing.T, r *rig) {
	r.network.meddleWith(1, http.MethodPost, func(http.ResponseWriter, *http.Request) bool {
		<-t.Context().Done()
		return true
	})
	ops := slices.Repeat([]object{appendEvent("history", strings.Repeat("\x01", api.MaxEventSize))}, api.MaxWriteSize/api.MaxEventSize)
	requireApplied(t, r.start(nil).write(parcel, ops...), "1", "2", "3", "4")
}

const noOwner = `{"outcome":"UNKNOWN","cause":"NO_OWNER","reason":"cut off"}`

// leavesItsConnections plays a balancer, whose old connections lead to a node that is cut off, and whose new ones don't.
func leavesItsConnections(t *testing.T, r *rig) {
	var old sync.Map
	var cutOff atomic.Bool
	var refused atomic.Int64
	r.network.change(func() {
		r.network.meddle = func(w http.ResponseWriter, r *http.Request) bool {
			if !cutOff.Load() {
				old.Store(r.RemoteAddr, true)
			} else if _, is := old.Load(r.RemoteAddr); is {
				refused.Add(1)
				return answerWith(http.StatusServiceUnavailable, noOwner)(w, r)
			}
			return false
		}
	})
	d := r.start(object{"nodes": r.network.urls()[:1]})
	var feeds []func() reply
	for range 3 {
		feeds = append(feeds, d.begin("follow", object{"key": parcel, "field": "history", "cursor": ""}))
	}
	time.Sleep(apart)
	d.write(parcel, collect("first")...)
	for _, join := range feeds {
		join()
	}
	cutOff.Store(true)
	requireApplied(t, d.write(parcel, collect("second")...), collected(2)...)
	require.LessOrEqual(t, refused.Load(), int64(1))
}

// stuckNode has the first node that the device asks answer all with TIMED_OUT.
func stuckNode(t *testing.T, r *rig) {
	var stuck atomic.Value
	r.network.change(func() {
		r.network.meddle = func(w http.ResponseWriter, r *http.Request) bool {
			stuck.CompareAndSwap(nil, r.Host)
			return stuck.Load() == r.Host && answerWith(http.StatusServiceUnavailable, `{"outcome":"UNKNOWN","cause":"TIMED_OUT"}`)(w, r)
		}
	})
	requireApplied(t, r.start(nil).write(parcel, collect("")...), collected(1)...)
}

// refusingNode has the first node that the device asks refuse its token, as one does that lacks a new key or a host's name.
// That may cost one write, which did not apply.
func refusingNode(t *testing.T, r *rig) {
	for i, c := range []struct {
		status           int
		cause, tokenFile string
	}{
		{http.StatusUnauthorized, "UNAUTHENTICATED", r.tokenFile},
		{http.StatusUnauthorized, "UNAUTHENTICATED", r.tokenFile + ".missing"},
		{http.StatusForbidden, "FORBIDDEN", r.tokenFile},
	} {
		var refusing atomic.Value
		r.network.meddleWith(math.MaxInt64, "", func(w http.ResponseWriter, r *http.Request) bool {
			refusing.CompareAndSwap(nil, r.Host)
			return refusing.Load() == r.Host && answerWith(c.status, fmt.Sprintf(`{"outcome":"INVALID","cause":%q}`, c.cause))(w, r)
		})
		d := r.start(object{"token_file": c.tokenFile})
		got := d.write(parcel, collect("")...)
		if got.Outcome != "APPLIED" {
			got = d.write(parcel, collect("")...)
		}
		requireApplied(t, got, collected(i+1)...)
		d.kill()
	}
}

// manyFeeds follows more quiet feeds than its token may have connections to its one node.
func manyFeeds(t *testing.T, r *rig) {
	forOne, err := r.cluster.Token(device, token.Write, 1)
	require.NoError(t, err)
	d := r.start(object{"nodes": r.network.urls()[:1], "token": forOne})
	var last func() reply
	for n := range 20 {
		last = d.begin("follow", object{"key": fmt.Sprint("feed/", n), "field": "history", "cursor": ""})
	}
	time.Sleep(apart)
	requireApplied(t, d.write("feed/19", collect("at last")...), collected(1)...)
	require.Equal(t, []string{"at last"}, texts(last()))
}

// killShard kills the majority of the parcel's shard. It returns a key whose shard serves, and what brings the first back.
func killShard(t *testing.T, r *rig) (other string, revive func()) {
	other, kill := aimAtShard(t, r)
	return other, kill()
}

func aimAtShard(t *testing.T, r *rig) (other string, kill func() (revive func())) {
	replicas := func(key string) []string {
		var route struct{ Replicas []string }
		r.read("/v1/route", url.Values{"key": {key}}, &route)
		return route.Replicas
	}
	var victims []string
	for n := 0; len(victims) < 2; n++ {
		require.Less(t, n, 100, "all shards are on the same nodes")
		other = fmt.Sprint("parcel/", n)
		its := replicas(other)
		if own := slices.DeleteFunc(replicas(parcel), func(node string) bool { return slices.Contains(its, node) }); len(own) > 0 {
			victims = []string{own[0], slices.DeleteFunc(replicas(parcel), func(node string) bool { return node == own[0] })[0]}
		}
	}
	return other, func() func() {
		for _, name := range victims {
			r.cluster.Node(name).Kill()
		}
		return func() { require.NoError(t, r.cluster.Node(victims[0]).Restart()) }
	}
}

// outboxDeadShard has one shard's writes wait, in order, while another shard's go on.
func outboxDeadShard(t *testing.T, r *rig) {
	other, kill := aimAtShard(t, r)
	// A write that needs a claim waits for the shard of its stream's record, so that must be one that serves.
	var d *driver
	for stream := ""; d == nil || api.ShardOf(api.ClaimKey(stream), shards) != api.ShardOf(other, shards); {
		if d != nil {
			d.kill()
		}
		settings, _ := withOutbox(t)
		d = r.start(settings)
		stream = d.wait(d.put("shows the stream", "")).ID.Client
	}
	revive := kill()
	d.put(parcel, "first")
	d.put(parcel, "second")
	requireApplied(t, d.wait(d.put(other, "elsewhere")), collected(1)...)
	d.awaitTrouble()

	last := d.put(parcel, "third")
	revive()
	requireApplied(t, d.wait(last), collected(3)...)
	r.requireStored(parcel, "first", "second", "third")
}

// outboxRenamed opens an outbox under a new name, with a token for that alone. A library may refuse that, if it says which name the file needs.
// Otherwise only the shard of the old name's write waits, in order.
func outboxRenamed(t *testing.T, r *rig) {
	settings, path := withOutbox(t)
	queueOffline(r, settings, 1)
	r.network.setOnline(true)
	renamed, err := r.cluster.Token("renamed", token.Write, 100)
	require.NoError(t, err)
	anew := object{"outbox": path, "name": "renamed", "token": renamed}
	d, opened := r.tryStart(anew)
	if opened.Error != "" {
		require.Contains(t, opened.Error, fmt.Sprintf("%q", device))
		return
	}
	behind := d.put(parcel, "2")
	requireApplied(t, d.wait(d.put(keyBeside(parcel), "elsewhere")), collected(1)...)
	d.awaitTrouble()
	require.Contains(t, d.do("status", object{}).Trouble, fmt.Sprintf("queued under the name %q", device))
	r.requireStored(parcel)
	d.kill()

	d = r.start(settings)
	requireApplied(t, d.wait(1), collected(1)...)
	d.kill()
	requireApplied(t, r.start(anew).wait(behind), collected(2)...)
	r.requireStored(parcel, "1", "2")
}

// callsToADeadShard has writes wait for a shard without a majority, with no deadline to speak of. None may end, and they keep their order.
// Writes to another shard must not wait with them.
func callsToADeadShard(t *testing.T, r *rig) {
	other, revive := killShard(t, r)
	d := r.start(object{"timeout_ms": time.Hour.Milliseconds()})
	events := []string{"loaded", "out", "delivered"}
	var calls []func() reply
	for _, event := range events {
		calls = append(calls, d.beginWrite(parcel, event))
	}
	elsewhere := d.beginWrite(other, "first")
	requireApplied(t, elsewhere(), collected(1)...)
	read := d.begin("get", object{"key": parcel})
	requireApplied(t, d.write(other, collect("second")...), collected(2)...)
	time.Sleep(12 * time.Second) // Long enough for NO_OWNER to come more than once.
	revive()
	read()
	for i, join := range calls {
		requireApplied(t, join(), collected(i+1)...)
	}
	r.requireStored(parcel, events...)
}

// mixedCallsToADeadShard has a plain write wait there between two asynchronous ones. A plain one to another shard must go on.
func mixedCallsToADeadShard(t *testing.T, r *rig) {
	other, revive := killShard(t, r)
	d := r.start(object{"timeout_ms": time.Hour.Milliseconds()})
	calls := []func() reply{d.beginAny("write_async", parcel, "loaded"), d.beginWrite(parcel, "out"), d.beginAny("write_async", parcel, "delivered")}
	requireApplied(t, d.write(other, collect("elsewhere")...), collected(1)...)
	revive()
	for i, join := range calls {
		requireApplied(t, join(), collected(i+1)...)
	}
	r.requireStored(parcel, "loaded", "out", "delivered")
}

// outageEndsNoCall leaves all shards without an owner. No call could go if another ended, so all must wait.
func outageEndsNoCall(t *testing.T, r *rig) {
	var over atomic.Bool
	var writes atomic.Int64
	r.network.meddleWith(math.MaxInt64, "", func(w http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path == "/v1/time" || request.URL.Path == "/v1/stream" {
			return false
		}
		// It ends between two attempts at the first write, so that no shard is back before its own.
		if request.Method == http.MethodPost && writes.Add(1) > 7 {
			over.Store(true)
		}
		if over.Load() {
			return false
		}
		w.Header().Set(api.ShardHeader, fmt.Sprint(api.ShardOf(cmp.Or(request.URL.Query().Get("key"), parcel), shards)))
		return answerWith(http.StatusServiceUnavailable, noOwner)(w, request)
	})
	d := r.start(nil)
	first, second := d.beginWrite(parcel, "first"), d.beginWrite(keyBeside(parcel), "second")
	requireApplied(t, first(), collected(1)...)
	requireApplied(t, second(), collected(1)...)
}

// callsAfterAnOutage has direct calls meet RESTORING: first from a shard that is about to serve, and then for good, as an old id does.
func callsAfterAnOutage(t *testing.T, r *rig) {
	restoring := answerWith(http.StatusServiceUnavailable, `{"outcome":"UNKNOWN","cause":"RESTORING"}`)
	d := r.start(object{"timeout_ms": 20_000})
	r.network.meddleWith(2, http.MethodPost, restoring)
	first := d.write(parcel, collect("first")...)
	requireApplied(t, first, collected(1)...)
	r.network.meddleWith(1, http.MethodPost, restoring)
	requireOutcome(t, d.do("retry", object{"id": first.ID, "ops": collect("another")}), "INVALID", "ID_REUSED")

	r.network.trap(answered, func() { r.network.meddleWith(math.MaxInt64, http.MethodPost, restoring) })
	requireApplied(t, d.write(parcel, collect("second")...), collected(2)...)
	requireApplied(t, d.do("retry", object{"id": first.ID, "ops": collect("first")}), collected(1)...)
	requireApplied(t, d.do("cancel", object{"id": first.ID}), collected(1)...)
	r.requireStored(parcel, "first", "second")
}

// refuseConnection answers as a node does to a token that has all of its connections open.
func refuseConnection(w http.ResponseWriter, r *http.Request) bool {
	w.Header().Set("Connection", "close")
	return answerWith(http.StatusServiceUnavailable, `{"outcome":"UNKNOWN","cause":"OVERLOADED"}`)(w, r)
}

// manyReads has more reads open than its token may have connections. They must take turns, and a write must not wait with them.
func manyReads(t *testing.T, r *rig) {
	const reads, connections = 150, 16
	var open, refused atomic.Int64
	flowing := make(chan struct{})
	d := r.start(nil)
	requireApplied(t, d.write(parcel, collect("first")...), collected(1)...)
	r.network.meddleWith(math.MaxInt64, http.MethodGet, func(w http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != "/v1/record" {
			return false
		}
		defer open.Add(-1)
		if open.Add(1) > connections {
			refused.Add(1)
			return refuseConnection(w, request)
		}
		select {
		case <-flowing:
		case <-request.Context().Done():
		}
		return false
	})
	var calls []func() reply
	for range reads {
		calls = append(calls, d.begin("get", object{"key": parcel}))
	}
	requireApplied(t, d.write(keyBeside(parcel), collect("beside them")...), collected(1)...)
	close(flowing)
	for _, join := range calls {
		require.Equal(t, "4000", join().Counters["cents"])
	}
	require.Less(t, refused.Load(), int64(reads), "reads went on opening connections after a refusal")
}

// refusalUnheard lets the token lapse as a large write leaves, and hangs up on each copy, as a node does before a slow link has carried it.
func refusalUnheard(t *testing.T, r *rig) {
	r.issueToken(2)
	r.network.trap(leaving, func() {
		r.network.meddleWith(math.MaxInt64, http.MethodPost, func(_ http.ResponseWriter, request *http.Request) bool {
			if request.Header.Get("Authorization") == "Bearer "+r.token {
				panic(http.ErrAbortHandler)
			}
			return false
		})
		r.network.change(func() { r.network.lapsed = r.token })
		r.network.setOnline(true)
	})
	requireApplied(t, r.start(nil).write(parcel, collect(strings.Repeat("x", api.MaxEventSize))...), collected(1)...)
}

// renewalHangs makes the token's file a pipe that nobody writes, until the outbox has noticed.
func renewalHangs(t *testing.T, r *rig) {
	require.NoError(t, os.Remove(r.tokenFile))
	require.NoError(t, syscall.Mkfifo(r.tokenFile, 0o600))
	requireOutcome(t, r.start(object{"token": "lapsed", "timeout_ms": 1000}).write(parcel, collect("hasty")...), "NOT_APPLIED", "NOT_SENT")

	settings, _ := withOutbox(t)
	settings["token"] = "lapsed"
	d := r.start(settings)
	number := d.put(parcel, "queued")
	d.awaitTrouble()
	require.NoError(t, os.Remove(r.tokenFile))
	r.issueToken(2)
	requireApplied(t, d.wait(number), collected(1)...)
}

// neverEnds keeps an answer coming, so that no time-out frees its connection.
func neverEnds(w http.ResponseWriter, r *http.Request) bool {
	for {
		_, _ = w.Write([]byte(" "))
		w.(http.Flusher).Flush()
		select {
		case <-r.Context().Done():
			return true
		case <-time.After(apart):
		}
	}
}

// deadFeeds follows many feeds, each of which is refused a connection and then gets no answer. They are begun one by one, or are all out before the first refusal.
// They must leave some of the token's connections, and a write and a read must not wait for them.
func deadFeeds(together bool) func(*testing.T, *rig) {
	return func(t *testing.T, r *rig) {
		const feeds, connections = 40, 16
		var asked sync.Map
		var begun, open atomic.Int64
		var full atomic.Bool
		r.network.meddleWith(math.MaxInt64, http.MethodGet, func(w http.ResponseWriter, request *http.Request) bool {
			if request.URL.Path != "/v1/history" {
				return false
			}
			if _, again := asked.LoadOrStore(request.URL.Query().Get("key"), true); again {
				defer open.Add(-1)
				if open.Add(1) >= connections {
					full.Store(true)
				}
				return neverEnds(w, request)
			}
			begun.Add(1)
			for end := time.Now().Add(5 * apart); together && begun.Load() < feeds && time.Now().Before(end); {
				time.Sleep(10 * time.Millisecond)
			}
			return refuseConnection(w, request)
		})
		d := r.start(nil)
		requireApplied(t, d.write(parcel, collect("first")...), collected(1)...)
		for n := range feeds {
			d.begin("follow", object{"key": fmt.Sprint("feed/", n), "field": "history", "cursor": ""})
			if !together {
				time.Sleep(apart / 20)
			}
		}
		if r.language != "go" { // Its feeds share one stream.
			require.Eventually(t, func() bool { return open.Load() > 0 }, patience, time.Millisecond)
		}
		time.Sleep(2 * apart)
		requireApplied(t, d.write(parcel, collect("beside them")...), collected(2)...)
		require.Equal(t, "8000", d.do("get", object{"key": parcel}).Counters["cents"])
		require.False(t, full.Load(), "feeds took all of the token's connections")
	}
}

// feedBesideDeadOnes has feeds that are refused a connection, then wait in vain for their shard, and then get no answer. Another feed must go on.
func feedBesideDeadOnes(t *testing.T, r *rig) {
	const dead = 10
	var waited atomic.Int64
	asked := map[string]int{}
	r.network.meddleWith(math.MaxInt64, http.MethodGet, func(w http.ResponseWriter, request *http.Request) bool {
		key, times := request.URL.Query().Get("key"), 0
		if !strings.HasPrefix(key, "feed/") {
			return false
		}
		r.network.change(func() { asked[key]++; times = asked[key] })
		switch times {
		case 1:
			return refuseConnection(w, request)
		case 2:
			defer waited.Add(1)
			time.Sleep(3 * time.Second)
			return answerWith(http.StatusServiceUnavailable, noOwner)(w, request)
		}
		return neverEnds(w, request)
	})
	d := r.start(nil)
	for n := range dead {
		d.begin("follow", object{"key": fmt.Sprint("feed/", n), "field": "history", "cursor": ""})
	}
	if r.language != "go" { // Its feeds share one stream.
		require.Eventually(t, func() bool { return waited.Load() == dead }, patience, time.Millisecond)
	}
	live := d.begin("follow", object{"key": parcel, "field": "history", "cursor": ""})
	requireApplied(t, d.write(parcel, collect("live")...), collected(1)...)
	require.Equal(t, []string{"live"}, texts(live()))
}

// feedBehindADeadShard has many feeds of one shard refused a connection. A few attempts then wait in vain for it, and the rest get no answer.
// A feed of another shard must not wait for each of them to have its turn.
func feedBehindADeadShard(t *testing.T, r *rig) {
	const feeds, answered = 40, 16
	dead, live := api.ShardOf(parcel, shards), keyBeside(parcel)
	var asked sync.Map
	var attempts, waited atomic.Int64
	r.network.meddleWith(math.MaxInt64, http.MethodGet, func(w http.ResponseWriter, request *http.Request) bool {
		key := request.URL.Query().Get("key")
		if request.URL.Path != "/v1/history" || key == live {
			return false
		}
		if _, again := asked.LoadOrStore(key, true); !again {
			return refuseConnection(w, request)
		}
		if attempts.Add(1) > answered {
			return neverEnds(w, request)
		}
		defer waited.Add(1)
		time.Sleep(3 * time.Second)
		w.Header().Set(api.ShardHeader, fmt.Sprint(dead))
		return answerWith(http.StatusServiceUnavailable, noOwner)(w, request)
	})
	d := r.start(nil)
	for n := 0; d.tickets < feeds; n++ {
		if key := fmt.Sprint("feed/", n); api.ShardOf(key, shards) == dead {
			d.begin("follow", object{"key": key, "field": "history", "cursor": ""})
		}
	}
	if r.language != "go" { // Its feeds share one stream.
		require.Eventually(t, func() bool { return waited.Load() > 0 }, patience, time.Millisecond)
	}
	var page reply
	for i, event := range []string{"first", "second"} {
		join := d.begin("follow", object{"key": live, "field": "history", "cursor": page.Cursor})
		requireApplied(t, d.write(live, collect(event)...), collected(i+1)...)
		page = join()
		require.Equal(t, []string{event}, texts(page))
	}
}
