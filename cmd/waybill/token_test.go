package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/auth/token"
)

func TestRenewalsFollowTheLastReplacement(t *testing.T) {
	keys := t.TempDir()
	_, err := pki.OpenAuthority(keys)
	require.NoError(t, err)
	follows := func(args ...string) time.Time {
		var out strings.Builder
		cmd := newTokenIssueCommand()
		cmd.SetOut(&out)
		cmd.SetArgs(append(args, "--role", "write", "--keys", keys))
		require.NoError(t, cmd.Execute())
		claims, err := token.Peek(strings.TrimSpace(out.String()))
		require.NoError(t, err)
		require.False(t, claims.Issued.Before(claims.Follows))
		return claims.Follows
	}
	require.Zero(t, follows("van 7"))
	replaced := follows("van 7", "--replace")
	require.True(t, replaced.After(time.Now()))
	require.Equal(t, replaced, follows("van 7"))
	require.Zero(t, follows("7"))
}
