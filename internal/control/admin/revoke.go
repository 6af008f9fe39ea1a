package admin

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/control/revocation"
)

// RevocationsPath is where the handler of Revocations expects to be mounted.
const RevocationsPath = Prefix + "revocations"

// TokenKeysPath is the same for TokenKeys.
const TokenKeysPath = Prefix + "token-keys"

// RevokeRequest revokes the tokens of a name. Its time is by default the latest date that a token in use can have.
type RevokeRequest = revocation.Revocation

// Revoked answers a RevokeRequest, or a RevokeCertificateRequest.
type Revoked struct {
	Until time.Time `json:"until,omitzero"`
	// Missed lists the nodes that did not confirm. They learn it from the others.
	Missed []string `json:"missed,omitempty"`
}

// Revocations serves the list of revoked tokens, which is nil on a node without TLS.
func Revocations(spreader *revocation.Spreader, tokens *token.Checker, isNode func(name string) bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case spreader == nil:
			Respond(w, nil, refuse(http.StatusConflict, "this cluster runs without TLS, and so without tokens"))
		case r.Method == http.MethodGet:
			Respond(w, spreader.List.Entries(), nil)
		case r.Method == http.MethodPost && !tokens.KnowsTime():
			// By a wrong clock it would spare tokens, or lock the name out.
			Respond(w, nil, refuse(http.StatusServiceUnavailable, "this node does not know the cluster's time yet, so it can't date a revocation"))
		case r.Method == http.MethodPost:
			r.Body = http.MaxBytesReader(w, r.Body, 4<<10)
			answer, err := revoke(spreader, tokens.LatestDate(time.Now()), isNode, r)
			Respond(w, answer, err)
		default:
			Respond(w, nil, refuse(http.StatusMethodNotAllowed, "use GET or POST"))
		}
	})
}

// TokenKeys serves the public keys whose tokens the node takes. By them a restore tells whether a list of revoked tokens concerns it.
func TokenKeys(tokens *token.Checker) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { Respond(w, tokens.Keys(), nil) })
}

func revoke(spreader *revocation.Spreader, latest time.Time, isNode func(string) bool, r *http.Request) (Revoked, error) {
	var request RevokeRequest
	err := json.NewDecoder(r.Body).Decode(&request)
	if err == nil {
		err = token.CheckName(request.Name)
	}
	if err != nil {
		return Revoked{}, refuse(http.StatusBadRequest, "%v", err)
	}
	if isNode(request.Name) && !request.TokensOnly {
		return Revoked{}, refuse(http.StatusConflict, "nothing was done, as %s is the name of a node, and nodes have no tokens. "+
			"`waybill node remove` or `waybill certs revoke` shuts one out. If a client has that name too, give --tokens-only", request.Name)
	}
	if request.Until.IsZero() {
		// It must end the last one's replacement, even if the clocks have gone back since.
		latest = slices.MaxFunc([]time.Time{latest, spreader.List.Entries().After(request.Name)}, time.Time.Compare)
		request.Until = latest
	} else if request.Made.IsZero() && !request.AnyDate && !request.DatesOnly {
		request.Made = request.Until
		// A replacement must fall in a later second. A restore's old dates need no wait.
		if latest.Sub(request.Until) < 2*token.MaxAhead {
			defer time.Sleep(time.Second)
		}
	}
	// Nothing undoes a revocation, so one in the future would lock the name out until then.
	if request.Until.After(latest) {
		return Revoked{}, refuse(http.StatusBadRequest, "%s is in the future, by the cluster's clocks", request.Until.Format(time.RFC3339))
	}
	// A replacement must work at once.
	request.Made = slices.MinFunc([]time.Time{request.Made, request.Until, latest.Add(-token.MaxAhead)}, time.Time.Compare)
	missed, err := spreader.Revoke(r.Context(), request, latest.Add(-token.MaxAhead))
	if errors.Is(err, revocation.ErrFull) {
		err = refuse(http.StatusConflict, "%v", err)
	}
	return Revoked{Until: request.Until, Missed: missed}, err
}

// Revoke revokes tokens on every node. It does not need the catalog.
func (c *Client) Revoke(ctx context.Context, request RevokeRequest) (Revoked, error) {
	var answer Revoked
	err := c.call(ctx, "POST", "revocations", request, &answer)
	return answer, err
}

// Revocations returns one node's list.
func (c *Client) Revocations(ctx context.Context) (revocation.Entries, error) {
	var entries revocation.Entries
	err := c.call(ctx, "GET", "revocations", nil, &entries)
	return entries, err
}
