package test

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// mostStrangers is how many connections without a certificate each of the catalog's ports holds.
const mostStrangers = 512

// isOpenAndSilent asks the kernel. A read whose deadline passes before it begins would time out on a closed connection too.
func isOpenAndSilent(t *testing.T, conn *net.TCPConn) bool {
	socket, err := conn.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(fd uintptr) { _, err = syscall.Read(int(fd), make([]byte, 1)) }))
	return errors.Is(err, syscall.EAGAIN)
}

func TestStrangersCannotFillTheCatalogsPorts(t *testing.T) {
	c := startSecuredWith(t, devcluster.Config{Nodes: 1})
	n1 := c.Node("n1")
	own := c.nodeCertificate(c.KeysDir(), "n1")
	for _, port := range []int{2, 3} {
		c.awaitPort(n1, port)
		stranger := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9)}}
		var silent []net.Conn
		for range 2 * mostStrangers {
			conn, err := stranger.Dial("tcp", portOf(n1, port))
			require.NoError(t, err)
			defer conn.Close()
			silent = append(silent, conn)
		}
		// A port takes connections in order, so it has then seen all of those.
		require.Eventually(t, func() bool { return c.opens(n1, port, own) }, patience, 10*time.Millisecond)
		held := 0
		for _, conn := range silent {
			if isOpenAndSilent(t, conn.(*net.TCPConn)) {
				held++
			}
		}
		require.LessOrEqual(t, held, mostStrangers, "port %d", port)
	}
}

func TestTheCatalogsPortHoldsAnyNumberOfNodes(t *testing.T) {
	c := startSecuredWith(t, devcluster.Config{Nodes: 1})
	n1, config := c.Node("n1"), c.TLS()
	config.Certificates = []tls.Certificate{c.nodeCertificate(c.KeysDir(), "n1")}
	dialer := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}
	ask := func(conn *http.ClientConn) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+portOf(n1, 3)+"/version", nil)
		require.NoError(t, err)
		response, err := conn.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, []int{2, http.StatusOK}, []int{response.ProtoMajor, response.StatusCode})
	}
	c.awaitPort(n1, 3)
	var conns []*http.ClientConn
	for range mostStrangers + 10 {
		conn, err := dialer.NewClientConn(t.Context(), "https", portOf(n1, 3))
		require.NoError(t, err)
		defer conn.Close()
		ask(conn)
		conns = append(conns, conn)
	}
	for _, conn := range conns {
		ask(conn)
	}
}
