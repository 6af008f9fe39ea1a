package store

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// packCursor walks the packs of a segment, for a cursor that decodes their items.
type packCursor struct {
	iter *pebble.Iterator
	// pack has what is left of the present pack, whose items are all of packSlot.
	pack     codec.Reader
	packSlot slot
}

// seekPack moves to the first pack whose key is at or after key, and reports whether the segment has one.
func (c *packCursor) seekPack(key []byte) bool {
	c.pack = codec.Reader{}
	c.iter.SeekGE(key)
	return c.enterPack()
}

// more reports whether pack has another item, and moves to the next pack if need be.
func (c *packCursor) more() bool { return c.pack.More() || c.nextPack() }

func (c *packCursor) nextPack() bool {
	c.iter.Next()
	return c.enterPack()
}

// enterPack reports false at what follows a segment's packs: its filter, or its own key.
func (c *packCursor) enterPack() bool {
	if !c.iter.Valid() || packSlot(c.iter.Key()) >= filterSlot {
		return false
	}
	c.packSlot, c.pack = packSlot(c.iter.Key()), codec.NewReader(c.iter.Value())
	return true
}

// err tells a fault from the end of the segment, after a move has returned false.
func (c *packCursor) err() error {
	if err := c.pack.Err(); err != nil {
		return damaged("the pack at %q: %v", c.iter.Key(), err)
	}
	return c.iter.Error()
}
