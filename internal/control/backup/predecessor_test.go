package backup

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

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
