package server

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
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
		mux.HandleFunc(e.path, s.forThisCluster(s.serveLone(e)))
	}
	for path, f := range map[string]*form{"/v1/writes": ofWrites, "/v1/outcomes": ofOutcomes} {
		mux.HandleFunc(path, s.forThisCluster(s.serveMany(http.MethodPost, f.kind, func(v *visit) (proto.Message, *api.Response) {
			return v.batch(f, splitJSON)
		})))
	}
	mux.HandleFunc(api.RecordsPath, s.forThisCluster(s.serveRecords))
	mux.HandleFunc("GET "+api.RecordsPath, s.forThisCluster(s.serveList))
	mux.HandleFunc(api.ChangesPath, s.forThisCluster(s.serveChanges))
	mux.HandleFunc("GET "+api.StreamPath, s.serveUpgrade)
	mux.HandleFunc("GET /v1/time", s.forThisCluster(s.serveTime))
	mux.HandleFunc("GET "+openAPIPath, serveOpenAPI)
	mux.HandleFunc("GET /readyz", s.serveReady)
	mux.HandleFunc("GET /livez", serveLive)
	mux.Handle("GET /metrics", s.forRole(token.Read, promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8})))
	mux.Handle("GET /{$}", console.Handler())
	if extra != nil {
		s.guardAdmin(mux, extra)
		mux.Handle("/debug/", s.forRole(token.Admin, extra))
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
			reason := "this node is not known to be of the cluster that the request names: use another"
			if s.isStranger(r) {
				w.Header().Set(api.UnrelatedHeader, "true")
				reason = "this node is of cluster " + cluster + ", which is neither the client's nor a real restore of it: " +
					"use another, or give the client this cluster's id if it is meant to move"
			}
			// It has no time, which would be the wrong cluster's.
			writeResponse(w, api.Refusal(api.Cause_NOT_SERVING, reason).Response())
			return
		}
		if refusal := s.behindClient(r); refusal != nil {
			writeResponse(w, refusal)
			return
		}
		// A lone disk from a rehearsal has no time, and must not make clients refuse the real nodes.
		if lineage := s.lineage(); lineage != "" && s.backend.Now() != 0 {
			w.Header().Set(api.LineageHeader, lineage)
		}
		if source := s.sourceFor(r); source != "" {
			w.Header().Set(api.SourceHeader, source)
		}
		if s.listsAddresses(r) {
			w.Header().Set(api.ListedHeader, "true")
		}
		if window := time.Duration(s.window.Load()); window != 0 {
			w.Header().Set(api.WindowHeader, fmt.Sprint(int64(window/time.Second)))
		}
		next(w, r)
	}
}

// visitBy returns the visit of a request that should have a method, or else the response that refuses it.
func (s *Server) visitBy(w http.ResponseWriter, r *http.Request, method string, k kind, limit int64) (*visit, *api.Response) {
	v := &visit{door: s.door, ctx: r.Context(), pass: &pass{}, kind: k, from: queryOf(r.URL.RawQuery)}
	if r.Method != method {
		w.Header().Set("Allow", method)
		return nil, v.refuse(api.Refusal(api.Cause_MALFORMED, fmt.Sprintf("%s takes a %s", r.URL.Path, method)))
	}
	if s.tokens != nil {
		v.pass = passOf(r)
	}
	if method == http.MethodPost {
		v.from = &countedBody{loan: s.lend(v.ctx, v.pass), body: keptMoving(w, http.MaxBytesReader(w, r.Body, limit))}
	}
	return v, nil
}

func (s *Server) serveLone(e endpoint) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		v, response := s.visitBy(w, r, e.method, e.kind, bodyLimit(e.kind))
		var mayLackCursor bool
		if v != nil {
			response = s.conclude(e.kind, v.lead(func(input []byte) (*api.Request, *api.Answer) {
				request, refusal := checked(e.decode(input))
				if refusal == nil {
					s.nameShard(w, request.Key())
					mayLackCursor = request.MaxStaleMillis() != 0 || request.GetHistory().NewestFirst()
				}
				return request, refusal
			}))
		}
		page := response.GetHistory()
		if page != nil && mayLackCursor {
			page.Now = response.Now
		}
		if page != nil && v.pass.account != nil {
			v.writeLarge(w, page)
		} else {
			writeResponse(w, response)
		}
	}
}

// serveMany is for a batch of writes or of reads.
func (s *Server) serveMany(method string, k kind, serve func(*visit) (proto.Message, *api.Response)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		v, refusal := s.visitBy(w, r, method, k, api.MaxBatchSize)
		var answers proto.Message
		if v != nil {
			answers, refusal = serve(v)
		}
		if refusal != nil {
			writeResponse(w, refusal)
			return
		}
		v.writeLarge(w, answers)
	}
}

// writeLarge is for an answer that may be large, and so counts until it is sent.
func (v *visit) writeLarge(w http.ResponseWriter, answer proto.Message) {
	body, err := appendJSON(nil, answer)
	if release, fits := v.holdAnswer(len(body)); fits {
		defer release()
		writeBody(w, http.StatusOK, body, err)
	} else {
		writeResponse(w, v.refuse(overloaded(tooManyAnswers)))
	}
}

func (s *Server) serveRecords(w http.ResponseWriter, r *http.Request) {
	s.serveMany(http.MethodPost, kindRead, func(v *visit) (proto.Message, *api.Response) {
		return v.records(func(body []byte, into *api.RecordsRequest) error { return decodeRecords(r.URL.Query(), body, into) })
	})(w, r)
}

func (s *Server) nameShard(w http.ResponseWriter, key string) {
	if shards := s.shards.Load(); shards != 0 {
		w.Header().Set(api.ShardHeader, fmt.Sprint(api.ShardOf(key, int(shards))))
	}
}

// unlessShut sends a client away, where the backend would have it wait.
func (s *Server) unlessShut(response *api.Response) *api.Response {
	if response.GetAnswer().GetCause() == api.Cause_RESTORING {
		if why := s.shut(); why != nil {
			return s.stamp(shutRefusal(why).Response())
		}
	}
	return response
}

// conclude gives a response the lineage and the time, if it lacks that, and counts it.
func (s *Server) conclude(k kind, response *api.Response) *api.Response {
	response = s.unlessShut(response)
	response.Lineage = s.lineage()
	// A node that has lost touch may stay so, and its clients should try another at once.
	if response.Now == 0 && (response.GetAnswer().GetOutcome() != api.Outcome_UNKNOWN || !s.hasStarted()) {
		response.Now = s.awaitTime()
	}
	if answer := response.GetAnswer(); response.Now == 0 && answer.GetOutcome() == api.Outcome_UNKNOWN {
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
	if now, refusal := s.time(); refusal != nil {
		writeResponse(w, refusal.Response())
	} else {
		if client := r.URL.Query().Get("client"); client != "" {
			now.Writable, now.Stuck = passOf(r).mayWriteAs(client), s.door.stuck.list()
		}
		writeJSON(w, http.StatusOK, now)
	}
}

func (s *Server) time() (*api.Time, *api.Answer) {
	if now := s.backend.Now(); now != 0 {
		m := s.backend.Map(false)
		return &api.Time{Now: now, Lineage: s.lineage(), Shards: m.GetShards(), WindowMicros: m.GetWindowMicros()}, nil
	}
	return nil, api.Refusal(api.Cause_NOT_SERVING, "this node does not know the cluster's time yet")
}

// serveLive asks nothing of the cluster, as a restart would not help a node that waits for others.
func serveLive(w http.ResponseWriter, _ *http.Request) {
	io.WriteString(w, "alive\n")
}

func (s *Server) serveReady(w http.ResponseWriter, r *http.Request) {
	err := s.ready()
	is, query := cluster.ReadinessOf(err), r.URL.Query()
	if enough := is == cluster.Ready || is == cluster.TakesTraffic && query.Has("pod") || is.Serves() && query.Has("traffic"); !enough {
		if is == cluster.Retired {
			w.Header().Set(cluster.RetiredHeader, "true")
		}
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
		answer := ownAnswer(response)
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

// ownAnswer returns a response's answer as HTTP and gRPC give it.
func ownAnswer(response *api.Response) *api.Answer {
	answer := response.GetAnswer().CloneVT() // The backend may share one among the copies of a write.
	answer.Now, answer.Lineage = response.Now, response.Lineage
	return answer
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
	body, err := appendJSON(make([]byte, 0, 256), message)
	writeBody(w, status, body, err)
}

func writeBody(w http.ResponseWriter, status int, body []byte, err error) {
	if err != nil {
		http.Error(w, "encoding the answer: "+err.Error(), http.StatusInternalServerError)
		return
	}
	body = append(body, '\n')

	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.Header().Set("Cache-Control", "no-store")
	// If either call fails the client is gone, and nobody is left to tell.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(timeout.SlowClient + time.Duration(len(body))*timeout.PerByte))
	w.WriteHeader(status)
	_, _ = w.Write(body)
}
