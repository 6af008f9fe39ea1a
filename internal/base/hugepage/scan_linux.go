package hugepage

import (
	"fmt"
	"maps"
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are of the request PAGEMAP_SCAN, in linux/fs.h.
const (
	pagemapScan = 0xc0606610

	pageIsFile    = 1 << 2
	pageIsPresent = 1 << 3
	pageIsZero    = 1 << 5
	pageIsHuge    = 1 << 6
)

const (
	// endOfMemory is above all that Go and malloc take.
	endOfMemory = min(1<<47, math.MaxUint)&^(hugeSize-1) - hugeSize
	// pagesAtOnce keeps each request to well under a millisecond. No mapping can change meanwhile.
	pagesAtOnce = 4096
)

type scanRequest struct {
	size, flags, start, end, walkEnd uint64
	runs, maxRuns, maxPages          uint64
	inverted, all, anyOf, returned   uint64
}

// A run is neighbouring pages of one kind.
type run struct {
	start, end uint64
	_          uint64 // the kind, which the scan has asked for
}

// pageMap asks the kernel what lies behind this process's addresses.
type pageMap struct {
	file *os.File
	runs [512]run
}

func openPageMap() (*pageMap, error) {
	file, err := os.Open("/proc/self/pagemap")
	return &pageMap{file: file}, err
}

// scan visits, in order, the runs of pages that are of all the kinds in with, and of none in without.
func (m *pageMap) scan(start, end uintptr, with, without uint64, visit func(run)) error {
	// The kernel writes to m.runs by an address that Go does not know of. That is safe, as m is on the heap, where nothing moves.
	r := scanRequest{
		start: uint64(start), end: uint64(end),
		runs: uint64(uintptr(unsafe.Pointer(&m.runs))), maxRuns: uint64(len(m.runs)), maxPages: pagesAtOnce,
		inverted: without, all: with | without, returned: with,
	}
	r.size = uint64(unsafe.Sizeof(r))
	for ; r.start < r.end; r.start = r.walkEnd {
		count, _, errno := unix.Syscall(unix.SYS_IOCTL, m.file.Fd(), pagemapScan, uintptr(unsafe.Pointer(&r)))
		if errno != 0 {
			return fmt.Errorf("scanning the page map: %w", errno)
		}
		for _, run := range m.runs[:count] {
			visit(run)
		}
	}
	return nil
}

// mostlySmall returns the places for a huge page that have enough small ones in use, and how much that is.
func (m *pageMap) mostlySmall() (used map[uintptr]uint64, err error) {
	used = map[uintptr]uint64{}
	err = m.scan(0, endOfMemory, pageIsPresent, pageIsHuge|pageIsFile|pageIsZero, func(r run) {
		for r.start < r.end {
			place := r.start &^ (hugeSize - 1)
			end := min(r.end, place+hugeSize)
			used[uintptr(place)] += end - r.start
			r.start = end
		}
	})
	maps.DeleteFunc(used, func(_ uintptr, size uint64) bool { return size < enough })
	return used, err
}

func (m *pageMap) isHuge(place uintptr) (huge bool) {
	err := m.scan(place, place+hugeSize, pageIsPresent|pageIsHuge, 0, func(run) { huge = true })
	return huge && err == nil
}
