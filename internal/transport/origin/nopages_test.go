package origin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPortForNodesRefusesBrowsers(t *testing.T) {
	port := NoPages(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for want, headers := range map[int][]http.Header{
		http.StatusOK:        {{}},
		http.StatusForbidden: {{"Origin": {"http://evil.example"}}, {"Accept-Language": {"en"}}, {"Accept-Language": {""}}},
	} {
		for _, header := range headers {
			w := httptest.NewRecorder()
			port.ServeHTTP(w, &http.Request{Method: http.MethodGet, Header: header})
			require.Equal(t, want, w.Code, header)
		}
	}
}
