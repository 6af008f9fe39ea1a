package admin_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/revocation"
)

func TestANodeWithoutTheTimeDatesNoRevocation(t *testing.T) {
	starting := &token.Checker{ClusterTime: func() uint64 { return 0 }}
	request, answer := httptest.NewRequest("POST", admin.RevocationsPath, strings.NewReader(`{"name":"stolen"}`)), httptest.NewRecorder()
	admin.Revocations(new(revocation.Spreader), starting, nil).ServeHTTP(answer, request)
	require.Equal(t, http.StatusServiceUnavailable, answer.Code)
}
