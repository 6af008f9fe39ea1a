package server

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/transport/console"
)

// endpoint is one path of the HTTP/JSON API that leads to the backend.
type endpoint struct {
	method, path string
	kind         kind
	decode       func(input []byte) (*api.Request, error) // from a POST's body or a GET's query
}

var endpoints = []endpoint{
	{http.MethodPost, "/v1/write", kindWrite, decodeWrite},
	{http.MethodPost, "/v1/cancel", kindCancel, decodeCancel},
	{http.MethodGet, "/v1/outcome", kindOutcome, decodeOutcome},
	{http.MethodGet, "/v1/record", kindRead, decodeRecord},
	{http.MethodGet, "/v1/history", kindRead, decodeHistory},
	{http.MethodGet, "/v1/route", kindRead, decodeRoute},
}

func (s *Server) routes(registry *prometheus.Registry, extra http.Handler) http.Handler {
	mux := http.NewServeMux()
	for _, e := range endpoints {
		mux.HandleFunc(e.path, s.forThisCluster(func(w http.ResponseWriter, r *http.Request) {
			response := s.door.answer(w, r, e)
			writeResponse(w, s.conclude(e.kind, response))
		}))
	}
	mux.HandleFunc("GET "+api.StreamPath, s.serveUpgrade)
	mux.HandleFunc("GET /v1/time", s.forThisCluster(s.serveTime))
	mux.HandleFunc("GET "+openAPIPath, serveOpenAPI)
	mux.HandleFunc("GET /readyz", s.serveReady)
	mux.HandleFunc("GET /livez", serveLive)
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8}))
	mux.Handle("GET /{$}", console.Handler())
	if extra != nil {
		mux.Handle("/v1/admin/", s.forAdmins(extra))
		mux.Handle("/debug/", s.forAdmins(extra))
	}
	return mux
}

// forThisCluster names the cluster and its window, and turns away a request that names another. Its client has an address that was given away.
func (s *Server) forThisCluster(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if why := s.shut(); why != nil {
			// As if it had stopped: a new client would take this cluster for its own, and make ids from its time.
			writeResponse(w, shutRefusal(why).Response())
			return
		}
		cluster := s.backend.Cluster()
		if cluster != "" {
			w.Header().Set(api.ClusterHeader, cluster)
		}
		if meant := r.Header.Get(api.ClusterHeader); meant != "" && meant != cluster {
			// It has no time, which would be the wrong cluster's.
			writeResponse(w, api.Refusal(api.Cause_NOT_SERVING, "this node is not known to be of the cluster that the request names: use another").Response())
			return
		}
		if window := time.Duration(s.window.Load()); window != 0 {
			w.Header().Set(api.WindowHeader, fmt.Sprint(int64(window/time.Second)))
		}
		next(w, r)
	}
}

// door leads HTTP and gRPC requests to the backend.
type door struct {
	*Server
	quota *quota
}

func (d *door) answer(w http.ResponseWriter, r *http.Request, e endpoint) *api.Response {
	if r.Method != e.method {
		w.Header().Set("Allow", e.method)
		return d.refusal(api.Cause_MALFORMED, fmt.Sprintf("%s takes a %s", e.path, e.method))
	}
	p := &pass{}
	if d.tokens != nil {
		p = passOf(r)
	}
	return d.lead(r.Context(), p, e.kind, func() (*api.Request, int, *api.Answer) {
		request, size, refusal := d.read(w, r, p, e)
		if refusal == nil {
			d.nameShard(w, request.Key())
		}
		return request, size, refusal
	})
}

func (s *Server) nameShard(w http.ResponseWriter, key string) {
	if shards := s.shards.Load(); shards != 0 {
		w.Header().Set(api.ShardHeader, fmt.Sprint(api.ShardOf(key, int(shards))))
	}
}

// lead takes a request to the backend, and waits for the
// response. Read returns the checked request and its size, or the refusal.
func (d *door) lead(ctx context.Context, p *pass, k kind, read func() (*api.Request, int, *api.Answer)) *api.Response {
	// A request can't be left unread here, and waiting costs less than a refusal. So only memory turns one away.
	if d.quota.exceeds(d.calls.capacity) {
		return d.stamp(overloaded("this node has too many requests open").Response())
	}
	d.quota.add(httpWork)
	defer d.quota.add(-httpWork)

	request, refusal := readIfAllowed(p, k, read)
	if refusal == nil {
		refusal = d.calls.refusal(p, request.GetHistory().GetWaitMillis() != 0, p.openWork())
	}
	if refusal != nil {
		return d.stamp(refusal.Response())
	}
	if history := request.GetHistory(); history.Wait() > 0 {
		d.quota.add(-httpWork)
		defer d.quota.add(httpWork)
		return d.awaitEvent(ctx, p, history)
	}
	started := time.Now()
	defer func() { d.metrics.waited(k, time.Since(started)) }()
	return d.ask(p, request)
}

// awaitEvent asks again and again, as no call lasts long. So a read finds its way after a failover as any other call does.
func (d *door) awaitEvent(ctx context.Context, p *pass, history *api.HistoryRequest) *api.Response {
	for end := time.Now().Add(history.Wait()); ; {
		response := d.ask(p, &api.Request{Request: &api.Request_History{History: history}})
		page, left := response.GetHistory(), time.Until(end)
		if page == nil || len(page.Events) > 0 || left <= 0 || ctx.Err() != nil {
			return response
		}
		if d.calls.closed.Load() {
			return d.refusal(api.Cause_NOT_SERVING, "this node is stopping: ask another")
		}
		if p.grant != nil {
			if lapsed := d.tokens.Lapsed(p.grant, time.Now()); lapsed != nil {
				return d.stamp(lapsed.Response())
			}
		}
		history = history.Again(page, left)
	}
}

func (d *door) ask(p *pass, request *api.Request) *api.Response {
	c := &httpCall{quota: d.quota, account: p.account, reply: make(chan *api.Response, 1)}
	c.call.Reset(request, c)
	c.call.Sender = p.sender()
	c.count(1)
	d.backend.Submit(&c.call)

	stuck := time.NewTimer(timeout.Reply)
	defer stuck.Stop()
	select {
	case response := <-c.reply:
		return response
	case <-stuck.C:
		return d.refusal(api.Cause_TIMED_OUT, "this node got no answer in time: retry the same id, perhaps on another node")
	case <-d.stopped:
		return d.refusal(api.Cause_NOT_SERVING, "this node has stopped: retry the same id on another")
	}
}

// readIfAllowed makes a client pay for a request that leads nowhere, as no other limit would hold it back.
func readIfAllowed(p *pass, k kind, read func() (*api.Request, int, *api.Answer)) (request *api.Request, refusal *api.Answer) {
	size := 0
	if refusal = p.forbidsKind(k); refusal == nil {
		request, size, refusal = read()
	}
	if refusal == nil {
		refusal = p.forbids(request)
	}
	if refusal != nil {
		p.account.pay(invalidChores + size/bytesPerChore) // Its next request waits.
	}
	return request, refusal
}

// httpCall counts as open until the backend replies, even if the client has
// been answered: until then the backend holds the request.
type httpCall struct {
	call    call.Call
	quota   *quota
	account *account
	reply   chan *api.Response
}

func (c *httpCall) Reply(response *api.Response) {
	c.count(-1)
	c.reply <- response
}

func (c *httpCall) count(sign int64) {
	c.account.countOpen(c.quota.count(loadOf(&c.call), sign))
}

// conclude gives a response the time, if it lacks that, and counts it.
func (s *Server) conclude(k kind, response *api.Response) *api.Response {
	if response.GetAnswer().GetCause() == api.Cause_RESTORING {
		if why := s.shut(); why != nil {
			response = s.stamp(shutRefusal(why).Response())
		}
	}
	if response.Now == 0 {
		response.Now = s.awaitTime()
	}
	if answer := response.GetAnswer(); response.Now == 0 && answer.GetCause() == api.Cause_TIMED_OUT {
		answer.Cause = api.Cause_NOT_SERVING
	}
	s.metrics.answered(k, response)
	return response
}

// awaitTime is for a node that has just started or woken, as answers should carry the time. If it
// stays unknown they carry none: clients stamp ids from it, and this node's own clock may be wrong.
func (s *Server) awaitTime() uint64 {
	const limit, step = 2 * time.Second, 10 * time.Millisecond
	for range limit / step {
		if now := s.backend.Now(); now != 0 {
			return now
		}
		time.Sleep(step)
	}
	return 0
}

func (s *Server) serveTime(w http.ResponseWriter, r *http.Request) {
	if key := r.URL.Query().Get("key"); key != "" { // Any other request about a key waits for its owner.
		s.nameShard(w, key)
	}
	if now := s.backend.Now(); now != 0 {
		writeJSON(w, http.StatusOK, &api.Time{Now: now})
		return
	}
	writeResponse(w, s.refusal(api.Cause_NOT_SERVING, "this node does not know the cluster's time yet"))
}

// serveLive asks nothing of the cluster, as a restart would not help a node that waits for others.
func serveLive(w http.ResponseWriter, _ *http.Request) {
	io.WriteString(w, "alive\n")
}

func (s *Server) serveReady(w http.ResponseWriter, r *http.Request) {
	if err := s.ready(); err != nil && (err != cluster.ErrMostSearch || !r.URL.Query().Has("traffic")) {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	} else {
		io.WriteString(w, "ready\n")
	}
}

func (s *Server) ready() error {
	if s.calls.closed.Load() {
		return errors.New("stopping")
	}
	return s.backend.Ready()
}

func writeResponse(w http.ResponseWriter, response *api.Response) {
	switch body := response.Response.(type) {
	case *api.Response_Answer:
		// The backend may share one answer among the copies of a write.
		answer := proto.CloneOf(body.Answer)
		answer.Now = response.Now
		if answer.Outcome == api.Outcome_UNKNOWN {
			w.Header().Set("Retry-After", "1")
		}
		writeJSON(w, statusOf(answer), answer)
	case *api.Response_Record:
		writeJSON(w, http.StatusOK, body.Record)
	case *api.Response_History:
		writeJSON(w, http.StatusOK, body.History)
	case *api.Response_Route:
		writeJSON(w, http.StatusOK, body.Route)
	case *api.Response_NotFound:
		writeJSON(w, http.StatusNotFound, &api.Answer{Reason: "this key was never written", Now: response.Now})
	default:
		http.Error(w, "the node gave an answer of an unknown kind", http.StatusInternalServerError)
	}
}

func statusOf(answer *api.Answer) int {
	switch answer.Outcome {
	case api.Outcome_APPLIED:
		return http.StatusOK
	case api.Outcome_NOT_APPLIED:
		return http.StatusConflict
	case api.Outcome_EXPIRED:
		return http.StatusGone
	case api.Outcome_INVALID:
		switch answer.Cause {
		case api.Cause_UNAUTHENTICATED:
			return http.StatusUnauthorized
		case api.Cause_FORBIDDEN:
			return http.StatusForbidden
		case api.Cause_TOO_LARGE:
			return http.StatusRequestEntityTooLarge
		case api.Cause_ID_REUSED:
			return http.StatusUnprocessableEntity
		}
		return http.StatusBadRequest
	}
	return http.StatusServiceUnavailable
}

func writeJSON(w http.ResponseWriter, status int, message proto.Message) {
	// Shard 0 is a shard like any other, and should be seen.
	_, isRoute := message.(*api.Route)
	loose, err := protojson.MarshalOptions{EmitDefaultValues: isRoute}.Marshal(message)
	var body bytes.Buffer
	if err == nil {
		err = json.Compact(&body, loose) // protojson varies its spaces on purpose.
	}
	if err != nil {
		http.Error(w, "encoding the answer: "+err.Error(), http.StatusInternalServerError)
		return
	}
	body.WriteByte('\n')

	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	// If either call fails the client is gone, and nobody is left to tell.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(timeout.SlowClient + time.Duration(body.Len())*timeout.PerByte))
	w.WriteHeader(status)
	_, _ = w.Write(body.Bytes())
}
