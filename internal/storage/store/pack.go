package store

import (
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// packs yields packs in order. Each is good until the next call, and nil is the end.
type packs interface {
	next() (slot, []byte, error)
	close()
}

// tablePacks passes over damage that has been paid for already.
type tablePacks struct {
	store  *Store
	cursor *table.Cursor
}

func (s *Store) packsOf(t *table.Table, start, end []byte) packs {
	if t == nil {
		return nil
	}
	return tablePacks{s, t.Cursor(start, end)}
}

func (p tablePacks) next() (slot, []byte, error) {
	for {
		if !p.cursor.Next() {
			if err := p.cursor.Err(); err == nil || !p.store.harmless(err) {
				return 0, nil, err
			}
			p.cursor.Resume()
		} else if len(p.cursor.Pack()) > 0 {
			return keySlot(p.cursor.Last()), p.cursor.Pack(), nil
		}
	}
}

func (p tablePacks) close() { p.cursor.Close() }

// packCursor walks packs, for a cursor that decodes their items.
type packCursor struct {
	// source is nil if it has no more.
	source packs
	// pack has what is left of the present pack, whose items are all of packSlot.
	pack     codec.Reader
	packSlot slot
	fault    error
}

// more reports whether pack has another item, and moves to the next pack if need be.
func (c *packCursor) more() bool { return c.pack.More() || c.nextPack() }

func (c *packCursor) nextPack() bool {
	if c.source == nil || c.pack.Err() != nil {
		return false
	}
	var pack []byte
	if c.packSlot, pack, c.fault = c.source.next(); pack == nil {
		c.close()
		return false
	}
	c.pack.Reset(pack)
	return c.more()
}

// err tells a fault from the end, after a move has returned false.
func (c *packCursor) err() error {
	if err := c.pack.Err(); err != nil {
		return damaged("a pack of slot %d: %v", c.packSlot, err)
	}
	return c.fault
}

func (c *packCursor) close() {
	if c.source != nil {
		c.source.close()
		c.source = nil
	}
}

// A packer fills one table, which it creates for the first pack.
type packer struct {
	store   *Store
	options table.Options
	writer  *table.Writer
	// pack is the open one, and first and last are room for its keys.
	pack, first, last []byte
	// onPack, if set, is told of each pack, and of the offset at which it ends in the file.
	onPack func(pack []byte, end int64)
}

func (p *packer) table() *table.Writer {
	if p.writer == nil {
		p.writer = p.store.tables.Create(p.store.lastNumber.Add(1), p.options)
	}
	return p.writer
}

func (p *packer) endPack() {
	p.table().Add(p.first, p.last, p.pack)
	if p.onPack != nil {
		p.onPack(p.pack, p.writer.PackEnd())
	}
	p.pack = p.pack[:0]
}

// finish returns nil if there were no packs. The next pack starts another table.
func (p *packer) finish() (*table.Table, error) {
	w := p.writer
	if p.writer = nil; w == nil {
		return nil, nil
	}
	return w.Finish()
}

func (p *packer) abort() {
	if p.writer != nil {
		p.writer.Abort()
		p.writer = nil
	}
}
