package server

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/parcelwise/waybill/api"
)

// silence has the kernel drop all that comes for a connection, as if a NAT had forgotten it.
func silence(t *testing.T, conn net.Conn) {
	tcp := innermost(conn).(*net.TCPConn)
	require.NoError(t, tcp.SetKeepAlive(false))
	raw, err := tcp.SyscallConn()
	require.NoError(t, err)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, raw.Control(func(fd uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
}

func TestDeadConnectionsMakeRoomAndIdleOnesStay(t *testing.T) {
	t.Parallel()
	via, i := guarded(transport{secure: true})
	r := startRig(t, via, apply).as(i, "a")
	ask := func(conn net.Conn) int {
		_, err := io.WriteString(conn, "GET /v1/time HTTP/1.1\r\nHost: node\r\n"+r.header+"\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		return response.StatusCode
	}
	var streams []*peer
	var plain []net.Conn
	for range connectionsPerClient / 2 {
		conn, err := tls.Dial("tcp", r.address, r.tls)
		require.NoError(t, err)
		defer conn.Close()
		require.Equal(t, http.StatusOK, ask(conn))
		streams, plain = append(streams, r.dial()), append(plain, conn)
	}
	for n := 1; n < len(plain); n++ {
		silence(t, streams[n].conn)
		silence(t, plain[n])
	}

	refusal := r.once("/v1/time")
	require.Contains(t, refusal, "--clients")
	require.NotContains(t, refusal, "same id", "the client may have had no chance to send one")
	r.await("only the live connections are left", func() bool { return r.connections.Load() == 2 })
	require.Equal(t, http.StatusOK, ask(plain[0]))
	for _, p := range []*peer{streams[0], r.dial()} {
		p.send(writeAs("a", 1, "k"))
		require.Equal(t, api.Outcome_APPLIED, p.receiveAnswer().GetAnswer().GetOutcome())
	}
}
