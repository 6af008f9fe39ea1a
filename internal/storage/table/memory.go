package table

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

// smallestMapping keeps the mappings few, and their last pages a small waste.
const smallestMapping = 32 << 10

// memory holds an index or a filter. In Go's heap, each of its bytes would license another of garbage.
// It is given back once nothing points at it, so that readers need neither a lock nor a count.
type memory struct{ bytes []byte }

func allocate(size int64) (*memory, error) {
	if size < smallestMapping {
		return &memory{make([]byte, size)}, nil
	}
	bytes, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("reserve %d bytes for a table: %w", size, err)
	}
	m := &memory{bytes}
	runtime.AddCleanup(m, func(bytes []byte) { _ = unix.Munmap(bytes) }, bytes)
	return m, nil
}
