package peer

import "golang.org/x/sys/unix"

// readySet tells which of its sockets have input, or have ended. It never waits.
type readySet struct {
	fd     int
	events [128]unix.EpollEvent
}

// newReadySet returns nil if the kernel refuses.
func newReadySet() *readySet {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil
	}
	return &readySet{fd: fd}
}

func (r *readySet) add(s *tcpSocket, key int32) (ok bool) {
	return r.control(unix.EPOLL_CTL_ADD, s, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: key})
}

// remove fails only for a socket that is closed, and so has left the set.
func (r *readySet) remove(s *tcpSocket) { r.control(unix.EPOLL_CTL_DEL, s, nil) }

func (r *readySet) control(op int, s *tcpSocket, event *unix.EpollEvent) (ok bool) {
	_ = s.raw.Control(func(fd uintptr) { ok = unix.EpollCtl(r.fd, op, int(fd), event) == nil })
	return ok
}

// appendReady appends their keys. Any that it leaves out come first the next time.
func (r *readySet) appendReady(keys []int32) []int32 {
	count, _ := unix.EpollWait(r.fd, r.events[:], 0)
	for _, event := range r.events[:max(count, 0)] {
		keys = append(keys, event.Fd)
	}
	return keys
}

func (r *readySet) close() { unix.Close(r.fd) }
