package table

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// In an ordinary system call a goroutine keeps its processor, until Go's monitor notices that it sleeps. With thousands of
// waits a second that cost a node a sixth of its processors, and its syncs queued for the rest: journal/cold-reads.md.
// Between these two it has none. Go has no public form of them, but promises to keep them: go.dev/issue/67401.

//go:linkname leaveProcessor runtime.entersyscallblock
func leaveProcessor()

//go:linkname regainProcessor runtime.exitsyscall
func regainProcessor()

// exchange starts all reads, and waits for those among the first count pointers that the kernel takes.
// It returns how many events have come. After an error, some of the reads may still be in flight.
//
// Without a processor the stack must not grow, and no pointer may be stored.
//
//go:nosplit
//go:norace
//go:nocheckptr
func (q *queue) exchange(count uintptr) (ended uintptr, errno syscall.Errno) {
	leaveProcessor()
	for i := range q.ahead {
		// The read that follows meets any error.
		a := &q.ahead[i]
		_, _, _ = syscall.RawSyscall6(unix.SYS_READAHEAD, uintptr(a.fd), uintptr(a.offset), uintptr(a.bytes), 0, 0, 0)
	}
	taken, _, refusal := syscall.RawSyscall6(unix.SYS_IO_SUBMIT, q.context, count, uintptr(unsafe.Pointer(&q.pointers)), 0, 0, 0)
	for refusal == 0 && errno == 0 && ended < taken {
		left := taken - ended
		more, _, failure := syscall.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, left, left, uintptr(unsafe.Pointer(&q.events[ended])), 0, 0)
		if failure == 0 {
			ended += more
		} else if failure != unix.EINTR {
			errno = failure
		}
	}
	regainProcessor()
	return ended, errno
}
