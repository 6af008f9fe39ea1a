package peer

import (
	"bufio"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/parcelwise/waybill/internal/base/recycle"
)

// On a busy node, a link's goroutine may wait milliseconds for a processor. So while that goroutine has nothing
// to do, the caller of Send writes to the socket itself. Whatever the kernel does not take at once is
// left to the goroutine, and so are all later packets, until it has caught up. See journal/busy-rounds.md.

// maxDirect bounds the time that Send spends on a packet, and what it may leave in an overflow.
const maxDirect = 1 << 20

// setIdle lets Send use conn, or stops that if conn is nil.
func (o *outbound) setIdle(conn *braid) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.mu.idle = conn
}

// sendDirectly reports whether it has taken the packet. It never waits for the network. The caller holds mu.
func (o *outbound) sendDirectly(packet []byte) bool {
	b := o.mu.idle
	if b == nil || len(o.mu.queue.packets) > 0 || len(packet) > maxDirect {
		return false
	}
	first := b.strands[0]
	under, ok := first.socket.(*tcpSocket)
	if !ok || b.braided || b.isDue() || b.link.ctx.Err() != nil || o.mustGiveWay() {
		return false
	}
	err := writeBuffered(first.conn.Conn, func(out *bufio.Writer) { writeFrame(out, packet) })
	first.setWriting(false) // This wakes the watchdog.
	o.lastUsed = time.Now()
	o.links.counters.noteFlush(1, len(packet), err)
	recycle.Put(packet)
	if err != nil {
		b.link.end(err)
	} else if !under.overflow.isEmpty() {
		o.mu.idle = nil
		o.rouse()
	}
	return true
}

// overflow has the bytes that a socket has accepted and the kernel has not yet. TLS cannot resume half a record, so
// a write that must not wait has to be accepted whole. No write waits under TLS's lock then, which another could meet.
type overflow struct {
	inUse atomic.Bool
	mu    sync.Mutex
	bytes []byte
}

func (o *overflow) isEmpty() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.bytes) == 0
}

// Write never waits once the overflow is in use. The writer must then drain it, so that it stays small.
func (s *tcpSocket) Write(p []byte) (n int, err error) {
	o := &s.overflow
	if !o.inUse.Load() {
		return s.TCPConn.Write(p)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.bytes) == 0 {
		if closed := s.raw.Control(func(fd uintptr) { n, err = writeWhatFits(fd, p) }); closed != nil {
			return 0, closed
		} else if err != nil {
			return 0, err
		}
	}
	if len(o.bytes) > 2*maxDirect {
		return 0, syscall.ENOBUFS // TLS also writes of its own accord, whenever the other end asks for new keys.
	}
	o.bytes = append(o.bytes, p[n:]...)
	return len(p), nil
}

// drain waits until the kernel has taken the overflow, or until the deadline for writes.
func (s *tcpSocket) drain() (err error) {
	o := &s.overflow
	waitErr := s.raw.Write(func(fd uintptr) (done bool) {
		o.mu.Lock()
		defer o.mu.Unlock()
		var n int
		n, err = writeWhatFits(fd, o.bytes)
		if o.bytes = o.bytes[n:]; len(o.bytes) == 0 {
			o.bytes = nil
		}
		return err != nil || o.bytes == nil
	})
	if waitErr != nil {
		return waitErr
	}
	return err
}

// writeWhatFits writes until the kernel has no more room, which is no error.
func writeWhatFits(fd uintptr, p []byte) (written int, _ error) {
	for written < len(p) {
		switch n, err := writeNow(fd, p[written:]); err {
		case nil:
			written += n
		case syscall.EINTR:
		case syscall.EAGAIN:
			return written, nil
		default:
			return written, err
		}
	}
	return written, nil
}
