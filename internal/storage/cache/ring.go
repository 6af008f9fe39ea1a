package cache

import (
	"unsafe"

	"github.com/parcelwise/waybill/internal/base/prefetch"
)

const (
	headerSize = int(unsafe.Offsetof(entry{}.room) + unsafe.Sizeof(entry{}.room))
	// slack lets a value grow a little where it is.
	slack        = 4
	alignment    = 8
	maxEntrySize = 1<<16 - alignment
	maxValueSize = maxEntrySize - headerSize - slack

	tagBits    = 12
	tagMask    = 1<<tagBits - 1
	bucketSize = 64
)

// An entry is followed in the ring by room bytes, which start with its value.
type entry struct {
	key        Key
	version    uint64
	size, room uint16
}

// value relies on add, which never lets an entry cross the end of the ring. An entry holds no pointer, so it may lie outside Go's heap.
func (e *entry) value() []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(e), headerSize)), e.room)[:e.size]
}

// A slot is an entry's position, above some bits of its key. So older entries have lower slots.
type slot uint64

func (s slot) position() uint64 { return uint64(s) >> tagBits * alignment }

func (s slot) mayHave(key Key) bool { return (uint64(s)^key[0])&tagMask == 0 }

// A bucket is one line of the processor's cache. A key has at most one live slot.
type bucket [bucketSize / 8]slot

func (b *bucket) oldest() *slot {
	oldest := &b[0]
	for i := range b {
		if b[i] < *oldest {
			oldest = &b[i]
		}
	}
	return oldest
}

func (c *Cache) bucket(key Key) *bucket { return &c.index[key[0]>>32*uint64(len(c.index))>>32] }

func (c *Cache) entry(s slot) *entry {
	return (*entry)(unsafe.Pointer(&c.data[s.position()%uint64(len(c.data))]))
}

func (c *Cache) age(s slot) uint64 { return c.end - s.position() }

func (c *Cache) isLive(s slot) bool { return c.age(s) <= uint64(len(c.data)) }

func (c *Cache) isOld(s slot) bool { return c.age(s) > uint64(len(c.data))*3/4 }

// find returns a key's live slot and its entry, or nil.
func (c *Cache) find(key Key) (*slot, *entry) {
	b := c.bucket(key)
	for i, s := range b {
		if s.mayHave(key) && c.isLive(s) {
			if e := c.entry(s); e.key == key {
				return &b[i], e
			}
		}
	}
	return nil, nil
}

// add writes a new entry, and returns its slot. For one that is too large, that is a dead slot.
func (c *Cache) add(key Key, value []byte, version uint64) slot {
	if len(value) > maxValueSize {
		return 0
	}
	size := uint64(headerSize+len(value)+slack+alignment-1) &^ (alignment - 1)
	lap := uint64(len(c.data))
	if left := lap - c.end%lap; left < size {
		c.end += left
	}
	// The value goes first, as it may lie in the very memory that this overwrites.
	room := c.data[c.end%lap:][headerSize:size]
	copy(room, value)
	s := slot(c.end/alignment<<tagBits | key[0]&tagMask)
	e := c.entry(s)
	e.key, e.version, e.size, e.room = key, version, uint16(len(value)), uint16(len(room))
	c.end += size
	return s
}

// PrefetchIndex asks the processor for a key's bucket. It needs only the first half of the key.
func (c *Cache) PrefetchIndex(key Key) { prefetch.Object(c.bucket(key)) }

// PrefetchEntry follows PrefetchIndex, and asks for what that bucket points at.
func (c *Cache) PrefetchEntry(key Key) {
	const usualSize = 80
	for _, s := range c.bucket(key) {
		if s.mayHave(key) && c.isLive(s) {
			prefetch.From(c.entry(s), usualSize)
		}
	}
}
