package server

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTheKernelHoldsLittleForAStream(t *testing.T) {
	r := startRig(t, transport{}, apply)
	r.dial(write(1, "k")).receive()
	var sizes []int
	r.eachStream(func(st *stream) {
		size, _ := unix.GetsockoptInt(socketUnder(st.pass.conn).fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
		sizes = append(sizes, size)
	})
	require.Equal(t, []int{2 * receiveBuffer}, sizes, "Linux doubles what it is asked for")
}
