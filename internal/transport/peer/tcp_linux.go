package peer

import (
	"net"
	"syscall"
	"time"
	"unsafe"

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
	segment := int(info.Snd_mss)
	byRoute := (int(info.Snd_cwnd) - int(info.Unacked+info.Retrans) + int(info.Sacked+info.Lost)) * segment
	// Many segments are short, so they are no measure of the bytes that the receiver has yet to acknowledge.
	onTheWay := int(max(int64(info.Bytes_sent-info.Bytes_retrans-info.Bytes_acked), 0))
	byReceiver := int(info.Snd_wnd) - onTheWay
	return tcpState{
		pending:   info.Unacked > 0 || info.Notsent_bytes > 0,
		owed:      inFlight || stuck || unanswered,
		sinceAck:  time.Duration(info.Last_ack_recv) * time.Millisecond,
		roundTrip: time.Duration(info.Rtt) * time.Microsecond,
		distance:  time.Duration(info.Min_rtt) * time.Microsecond,
		sent:      uint64(info.Data_segs_out),
		resent:    uint64(info.Total_retrans),

		unacknowledged: onTheWay + int(info.Notsent_bytes),
		room:           min(byRoute, byReceiver) - int(info.Notsent_bytes),
		receiverFull:   byReceiver < segment,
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

// readNow and writeNow cannot block, so the scheduler is not told of them. It might give the caller's processor away.
func readNow(fd uintptr, p []byte) (int, error)  { return transfer(unix.SYS_READ, fd, p) }
func writeNow(fd uintptr, p []byte) (int, error) { return transfer(unix.SYS_WRITE, fd, p) }

func transfer(trap, fd uintptr, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
