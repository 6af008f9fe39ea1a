package table

import (
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// queueDepth is how many reads one queue has in flight. By default Linux allows 65,536 for the whole machine.
const queueDepth = 128

// A queue reads past the kernel's cache, with Linux's AIO. That is as cheap as io_uring, which containers
// refuse. It only saves CPU: whatever it can't read, for any reason, it leaves to the fetcher.
type queue struct {
	// context is 0 until the first cold read.
	context  uintptr
	requests []iocb
	pointers [queueDepth]*iocb
	events   [queueDepth]ioEvent
}

// iocb and ioEvent are those of linux/aio_abi.h. An opcode of 0 is a read.
type iocb struct {
	data, _               uint64
	_, fd                 uint32
	buffer, bytes, offset uint64
	_, _                  uint64
}

type ioEvent struct {
	data, _   uint64
	result, _ int64
}

// add reports whether the queue has taken the pack that has place i in the batch.
func (q *queue) add(i int, p *fetched) bool {
	if q.context == 0 {
		if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, queueDepth, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
			return false
		}
	}
	direct := p.table.acquireDirect()
	if direct == nil {
		return false
	}
	// The fetcher keeps the pages alive, and Go does not move what is in its heap.
	q.requests = append(q.requests, iocb{
		data: uint64(i), fd: uint32(direct.Fd()),
		buffer: uint64(uintptr(unsafe.Pointer(&p.pages[0]))), bytes: uint64(len(p.pages)), offset: uint64(p.firstPage()),
	})
	return true
}

// read empties the queue.
func (q *queue) read(s *Set, batch []fetched) {
	for requests := range slices.Chunk(q.requests, queueDepth) {
		s.watch(func() { q.run(requests, batch) })
	}
	for _, r := range q.requests {
		batch[r.data].table.release()
	}
	q.requests = q.requests[:0]
}

// run returns once the kernel has finished with every request that it took.
func (q *queue) run(requests []iocb, batch []fetched) {
	for i := range requests {
		q.pointers[i] = &requests[i]
	}
	left, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(requests)), uintptr(unsafe.Pointer(&q.pointers)))
	for errno == 0 && left > 0 {
		count, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context, left, left, uintptr(unsafe.Pointer(&q.events)), 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			q.close()
			return
		}
		for _, e := range q.events[:count] {
			p := &batch[e.data]
			p.arrived = p.isCoveredBy(e.result)
		}
		left -= count
	}
}

// close waits for what is in flight.
func (q *queue) close() {
	if q.context != 0 {
		_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0)
		q.context = 0
	}
}
