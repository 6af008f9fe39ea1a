// Package admin is the operator's API, under /v1/admin/, and a client for it.
//
// Any node answers. Looking works with the catalog down, because it asks the
// nodes themselves. A change is one edit of the map, which returns at once:
// callers watch the lists to see it carried out.
package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/revocation"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// Prefix is where the handler expects to be mounted.
const Prefix = "/v1/admin/"

// surveyLife is how long one survey serves all callers.
const surveyLife = 100 * time.Millisecond

type handler struct {
	catalog      *catalog.Catalog
	certificates *revocation.Certificates
	latest       struct {
		sync.Mutex
		state  *catalog.State
		survey *survey.Survey
		taken  time.Time
	}
}

// Handler serves the API from a catalog. A node without TLS has no certificates.
func Handler(c *catalog.Catalog, certificates *revocation.Certificates) http.Handler {
	h := &handler{catalog: c, certificates: certificates}
	mux := http.NewServeMux()
	route := func(method, path string, serve func(*http.Request) (any, error)) {
		mux.HandleFunc(method+" "+Prefix+path, func(w http.ResponseWriter, r *http.Request) {
			if c.State() == nil {
				Respond(w, nil, cmp.Or(c.Waiting(), errors.New("this node has not found its cluster yet")))
				return
			}
			r.Body = http.MaxBytesReader(w, r.Body, 4<<10+32*int64(c.State().Shards))
			answer, err := serve(r)
			Respond(w, answer, err)
		})
	}
	mux.HandleFunc("POST "+Prefix+"init", h.serveInit)
	route("GET", "status", h.status)
	route("GET", "overview", h.overview)
	route("GET", "diagnosis", h.diagnosis)
	route("GET", "nodes", h.nodes)
	route("GET", "shards", h.shards)
	route("GET", "shards/{shard}", h.shard)
	route("POST", "shards/{shard}/move", h.move)
	route("POST", "shards/recover", h.recover)
	route("POST", "keepers/drop", h.dropKeepers)
	route("POST", "nodes/drain", h.setDraining(true))
	route("POST", "nodes/undrain", h.setDraining(false))
	route("POST", "nodes/do-without", h.doWithout)
	route("POST", "nodes/may-stop", h.mayStop)
	route("GET", "nodes/lost", h.lostNodes)
	route("DELETE", "nodes/{name}", h.removeAndRevoke)
	route("GET", "certificates", h.listCertificates)
	route("GET", "certificates/revoked", h.revokedCertificates)
	route("POST", "certificates/revoke", h.revokeCertificate)
	route("GET", "config", h.settings)
	route("POST", "config", h.set)
	route("POST", "upgrade/finalize", h.finalize)
	route("POST", "catalog/suspend", h.suspend)
	route("POST", "catalog/rebuild", h.rebuild)
	route("POST", "catalog/decide", h.decide)
	route("GET", "whereabouts", h.whereabouts)
	route("POST", "backup/saved", h.saved)
	route("POST", "backup/undone", h.undone)
	route("POST", "retire", h.retire)
	route("POST", "retire/node", h.retireNode)
	route("GET", "uptake", h.uptake)
	route("POST", "restore/check", h.restoreStep(h.checkRestore))
	route("POST", "restore/replicas", h.restoreStep(h.raiseReplicas))
	route("POST", "restore/issue", h.restoreStep(h.issue))
	route("POST", "restore/fence", h.restoreStep(h.proposeFence))
	route("POST", "restore/open", h.restoreStep(h.open))
	return mux
}

// Error is a refusal. Only one with status 503 is worth trying again unchanged.
type Error struct {
	Status  int    `json:"-"`
	Message string `json:"error"`
	// Foreign is set if the answer is not in a node's form.
	Foreign bool `json:"-"`
}

func (e *Error) Error() string { return e.Message }

func refuse(status int, format string, args ...any) error {
	return &Error{Status: status, Message: fmt.Sprintf(format, args...)}
}

// refusalHeader tells a node's refusal from a gateway's, whose JSON may look the same.
const refusalHeader = "Waybill-Refusal"

// Respond writes an answer, or the refusal that err stands for.
func Respond(w http.ResponseWriter, answer any, err error) {
	w.Header().Set("Content-Type", "application/json")
	if err != nil {
		refusal := &Error{Status: http.StatusServiceUnavailable, Message: err.Error()}
		errors.As(err, &refusal)
		w.Header().Set(refusalHeader, "1")
		w.WriteHeader(refusal.Status)
		answer = refusal
	}
	_ = json.NewEncoder(w).Encode(answer)
}

// look returns the node's state and a recent survey of it. One survey runs at
// a time, however many ask.
func (h *handler) look() (*catalog.State, *survey.Survey) {
	h.latest.Lock()
	defer h.latest.Unlock()
	if state := h.catalog.State(); state != h.latest.state || time.Since(h.latest.taken) > surveyLife {
		h.latest.state, h.latest.survey = state, survey.Take(context.Background(), h.catalog, &state.Map).CountSeats(state.Seats)
		h.latest.taken = time.Now()
	}
	return h.latest.state, h.latest.survey
}

// lookAnew is look, with a survey that begins after the call.
func (h *handler) lookAnew() (*catalog.State, *survey.Survey) {
	h.latest.Lock()
	h.latest.taken = time.Time{}
	h.latest.Unlock()
	return h.look()
}
