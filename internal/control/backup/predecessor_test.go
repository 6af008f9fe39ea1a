package backup

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
)

func TestOnlySilenceOrAStrangerShowsThatAnOldNodeIsGone(t *testing.T) {
	answering := func(status int) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) })
	}
	check := func(scheme string, old *httptest.Server) error {
		defer old.Close()
		r := &restorer{cluster: &remote{scheme: scheme}, plan: &archive.Plan{Manifest: new(archive.Manifest)}}
		return r.checkOldNode(t.Context(), old.Listener.Addr().String())
	}
	const doubt = "the old cluster may still run"
	require.ErrorContains(t, check("https://", httptest.NewServer(answering(http.StatusOK))), doubt)
	require.ErrorContains(t, check("http://", httptest.NewTLSServer(answering(http.StatusOK))), doubt)
	require.ErrorContains(t, check("http://", httptest.NewServer(answering(http.StatusServiceUnavailable))), doubt)
	require.NoError(t, check("http://", httptest.NewServer(answering(http.StatusNotFound))))
	require.NoError(t, check("http://", httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))))
}

func TestARetiredNodeIsKnownWithoutItsKeys(t *testing.T) {
	for _, serve := range []func(http.Handler) *httptest.Server{httptest.NewServer, httptest.NewTLSServer} {
		for _, why := range []string{"the cluster is retired", "stopping"} {
			old := serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/readyz" && r.Header.Get("Authorization") == "" {
					if why != "stopping" {
						w.Header().Set(cluster.RetiredHeader, "true")
					}
					http.Error(w, "not ready", http.StatusServiceUnavailable)
				} else {
					w.WriteHeader(http.StatusUnauthorized)
				}
			}))
			defer old.Close()
			for _, scheme := range []string{"http://", "https://"} {
				r := &restorer{cluster: &remote{scheme: scheme}, plan: &archive.Plan{Manifest: new(archive.Manifest)}}
				r.cluster.client.Token = "secret"
				err := r.checkOldNode(t.Context(), old.Listener.Addr().String())
				require.Equal(t, why == "stopping", err != nil, "%s at %s, asked by %s: %v", why, old.URL, scheme, err)
			}
		}
	}
}
