package client

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A node that reads nothing stands for a cut: either way, requests collect in the client's kernel.
func TestWhatAClosedConnectionHadNotSentNeverArrives(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	d := dialer{config: &Config{Dialer: dialTCP}}
	socket, _, err := d.openSocket(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	node, err := listener.Accept()
	require.NoError(t, err)
	defer node.Close()

	written := 0
	for requests := make([]byte, 64<<10); err == nil; {
		var n int
		require.NoError(t, socket.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		n, err = socket.Write(requests)
		written += n
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	(&conn{socket: &countedSocket{Conn: socket}}).Close()

	arrived, _ := io.Copy(io.Discard, node) // It ends with a reset.
	require.Less(t, int(arrived), written)
}
