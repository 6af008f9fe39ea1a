package peer

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// errWouldBlock is a timeout because that is the one error after which a tls.Conn can read on.
var errWouldBlock = os.ErrDeadlineExceeded

// tcpSocket lies under TLS, if there is any. Its reads wait as usual, unless it is muted.
type tcpSocket struct {
	*net.TCPConn
	raw syscall.RawConn
	// These belong to whoever reads. A short read sets drained, which saves the call that would find nothing.
	muted, drained bool
	overflow       overflow
}

// Listener prepares the peer port's connections to be borrowed.
type Listener struct{ net.Listener }

func (l Listener) Accept() (net.Conn, error) { return asSocket(l.Listener.Accept()) }

func asSocket(conn net.Conn, err error) (net.Conn, error) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn, err
	}
	raw, err := tcp.SyscallConn()
	return &tcpSocket{TCPConn: tcp, raw: raw}, err
}

func (s *tcpSocket) Read(p []byte) (n int, err error) {
	if !s.muted {
		return s.TCPConn.Read(p)
	}
	if s.drained {
		return 0, errWouldBlock
	}
	if closed := s.raw.Control(func(fd uintptr) { n, err = readNow(fd, p) }); closed != nil {
		return 0, closed
	}
	s.drained = n < len(p)
	switch {
	case err == unix.EAGAIN || err == unix.EINTR:
		return 0, errWouldBlock
	case err != nil:
		return 0, err
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// mute has the kernel wake nobody for less than so many bytes. It still does for the end of the connection.
func (s *tcpSocket) mute(below int) {
	s.muted = true
	s.setLowWater(below)
}

func (s *tcpSocket) unmute() {
	s.muted = false
	s.setLowWater(1)
	_ = s.SetReadDeadline(time.Time{})
}

// These fail only on a closed connection, which the next read finds out.
func (s *tcpSocket) setLowWater(bytes int) {
	_ = s.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes) })
}

// await returns once the kernel would wake a reader, or after an interrupt. It reads nothing.
func (s *tcpSocket) await() {
	_ = s.raw.Read(func(fd uintptr) bool {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		return ready > 0
	})
}

func (s *tcpSocket) interrupt() { _ = s.SetReadDeadline(time.Unix(1, 0)) }
