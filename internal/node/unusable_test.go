package node

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeSaysWhyItWaitsForItsDiskAndThenFreesItsPorts(t *testing.T) {
	var ports [2]net.Listener
	listen := func() (clients, peers net.Listener, err error) {
		for i := range ports {
			ports[i], err = net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
		}
		return ports[0], ports[1], nil
	}
	claim := func(Config) (*Node, error) {
		if ports[0] == nil {
			return nil, fmt.Errorf("%w: %w", errUnusable, syscall.EIO)
		}
		for i, status := range []int{http.StatusServiceUnavailable, http.StatusInsufficientStorage} {
			answer, err := http.Get("http://" + ports[i].Addr().String() + "/readyz")
			require.NoError(t, err)
			why, _ := io.ReadAll(answer.Body)
			require.NoError(t, answer.Body.Close())
			require.Equal(t, status, answer.StatusCode)
			require.Contains(t, string(why), syscall.EIO.Error())
		}
		return new(Node), nil
	}
	_, err := awaitDisk(t.Context(), Config{Logger: slog.New(slog.DiscardHandler)}, listen, claim)
	require.NoError(t, err)
	for _, port := range ports {
		_, err := port.Accept()
		require.ErrorIs(t, err, net.ErrClosed)
	}
}
