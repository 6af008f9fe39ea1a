package table

import (
	"bytes"
	"sync"

	"github.com/parcelwise/waybill/internal/base/durable"
)

// A cursor's reads grow from the one to the other, so that a short scan wastes little and a long one waits seldom.
const (
	firstWindow   = 16 << 10
	largestWindow = 256 << 10
	// windowsAhead are announced to the kernel once the reads are at their largest.
	windowsAhead = 4
)

var cursorBuffers = sync.Pool{New: func() any { return new(buffers) }}

// A Cursor reads a table's packs in order. It starts before the first.
type Cursor struct {
	table      *Table
	start, end []byte

	// walk has no index until the first move.
	walk walk
	// limit is the offset at which the packs of the range end.
	limit int64

	// buffers.stored has the file from bufferedAt on.
	buffers               *buffers
	bufferedAt, announced int64
	window                int

	last, pack []byte
	err        error
}

// Cursor returns the packs that may hold keys from start up to, but without, end. A nil one sets no bound.
// The first and the last pack may hold other keys too. The bounds must not change while the cursor is in use.
func (t *Table) Cursor(start, end []byte) *Cursor { return &Cursor{table: t, start: start, end: end} }

// Last returns the key of the present pack's last item. It is good until the cursor moves.
func (c *Cursor) Last() []byte { return c.last }

// Pack returns the present pack. It is good until the cursor moves, and must not be changed.
func (c *Cursor) Pack() []byte { return c.pack }

// Err tells a fault from the end, after a move has returned false.
func (c *Cursor) Err() error { return c.err }

// Resume forgets a Damage, so that Next goes on behind what was lost.
func (c *Cursor) Resume() { c.err = nil }

// Close ends the use of the cursor.
func (c *Cursor) Close() {
	if c.buffers != nil {
		cursorBuffers.Put(c.buffers)
	}
	*c = Cursor{err: c.err}
}

// Seek moves to the first pack whose last key is at or after key, and reports whether the range has one.
func (c *Cursor) Seek(key []byte) bool {
	if c.err != nil || !c.begin() {
		return false
	}
	if bytes.Compare(key, c.start) < 0 {
		key = c.start
	}
	offset, _ := c.walk.index.locate(key)
	if bytes.Compare(key, c.table.Last) > 0 {
		offset = c.table.indexAt
	}
	c.walk = c.walk.index.walkFrom(offset)
	return c.Next() && (bytes.Compare(c.last, key) >= 0 || c.Next())
}

// begin reports whether the cursor has an index, and tries once to get it.
func (c *Cursor) begin() bool {
	if c.buffers != nil {
		return c.walk.index != nil
	}
	t := c.table
	c.buffers = cursorBuffers.Get().(*buffers)
	c.buffers.stored = c.buffers.stored[:0]
	if bytes.Compare(c.start, t.Last) > 0 || c.end != nil && bytes.Compare(c.end, t.First) <= 0 {
		return false
	}
	if c.walk.index, c.err = t.loadIndex(); c.err != nil {
		return false
	}
	if c.limit = t.indexAt; c.end != nil {
		offset, size := c.walk.index.locate(c.end)
		c.limit = offset + int64(size)
	}
	return true
}

// Next moves to the next pack, and reports whether the range has one.
func (c *Cursor) Next() bool {
	if c.buffers == nil {
		return c.Seek(c.start)
	}
	w := &c.walk
	if c.err != nil || !w.next() || c.end != nil && bytes.Compare(w.low, c.end) >= 0 {
		return false
	}
	err := c.buffer(w.offset, w.size)
	if err == nil {
		c.last, c.pack, err = c.buffers.open(c.table, w.offset, c.buffers.stored[w.offset-c.bufferedAt:][:w.size])
	}
	if err != nil {
		c.err = c.table.blamePack(w.offset, err)
	}
	return err == nil
}

// buffer sees that a pack is in the buffer.
func (c *Cursor) buffer(offset int64, size int) error {
	bufferedTo := c.bufferedAt + int64(len(c.buffers.stored))
	switch {
	case offset < c.bufferedAt || offset > bufferedTo:
		c.window, c.announced = firstWindow, 0
	case offset+int64(size) > bufferedTo:
		c.window = min(max(4*c.window, firstWindow), largestWindow)
	default:
		return nil
	}
	c.bufferedAt = offset
	if c.window == largestWindow {
		until := min(offset+windowsAhead*largestWindow, c.limit)
		for c.announced = max(c.announced, offset); c.announced < until; c.announced += largestWindow {
			c.table.announce(c.announced, int(min(largestWindow, c.limit-c.announced)))
		}
	}
	wanted := max(size, int(min(int64(c.window), c.limit-offset)))
	err := c.buffers.fill(c.table, offset, wanted)
	if wanted > size && isDamage(err) {
		// The damage may be in a later pack.
		c.window = 0
		return c.buffers.fill(c.table, offset, size)
	}
	return err
}

// Check reads about so many bytes of the file from the disk itself, starting with the first part at or after an offset. It returns
// where to go on, also after a Damage; that is Size at the end.
func (t *Table) Check(offset int64, size int) (next int64, err error) {
	// The kernel may have had the file since it was written, and its copy says nothing of the disk's.
	if offset == 0 {
		if err := t.withFile(durable.DropCache); err != nil {
			return t.Size, t.blameAll("the file", err)
		}
	}
	if offset >= t.indexAt {
		if _, err = t.readIndex(); err == nil && t.filterSize() > 0 {
			_, err = t.readFilter()
		}
		return t.Size, err
	}
	c := t.Cursor(nil, nil)
	defer c.Close()
	if !c.begin() {
		return t.Size, c.err
	}
	c.walk, c.limit = c.walk.index.walkFrom(offset), offset+min(int64(size), t.indexAt-offset)
	c.bufferedAt, c.window = offset, largestWindow
	for c.Next() || c.err != nil {
		if next = c.walk.offset + int64(c.walk.size); next >= c.limit || c.err != nil {
			return next, c.err
		}
	}
	return t.indexAt, nil
}
