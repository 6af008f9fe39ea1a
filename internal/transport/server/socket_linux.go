package server

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// errWouldBlock is a timeout because that is the one error after which a tls.Conn can read on.
var errWouldBlock = os.ErrDeadlineExceeded

// maxPeeked bounds what stays in the kernel once it has been read. More may be part of a long
// transfer, which would stop for good if those bytes kept its window shut.
const maxPeeked = 2 << 10

// socket is an ordinary connection for as long as it speaks HTTP. Once detached,
// it belongs to a poller, and neither Read nor Write ever waits. TLS lies on
// top of it, and does not notice the change.
type socket struct {
	*net.TCPConn
	detached bool
	fd       int

	// readable is set by the poller, and cleared by a read that empties the
	// kernel's buffer. So no system call is spent to learn that there is no more.
	readable bool
	// ending means that the client has hung up. No event will follow, so reads go on to the end.
	ending bool
	// rest is what Write accepted and the kernel has not yet.
	rest []byte
	// received counts the bytes that were read since it was detached.
	received int64

	// Linux sends a bare ACK when a read empties a socket that has two packets unacknowledged, and that costs
	// twice what the read does. So while the last read has had no reply, the next one only peeks.
	// Its bytes are dropped once a reply has carried the ACK, or before more are read.
	unacked bool
	peeked  int

	// mu keeps fd open for control, and is taken by whoever opens or closes it.
	mu     sync.Mutex
	closed bool
}

// socketListener puts each TCP connection in a socket.
type socketListener struct{ net.Listener }

func pollable(listener net.Listener) net.Listener { return socketListener{listener} }

func (l socketListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		return &socket{TCPConn: tcp}, err
	}
	return conn, err
}

// socketUnder returns the socket that carries conn, or nil.
func socketUnder(conn net.Conn) *socket {
	s, _ := innermost(conn).(*socket)
	return s
}

// detach takes the connection from the runtime, whose own poller would
// otherwise still wake a thread for every packet.
func (s *socket) detach() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	var dupErr error
	err = raw.Control(func(fd uintptr) { s.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(err, dupErr); err != nil {
		return err
	}
	s.TCPConn.Close()
	s.detached = true
	return nil
}

// closeDetached is Close for the poller.
func (s *socket) closeDetached() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	unix.Close(s.fd)
}

// control gives any goroutine the descriptor, unless it is closed.
func (s *socket) control(use func(fd int)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.detached && !s.closed {
		use(s.fd)
	} else if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) }) // It fails only once the connection is closed.
	}
}

func (s *socket) Read(p []byte) (int, error) {
	if !s.detached {
		return s.TCPConn.Read(p)
	}
	if !s.readable {
		return 0, errWouldBlock
	}
	if err := s.dropPeeked(); err != nil {
		return 0, err
	}
	var flags uintptr
	if s.unacked {
		flags = unix.MSG_PEEK
	}
	n, err := s.transfer(unix.SYS_RECVFROM, p, flags)
	s.received += int64(n)
	if s.unacked {
		s.peeked = n
	}
	s.unacked = n < min(len(p), maxPeeked)
	if !s.unacked {
		err = cmp.Or(err, s.dropPeeked())
	}
	s.readable = n == len(p) || s.ending
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

// nowhere is for reads that discard. Linux leaves it untouched, but an emulator may want memory.
var nowhere [64 << 10]byte

func (s *socket) dropPeeked() error {
	for s.peeked > 0 {
		n, _ := s.transfer(unix.SYS_RECVFROM, nowhere[:min(s.peeked, len(nowhere))], unix.MSG_TRUNC)
		if n == 0 {
			return net.ErrClosed // Only a reset takes bytes away.
		}
		s.peeked -= n
	}
	return nil
}

// Write accepts all of p, because TLS cannot resume half a record. The caller
// keeps rest small by writing no more until flush has emptied it.
func (s *socket) Write(p []byte) (int, error) {
	if !s.detached {
		return s.TCPConn.Write(p)
	}
	sent := 0
	if len(s.rest) == 0 {
		var err error
		if sent, err = s.send(p); err != nil {
			return 0, err
		}
	} else if len(s.rest) > 2*maxChunkSize {
		// TLS also writes of its own accord, whenever a client asks for new keys.
		return 0, errors.New("the client does not read")
	}
	s.rest = append(s.rest, p[sent:]...)
	return len(p), nil
}

// flush sends as much of rest as the kernel will take.
func (s *socket) flush() error {
	if len(s.rest) == 0 {
		return nil
	}
	sent, err := s.send(s.rest)
	s.rest = s.rest[sent:]
	if len(s.rest) == 0 {
		s.rest = nil
	}
	return err
}

func (s *socket) send(p []byte) (int, error) {
	n, err := s.transfer(unix.SYS_SENDTO, p, unix.MSG_NOSIGNAL)
	if err == errWouldBlock {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	s.unacked = false
	return n, s.dropPeeked()
}

// acknowledged counts the bytes that the other end has taken. It may be called from any goroutine: once the socket is closed, its result is of no use, and does no harm.
func (s *socket) acknowledged() int64 {
	info, err := unix.GetsockoptTCPInfo(s.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return int64(info.Bytes_acked)
}

// transfer makes a system call that cannot block, and so need not be announced to the scheduler.
func (s *socket) transfer(trap uintptr, p []byte, flags uintptr) (int, error) {
	n, _, errno := syscall.RawSyscall6(trap,
		uintptr(s.fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags|unix.MSG_DONTWAIT, 0, 0)
	switch errno {
	case 0:
		return int(n), nil
	case unix.EAGAIN:
		return 0, errWouldBlock
	}
	return 0, errno
}
