package backup

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

func nodeOf(cluster string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		admin.Respond(w, admin.Whereabouts{Protocol: peer.Protocol, Cluster: cluster}, nil)
	}
}

func badGateway(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }

func noRoute(w http.ResponseWriter, _ *http.Request) {
	http.Error(w, `{"error":"no route","reason":"NotFound"}`, http.StatusNotFound)
}

// twoAddresses connects to two nodes of one cluster. What answers at each can then be changed.
func twoAddresses(t *testing.T) (r *remote, answer func(first, second http.HandlerFunc)) {
	var handlers atomic.Pointer[[2]http.HandlerFunc]
	answer = func(first, second http.HandlerFunc) { handlers.Store(&[2]http.HandlerFunc{first, second}) }
	answer(nodeOf("ours"), nodeOf("ours"))
	var addrs []string
	for i := range 2 {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handlers.Load()[i](w, r) }))
		t.Cleanup(server.Close)
		addrs = append(addrs, server.Listener.Addr().String())
	}
	r, err := connect(t.Context(), &admin.Client{Addr: strings.Join(addrs, ",")})
	require.NoError(t, err)
	t.Cleanup(r.close)
	return r, answer
}

func TestOneAddressThatLeadsElsewhereEndsNothing(t *testing.T) {
	for _, stranger := range []http.HandlerFunc{nodeOf("theirs"), badGateway, noRoute, http.NotFound} {
		r, answer := twoAddresses(t)
		answer(stranger, nodeOf("ours"))
		require.NoError(t, r.look(t.Context()))
		require.Equal(t, "ours", r.view().Cluster)

		answer(stranger, badGateway)
		err := r.look(t.Context())
		require.Error(t, err)
		require.False(t, isFinal(err), "%v", err)
	}
}

func TestAVerbEndsOnceAllAddressesLeadToAnotherCluster(t *testing.T) {
	r, answer := twoAddresses(t)
	answer(nodeOf("theirs"), nodeOf("theirs"))
	require.True(t, isFinal(r.look(t.Context())))
}

func TestAWrongCertificateIsTriedAgain(t *testing.T) {
	r, _ := twoAddresses(t)
	server := httptest.NewTLSServer(nodeOf("ours"))
	defer server.Close()
	_, err := r.client.Open(t.Context(), server.URL, "GET", "whereabouts", nil)
	require.ErrorContains(t, err, "certificate")
	require.False(t, isFinal(err))
}
