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
	pending := info.Unacked > 0 || info.Notsent_bytes > 0
	// A receiver without room for a segment owes answers only to probes.
	hasRoom := info.Snd_wnd >= info.Snd_mss
	return tcpState{
		pending:   pending,
		owed:      pending && hasRoom || info.Probes > 0,
		sinceAck:  time.Duration(info.Last_ack_recv) * time.Millisecond,
		roundTrip: time.Duration(info.Rtt) * time.Microsecond,
	}, true
}
