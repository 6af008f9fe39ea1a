//go:build linux

// Cold-reads compares ways to keep many random reads in flight, on a file that is much larger than the kernel's cache.
// journal/cold-reads.md has the results.
//
//	cold-reads -way threads|announced|aio FILE
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const page = 4096

var (
	way     = flag.String("way", "announced", "threads, announced or aio")
	readers = flag.Int("readers", 4, "goroutines")
	batch   = flag.Int("batch", 32, "reads that each has in flight, but with threads")
	size    = flag.Int("size", 2500, "bytes a read, at any offset")
	length  = flag.Duration("for", 3*time.Second, "how long to read")
)

func main() {
	flag.Parse()
	flags, newReader := os.O_RDONLY, buffered
	if *way == "aio" {
		flags, newReader = flags|unix.O_DIRECT, direct
	}
	file := must(os.OpenFile(flag.Arg(0), flags, 0))
	fd, end := int(file.Fd()), must(file.Stat()).Size()-int64(*size)-page
	must(0, unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED))
	must(0, unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM))

	var reads atomic.Int64
	var running sync.WaitGroup
	for range *readers {
		running.Go(func() {
			read, offsets := newReader(fd), make([]int64, *batch)
			for began := time.Now(); time.Since(began) < *length; reads.Add(int64(*batch)) {
				for i := range offsets {
					offsets[i] = rand.Int64N(end)
				}
				read(offsets)
			}
		})
	}
	running.Wait()
	must(0, file.Close())
	var usage unix.Rusage
	must(0, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	n := float64(reads.Load())
	fmt.Printf("%s: %.0f reads a second; each took %.1f µs of CPU, %.2f waits and %.0f bytes\n", *way, n/length.Seconds(),
		float64(usage.Utime.Nano()+usage.Stime.Nano())/1e3/n, float64(usage.Nvcsw)/n, 512*float64(usage.Inblock)/n)
}

func buffered(fd int) func(offsets []int64) {
	buf := make([]byte, *size)
	return func(offsets []int64) {
		for _, offset := range offsets {
			if *way == "announced" {
				must(0, unix.Fadvise(fd, offset, int64(*size), unix.FADV_WILLNEED))
			}
		}
		// The last to be announced is likely the last to come, so waiting for it first saves the other waits.
		for i := range offsets {
			must(unix.Pread(fd, buf, offsets[len(offsets)-1-i]))
		}
	}
}

// iocb is Linux's, on a little-endian machine.
type iocb struct {
	_, _                  uint64
	_                     uint32
	fd                    uint32
	buf, bytes, offset, _ uint64
	_                     uint64
}

func direct(fd int) func(offsets []int64) {
	var context uintptr
	n, room := uintptr(*batch), (*size/page+2)*page
	succeed(unix.Syscall(unix.SYS_IO_SETUP, n, uintptr(unsafe.Pointer(&context)), 0))
	buf := must(unix.Mmap(-1, 0, *batch*room, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	blocks, pointers, events := make([]iocb, n), make([]*iocb, n), make([][4]int64, n)
	return func(offsets []int64) {
		for i, offset := range offsets {
			from, to := offset&^(page-1), (offset+int64(*size)+page-1)&^(page-1)
			blocks[i] = iocb{fd: uint32(fd), buf: uint64(uintptr(unsafe.Pointer(&buf[i*room]))), bytes: uint64(to - from), offset: uint64(from)}
			pointers[i] = &blocks[i]
		}
		left := succeed(unix.Syscall(unix.SYS_IO_SUBMIT, context, n, uintptr(unsafe.Pointer(&pointers[0]))))
		for left > 0 {
			left -= succeed(unix.Syscall6(unix.SYS_IO_GETEVENTS, context, left, left, uintptr(unsafe.Pointer(&events[0])), 0, 0))
			if result := events[0][2]; result < 0 {
				log.Fatal(unix.Errno(-result))
			}
		}
	}
}

func succeed(count, _ uintptr, errno unix.Errno) uintptr {
	if errno == unix.EINTR {
		return 0
	}
	if errno != 0 {
		log.Fatal(errno)
	}
	return count
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
