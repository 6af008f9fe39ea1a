package server

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/engine/route"
	"github.com/parcelwise/waybill/internal/transport/handshake"
	"github.com/parcelwise/waybill/internal/transport/origin"
)

const (
	// maxStrangers bounds the connections that have shown no good token yet.
	maxStrangers = 4096
	// maxStrangerBytes holds a handshake and the largest headers, with the rest of their last TLS record.
	maxStrangerBytes = 48 << 10
	// handshakesPerCore, in a second, take about a third of it.
	handshakesPerCore = 1000
)

// pass is what the server knows of the client on one connection. Only the
// goroutine that reads the connection changes it, except under HTTP/2: see http2.go.
type pass struct {
	conn net.Conn
	// These are nil until a good token is shown, and always if tokens are off.
	grant   *token.Grant
	account *account
	// header is the one that gave grant, so that its signature is checked only once.
	header string
	shared *shared
	// lineage is the one that a stream was last told.
	lineage string
	// news is nil unless a stream has asked for it.
	news *route.News
	// idleSince is shared with whoever makes room in the account: see idle.go.
	idleSince *idleness
}

type passKey struct{}

func passOf(r *http.Request) *pass { return r.Context().Value(passKey{}).(*pass) }

// welcome gives a new connection its pass.
func (s *Server) welcome(ctx context.Context, conn net.Conn) context.Context {
	p := &pass{conn: conn, shared: &shared{}, idleSince: &idleness{}}
	s.passes.Store(conn, p)
	return context.WithValue(ctx, passKey{}, p)
}

// farewell is called once for each connection, when it has closed.
func (s *Server) farewell(conn net.Conn) {
	s.connections.Add(-1)
	if p, ok := s.passes.LoadAndDelete(conn); ok {
		p.(*pass).end(&s.accounts)
	}
}

// isPublic is true of what tells a stranger nothing about the data.
func isPublic(r *http.Request) bool {
	return r.URL.Path == "/readyz" || r.URL.Path == "/livez" || r.URL.Path == "/" || r.URL.Path == healthCheckPath
}

// guard lets only good tokens through to next. A stranger gets one answer for
// each handshake, so the limit on handshakes is one on all its work.
func (s *Server) guard(next http.Handler) http.Handler {
	if s.tokens == nil {
		return s.refusePages(next)
	}
	next = charged(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r, refusal := s.authenticateRequest(r)
		if refusal == nil {
			refusal = payForRequest(r)
		}
		if refusal != nil {
			w.Header().Set("Connection", "close")
			r, refusal = s.authenticateEarly(r, refusal)
		}
		if refusal == nil || isPublic(r) {
			next.ServeHTTP(w, r)
			return
		}
		if isRPC(r) {
			s.rpc.turnAway(w, r, refusal)
			return
		}
		if refusal.Cause == api.Cause_UNAUTHENTICATED {
			w.Header().Set("WWW-Authenticate", "Bearer")
		} else if refusal.Cause == api.Cause_OVERLOADED {
			w.Header().Set(api.CrowdedHeader, "true")
		}
		s.turnAway(w, refusal)
	})
}

// authenticateEarly lets in the two requests that give a node its cluster. Until one
// of them has come, it may have nobody to ask which tokens were revoked.
func (s *Server) authenticateEarly(r *http.Request, refusal *api.Answer) (*http.Request, *api.Answer) {
	if refusal.Cause != api.Cause_NOT_SERVING || r.URL.Path != "/v1/admin/init" && r.URL.Path != "/v1/admin/catalog/rebuild" {
		return r, refusal
	}
	grant, refusal := s.tokens.CheckAlone(bearer(r.Header.Get("Authorization")), time.Now())
	return r.WithContext(context.WithValue(r.Context(), passKey{}, &pass{grant: grant})), refusal
}

// bearer returns the token in an Authorization header, if it has one.
func bearer(header string) string {
	if scheme, text, _ := strings.Cut(header, " "); strings.EqualFold(scheme, "Bearer") {
		return text
	}
	return ""
}

// payForRequest waits until the client's ration has room for r, unless that is far off.
func payForRequest(r *http.Request) *api.Answer {
	chores := 1
	if r.URL.Path == "/metrics" {
		chores = metricsChores
	}
	rest := passOf(r).account.pay(chores)
	if rest == maxRest {
		return overloaded("this client has asked for too much of late")
	}
	if rest > 0 {
		_ = sleep.For(r.Context(), rest) // If the client has gone, its request fails next.
	}
	return nil
}

// refusePages stands in for tokens where there are none. No browser can ask for the
// stream or speak HTTP/2 without TLS, so the library and gRPC may use any name.
func (s *Server) refusePages(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !isPublic(r) && !wantsStream(r) && (r.ProtoMajor == 1 || r.TLS != nil) {
			if err := origin.Check(r, s.hostNames); err != nil {
				s.turnAway(w, api.Refusal(api.Cause_FORBIDDEN, err.Error()))
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

// authenticate checks a request's token, and counts its connection as that client's.
func (s *Server) authenticate(p *pass, header string) *api.Answer {
	if p.grant != nil && header == p.header {
		return s.tokens.Lapsed(p.grant, time.Now())
	}
	grant, refusal := s.tokens.Check(bearer(header), time.Now())
	if refusal != nil {
		return refusal
	}
	s.accounts.leave(p.account, p.conn)
	p.account = s.accounts.join(grant, p.conn)
	if p.account == nil {
		p.grant = nil
		s.hangUpOnTheIdle(grant.Name)
		s.callRoll(grant.Name)
		return api.Refusal(api.Cause_OVERLOADED, fmt.Sprintf("%s has its %d connections to this node open, so nothing was read from this one: "+
			"share one client, which takes many writes at once, or issue the token with more --clients", grant.Name, grant.Clients*connectionsPerClient))
	}
	p.grant, p.header = grant, header
	handshake.Release(p.conn)
	return nil
}

func (s *Server) turnAway(w http.ResponseWriter, refusal *api.Answer) {
	writeResponse(w, s.conclude(kindOther, s.stamp(refusal.Response())))
}

// watchLapse ends a stream whose token has expired or been revoked, or that was sent away. The
// requests that it has open are answered first.
func (st *stream) watchLapse(tokens *token.Moment) {
	switch {
	case st.lapsed.Load() != nil:
		if st.open.Load() == 0 {
			st.failed.Store(true)
		}
	case st.pass.grant != nil:
		if refusal := tokens.Lapsed(st.pass.grant); refusal != nil {
			st.lapsed.Store(refusal)
			st.notify(refusal)
			st.server.metrics.dropped(droppedLapsed)
		}
	}
}
