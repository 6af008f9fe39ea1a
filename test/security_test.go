package test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

// Each refusal is shown beside the request that is let in, which differs from it in nothing else.
func TestRefusals(t *testing.T) {
	c := startSecured(t)
	run := func(name string, test func(secured)) { t.Run(name, func(t *testing.T) { test(c.in(t)) }) }
	run("only a node's certificate opens the nodes' ports", secured.refusesStrangeCertificates)
	run("a node can't pose as another", secured.refusesAnotherNodesName)
	run("missing, forged and expired tokens", secured.refusesBadTokens)
	run("another client's name", secured.refusesAnotherClientsName)
	run("too small a role", secured.refusesSmallRoles)
	run("a retry whose token was revoked", secured.refusesRevokedRetry)
	run("a revoked token from an issuer whose clock is fast", secured.revokesTokensDatedAhead)
	run("a revoked token whose date had not come", secured.revokesTokensThatDoNotWorkYet)
	run("a stream whose token lapses", secured.endsLapsedStreams)
}

func (c secured) refusesStrangeCertificates() {
	n1 := c.Node("n1")
	strangers := map[string]tls.Certificate{
		"none": {}, "foreign": c.nodeCertificate(c.foreignKeys(), "n2"), "not a node's": c.unmarkedCertificate(),
	}
	// The best credentials that a client can have.
	header := http.Header{"Authorization": {"Bearer " + c.issue("n2", token.Admin)}, peer.ProtocolHeader: {peer.Protocol}}
	for _, door := range []struct {
		port int
		path string
	}{{1, "/report"}, {1, "/catalog/state"}, {1, "/revocations"}, {2, "/version"}, {3, "/version"}} {
		require.Eventually(c.t, func() bool {
			status, _, _ := c.knock(n1, door.port, c.nodeCertificate(c.KeysDir(), "n2"), door.path, header)
			return status == http.StatusOK
		}, patience, 10*time.Millisecond, "a node at %v", door)

		for kind, certificate := range strangers {
			_, _, err := c.knock(n1, door.port, certificate, door.path, header)
			require.Error(c.t, err, "certificate %s at %v", kind, door)
		}
		if response, err := http.Get("http://" + portOf(n1, door.port) + door.path); err == nil {
			response.Body.Close()
			require.Equal(c.t, http.StatusBadRequest, response.StatusCode, "no TLS at %v", door)
		}
	}
}

func (c secured) refusesAnotherNodesName() {
	n1, asN2 := c.Node("n1"), c.nodeCertificate(c.KeysDir(), "n2")
	_, encoded, err := c.knock(n1, 1, asN2, "/catalog/state", http.Header{peer.ProtocolHeader: {peer.Protocol}})
	require.NoError(c.t, err)
	var state catalog.State
	require.NoError(c.t, sealed.Decode([]byte(encoded), &state))
	link := func(path, as string) (int, string) {
		from, _ := state.NodeNamed(as)
		to, _ := state.NodeNamed("n1")
		status, body, err := c.knock(n1, 1, asN2, fmt.Sprintf("%s?cluster=%s&from=%d&to=%d", path, state.ID, from.ID, to.ID),
			http.Header{"Connection": {"Upgrade"}, "Upgrade": {peer.Protocol}})
		require.NoError(c.t, err)
		return status, body
	}
	for _, path := range []string{"/peer/packets", "/peer/stream"} {
		status, _ := link(path, "n2")
		require.Equal(c.t, http.StatusSwitchingProtocols, status)
		status, body := link(path, "n3")
		require.Equal(c.t, http.StatusBadRequest, status)
		require.Contains(c.t, body, `the certificate is that of "n2"`)
	}
}

func (c secured) refusesBadTokens() {
	n1, w := c.Node("n1"), collection("scanner-1", "parcel/bad-tokens")
	good, other := c.issue("scanner-1", token.Write), c.issue("scanner-2", token.Write)
	signature := func(text string) int { return strings.LastIndex(text, ".") }
	for _, bad := range []struct{ text, reason string }{
		{"", "needs a token"},
		{c.sign(c.foreignKeys(), issued("scanner-1", token.Write, 0)), "did not sign it"},
		{good[:signature(good)] + other[signature(other):], "did not sign it"},
		{c.sign(c.KeysDir(), issued("scanner-1", token.Write, 25*time.Hour)), "expired"},
	} {
		c.requireRefused(401, bad.reason, c.ask(n1, bad.text, "/v1/write", w))
		for _, path := range []string{"/v1/record?key=k", "/v1/time", "/v1/stream", "/metrics", "/v1/admin/status", "/debug/pprof/"} {
			c.requireRefused(401, bad.reason, c.ask(n1, bad.text, path, nil))
		}
	}
	require.Equal(c.t, 200, c.ask(n1, "", "/readyz", nil).Status)
	require.Equal(c.t, 404, c.ask(n1, good, "/v1/record?key="+w.Key, nil).Status)
	require.Equal(c.t, "APPLIED", c.ask(n1, good, "/v1/write", w).Outcome)
}

func (c secured) refusesAnotherClientsName() {
	n1, w := c.Node("n1"), collection("scanner-31/abc", "parcel/names")
	id := write{Client: w.Client, Seq: w.Seq, Key: w.Key}
	for _, thief := range []string{c.issue("scanner-3", token.Write), c.issue("operator", token.Admin)} {
		c.requireRefused(403, "not for", c.ask(n1, thief, "/v1/write", w))
		c.requireRefused(403, "not for", c.ask(n1, thief, "/v1/cancel", id))
	}
	c.requireRefused(403, "not for", c.ask(n1, c.issue("scanner-3", token.Write), outcomePath(w), nil))

	ctx, saved := c.t.Context(), client.ID{Client: w.Client, Seq: w.Seq, Key: w.Key}
	thief := c.dial(client.Config{Name: "scanner-31", Token: c.issue("scanner-3", token.Write)})
	_, err := thief.Write(ctx, w.Key, client.Add("cod_cents", 1))
	require.ErrorIs(c.t, err, client.ErrInvalid)
	_, err = thief.Cancel(ctx, saved)
	require.ErrorContains(c.t, err, "FORBIDDEN")
	_, err = thief.Outcome(ctx, saved)
	require.ErrorContains(c.t, err, "FORBIDDEN")

	// None of that took the id, cancelled it or changed the record.
	answer := c.ask(n1, c.issue("scanner-31", token.Write), "/v1/write", w)
	require.Equal(c.t, []map[string]string{{"total": "4000"}}, answer.Results)
	require.Equal(c.t, answer.Results, c.ask(n1, c.issue("operator", token.Admin), outcomePath(w), nil).Results, "an admin settles disputes")
}

func (c secured) refusesSmallRoles() {
	n1 := c.Node("n1")
	reader, writer, operator := c.issue("desk", token.Read), c.issue("desk", token.Write), c.issue("desk", token.Admin)
	for _, path := range []string{"/v1/admin/status", "/v1/admin/revocations", "/debug/pprof/", "/v1/time/../admin/status"} {
		c.requireRefused(403, "role admin", c.ask(n1, writer, path, nil))
		require.Equal(c.t, 200, c.ask(n1, operator, path, nil).Status)
	}
	c.requireRefused(403, "role admin", c.ask(n1, writer, "/v1/admin/nodes/drain", map[string]any{"nodes": []string{"n1"}}))

	w := collection("desk", "parcel/roles")
	c.requireRefused(403, "role write", c.ask(n1, reader, "/v1/write", w))
	require.Equal(c.t, "APPLIED", c.ask(n1, writer, "/v1/write", w).Outcome)
	require.Equal(c.t, "4000", c.ask(n1, reader, "/v1/record?key="+w.Key, nil).Counters["cod_cents"])
	require.Equal(c.t, 200, c.ask(n1, reader, "/metrics", nil).Status)
}

func (c secured) refusesRevokedRetry() {
	old, w := c.issue("scanner-4", token.Write), collection("scanner-4", "parcel/revoked")
	original := c.ask(c.Node("n1"), old, "/v1/write", w)
	require.Equal(c.t, "APPLIED", original.Outcome)
	require.Empty(c.t, c.revoke(c.Node("n2"), "scanner-4"))
	for _, node := range c.Nodes() {
		c.requireRefused(401, "revoked", c.ask(node, old, "/v1/write", w))
		require.Equal(c.t, original.Results, c.ask(node, c.issueNew("scanner-4"), "/v1/write", w).Results)
	}
}

func (c secured) revokesTokensDatedAhead() {
	n1, ahead := c.Node("n1"), c.sign(c.KeysDir(), issued("scanner-8", token.Write, time.Second-token.MaxAhead))
	require.Equal(c.t, 200, c.ask(n1, ahead, "/v1/time", nil).Status)
	_, err := c.operator(c.Node("n2")).Revoke(c.t.Context(), admin.RevokeRequest{Name: "scanner-8"})
	require.NoError(c.t, err)
	c.requireRefused(401, "revoked", c.ask(n1, ahead, "/v1/time", nil))
}

// A token from a clock that is over five minutes fast does not work yet when its name is revoked.
func (c secured) revokesTokensThatDoNotWorkYet() {
	n1 := c.Node("n1")
	revoked, err := c.operator(n1).Revoke(c.t.Context(), admin.RevokeRequest{Name: "scanner-18", AnyDate: true})
	require.NoError(c.t, err)
	claims := issued("scanner-18", token.Write, 0)
	claims.Issued = revoked.Until.Add(time.Second)
	stolen := c.sign(c.KeysDir(), claims)
	claims.Follows = claims.Issued
	replacement := c.sign(c.KeysDir(), claims)
	require.Eventually(c.t, func() bool { return c.ask(n1, replacement, "/v1/time", nil).Status == 200 }, time.Minute, 100*time.Millisecond)
	c.requireRefused(401, "revoked", c.ask(n1, stolen, "/v1/time", nil))
}

func (c secured) dial(config client.Config) *client.Client {
	config.Addrs, config.TLS = c.Addresses(), c.TLS()
	conn, err := client.Dial(c.t.Context(), config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	return conn
}

// deafTap loses every APPLIED while it is deaf, and says so on lost.
type deafTap struct {
	deaf atomic.Bool
	lost chan struct{}
}

func (*deafTap) Request(client.Link, *api.Request) bool { return true }

func (d *deafTap) Response(_ client.Link, response *api.Response) bool {
	if response.GetAnswer().GetOutcome() != api.Outcome_APPLIED || !d.deaf.Load() {
		return true
	}
	select {
	case d.lost <- struct{}{}:
	default:
	}
	return false
}

// writeUnheard starts a write, and returns once it has applied without its client knowing.
func (c secured) writeUnheard(config client.Config, tap *deafTap) (end func() (client.Receipt, error)) {
	tap.deaf.Store(true)
	tap.lost, config.Tap = make(chan struct{}, 1), tap
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	c.t.Cleanup(cancel)
	var receipt client.Receipt
	done := make(chan error, 1)
	require.NoError(c.t, c.dial(config).WriteAsync(ctx, "parcel/"+config.Name, []client.Op{client.Add("cod_cents", 4000)},
		func(r client.Receipt, err error) {
			receipt = r
			done <- err
		}))
	select {
	case <-tap.lost:
	case err := <-done:
		require.FailNow(c.t, "the write ended before it applied", err)
	}
	return func() (client.Receipt, error) {
		err := <-done
		return receipt, err
	}
}

func (c secured) endsLapsedStreams() {
	// With no other token to be had, the outcome is unknown, and a later client finds it.
	brief := issued("scanner-5", token.Write, 0)
	brief.Expires = time.Now().Add(8 * time.Second)
	_, err := c.writeUnheard(client.Config{Name: "scanner-5", Token: c.sign(c.KeysDir(), brief)}, new(deafTap))()
	require.ErrorContains(c.t, err, "the token expired")
	require.False(c.t, errors.Is(err, client.ErrNotApplied) || errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrNotSent))
	unknown, ok := errors.AsType[*client.UnknownError](err)
	require.True(c.t, ok)
	receipt, err := c.dial(client.Config{Name: "scanner-5", Token: c.issueNew("scanner-5")}).Retry(c.t.Context(), unknown.Write)
	require.NoError(c.t, err)
	require.EqualValues(c.t, 4000, receipt.Results[0].GetTotal())

	// A client that can renew its token goes on under the same id.
	tap, fresh := new(deafTap), c.issueNew("scanner-6")
	end := c.writeUnheard(client.Config{
		Name: "scanner-6", Token: c.issue("scanner-6", token.Write),
		RenewToken: func(context.Context) (string, error) {
			tap.deaf.Store(false)
			return fresh, nil
		},
	}, tap)
	c.revoke(c.Node("n1"), "scanner-6")
	receipt, err = end()
	require.NoError(c.t, err)
	require.EqualValues(c.t, 4000, receipt.Results[0].GetTotal())
}

func TestRevocationOutlastsFaults(t *testing.T) {
	c := startSecured(t)
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	stolen := c.issue("scanner-7", token.Write)
	require.Equal(t, 200, c.ask(n3, stolen, "/v1/time", nil).Status)

	// The catalog is down and a node is away when the token is revoked.
	require.NoError(t, c.operator(n1).SuspendCatalog(t.Context(), time.Hour))
	n3.Kill()
	require.Equal(t, []string{"n3"}, c.revoke(n1, "scanner-7"))
	c.requireRefused(401, "revoked", c.ask(n2, stolen, "/v1/time", nil))
	require.NoError(t, n3.Restart())
	require.Eventually(t, func() bool { return c.ask(n3, stolen, "/v1/time", nil).Status == 401 }, patience, 10*time.Millisecond)

	// A node that has nobody to ask knows it from its disk.
	for _, node := range c.Nodes() {
		node.Kill()
	}
	require.NoError(t, n2.Restart())
	c.requireRefused(401, "revoked", c.ask(n2, stolen, "/v1/time", nil))

	// One that has lost its disk gets it back.
	require.NoError(t, n1.Wipe())
	require.NoError(t, n1.Restart())
	require.Eventually(t, func() bool { return c.ask(n1, stolen, "/v1/time", nil).Status == 401 }, patience, 10*time.Millisecond)
}

func TestServeRefusesToStartUnsafely(t *testing.T) {
	t.Parallel()
	refusal := func(flags ...string) string {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		args := append([]string{"serve", "--name", "n1", "--dir", t.TempDir(), "--join", "127.0.0.1:1"}, flags...)
		output, err := exec.CommandContext(ctx, binary, args...).CombinedOutput()
		require.Error(t, err)
		return string(output)
	}
	for _, address := range []string{"0.0.0.0:7400", ":7400", "192.0.2.1:7400"} {
		require.Contains(t, refusal("--listen", address), "or --insecure to accept that")
	}
	keys := secured{cluster: cluster{t: t}}.foreignKeys()
	require.Contains(t, refusal("--certs", filepath.Join(keys, "nodes", "n2")), `belongs to node "n2"`)
}
