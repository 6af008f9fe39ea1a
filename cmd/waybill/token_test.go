package main

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/revocation"
)

// issuer has a cluster's keys, and one node's list of revoked tokens.
type issuer struct {
	t          *testing.T
	keys, addr string
	list       *revocation.List
	node       http.Handler
	// off is how far the node's clocks are ahead of the issuer's.
	off atomic.Int64
}

func newIssuer(t *testing.T) *issuer {
	i := &issuer{t: t, keys: t.TempDir()}
	authority, err := pki.OpenAuthority(i.keys)
	require.NoError(t, err)
	dir, err := authority.IssueNode("n1", []string{"127.0.0.1"}, time.Hour)
	require.NoError(t, err)
	credentials, err := pki.Load(dir, "n1")
	require.NoError(t, err)

	i.list = revocation.Open(filepath.Join(dir, "revocations"), slog.Default())
	now := func() uint64 { return uint64(time.Now().Add(time.Duration(i.off.Load())).UnixMicro()) }
	spreader := &revocation.Spreader{List: i.list, Others: func() []cluster.Node { return nil }}
	i.node = admin.Revocations(spreader, &token.Checker{ClusterTime: now, Walls: now}, func(string) bool { return false })
	node := httptest.NewUnstartedServer(i.node)
	node.Listener = tls.NewListener(node.Listener, credentials.ForClients())
	node.Start()
	t.Cleanup(node.Close)
	i.addr = "https://" + node.Listener.Addr().String()
	return i
}

func (i *issuer) issue(args ...string) token.Claims {
	var out strings.Builder
	cmd := newTokenIssueCommand()
	cmd.SetOut(&out)
	cmd.SetArgs(append(args, "--role", "write", "--keys", i.keys, "--addr", i.addr))
	require.NoError(i.t, cmd.Execute())
	claims, err := token.Peek(strings.TrimSpace(out.String()))
	require.NoError(i.t, err)
	return claims
}

func (i *issuer) revoke(args ...string) {
	cmd := newTokenRevokeCommand()
	cmd.SetOut(i.t.Output())
	cmd.SetArgs(append(args, "--addr", i.addr, "--ca", filepath.Join(i.keys, "ca.pem")))
	require.NoError(i.t, cmd.Execute())
}

func TestARevocationEndsAReplacementWhateverTheClocks(t *testing.T) {
	t.Parallel()
	for name, off := range map[string][2]time.Duration{
		"the issuer's is fast":    {-time.Minute, -time.Minute},
		"the issuer's is slow":    {time.Minute, time.Minute},
		"the nodes' then go back": {0, -time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			i := newIssuer(t)
			i.off.Store(int64(off[0]))
			unrevoked := i.issue("van", "--replace")
			i.revoke("van")
			require.True(t, i.list.Revoked(unrevoked))
			replacement, renewal := i.issue("van", "--replace"), i.issue("van")
			require.False(t, i.list.Revoked(replacement) || i.list.Revoked(renewal))
			require.False(t, replacement.Issued.After(time.Now().Add(off[0]+token.MaxAhead)), "it works at once")

			i.off.Store(int64(off[1]))
			i.revoke("van")
			require.True(t, i.list.Revoked(replacement) && i.list.Revoked(renewal))
		})
	}
}

func TestIssuedUntilEndsTheTokensThatWereDatedAhead(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{0, time.Minute} {
		t.Run(ahead.String(), func(t *testing.T) {
			t.Parallel()
			i := newIssuer(t)
			i.revoke("van")
			replacement, renewal := i.issue("van", "--replace"), i.issue("van")
			i.revoke("van", "--issued-until", time.Now().Add(ahead).Format(time.RFC3339))
			require.True(t, i.list.Revoked(replacement) && i.list.Revoked(renewal))
			require.False(t, i.list.Revoked(i.issue("van")))
			require.False(t, i.list.Revoked(i.issue("van", "--replace")))
		})
	}
}

func TestARequestWithOnlyADateEndsAReplacement(t *testing.T) {
	t.Parallel()
	i := newIssuer(t)
	i.revoke("van")
	replacement := i.issue("van", "--replace")
	request := fmt.Sprintf(`{"name":"van","until":%q}`, time.Now().Format(time.RFC3339))
	i.node.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("POST", admin.RevocationsPath, strings.NewReader(request)))
	require.True(t, i.list.Revoked(replacement))
	require.False(t, i.list.Revoked(i.issue("van", "--replace")), "the next one")
}

func TestAReplacementSendsNoTokenInTheClear(t *testing.T) {
	i, cmd := newIssuer(t), newTokenIssueCommand()
	cmd.SilenceUsage, cmd.SilenceErrors = true, true
	cmd.SetArgs([]string{"van", "--replace", "--role", "write", "--keys", i.keys, "--addr", strings.Replace(i.addr, "https", "http", 1)})
	require.ErrorIs(t, cmd.Execute(), errInTheClear)
}

func TestRenewalsFollowTheLastReplacement(t *testing.T) {
	t.Parallel()
	i := newIssuer(t)
	i.revoke("van 7")
	require.Zero(t, i.issue("van 7").Follows)
	replaced := i.issue("van 7", "--replace")
	require.True(t, replaced.Follows.After(time.Now()))
	require.Equal(t, replaced.Follows, replaced.Issued)
	require.Equal(t, replaced.Follows, i.issue("van 7").Follows)
	require.Zero(t, i.issue("7").Follows)
}

func TestAReplacementLastsNoLongerThanItWasMadeFor(t *testing.T) {
	t.Parallel()
	i := newIssuer(t)
	i.revoke("van")
	for _, life := range []time.Duration{10 * time.Second, time.Hour} {
		replaced := i.issue("van", "--replace", "--for", life.String())
		require.Equal(t, life, replaced.Expires.Sub(replaced.Made))
	}
}
