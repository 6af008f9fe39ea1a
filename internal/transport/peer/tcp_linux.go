package peer

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func readTCPState(conn net.Conn) (state tcpState, known bool) {
	system, ok := conn.(syscall.Conn)
	if !ok {
		return tcpState{}, false
	}
	raw, err := system.SyscallConn()
	if err != nil {
		return tcpState{}, false
	}
	var info *unix.TCPInfo
	closed := raw.Control(func(fd uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if closed != nil || err != nil {
		return tcpState{}, false
	}
	inFlight := info.Unacked > 0 && info.Snd_wnd > 0
	// With room at the receiver, only a lost route keeps bytes unsent.
	stuck := info.Notsent_bytes > 0 && info.Snd_wnd >= info.Snd_mss
	// A full receiver owes answers only to window probes. Linux answers those
	// at most twice a second, so it may skip one.
	unanswered := info.Probes > 1
	return tcpState{
		pending:   info.Unacked > 0 || info.Notsent_bytes > 0,
		owed:      inFlight || stuck || unanswered,
		sinceAck:  time.Duration(info.Last_ack_recv) * time.Millisecond,
		roundTrip: time.Duration(info.Rtt) * time.Microsecond,
	}, true
}

// limitUnsent makes writes wait while the kernel holds so many bytes that it has yet to send. It is only a hint.
func limitUnsent(conn net.Conn, size int) {
	if system, ok := conn.(syscall.Conn); ok {
		if raw, err := system.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, size) })
		}
	}
}
