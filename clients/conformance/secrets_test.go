package conformance

import (
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// tokenInAFile renews from a file that has more than the token: first another line, and then only the newline at its end.
func tokenInAFile(t *testing.T, r *rig) {
	require.NoError(t, os.WriteFile(r.tokenFile, []byte(r.token+"\nmore\n"), 0o600))
	got := r.start(object{"token": "lapsed", "timeout_ms": 2000}).write(parcel, collect("")...)
	requireOutcome(t, got, "NOT_APPLIED", "NOT_SENT")
	require.NotContains(t, got.Reason, r.token)

	require.NoError(t, os.WriteFile(r.tokenFile, []byte(r.token+"\n"), 0o600))
	requireApplied(t, r.start(object{"token": "lapsed"}).write(parcel, collect("")...), collected(1)...)
}

// neverInTheClear gives a client TLS, and an address without it. It may refuse that, or use TLS all the same.
func neverInTheClear(t *testing.T, r *rig) {
	var heard atomic.Bool
	plain := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { heard.Store(true) }))
	defer plain.Close()
	if d, opened := r.tryStart(object{"nodes": []string{plain.URL}, "timeout_ms": 2000}); opened.Error == "" {
		d.write(parcel, collect("secret")...)
	}
	require.False(t, heard.Load())
}
