package peer

import (
	"io"
	"net"
	"time"
)

// idleConn fails a read or write that makes no progress for too long. It
// overrides any deadline that its user sets.
type idleConn struct {
	net.Conn
	in    io.Reader // Conn, after any bytes that came with the handshake
	limit time.Duration
}

func (c *idleConn) Read(p []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(c.limit)); err != nil {
		return 0, err
	}
	return c.in.Read(p)
}

// Write goes piece by piece, so that a long write may take its time.
func (c *idleConn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		if err = c.SetWriteDeadline(time.Now().Add(c.limit)); err == nil {
			var n int
			n, err = c.Conn.Write(p[written:min(len(p), written+largeBuffer)])
			written += n
		}
		if err == nil {
			err = c.drain()
		}
	}
	return written, err
}

// drain waits until the kernel has all that was written.
func (c *idleConn) drain() error {
	under, ok := socket(c.Conn).(*tcpSocket)
	if !ok || under.overflow.isEmpty() {
		return nil
	}
	if err := c.SetWriteDeadline(time.Now().Add(c.limit)); err != nil {
		return err
	}
	return under.drain()
}

// socket returns the connection under TLS, if there is any.
func socket(conn net.Conn) net.Conn {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		return socket(wrapper.NetConn())
	}
	return conn
}

// abort closes conn without waiting, and discards what the kernel has not yet
// delivered, which would be stale by the time it arrived.
func abort(conn net.Conn) {
	conn = socket(conn)
	if tcp, ok := conn.(interface{ SetLinger(int) error }); ok {
		tcp.SetLinger(0)
	}
	conn.Close()
}
