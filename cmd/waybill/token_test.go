package main

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/revocation"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func issueToken(t *testing.T, keys string, args ...string) token.Claims {
	var out strings.Builder
	cmd := newTokenIssueCommand()
	cmd.SetOut(&out)
	cmd.SetArgs(append(args, "--role", "write", "--keys", keys))
	require.NoError(t, cmd.Execute())
	claims, err := token.Peek(strings.TrimSpace(out.String()))
	require.NoError(t, err)
	return claims
}

func TestIssuedUntilEndsTheTokensThatWereDatedAhead(t *testing.T) {
	effort.SkipUnlessThorough(t)
	for _, ahead := range []time.Duration{0, time.Minute} {
		keys := t.TempDir()
		_, err := pki.OpenAuthority(keys)
		require.NoError(t, err)
		list := revocation.Open(filepath.Join(keys, "revocations"), slog.Default())
		node := httptest.NewServer(admin.Revocations(&revocation.Spreader{List: list, Others: func() []cluster.Node { return nil }}, new(token.Checker)))
		defer node.Close()
		replacement, renewal := issueToken(t, keys, "van", "--replace"), issueToken(t, keys, "van")

		revoke := newTokenRevokeCommand()
		revoke.SetOut(t.Output())
		revoke.SetArgs([]string{"van", "--addr", node.URL, "--issued-until", time.Now().Add(ahead).Format(time.RFC3339)})
		require.NoError(t, revoke.Execute())
		require.True(t, list.Revoked(replacement))
		require.True(t, list.Revoked(renewal))
		require.False(t, list.Revoked(issueToken(t, keys, "van")))
		require.False(t, list.Revoked(issueToken(t, keys, "van", "--replace")))
	}
}

func TestTheIssuedUntilOfAnOldCommandEndsAReplacement(t *testing.T) {
	t.Parallel()
	keys := t.TempDir()
	_, err := pki.OpenAuthority(keys)
	require.NoError(t, err)
	list := revocation.Open(filepath.Join(keys, "revocations"), slog.Default())
	node := admin.Revocations(&revocation.Spreader{List: list, Others: func() []cluster.Node { return nil }}, new(token.Checker))
	replacement := issueToken(t, keys, "van", "--replace")

	request := fmt.Sprintf(`{"name":"van","until":%q}`, time.Now().Format(time.RFC3339))
	node.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("POST", admin.RevocationsPath, strings.NewReader(request)))
	require.True(t, list.Revoked(replacement))
	require.False(t, list.Revoked(issueToken(t, keys, "van", "--replace")), "the next one")
}

func TestIssuedUntilFailsThroughANodeThatGoesByDatesAlone(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		admin.Respond(w, map[string]time.Time{"until": time.Now()}, nil)
	}))
	defer node.Close()
	revoke := newTokenRevokeCommand()
	revoke.SetOut(t.Output())
	revoke.SetErr(t.Output())
	revoke.SetArgs([]string{"van", "--addr", node.URL, "--issued-until", time.Now().Format(time.RFC3339)})
	require.ErrorContains(t, revoke.Execute(), "by dates alone")
}

func TestRenewalsFollowTheLastReplacement(t *testing.T) {
	keys := t.TempDir()
	_, err := pki.OpenAuthority(keys)
	require.NoError(t, err)
	follows := func(args ...string) time.Time {
		claims := issueToken(t, keys, args...)
		require.False(t, claims.Issued.Before(claims.Follows))
		return claims.Follows
	}
	require.Zero(t, follows("van 7"))
	replaced := follows("van 7", "--replace")
	require.True(t, replaced.After(time.Now()))
	require.Equal(t, replaced, follows("van 7"))
	require.Zero(t, follows("7"))
}
