package server

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A stream may join, and be told to hang up, within one pass of a poller that is short of CPU.
func TestAStreamThatEndsInThePassThatItJoinedIsClosedOnce(t *testing.T) {
	r := startRig(t, transport{}, apply)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	conn, err := pollable(listener).Accept()
	require.NoError(t, err)

	epoll, err := newEpoll()
	require.NoError(t, err)
	p := &poller{server: r.Server, epoll: epoll}
	l := newLink(p, &pass{conn: conn}, socketUnder(conn), nil)
	r.countConnection(conn, http.StateNew)
	require.NoError(t, p.add(l))
	l.hangUp()
	p.sendReplies(time.Now())
	require.True(t, l.closed)
	require.NotPanics(t, p.stop)
}

func (ps *pollers) quotas() (quotas []*quota) {
	for _, p := range ps.all {
		quotas = append(quotas, p.quota)
	}
	return quotas
}
