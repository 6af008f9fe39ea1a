//go:build linux

package main

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// line is one line of the cache.
type line struct {
	next uint32
	_    [60]byte
}

// sink keeps the compiler from dropping what is timed.
//
//lint:ignore U1000 it is only ever written
var sink uint32

func allocate(size, advice int) []byte {
	memory := must(unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON))
	_ = unix.Madvise(memory, advice) // The system may have no choice of pages.
	return memory
}

// ring links the lines of memory into one cycle, in random order.
func ring(memory []byte) []line {
	lines := unsafe.Slice((*line)(unsafe.Pointer(&memory[0])), len(memory)/64)
	order := rand.Perm(len(lines))
	for i, at := range order {
		lines[at].next = uint32(order[(i+1)%len(order)])
	}
	return lines
}

// chase returns the time of a load, when so many chains are followed side by side.
func chase(lines []line, chains int) time.Duration {
	const loads = 1 << 20
	at := make([]uint32, chains)
	for i := range at {
		at[i] = rand.Uint32N(uint32(len(lines)))
	}
	took := cpuTime(func() {
		for range loads / chains {
			for i := range at {
				at[i] = lines[at[i]].next
			}
		}
	})
	sink += at[0]
	return took / loads
}

func measureMisses() {
	for _, size := range []int{512 << 10, 4 << 20, 16 << 20} {
		report(fmt.Sprintf("a load from %d KiB", size>>10), chase(ring(allocate(size, unix.MADV_HUGEPAGE)), 1))
	}
	for _, pages := range []struct {
		name   string
		advice int
	}{{"small", unix.MADV_NOHUGEPAGE}, {"huge", unix.MADV_HUGEPAGE}} {
		const mebibytes = 256
		memory := allocate(mebibytes<<20, pages.advice)
		touching := cpuTime(func() {
			for i := 0; i < len(memory); i += os.Getpagesize() {
				memory[i] = 1
			}
		})
		lines := ring(memory)
		report("a load from 256 MiB of "+pages.name+" pages", chase(lines, 1))
		report("  with 32 side by side", chase(lines, 32))
		report("  the first touch of a MiB", touching/mebibytes)
		check(unix.Munmap(memory))
	}
}

func measureBytes() {
	const size = 128 << 20
	from, to := slices.Repeat([]byte{1}, size), slices.Repeat([]byte{2}, size)
	report("copying a KiB", cpuTime(func() { copy(to, from) })/(size>>10))
	table := crc32.MakeTable(crc32.Castagnoli)
	report("the checksum of a KiB", cpuTime(func() { sink += crc32.Checksum(to, table) })/(size>>10))
}

// measureSealing times TLS's usual cipher. To open a record costs as much.
func measureSealing() {
	const records = 20_000
	gcm := must(cipher.NewGCM(must(aes.NewCipher(make([]byte, 16)))))
	nonce, header := make([]byte, gcm.NonceSize()), make([]byte, 5)
	for _, size := range []int{512, 16 << 10} {
		record := make([]byte, size, size+gcm.Overhead())
		report(fmt.Sprintf("sealing %d bytes", size), cpuTime(func() {
			for range records {
				gcm.Seal(record[:0], nonce, record, header)
			}
		})/records)
	}
}

// measureHandOffs passes a line to and fro between this processor and each other one.
func measureHandOffs(others []int) {
	const trips = 20_000
	var times []time.Duration
	for _, other := range others {
		var theirTurn atomic.Bool
		go func() {
			pin(other)
			for range trips + 1 {
				for !theirTurn.CompareAndSwap(true, false) {
				}
			}
		}()
		trip := func() {
			theirTurn.Store(true)
			for theirTurn.Load() {
			}
		}
		trip()
		began := time.Now()
		for range trips {
			trip()
		}
		times = append(times, time.Since(began)/(2*trips))
	}
	report("a line from the nearest processor", slices.Min(times))
	report("  from the farthest", slices.Max(times))
}
