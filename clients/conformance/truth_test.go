package conformance

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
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

// anotherCluster gives the address that the device uses to another cluster. Then it gives that all addresses, as a restore would.
func anotherCluster(t *testing.T, r *rig) {
	other, err := devcluster.Start(t.Context(), devcluster.Config{Dir: t.TempDir(), Binary: binary, Nodes: 1, Shards: shards})
	require.NoError(t, err)
	defer other.Close()
	target, err := url.Parse(other.Nodes()[0].URL())
	require.NoError(t, err)
	stranger := httputil.NewSingleHostReverseProxy(target)
	stranger.ErrorLog = log.New(io.Discard, "", 0)
	giveAway := func(given func(host string) bool) {
		r.network.change(func() {
			r.network.meddle = func(w http.ResponseWriter, r *http.Request) bool {
				if !given(r.Host) {
					return false
				}
				stranger.ServeHTTP(w, r)
				return true
			}
		})
		r.network.setOnline(true)
	}

	d := r.start(nil)
	requireApplied(t, d.write(parcel, collect("first")...), collected(1)...)
	var next atomic.Value
	giveAway(func(host string) bool {
		next.CompareAndSwap(nil, host)
		return next.Load() == host
	})
	requireApplied(t, d.write(parcel, collect("second")...), collected(2)...)
	r.requireStored(parcel, "first", "second")

	giveAway(func(string) bool { return true })
	requireApplied(t, d.write(parcel, collect("moved")...), collected(1)...)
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

// refusalUnconfirmed garbles a sound write, and then keeps the copy that would confirm its refusal from any answer.
func refusalUnconfirmed(t *testing.T, r *rig) {
	var copies atomic.Int64
	r.network.meddleWith(math.MaxInt64, http.MethodPost, func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/v1/write" {
			return false
		}
		switch copies.Add(1) {
		case 1:
			r.Body = http.NoBody
		case 2, 3: // One node's refusal alone is not believed.
			return answerWith(http.StatusForbidden, `{"outcome":"INVALID","cause":"FORBIDDEN"}`)(w, r)
		}
		return false
	})
	settings, _ := withOutbox(t)
	d := r.start(settings)
	requireApplied(t, d.wait(d.put(parcel, "sound")), collected(1)...)
	r.requireStored(parcel, "sound")
}

// outboxCancelsItsOwn garbles sound writes, and kills the outbox before it hears that it has cancelled them. Only someone else's cancel is a decision.
func outboxCancelsItsOwn(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	killInItsCancel := func(event string) {
		r.network.setOnline(false)
		d := r.start(settings)
		number := d.put(parcel, event)
		var garbled atomic.Bool
		r.network.meddleWith(math.MaxInt64, http.MethodPost, func(_ http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == "/v1/write" {
				garbled.Store(true)
				r.Body = http.NoBody
			}
			return false
		})
		r.network.change(func() {
			r.network.onAnswer = func(path string, status int) {
				if path == "/v1/cancel" && status == http.StatusConflict && garbled.Load() {
					d.kill()
				}
			}
		})
		r.network.setOnline(true)
		_, replied := d.try("wait", object{"number": number})
		require.NotEqual(t, garbled.Load(), replied)
		d.kill()
		r.network.change(func() { r.network.meddle, r.network.onAnswer = nil, nil })
	}

	killInItsCancel("sound")
	d := r.start(settings)
	requireApplied(t, d.wait(1), collected(1)...)
	d.kill()

	// A person cancels the next write's second id.
	killInItsCancel("unwanted")
	var firstSeq atomic.Value
	var cancelled atomic.Bool
	r.network.meddleWith(math.MaxInt64, http.MethodPost, func(_ http.ResponseWriter, request *http.Request) bool {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		var id writeID
		if request.URL.Path != "/v1/write" || json.Unmarshal(body, &id) != nil || firstSeq.CompareAndSwap(nil, id.Seq) || firstSeq.Load() == id.Seq {
			return false
		}
		for cancel, _ := json.Marshal(id); !cancelled.Load() && t.Context().Err() == nil; {
			if response, err := r.network.send(t.Context(), r.cluster.Nodes()[0].URL()+"/v1/cancel", "Bearer "+r.token, cancel); err == nil {
				cancelled.Store(response.StatusCode == http.StatusConflict)
				response.Body.Close()
			}
		}
		return false
	})
	if result := r.start(settings).wait(2); cancelled.Load() {
		requireOutcome(t, result, "NOT_APPLIED", "CANCELLED")
		r.requireStored(parcel, "sound")
	} else { // The faults don't reach a stream.
		r.requireStored(parcel, "sound", "unwanted")
	}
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

// garbleOneWrite empties the next copy of a write, after it has shown it to before.
func (r *rig) garbleOneWrite(before func(body []byte)) (garbled *atomic.Bool) {
	garbled = new(atomic.Bool)
	r.network.meddleWith(math.MaxInt64, http.MethodPost, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path == "/v1/write" && !garbled.Swap(true) {
			body, _ := io.ReadAll(request.Body)
			before(body)
			request.Body = http.NoBody
		}
		return false
	})
	return garbled
}

// outboxHeedsACancel has a person cancel an id just before the outbox does. That holds, also if the outbox is killed in between.
func outboxHeedsACancel(t *testing.T, r *rig) {
	for _, killed := range []bool{false, true} {
		settings, _ := withOutbox(t)
		r.network.setOnline(false)
		d := r.start(settings)
		number := d.put(parcel, "unwanted")
		garbled := r.garbleOneWrite(func(body []byte) {
			var id writeID
			json.Unmarshal(body, &id)
			cancel, _ := json.Marshal(id)
			r.postAside(t, "/v1/cancel", cancel)
		})
		r.network.change(func() {
			r.network.onAnswer = func(path string, _ int) {
				if killed && path == "/v1/cancel" && garbled.Load() {
					d.kill()
				}
			}
		})
		r.network.setOnline(true)
		d.try("wait", object{"number": number})
		d.kill()
		r.network.change(func() { r.network.onAnswer = nil })
		if !garbled.Load() { // The faults don't reach a stream.
			return
		}
		requireOutcome(t, r.start(settings).wait(number), "NOT_APPLIED", "CANCELLED")
	}
}

// outboxCancelsTooLate garbles a copy of a write that has applied. What the outbox does about that must not hide the result from its backup.
func outboxCancelsTooLate(t *testing.T, r *rig) {
	settings, path := withOutbox(t)
	r.network.setOnline(false)
	d := r.start(settings)
	number := d.put(parcel, "sound")
	d.kill()
	_, restore := saveFolder(t, path)

	r.garbleOneWrite(func(body []byte) { r.postAside(t, "/v1/write", body) })
	r.network.setOnline(true)
	d = r.start(settings)
	requireApplied(t, d.wait(number), collected(1)...)
	d.kill()

	restore()
	requireApplied(t, r.start(settings).wait(number), collected(1)...)
	r.requireStored(parcel, "sound")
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

// outboxRestoredPastACancel restores a write that applied under its second id, after a forced recovery. LOST names only the next record.
func outboxRestoredPastACancel(t *testing.T, r *rig) {
	settings, path := withOutbox(t)
	queueOffline(r, settings, 1)
	_, restore := saveFolder(t, path)
	var first atomic.Int64
	r.garbleOneWrite(func(body []byte) {
		var id writeID
		json.Unmarshal(body, &id)
		seq, _ := strconv.ParseInt(id.Seq, 10, 64)
		first.Store(seq)
	})
	r.network.setOnline(true)
	d := r.start(settings)
	last, err := strconv.ParseInt(d.wait(1).ID.Seq, 10, 64)
	require.NoError(t, err)
	d.kill()
	if first.Load() == 0 || first.Load() == last { // The faults don't reach a stream, and a sound copy may have come first.
		return
	}

	cancel := first.Load() + 1
	for _, fence := range []int64{first.Load(), last + 1000} { // It came before the write, or after.
		restore()
		r.network.meddleWith(math.MaxInt64, http.MethodGet, func(w http.ResponseWriter, r *http.Request) bool {
			seq, _ := strconv.ParseInt(r.URL.Query().Get("seq"), 10, 64)
			if r.URL.Path != "/v1/outcome" || seq >= fence || seq == cancel || seq == last {
				return false
			}
			var position int64
			if seq < cancel {
				position = cancel
			} else if seq < last {
				position = last
			}
			return answerWith(http.StatusGone, fmt.Sprintf(`{"outcome":"EXPIRED","cause":"LOST","position":"%d","now":"%d"}`, position, time.Now().UnixMicro()))(w, r)
		})
		d = r.start(settings)
		requireApplied(t, d.wait(1), collected(1)...)
		d.kill()
	}
	r.requireStored(parcel, "1")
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

// outboxBehindARefusal has a gateway refuse a write, and pass all else. Its id must not grow old meanwhile, or in the end nobody would know that it never arrived.
func outboxBehindARefusal(t *testing.T, r *rig) {
	var first atomic.Value
	r.network.meddleWith(math.MaxInt64, http.MethodPost, func(w http.ResponseWriter, r *http.Request) bool {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		var id writeID
		if r.URL.Path != "/v1/write" || json.Unmarshal(body, &id) != nil {
			return false
		}
		first.CompareAndSwap(nil, id)
		return first.Load() == id && answerWith(http.StatusRequestEntityTooLarge, `{}`)(w, r)
	})
	settings, _ := withOutbox(t)
	d := r.start(settings)
	d.put(parcel, "refused")
	requireApplied(t, d.wait(d.put(parcel, "behind it")), collected(2)...)
	r.requireStored(parcel, "refused", "behind it")
}

// outboxGetsNoAnswer has a gateway pass a write on, and lose every answer to it. A look-up must end it.
func outboxGetsNoAnswer(t *testing.T, r *rig) {
	r.network.meddleWith(math.MaxInt64, http.MethodPost, func(w http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != "/v1/write" {
			return false
		}
		body, _ := io.ReadAll(request.Body)
		r.postAside(t, "/v1/write", body)
		return answerWith(http.StatusBadGateway, `{}`)(w, request)
	})
	settings, _ := withOutbox(t)
	d := r.start(settings)
	requireApplied(t, d.wait(d.put(parcel, "unanswered")), collected(1)...)
	r.requireStored(parcel, "unanswered")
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
