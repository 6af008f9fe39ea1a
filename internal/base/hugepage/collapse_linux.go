package hugepage

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"os"
	"runtime"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/parcelwise/waybill/internal/base/sleep"
)

const (
	// enough is how much of a huge page must be in use already. The rest is the price in memory.
	enough = hugeSize / 2
	// A process with less than smallHeap has little to gain, and starts sooner without.
	smallHeap  = 64 << 20
	scanPeriod = 250 * time.Millisecond
	// A heap at its limit takes faults all the time, and its scans find next to nothing.
	longestPeriod = time.Second
	// rest lets those who waited for one copy get on before the next.
	rest = time.Millisecond
	// In an overloaded process the rest is this many times the work, which would otherwise take most of a
	// processor just when a backlog makes the heap grow. To stop altogether would prolong a lasting overload.
	overloadedRest = 20
	// The kernel joins some freed pages to their neighbours, and then hands out others first. So more are freed than are needed.
	sparePages, collapsedAtOnce = 8, 2
	// Near its limit, Go keeps giving parts of the heap back, which splits their huge pages. To join each again at once would never end.
	againAfter = time.Minute
)

// Collapse works until ctx ends. It returns at once where the system gives
// huge pages always or never, and with an error where it lacks the means.
func Collapse(ctx context.Context, heap *Heap, overloaded func() bool) error {
	if !givenOnRequest() {
		return nil
	}
	c, err := newCollapser()
	if err != nil {
		return err
	}
	defer c.close()
	for period := scanPeriod; sleep.For(ctx, period) == nil; {
		if size, _, _ := readHeap(); size < smallHeap {
			continue
		}
		due, err := c.due()
		if err != nil {
			return err
		}
		due = append(due, heap.ahead()...)
		c.sweep(ctx, due, overloaded)
		if period = min(2*period, longestPeriod); len(due) > collapsedAtOnce {
			period = scanPeriod
		}
	}
	return nil
}

func givenOnRequest() bool {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	size, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/hpage_pmd_size")
	return bytes.Contains(setting, []byte("[madvise]")) && string(size) == "2097152\n"
}

type collapser struct {
	pages *pageMap
	spare spare
	// faults is how many the process had taken at the last scan.
	faults int64
	// tried is what that scan found. The kernel refuses a place that is not all in one mapping, and would again until it changes.
	tried map[uintptr]uint64
	// lately has when places were collapsed, until againAfter has passed.
	lately map[uintptr]time.Time
}

func newCollapser() (*collapser, error) {
	pages, err := openPageMap()
	if err != nil {
		return nil, err
	}
	spare, err := newSpare()
	if err != nil {
		return nil, errors.Join(err, pages.file.Close())
	}
	return &collapser{pages: pages, spare: spare, lately: map[uintptr]time.Time{}}, nil
}

func (c *collapser) close() {
	_ = c.pages.file.Close()
	c.spare.close()
}

// due returns the places that are in use, and in small pages.
func (c *collapser) due() ([]uintptr, error) {
	// Memory comes into use only by faults, and a scan is not free.
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil || int64(usage.Minflt)-c.faults < enough/smallSize {
		return nil, err
	}
	c.faults = int64(usage.Minflt)
	used, err := c.pages.mostlySmall()
	maps.DeleteFunc(c.lately, func(_ uintptr, at time.Time) bool { return time.Since(at) >= againAfter })
	maps.DeleteFunc(used, func(place uintptr, _ uint64) bool { return !c.lately[place].IsZero() })
	places := slices.DeleteFunc(slices.Sorted(maps.Keys(used)), func(place uintptr) bool { return used[place] == c.tried[place] })
	c.tried = used
	return places, err
}

func (c *collapser) sweep(ctx context.Context, places []uintptr, overloaded func() bool) {
	for some := range slices.Chunk(places, collapsedAtOnce) {
		began := time.Now()
		if !c.collapse(some) || sleep.For(ctx, restAfter(time.Since(began), overloaded())) != nil {
			c.tried = nil
			return
		}
	}
}

func restAfter(work time.Duration, overloaded bool) time.Duration {
	if !overloaded {
		return rest
	}
	return min(max(overloadedRest*work, rest), scanPeriod)
}

// collapse reports whether the kernel had huge pages to give.
func (c *collapser) collapse(places []uintptr) bool {
	for page := range slices.Chunk(c.spare.pages, hugeSize) {
		if touch(&page[0]); !c.pages.isHuge(addressOf(page)) {
			c.spare.free()
			return false
		}
	}
	// Each processor has its own list of the pages freed last.
	defer stayOnProcessor()()
	c.spare.free()
	for _, place := range places {
		// These change no byte, so they do no harm whatever the memory is used for. A failure costs only speed.
		// The first is for a place that is still empty, which the kernel would pass over.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, place, smallSize, unix.MADV_POPULATE_WRITE)
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, place, hugeSize, unix.MADV_COLLAPSE)
		c.lately[place] = time.Now()
	}
	return true
}

// stayOnProcessor keeps the calling goroutine where it runs, as far as the system allows.
func stayOnProcessor() (release func()) {
	runtime.LockOSThread()
	var allowed, only unix.CPUSet
	var cpu uint32
	_, _, errno := unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&cpu)), 0, 0)
	only.Set(int(cpu))
	if errno != 0 || unix.SchedGetaffinity(0, &allowed) != nil || unix.SchedSetaffinity(0, &only) != nil {
		return runtime.UnlockOSThread
	}
	return func() {
		_ = unix.SchedSetaffinity(0, &allowed)
		runtime.UnlockOSThread()
	}
}

// For marks memory that starts at a page, so that its first touch takes a huge one. That suits only a program which can wait.
func For(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
