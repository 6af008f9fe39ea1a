package table

import (
	"slices"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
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

// readCold reads the packs that the kernel has not cached, and that are not worth its caching.
func (q *queue) readCold(s *Set, batch []fetched) {
	q.requests = q.requests[:0]
	for i := range batch {
		p := &batch[i]
		file, err := p.table.acquire()
		if err != nil {
			continue
		}
		if !p.isMissingFromCache(file) || s.asked.again(p.Place) || !q.add(i, p) {
			p.table.release()
		}
	}
	for requests := range slices.Chunk(q.requests, queueDepth) {
		s.watch(func() { q.run(requests, batch) })
	}
	for _, r := range q.requests {
		batch[r.data].table.release()
	}
}

// isMissingFromCache is false if the kernel can't say, as before Linux 6.5.
func (p *fetched) isMissingFromCache(file vfs.File) bool {
	var stat unix.Cachestat_t
	fd := file.Fd()
	if fd == vfs.InvalidFd || unix.Cachestat(uint(fd), &unix.CachestatRange{Off: uint64(p.offset), Len: uint64(p.size)}, &stat, 0) != nil {
		return false
	}
	p.cached = int(stat.Cache)*unix.Getpagesize() >= p.pagesSize()
	return !p.cached
}

func (q *queue) add(i int, p *fetched) bool {
	if q.context == 0 {
		_, _, _ = unix.Syscall(unix.SYS_IO_SETUP, queueDepth, uintptr(unsafe.Pointer(&q.context)), 0)
	}
	direct := p.table.openDirect()
	if q.context == 0 || direct == nil {
		return false
	}
	// The fetcher keeps the pages alive, and Go does not move what is in its heap.
	q.requests = append(q.requests, iocb{
		data: uint64(i), fd: uint32(direct.Fd()),
		buffer: uint64(uintptr(unsafe.Pointer(&p.pages[0]))), bytes: uint64(len(p.pages)), offset: uint64(p.firstPage()),
	})
	return true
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
			p.arrived = e.result >= p.offset%page+int64(p.size)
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

// openDirect is for a user of the file. It returns nil if the file system has no direct reads.
func (t *Table) openDirect() vfs.File {
	h := &t.handle
	h.Lock()
	defer h.Unlock()
	if h.triedDirect {
		return h.direct
	}
	file, err := t.set.fs.Open(t.set.Path(t.Number))
	if err != nil {
		return nil
	}
	h.triedDirect = true
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		_ = file.Close()
		return nil
	}
	h.direct = file
	return file
}
