package catalog

import (
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// An icmpWatch tells whether a dial was refused by an ICMP message, as a firewall's rule does by default. A machine
// on which nothing listens answers with a reset instead. The dial's error is the same, so only the socket's queue of errors shows which it was.
type icmpWatch struct {
	mu sync.Mutex
	// sockets are copies of the dial's descriptors, as it closes its own when it fails.
	sockets []int
}

// control is for net.Dialer.
func (w *icmpWatch) control(network, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		level, option := unix.IPPROTO_IP, unix.IP_RECVERR
		if network == "tcp6" {
			level, option = unix.IPPROTO_IPV6, unix.IPV6_RECVERR
		}
		_ = unix.SetsockoptInt(int(fd), level, option, 1) // Without it every refusal passes for a reset.
		if socket, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0); err == nil {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.sockets = append(w.sockets, socket)
		}
	})
}

// end must follow the dial. It reports whether an ICMP message came.
func (w *icmpWatch) end() (came bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, socket := range w.sockets {
		_, _, _, _, err := unix.Recvmsg(socket, make([]byte, 1), nil, unix.MSG_ERRQUEUE|unix.MSG_DONTWAIT)
		came = came || err == nil
		_ = unix.Close(socket)
	}
	return came
}
