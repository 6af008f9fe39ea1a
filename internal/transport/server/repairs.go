package server

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/auth/token"
)

// repairs are the admins' requests that give up nodes or data, and that may succeed without cluster time.
var repairs = []string{
	"POST /v1/admin/catalog/rebuild",
	"POST /v1/admin/catalog/decide",
	"POST /v1/admin/shards/recover",
	"POST /v1/admin/keepers/drop",
	"POST /v1/admin/certificates/revoke",
	"POST /v1/admin/retire",
	"DELETE /v1/admin/nodes/{name}",
}

// reports change nothing on a member, and show no record. Operators need them in an outage, with whatever token they have.
var reports = []string{"GET /v1/admin/", "POST /v1/admin/nodes/may-stop", "POST /v1/admin/init"}

// others are all the rest. They wait for cluster time, as scripts send them to nodes that have only just started.
var others = []string{"/v1/admin/", "GET /v1/admin/data/"}

// guardAdmin keeps a node's own slow clock from letting an expired token do more than read reports.
func (s *Server) guardAdmin(mux *http.ServeMux, admin http.Handler) {
	handle := func(patterns []string, next http.Handler) {
		for _, pattern := range patterns {
			mux.Handle(pattern, s.forRole(token.Admin, next))
		}
	}
	until := func(cause api.Cause) http.Handler {
		return s.unless(func(g *token.Grant) *api.Answer { return s.tokens.MayHaveEnded(g, time.Now(), cause) }, admin)
	}
	// A repair's refusal is final, as the time that the node lacks may come only with that repair.
	guarded := until(api.Cause_FORBIDDEN)
	handle(repairs, guarded)
	handle(reports, admin)
	handle(others, until(api.Cause_NOT_SERVING))
	mux.Handle("POST /v1/admin/nodes/do-without", s.forRole(token.Admin, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if onlyAsksWhoWaits(r) {
			admin.ServeHTTP(w, r)
		} else {
			guarded.ServeHTTP(w, r)
		}
	})))
}

// onlyAsksWhoWaits leaves the body to be read again.
func onlyAsksWhoWaits(r *http.Request) bool {
	const longest = 64 << 10
	var request struct {
		AcceptLoss bool `json:"accept_loss"`
	}
	body, err := io.ReadAll(io.LimitReader(r.Body, longest))
	r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body), r.Body))
	return err == nil && json.Unmarshal(body, &request) == nil && !request.AcceptLoss
}
