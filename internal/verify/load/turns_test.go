package load

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADialWaitsForATurnUntilItIsCalledOff(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	ts, addr := make(turns, 1), listener.Addr().String()

	ts <- struct{}{}
	calledOff, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = ts.before(nil)(calledOff, addr)
	require.ErrorIs(t, err, context.Canceled)
	<-ts

	conn, err := ts.before(nil)(t.Context(), addr)
	require.NoError(t, err)
	defer conn.Close()
	for range 2 {
		_, err = conn.Write([]byte("flight"))
		require.NoError(t, err)
	}
	require.Empty(t, ts, "the handshake has ended its turn")
}
