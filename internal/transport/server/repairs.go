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
// Those of daily use are not among them, as scripts send them to nodes that have only just started.
var repairs = []string{
	"POST /v1/admin/catalog/rebuild",
	"POST /v1/admin/catalog/decide",
	"POST /v1/admin/shards/recover",
	"POST /v1/admin/keepers/drop",
	"POST /v1/admin/certificates/revoke",
	"POST /v1/admin/retire",
	"DELETE /v1/admin/nodes/{name}",
}

// guardRepairs keeps a node's own slow clock from letting an expired token make a repair.
func (s *Server) guardRepairs(mux *http.ServeMux, admin http.Handler) {
	guarded := s.unless(func(g *token.Grant) *api.Answer { return s.tokens.ForbidsRepair(g, time.Now()) }, admin)
	for _, pattern := range repairs {
		mux.Handle(pattern, s.forRole(token.Admin, guarded))
	}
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
