package table

import (
	"bytes"
	"sync"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/model/compact"
)

// cursorMemory serves one cursor after another.
type cursorMemory struct {
	present, ahead *window
	opener
}

var cursorMemories = sync.Pool{New: func() any { return &cursorMemory{present: new(window), ahead: new(window)} }}

// A Cursor reads a table's packs in order. It starts before the first.
type Cursor struct {
	table      *Table
	start, end []byte

	// walk has no index until the first move.
	walk walk
	// limit is the offset at which the packs of the range end.
	limit int64

	// cursorMemory is nil until the first move.
	*cursorMemory
	windowSize   int
	throughCache bool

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

// Dictionary is that of the present pack, as in a Place.
func (c *Cursor) Dictionary() *compact.Dictionary { return c.walk.index.dictionary }

// Err tells a fault from the end, after a move has returned false.
func (c *Cursor) Err() error { return c.err }

// Resume forgets a Damage, so that Next goes on behind what was lost.
func (c *Cursor) Resume() { c.err = nil }

// Close ends the use of the cursor.
func (c *Cursor) Close() {
	if c.cursorMemory != nil {
		c.present.moveTo(Place{})
		c.ahead.moveTo(Place{})
		cursorMemories.Put(c.cursorMemory)
		c.table.set.cursors.Add(-1)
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
	if c.cursorMemory != nil {
		return c.walk.index != nil
	}
	t := c.table
	c.cursorMemory = cursorMemories.Get().(*cursorMemory)
	t.set.cursors.Add(1)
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
	if c.cursorMemory == nil {
		return c.Seek(c.start)
	}
	w := &c.walk
	if c.err != nil || !w.next() || c.end != nil && bytes.Compare(w.low, c.end) >= 0 {
		return false
	}
	err := c.reach(w.offset, w.size)
	if err == nil {
		c.last, c.pack, err = c.open(c.table, w.offset, c.present.stored()[w.offset-c.present.offset:][:w.size])
	}
	if err != nil {
		c.err = c.table.blamePack(w.offset, err)
	}
	return err == nil
}

// reach sees that a pack is in the present window.
func (c *Cursor) reach(offset int64, size int) error {
	if c.present.has(offset) {
		return nil
	}
	largest := c.table.set.largestWindow()
	if c.windowSize = min(4*c.windowSize, largest); c.present.size == 0 || offset != c.present.end() {
		c.windowSize = firstWindow
	}
	if c.present, c.ahead = c.ahead, c.present; !c.present.has(offset) {
		c.startWindow(c.present, offset)
	}
	if c.windowSize == largest && c.present.end() < c.limit {
		c.startWindow(c.ahead, c.present.end())
	}
	hasOthers := c.present.size > size
	err := c.present.finish()
	if hasOthers && isDamage(err) {
		// The damage may be in another pack.
		c.present.moveTo(Place{table: c.table, offset: offset, size: size})
		return c.present.finish()
	}
	return err
}

func (c *Cursor) startWindow(w *window, offset int64) {
	end := c.table.indexAt
	if after := c.walk.index.walkFrom(max(min(offset+int64(c.windowSize), c.limit), offset+1)); after.next() {
		end = after.offset
	}
	w.moveTo(Place{table: c.table, offset: offset, size: int(end - offset)})
	w.start(c.throughCache)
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
		if err == nil {
			// Both are in the kernel's cache now. Otherwise a follower would load them only once it had become an owner.
			err = t.Load()
		}
		return t.Size, err
	}
	c := t.Cursor(nil, nil)
	defer c.Close()
	if !c.begin() {
		return t.Size, c.err
	}
	c.walk, c.limit = c.walk.index.walkFrom(offset), offset+min(int64(size), t.indexAt-offset)
	// After a reboot, this is what brings a store that fits back into the kernel's cache.
	c.throughCache = true
	for c.Next() || c.err != nil {
		if next = c.walk.offset + int64(c.walk.size); next >= c.limit || c.err != nil {
			return next, c.err
		}
	}
	return t.indexAt, nil
}
