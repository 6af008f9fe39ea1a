// Package cache keeps short values in a fixed amount of memory, outside Go's heap.
//
// A look-up reads one bucket of the index, and then the entry. Both can be prefetched.
// Entries lie end to end in a ring, where new ones overwrite the oldest.
// A value that still fits its entry is changed in place, so a busy key pushes
// out no others, and a key that is used near the end of its life starts a new one.
package cache

import (
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// indexShare is the part of the memory that goes to the index: a slot for every 56 bytes of entries.
	indexShare = 8
	// A quarter of the ring must have room for two of the largest entry.
	minSize = 10 * maxEntrySize
)

// Key is a hash that is too long to collide. Its first half must be unpredictable, as it picks the bucket.
type Key = [2]uint64

// Cache may forget a key at any time, but never returns any value but the last
// one set. It has no lock, which would cost more than all else that it does.
type Cache struct {
	index []bucket
	data  []byte
	// end is the position of the next entry. Positions only rise, and an
	// entry is live until the end is a whole lap ahead of it.
	end uint64

	memory *mapping
	// Each cache changes its end on another processor.
	_ [64]byte
}

// mapping is memory that is given back once no cache uses it.
type mapping struct{ bytes []byte }

// New returns some caches of about size bytes together, most of which they take from the system only as they are used.
func New(count, size int) ([]*Cache, error) {
	each := max(size/count, minSize) &^ (indexShare*bucketSize - 1)
	bytes, err := unix.Mmap(-1, 0, count*each, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("reserve %d bytes for a cache: %w", size, err)
	}
	memory := &mapping{bytes}
	runtime.AddCleanup(memory, func(bytes []byte) { _ = unix.Munmap(bytes) }, bytes)

	// The indexes lie together, as every part of them is in use from the start.
	indexSize := each / indexShare
	indexes, rings := bytes[:count*indexSize], bytes[count*indexSize:]
	caches := make([]*Cache, count)
	for i := range caches {
		index := unsafe.Slice((*bucket)(unsafe.Pointer(&indexes[i*indexSize])), indexSize/bucketSize)
		caches[i] = newCache(index, rings[i*(each-indexSize):][:each-indexSize])
		caches[i].memory = memory
	}
	return caches, nil
}

func newCache(index []bucket, data []byte) *Cache {
	// Starting at the third lap makes a slot of zeros a dead one.
	return &Cache{index: index, data: data, end: 2 * uint64(len(data))}
}

// Get returns a key's value and version, if the cache has them. The value is the cache's own memory, which
// is good until the next Get or Set. Whoever changes it, within its capacity, must pass it to Set next.
func (c *Cache) Get(key Key) (value []byte, version uint64, ok bool) {
	s, e := c.find(key)
	if s == nil {
		return nil, 0, false
	}
	if c.isOld(*s) {
		*s = c.add(key, e.value(), e.version)
		e = c.entry(*s)
	}
	return e.value(), e.version, true
}

// Set copies a value into the cache, with a number to go with it.
func (c *Cache) Set(key Key, value []byte, version uint64) {
	s, e := c.find(key)
	switch {
	case s == nil:
		*c.bucket(key).oldest() = c.add(key, value, version)
	case c.isOld(*s) || len(value) > min(int(e.room), maxValueSize):
		*s = c.add(key, value, version)
	default:
		e.size, e.version = uint16(len(value)), version
		copy(e.value(), value)
	}
}
