package server

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const maxEvents = 1024

// epoll is a set of sockets that is mostly polled, and sometimes waited for.
//
// Waiting in the system call would keep a processor from the node's other
// goroutines until the runtime noticed. Giving the set to the runtime's own
// poller would wake a thread for every packet. So the runtime watches a second
// set, the bell, which rings for the first only once after each call of wait.
type epoll struct {
	fd     int
	events [maxEvents]unix.EpollEvent

	bell    *os.File
	bellFD  int
	bellRaw syscall.RawConn
	waiting atomic.Bool
}

func newEpoll() (*epoll, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("epoll_create1: %w", err)
	}
	e := &epoll{fd: fd}
	if err := e.hangBell(); err != nil {
		e.close()
		return nil, fmt.Errorf("nesting epoll sets: %w", err)
	}
	return e, nil
}

func (e *epoll) hangBell() (err error) {
	if e.bellFD, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	err = unix.SetNonblock(e.bellFD, true) // The runtime watches only such files.
	e.bell = os.NewFile(uintptr(e.bellFD), "bell")
	if err != nil {
		return err
	}
	e.bellRaw, err = e.bell.SyscallConn()
	return errors.Join(err,
		e.bell.SetReadDeadline(time.Time{}), // This fails if the runtime does not watch it.
		unix.EpollCtl(e.bellFD, unix.EPOLL_CTL_ADD, e.fd, &unix.EpollEvent{}))
}

// add starts the events for a socket. They mark changes, and the first comes at once.
func (e *epoll) add(fd int) error {
	event := unix.EpollEvent{Fd: int32(fd), Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET}
	return unix.EpollCtl(e.fd, unix.EPOLL_CTL_ADD, fd, &event)
}

// remove comes before closing a socket, whose events would otherwise go on for
// as long as a child process that is being started holds a copy of it.
func (e *epoll) remove(fd int) { mustWork(unix.EpollCtl(e.fd, unix.EPOLL_CTL_DEL, fd, nil)) }

// poll returns the events that have gathered, without waiting.
func (e *epoll) poll() []unix.EpollEvent { return e.events[:pollSet(e.fd, e.events[:])] }

// wait returns once there are events to poll, after timeout, or at an interrupt. It asks missed whether there was cause for one before it began.
func (e *epoll) wait(timeout time.Duration, missed func() bool) {
	mustWork(e.bell.SetReadDeadline(time.Now().Add(timeout)))
	e.waiting.Store(true)
	defer e.waiting.Store(false)
	if missed() {
		return
	}
	mustWork(unix.EpollCtl(e.bellFD, unix.EPOLL_CTL_MOD, e.fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}))
	err := e.bellRaw.Read(func(uintptr) bool { return pollSet(e.bellFD, e.events[:1]) > 0 })
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		mustWork(err)
	}
}

// interrupt is for any goroutine.
func (e *epoll) interrupt() {
	if e.waiting.Load() && e.waiting.Swap(false) {
		_ = e.bell.SetReadDeadline(time.Unix(1, 0)) // It fails only once the poller has stopped.
	}
}

func (e *epoll) close() {
	e.bell.Close()
	unix.Close(e.fd)
}

func pollSet(fd int, events []unix.EpollEvent) int {
	for {
		if count, err := unix.EpollWait(fd, events, 0); err != unix.EINTR {
			mustWork(err)
			return count
		}
	}
}

// mustWork is for calls that allocate nothing, and fail only if their arguments are wrong.
func mustWork(err error) {
	if err != nil {
		panic(fmt.Errorf("epoll: %w", err))
	}
}
