// Package cache keeps short values in a fixed amount of memory, outside Go's heap.
//
// A look-up waits for memory twice: for one bucket of the index, and for the
// entry. Entries lie end to end in a ring, where new ones overwrite the oldest.
// A value that still fits its entry is changed in place, so a busy key pushes
// out no others, and a key that is used near the end of its life starts a new one.
package cache

import (
	"fmt"
	"hash/maphash"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/parcelwise/waybill/internal/base/hugepage"
	"github.com/parcelwise/waybill/internal/base/prefetch"
)

const (
	// Each stripe has its own lock and memory.
	stripes = 16
	// indexShare is the part of the memory that goes to the index: a slot for every 56 bytes of entries.
	indexShare = 8
	// A stripe must have room for several of the largest entry.
	minStripeSize = 8 * maxEntrySize
)

// Cache may forget a key at any time, but never returns any value but the last
// one set. It is safe for concurrent use.
type Cache struct {
	seed    maphash.Seed
	stripes [stripes]stripe
}

type stripe struct {
	sync.Mutex
	ring
}

// New returns a cache of about size bytes, most of which it takes from the system only as they are used.
func New(size int, hugePages bool) (*Cache, error) {
	stripeSize := max(size/stripes, minStripeSize) &^ (indexShare*bucketSize - 1)
	memory, err := unix.Mmap(-1, 0, stripes*stripeSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("reserve %d bytes for a cache: %w", size, err)
	}
	if hugePages {
		hugepage.For(memory)
	}
	c := &Cache{seed: maphash.MakeSeed()}
	// Each use of the memory is followed by an Unlock, which keeps c alive until then.
	runtime.AddCleanup(c, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	for i := range c.stripes {
		own, indexSize := memory[i*stripeSize:][:stripeSize], stripeSize/indexShare
		index := unsafe.Slice((*bucket)(unsafe.Pointer(&own[0])), indexSize/bucketSize)
		c.stripes[i].ring = newRing(index, own[indexSize:])
	}
	return c, nil
}

// Get appends the key's value to dst, if the cache has it.
func (c *Cache) Get(dst, key []byte) (value []byte, ok bool) {
	hash := maphash.Bytes(c.seed, key)
	s := &c.stripes[hash%stripes]
	s.Lock()
	defer s.Unlock()
	return s.get(dst, hash/stripes, key)
}

// Set copies a value into the cache.
func (c *Cache) Set(key, value []byte) {
	hash := maphash.Bytes(c.seed, key)
	s := &c.stripes[hash%stripes]
	s.Lock()
	defer s.Unlock()
	s.set(hash/stripes, key, value)
}

// Prefetch asks the processor for a key's part of the index.
func (c *Cache) Prefetch(key []byte) {
	hash := maphash.Bytes(c.seed, key)
	prefetch.Object(c.stripes[hash%stripes].bucket(hash / stripes))
}
