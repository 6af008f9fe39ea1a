package admin_test

import (
	"crypto/rand"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
)

// machines stand in for a network on which one machine is off, and all others say that all is done.
type machines struct {
	off   string
	asked map[string]int
}

func (m *machines) RoundTrip(r *http.Request) (*http.Response, error) {
	if m.asked[r.URL.Host]++; r.URL.Host == m.off {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	body := "{}"
	switch strings.TrimPrefix(r.URL.Path, admin.Prefix) {
	case "nodes":
		body = "[]"
	case "nodes/lost":
		body = `{"nodes":["n1","n4","n7"]}`
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func TestAnOperationWaitsOnlyOnceForAMachineThatIsOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := rand.Text(), rand.Text()
		network := &machines{off: first, asked: map[string]int{}}
		client := &admin.Client{Addr: first + "," + second, HTTP: &http.Client{Transport: network}}
		removed, err := client.RemoveLostZone(t.Context(), "a")
		require.NoError(t, err)
		require.Len(t, removed, 3)
		require.Equal(t, 1, network.asked[first])

		// The first is still asked if no other answers.
		network.off = second
		_, err = client.Status(t.Context())
		require.NoError(t, err)
		require.Equal(t, 2, network.asked[first])

		// A silence is forgotten in the end.
		network.off, client.Addr = "", second+","+first
		time.Sleep(time.Hour)
		_, err = client.Status(t.Context())
		require.NoError(t, err)
		require.Equal(t, 2, network.asked[first])
	})
}
