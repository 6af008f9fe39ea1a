package hugepage

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A spare is the place for a few huge pages, in a mapping of its own. A fault there locks
// only that mapping. It has unusable addresses on both sides, so no other is ever joined to it.
type spare struct{ all, pages []byte }

func newSpare() (spare, error) {
	all, err := unix.Mmap(-1, 0, (sparePages+2)*hugeSize, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return spare{}, err
	}
	start := hugeSize - addressOf(all)%hugeSize
	s := spare{all, all[start:][:sparePages*hugeSize]}
	err = errors.Join(unix.Mprotect(s.pages, unix.PROT_READ|unix.PROT_WRITE), unix.Madvise(s.pages, unix.MADV_HUGEPAGE))
	if err != nil {
		s.close()
	}
	return s, err
}

func addressOf(memory []byte) uintptr { return uintptr(unsafe.Pointer(&memory[0])) }

func (s spare) free() { _ = unix.Madvise(s.pages, unix.MADV_DONTNEED) }

func (s spare) close() { _ = unix.Munmap(s.all) }

// touch writes a byte, while Go takes it to be in a system call. Otherwise a
// collection would stop all other goroutines and wait for this one. A true
// system call will not do: its faults lock all of the process's mappings.
// Between the two calls nothing may grow the stack or call the runtime, hence the directives.
//
//go:nosplit
//go:norace
//go:noinline
func touch(p *byte) {
	entersyscall()
	*p = 1
	exitsyscall()
}

//go:linkname entersyscall runtime.entersyscall
func entersyscall()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
