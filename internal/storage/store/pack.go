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
	store   *Store
	cursor  *table.Cursor
	decoder *packDecoder
}

func (s *Store) packsOf(t *table.Table, start, end []byte) packs {
	if t == nil {
		return nil
	}
	return &tablePacks{s, t.Cursor(start, end), newPackDecoder()}
}

func (p *tablePacks) next() (slot, []byte, error) {
	for {
		if !p.cursor.Next() {
			if err := p.cursor.Err(); err == nil || !p.store.harmless(err) {
				return 0, nil, err
			}
			p.cursor.Resume()
		} else if len(p.cursor.Pack()) > 0 {
			pack, err := p.decoder.decode(p.cursor.Dictionary(), p.cursor.Last(), p.cursor.Pack())
			return keySlot(p.cursor.Last()), pack, err
		}
	}
}

func (p *tablePacks) close() {
	p.cursor.Close()
	p.decoder.release()
	p.decoder = nil
}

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
	// kind is 0 if packs are stored as they are. Otherwise encoder is set from the table's first pack on.
	kind    packKind
	encoder *packEncoder
	// shrank is set if the last pack was coded in half its bytes.
	shrank bool
	// pack is the open one, and first and last are room for its keys.
	pack, first, last []byte
	// onPack, if set, is told of each pack as it is stored, and of the offset at which it ends in the file.
	onPack func(pack []byte, end int64)
}

func (s *Store) newPacker(kind packKind) packer {
	if !s.inFormat9.Load() {
		return packer{store: s}
	}
	p := packer{store: s, kind: kind}
	if s.simulation == nil {
		p.options.Rest = s.restUnlessLate
	}
	return p
}

func (p *packer) table() *table.Writer {
	if p.writer == nil {
		p.writer = p.store.tables.Create(p.store.lastNumber.Add(1), p.options)
	}
	return p.writer
}

func (p *packer) prefetchEncoder() {
	if p.encoder != nil {
		p.encoder.shapes.Prefetch()
	}
}

func (p *packer) endPack() {
	w, stored := p.table(), p.pack
	if p.kind != 0 {
		if p.encoder == nil {
			p.encoder = packEncoders.Get().(*packEncoder)
			p.encoder.shapes.Reset()
			w.Dictionary = p.encoder.shapes.Dictionary()
		}
		stored = p.encoder.encode(p.kind, p.last, p.pack)
	}
	if w.Add(p.first, p.last, stored); p.onPack != nil {
		p.onPack(stored, w.PackEnd())
	}
	p.pack, p.shrank = p.pack[:0], 2*len(stored) <= len(p.pack)
}

// takeWriter returns nil if there were no packs.
func (p *packer) takeWriter() (w *table.Writer) {
	if p.encoder != nil {
		packEncoders.Put(p.encoder)
	}
	w, p.writer, p.encoder = p.writer, nil, nil
	return w
}

// finish returns nil if there were no packs. The next pack starts another table.
func (p *packer) finish() (*table.Table, error) {
	if w := p.takeWriter(); w != nil {
		return w.Finish()
	}
	return nil, nil
}

func (p *packer) abort() {
	if w := p.takeWriter(); w != nil {
		w.Abort()
	}
}
