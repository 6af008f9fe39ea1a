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
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/transport/peer"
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
			request, err := http.NewRequest("GET", "http://"+ports[i].Addr().String()+"/readyz", nil)
			require.NoError(t, err)
			request.Header.Set(peer.ProtocolHeader, peer.Protocol)
			answer, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			why, _ := io.ReadAll(answer.Body)
			require.NoError(t, answer.Body.Close())
			require.Equal(t, status, answer.StatusCode)
			require.Contains(t, string(why), syscall.EIO.Error())
		}
		requireRefusals(t, ports[0].Addr().String())
		return new(Node), nil
	}
	_, err := awaitDisk(t.Context(), Config{Logger: slog.New(slog.DiscardHandler)}, listen, claim)
	require.NoError(t, err)
	for _, port := range ports {
		_, err := port.Accept()
		require.ErrorIs(t, err, net.ErrClosed)
	}
}

// requireRefusals sees that each protocol has the outcome UNKNOWN in its own form.
func requireRefusals(t *testing.T, addr string) {
	for _, path := range []string{"/v1/write", api.StreamPath} {
		answer, err := http.Post("http://"+addr+path, "application/json", nil)
		require.NoError(t, err)
		body, _ := io.ReadAll(answer.Body)
		require.NoError(t, answer.Body.Close())
		require.Equal(t, http.StatusServiceUnavailable, answer.StatusCode)
		require.Equal(t, "1", answer.Header.Get("Retry-After"))
		require.Contains(t, string(body), `"outcome":"UNKNOWN"`)
	}

	conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	for _, method := range []string{"Write", "Cancel", "GetOutcome"} {
		var answer api.Answer
		require.NoError(t, conn.Invoke(t.Context(), "/waybill.v1.Waybill/"+method, &api.WriteID{}, &answer))
		require.Equal(t, api.Outcome_UNKNOWN, answer.Outcome)
		require.Contains(t, answer.Reason, syscall.EIO.Error())
	}
	err = conn.Invoke(t.Context(), "/waybill.v1.Waybill/GetRecord", &api.KeyRequest{}, &api.Record{})
	require.Equal(t, codes.Unavailable, grpcstatus.Code(err))
	require.ErrorContains(t, err, syscall.EIO.Error())
}
