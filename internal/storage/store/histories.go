package store

import (
	"bytes"
	"cmp"
	"slices"
)

// An eventCursor walks the stretches of a segment. The present one's bytes are good until the cursor moves.
type eventCursor struct {
	packCursor
	// at is the present stretch's record. It is zero at first, and in noSlot at the end.
	at point
	stretch
	// hidden are the record's cuts in newer segments.
	hidden cuts
	// pointers are those that follow the present one in its item.
	pointers pointerList
}

func (c *eventCursor) next() {
	if c.pointers.more() {
		c.stretch = c.pointers.next()
		return
	}
	if c.more() {
		if key := c.pack.Bytes(); len(key) > 0 { // What a head has carried has its key only once.
			c.at = point{c.packSlot, key}
		}
		if c.read(&c.pack); c.pack.Err() == nil {
			if c.isPointer() {
				c.pointers.reset(&c.stretch)
				c.stretch = c.pointers.next()
			}
			return
		}
	}
	c.at = point{slot: noSlot}
}

// reach moves on to a record, and reports whether the segment has stretches of it.
func (c *eventCursor) reach(record *point) bool {
	for {
		if order := c.at.compare(*record); order >= 0 {
			return order == 0
		}
		c.next()
	}
}

// dropBefore leaves out the present stretch's events below a position, and reports whether any are left.
func (c *eventCursor) dropBefore(position uint64) bool {
	if position > c.last() {
		c.next()
		return false
	}
	if position > c.first {
		c.splitOff(position)
	}
	return true
}

// passHidden moves on to an event that no cut covers, and reports whether the record has one.
func (c *eventCursor) passHidden(record *point) bool {
	for c.at.slot == record.slot && bytes.Equal(c.at.key, record.key) {
		if len(c.hidden) == 0 || c.dropBefore(c.hidden.before(c.field)) {
			return true
		}
	}
	return false
}

// histories merges one record's events from several segments.
type histories struct {
	record *point
	// cuts are the sum of the segments'.
	cuts cuts
	// sources are each at an event that counts. The newest segment's comes first.
	sources []*eventCursor
}

// addOlder takes the segments from new to old.
func (h *histories) addOlder(c *eventCursor, record *point) error {
	if h.record = record; c.reach(record) {
		if c.hidden = h.cuts; len(c.field) == 0 {
			h.cuts = h.cuts.join(parseCuts(c.events))
			c.next()
		}
		if c.passHidden(record) {
			h.sources = append(h.sources, c)
		}
	}
	return c.err()
}

// eachStretch visits the events in order of field and position. If two have one position, the newer counts:
// 1.0.0 could lose a write from a head (journal/bugs/upgraded-record-swallows-new-events.md).
func (h *histories) eachStretch(visit func(*stretch) error) error {
	for len(h.sources) > 0 {
		if err := h.step(visit); err != nil {
			return err
		}
	}
	return nil
}

// step moves one source on. It visits the lowest events, or passes over some that a newer source has too.
func (h *histories) step(visit func(*stretch) error) error {
	at := h.lowest()
	c := h.sources[at]
	if overlap := h.overlapping(c); overlap > at {
		// Where the older one has events beyond these, it comes up again.
		at = overlap
		h.sources[at].dropBefore(c.last() + 1)
	} else if overlap >= 0 {
		if err := visit(new(c.splitOff(h.sources[overlap].first))); err != nil {
			return err
		}
	} else {
		if err := visit(&c.stretch); err != nil {
			return err
		}
		c.next()
	}
	if moved := h.sources[at]; !moved.passHidden(h.record) {
		if err := moved.err(); err != nil {
			return err
		}
		h.sources = slices.Delete(h.sources, at, at+1)
	}
	return nil
}

// lowest returns the source whose stretch comes first, or the newest of those that begin together.
func (h *histories) lowest() (at int) {
	for i := 1; i < len(h.sources); i++ {
		if c, low := h.sources[i], h.sources[at]; cmp.Or(compareNames(c.field, low.field), cmp.Compare(c.first, low.first)) < 0 {
			at = i
		}
	}
	return at
}

// overlapping returns the source whose stretch is the first to begin within the lowest one, or -1.
func (h *histories) overlapping(low *eventCursor) int {
	at := -1
	for i, c := range h.sources {
		if c != low && c.first <= low.last() && bytes.Equal(c.field, low.field) && (at < 0 || c.first < h.sources[at].first) {
			at = i
		}
	}
	return at
}
