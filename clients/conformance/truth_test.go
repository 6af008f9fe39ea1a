package conformance

import (
	"encoding/json"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// meddleWith has act see to so many of the next HTTP requests of a method, or of any.
func (n *network) meddleWith(count int64, method string, act func(http.ResponseWriter, *http.Request) bool) {
	var seen atomic.Int64
	n.change(func() {
		n.meddle = func(w http.ResponseWriter, r *http.Request) bool {
			return (method == "" || method == r.Method) && seen.Add(1) <= count && act(w, r)
		}
	})
}

func answerWith(status int, body string) func(http.ResponseWriter, *http.Request) bool {
	return func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
		return true
	}
}

// gatewayAnswers has something on the way answer with JSON of its own.
func gatewayAnswers(t *testing.T, r *rig) {
	d := r.start(nil)
	d.write(parcel, collect("first")...)
	cursor := d.do("follow", object{"key": parcel, "field": "history", "cursor": ""}).Cursor
	d.write(parcel, collect("second")...)

	for i, foreign := range []func(http.ResponseWriter, *http.Request) bool{
		answerWith(http.StatusOK, `{"status":"maintenance"}`),
		answerWith(http.StatusOK, `{}`),
		answerWith(http.StatusOK, `[]`),
		answerWith(http.StatusNotFound, `{"error":"not_found","reason":"no route"}`),
		answerWith(http.StatusTooManyRequests, `{"reason":"slow down"}`),
	} {
		settings, _ := withOutbox(t)
		d := r.start(settings)
		past := func(method, verb string, command object) reply {
			r.network.meddleWith(1, method, foreign)
			return d.do(verb, command)
		}
		queued := past("", "put", object{"key": "other", "ops": collect(""), "note": ""})
		requireApplied(t, d.wait(queued.Number), collected(2*i+1)...)
		requireApplied(t, past(http.MethodPost, "write", object{"key": "other", "ops": collect("")}), collected(2*i+2)...)
		require.Equal(t, "8000", past("", "get", object{"key": parcel}).Counters["cents"])
		require.Len(t, past("", "history", object{"key": parcel, "field": "history", "from": 1, "limit": 9}).Events, 2)
		require.Equal(t, []string{"second"}, texts(past("", "follow", object{"key": parcel, "field": "history", "cursor": cursor})))
		d.kill()
	}
}

// startStranger starts another cluster, and returns the means to give it addresses.
func startStranger(t *testing.T, r *rig) (giveAway func(given func(*http.Request) bool)) {
	other := startOtherCluster(t)
	// The cases end with the device following its addresses there. Only a restored cluster may settle a write that is in flight then.
	r.restoreInto(other)
	stranger := proxyTo(t, other)
	return func(given func(*http.Request) bool) {
		r.network.change(func() {
			r.network.meddle = func(w http.ResponseWriter, r *http.Request) bool {
				if !given(r) {
					return false
				}
				stranger.ServeHTTP(w, r)
				return true
			}
		})
		r.network.setOnline(true)
	}
}

// anotherCluster gives the address that the device uses to another cluster, and then all but one. At last it gives that all addresses, as a restore would.
func anotherCluster(t *testing.T, r *rig) {
	giveAway := startStranger(t, r)
	d := r.start(nil)
	requireApplied(t, d.write(parcel, collect("first")...), collected(1)...)
	var next atomic.Value
	giveAway(func(r *http.Request) bool {
		next.CompareAndSwap(nil, r.Host)
		return next.Load() == r.Host
	})
	requireApplied(t, d.write(parcel, collect("second")...), collected(2)...)
	r.requireStored(parcel, "first", "second")

	// The one that is left has failed before, so the device comes to it last.
	giveAway(func(r *http.Request) bool { return next.Load() != r.Host })
	requireApplied(t, d.write(parcel, collect("third")...), collected(3)...)

	giveAway(func(*http.Request) bool { return true })
	requireFollows(t, r, d)
}

// restoredClusterLosesAnAddress gives two addresses to another cluster, and leaves the third dead. The second dies once it has answered.
func restoredClusterLosesAnAddress(t *testing.T, r *rig) {
	giveAway := startStranger(t, r)
	d := r.start(nil)
	requireApplied(t, d.write(parcel, collect("first")...), collected(1)...)
	var first, second atomic.Value
	giveAway(func(r *http.Request) bool {
		// A probe's answer counts for nothing, so it must not be the only one.
		if r.URL.Path != "/readyz" && (first.CompareAndSwap(nil, r.Host) || first.Load() == r.Host || second.CompareAndSwap(nil, r.Host)) {
			return true
		}
		panic(http.ErrAbortHandler)
	})
	requireFollows(t, r, d)
}

// unrelatedCluster gives two addresses to a cluster that was never restored, while the third is dead. The device must wait for its own.
// It must do so too once the other cluster has all addresses.
func unrelatedCluster(t *testing.T, r *rig) {
	stranger, d := proxyTo(t, startOtherCluster(t)), r.start(nil)
	requireApplied(t, d.write(parcel, collect("first")...), collected(1)...)
	var answers atomic.Int64
	giveAwayAllBut := func(dead string) {
		r.network.change(func() {
			r.network.meddle = func(w http.ResponseWriter, r *http.Request) bool {
				if "https://"+r.Host == dead {
					panic(http.ErrAbortHandler)
				}
				answers.Add(1)
				stranger.ServeHTTP(w, r)
				return true
			}
		})
		r.network.setOnline(true)
	}
	for i, dead := range []string{r.network.urls()[0], ""} {
		answers.Store(0)
		giveAwayAllBut(dead)
		read := d.begin("get", object{"key": parcel})
		// That is three rounds of the addresses. A device that has followed stops asking before then.
		require.Eventually(t, func() bool { return answers.Load() >= int64(7+3*i) }, patience/2, 10*time.Millisecond)
		r.network.change(func() { r.network.meddle = nil })
		require.Equal(t, collected(1 + i)[0], read().Counters["cents"])
		requireApplied(t, d.write(parcel, collect("next")...), collected(2+i)...)
	}
}

// requireFollows makes a write, which must be the first in the other cluster.
func requireFollows(t *testing.T, r *rig, d *driver) {
	moved := d.write(parcel, collect("moved")...)
	if r.language == "go" && moved.Cause == "NEVER_ARRIVED" {
		// It was put on a stream to the old cluster that had just broken, so its lineage fences it. The total below shows that it did not apply.
		require.Equal(t, "NOT_APPLIED", moved.Outcome)
		moved = d.write(parcel, collect("moved")...)
	}
	requireApplied(t, moved, collected(1)...)
}

// garbledOnTheWay has a proxy drop the bodies of requests, so that a node calls them INVALID.
func garbledOnTheWay(t *testing.T, r *rig) {
	garble := func(count int64) {
		r.network.meddleWith(count, http.MethodPost, func(_ http.ResponseWriter, r *http.Request) bool {
			r.Body = http.NoBody
			return false
		})
	}
	settings, _ := withOutbox(t)
	d := r.start(settings)

	// The resend of a write that has applied, and then its cancel.
	r.network.trap(answered, func() { garble(2) })
	direct := d.write(parcel, collect("direct")...)
	require.Contains(t, []string{"APPLIED", "UNKNOWN"}, direct.Outcome)
	garble(1)
	require.Contains(t, []string{"APPLIED", "UNKNOWN"}, d.do("cancel", object{"id": direct.ID}).Outcome)
	garble(0)
	r.network.trap(answered, func() { garble(4) })
	requireApplied(t, d.wait(d.put(parcel, "queued")), collected(2)...)

	// Only the write, so its cancel shuts it out. There was nothing wrong with it.
	garble(1)
	requireApplied(t, d.wait(d.put(parcel, "sound")), collected(3)...)
	r.requireStored(parcel, "direct", "queued", "sound")
}

// postAside sends a body past the network's faults, until a node decides it.
func (r *rig) postAside(t *testing.T, path string, body []byte) {
	for t.Context().Err() == nil {
		if response, err := r.network.send(t.Context(), r.cluster.Nodes()[0].URL()+path, "Bearer "+r.token, body); err == nil {
			response.Body.Close()
			if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusConflict {
				return
			}
		}
	}
}

// outboxRestoredInvalid restores a write that the cluster has refused. The outbox's own cancel must not become its result.
func outboxRestoredInvalid(t *testing.T, r *rig) {
	settings, path := withOutbox(t)
	r.network.setOnline(false)
	d := r.start(settings)
	put, _ := d.ask("put", object{"key": parcel, "ops": []object{add(strings.Repeat("f", 100), 1)}, "note": ""})
	if put.Error != "" { // A library may know that limit itself.
		return
	}
	d.kill()
	_, restore := saveFolder(t, path)
	r.network.setOnline(true)
	for range 2 {
		d = r.start(settings)
		require.Equal(t, "INVALID", d.wait(put.Number).Outcome)
		d.kill()
		restore()
	}
}

// tooLargeForAGateway puts writes that no node would take, behind a gateway that keeps them from hearing so. The largest that a node does take must go.
func tooLargeForAGateway(t *testing.T, r *rig) {
	r.network.meddleWith(math.MaxInt64, http.MethodPost, func(w http.ResponseWriter, r *http.Request) bool {
		return r.ContentLength > 1<<20 && answerWith(http.StatusRequestEntityTooLarge, `{}`)(w, r)
	})
	settings, _ := withOutbox(t)
	d, photo := r.start(settings), strings.Repeat("x", 1_200_000)
	for _, op := range []object{appendEvent("history", photo), move("state", "", photo), appendEvent("history", strings.Repeat("\\", 600_000))} {
		if got, _ := d.ask("put", object{"key": parcel, "ops": []object{op}, "note": ""}); got.Error == "" {
			require.Equal(t, "INVALID", d.wait(got.Number).Outcome)
		}
	}
	requireApplied(t, d.wait(d.put(parcel, "behind them")), collected(1)...)

	field, state := strings.Repeat("f", api.MaxFieldSize), strings.Repeat("s", api.MaxStateSize)
	ops := slices.Repeat([]object{appendEvent("history", strings.Repeat("\"/\\\n", api.MaxEventSize/4))}, api.MaxWriteSize/api.MaxEventSize)
	ops = append(ops, move(field, "", state))
	ops = append(ops, slices.Repeat([]object{move(field, state, state)}, api.MaxOps-len(ops))...)
	largest := d.do("put", object{"key": strings.Repeat("k", api.MaxKeySize), "ops": ops, "note": ""})
	require.Equal(t, "APPLIED", d.wait(largest.Number).Outcome)
}

// urlWithAPath names a gateway's path, where its root may lead to another cluster. A library may refuse that, or keep to the path.
func urlWithAPath(t *testing.T, r *rig) {
	var strayed atomic.Bool
	r.network.meddleWith(math.MaxInt64, "", func(_ http.ResponseWriter, r *http.Request) bool {
		var kept bool
		if r.URL.Path, kept = strings.CutPrefix(r.URL.Path, "/east"); !kept {
			strayed.Store(true)
		}
		return false
	})
	if d, opened := r.tryStart(object{"nodes": []string{r.network.urls()[0] + "/east"}, "timeout_ms": 3000}); opened.Error == "" {
		d.write("east", collect("")...)
	}
	require.False(t, strayed.Load(), "the path was dropped")
	requireApplied(t, r.start(object{"nodes": []string{r.network.urls()[0] + "/"}}).write(parcel, collect("")...), collected(1)...)
}

// badArguments may be refused by the library or by a node, and must not be taken for something else.
func badArguments(t *testing.T, r *rig) {
	half := json.RawMessage(`"cut \ud83d"`)
	settings, _ := withOutbox(t)
	d := r.start(settings)
	// Go has no way to say these. All others must reach its library, and all must reach any other.
	untyped := []object{
		{"key": parcel, "ops": []object{{"append": object{"field": "history", "event": nil}}}},
		{"key": parcel, "ops": []object{{"add": object{"field": "cents", "amount": nil}}}},
		{"key": parcel, "ops": []object{{"add": object{"field": "cents", "amount": 40.5}}}},
		{"key": parcel, "ops": []object{{"add": object{"field": "cents", "amount": "9223372036854775808"}}}},
		{"key": parcel, "ops": []object{add("cents", 1), {"expire": object{"ttl_seconds": nil}}}},
	}
	for i, write := range slices.Concat(untyped, []object{
		{"key": half, "ops": collect("")},
		{"key": parcel, "ops": []object{{"append": object{"field": "history", "event": half}}}},
		{"key": parcel, "ops": []object{add("cents", 1), {"expire": object{"ttl_seconds": 1<<32 + 2}}}},
		{"key": parcel, "ops": collect(""), "then": []object{{"key": half, "ops": collect("")}}},
	}) {
		write["note"] = ""
		got, _ := d.ask("write", write)
		if got.Inexpressible {
			require.True(t, r.language == "go" && i < len(untyped), "the driver must pass on %v", write)
			t.Logf("not tried: %s", got.Error)
			continue
		}
		if got.Error == "" {
			require.Equal(t, "INVALID", got.Outcome, "%v", write)
		}
		if got, _ := d.ask("put", write); got.Error == "" {
			require.Equal(t, "INVALID", d.wait(got.Number).Outcome, "%v", write)
		}
	}
	got, _ := d.ask("get", object{"key": half})
	require.False(t, got.Inexpressible)
	require.NotEmpty(t, got.Error+got.Cause, "it read another key")
	r.requireStored(parcel)
}

// TestTypeScriptPrograms runs the checks that need no cluster. Each says what it is for.
func TestTypeScriptPrograms(t *testing.T) {
	if !strings.Contains(*languages, "typescript") {
		t.Skip("these are TypeScript's own")
	}
	t.Parallel()
	dir, _ := install(t, "typescript")
	for _, program := range []string{"then.mjs", "promises.mjs", "names.mjs"} {
		shell(t, dir, "cp $CLIENTS/conformance/testdata/"+program+" . && node "+program)
	}
}
