package server

import (
	"bufio"
	"crypto/tls"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

func TestIdleConnectionsOfAGatewayMakeRoom(t *testing.T) {
	t.Parallel()
	via, i := guarded(transport{secure: true})
	r := startRig(t, via, apply).as(i, "a")
	askAnew := func() *http.Response {
		conn, err := tls.Dial("tcp", r.address, r.tls)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		_, err = io.WriteString(conn, "GET /v1/time HTTP/1.1\r\nHost: node\r\n"+r.header+"\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		return response
	}
	stream := r.dial()
	for range connectionsPerClient - 1 {
		require.Empty(t, askAnew().Header.Get(api.CrowdedHeader))
	}
	require.NotEmpty(t, askAnew().Header.Get(api.CrowdedHeader))

	time.Sleep(timeout.RollCall)
	r.await("there is room", func() bool { return askAnew().StatusCode == http.StatusOK })
	stream.send(writeAs("a", 1, "k"))
	require.Equal(t, api.Outcome_APPLIED, stream.receiveAnswer().GetAnswer().GetOutcome())
}
