package server

import (
	"net/http"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/model/call"
)

// What a client may do is for its token.Grant to say. Without tokens, it may do all.

// forRole guards what concerns the whole cluster.
func (s *Server) forRole(role token.Role, next http.Handler) http.Handler {
	return s.unless(func(g *token.Grant) *api.Answer { return g.NeedsWhole(role) }, next)
}

// unless passes on the requests whose grants get no refusal.
func (s *Server) unless(forbids func(*token.Grant) *api.Answer, next http.Handler) http.Handler {
	if s.tokens == nil {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if refusal := forbids(passOf(r).grant); refusal != nil {
			s.turnAway(w, refusal)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

// forbidsKind returns the refusal if the client may make no request of a kind, which then need not be read.
func (p *pass) forbidsKind(k kind) *api.Answer {
	if p.grant == nil || k == kindRead {
		return nil
	}
	return p.grant.Needs(token.Write)
}

// forbids returns the refusal if the client may not make a request.
func (p *pass) forbids(request *api.Request) *api.Answer {
	if p.grant == nil {
		return nil
	}
	return p.grant.Forbids(request)
}

// mayWriteAs lets an outbox learn that its token is good before it makes ids. It is false of no client.
func (p *pass) mayWriteAs(client string) bool {
	return client != "" && (p.grant == nil || p.grant.ForbidsClient(client) == nil)
}

// allows is the opposite of forbids, for a plain request.
func (p *pass) allows(b *call.Brief) bool {
	return p.grant == nil || p.grant.ForbidsBrief(b) == nil
}

// replier returns the way back for a request that was allowed.
func (p *pass) replier(request *api.Request, to call.Replier) call.Replier {
	switch {
	case p.grant == nil:
	case p.grant.TellsOnlyFate(request):
		return censored{to, call.LeaveOnlyFate}
	case p.grant.HidesParts(request):
		return censored{to, call.LeaveOutParts}
	}
	return to
}

// censored passes on an answer without what the token may not see.
type censored struct {
	to     call.Replier
	censor func(*api.Answer)
}

func (c censored) Reply(response *api.Response) {
	response = response.CloneVT() // The backend may share one answer among the copies of a request.
	c.censor(response.GetAnswer())
	c.to.Reply(response)
}
