package server

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// hangUpOnTheDead ends those connections whose other machine is silent for timeout, though it is asked once a second.
// The kernel does the asking and the answering, so a client that is only idle or paused loses nothing.
func hangUpOnTheDead(conns []net.Conn, timeout time.Duration, stopped <-chan struct{}) (ended int) {
	each := func(do func(fd int)) {
		for _, conn := range conns {
			if s := socketUnder(conn); s != nil {
				s.control(do)
			}
		}
	}
	each(func(fd int) { keepAlive(fd, 1) })
	select {
	case <-time.After(timeout + time.Second): // The first question may take a second.
	case <-stopped:
		return 0
	}
	each(func(fd int) {
		keepAlive(fd, usualKeepAlive)
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		// Whoever serves the connection reads its end, and closes it.
		if err == nil && int64(min(info.Last_ack_recv, info.Last_data_recv)) >= timeout.Milliseconds() && unix.Shutdown(fd, unix.SHUT_RDWR) == nil {
			ended++
		}
	})
	return ended
}

// usualKeepAlive is what package net gives every connection, in seconds. Any less would keep scanners' radios awake.
const usualKeepAlive = 15

func keepAlive(fd, seconds int) {
	// If these fail, the connection has ended.
	_ = errors.Join(
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, seconds),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, seconds))
}
