package store

import (
	"google.golang.org/protobuf/encoding/protowire"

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
	return s.tablePacks(t, start, end)
}

func (s *Store) tablePacks(t *table.Table, start, end []byte) *tablePacks {
	return &tablePacks{s, t.Cursor(start, end), newPackDecoder()}
}

func (p *tablePacks) next() (slot, []byte, error) {
	if ok, err := p.move(); !ok {
		return 0, nil, err
	}
	pack, err := p.decoder.decode(p.cursor.Dictionary(), p.cursor.Last(), p.cursor.Pack())
	return keySlot(p.cursor.Last()), pack, err
}

// move takes the cursor to the next pack that has items, and reports whether there is one.
func (p *tablePacks) move() (ok bool, _ error) {
	for {
		if !p.cursor.Next() {
			if err := p.cursor.Err(); err == nil || !p.store.harmless(err) {
				return false, err
			}
			p.cursor.Resume()
		} else if len(p.cursor.Pack()) > 0 {
			return true, nil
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
	// kind is 0 if packs are stored as they are. Otherwise encoder is set from the table's first item on.
	kind    packKind
	encoder *packEncoder
	// shrank is set if the last pack was coded in half its bytes.
	shrank bool
	// filled counts the plain bytes of the open pack. Only if that is not coded are they in pack.
	filled int
	pack   []byte
	// first and last are room for the open pack's keys. key is the record's key or the client of its last item.
	first, last, key []byte
	// onPack, if set, is told of each coded pack's offset in the file, counted from the start of the encoder's items.
	onPack func(offset int64)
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

// beginPack comes before a pack's first item.
func (p *packer) beginPack() {
	if p.kind == 0 {
		return
	}
	if p.encoder == nil {
		p.encoder = packEncoders.Get().(*packEncoder)
		p.encoder.shapes.Reset()
		p.table().Dictionary = p.encoder.shapes.Dictionary()
	}
	p.encoder.begin(p.kind)
}

// addKey starts a head or a stretch.
func (p *packer) addKey(key []byte) {
	if p.kind == 0 {
		p.pack = codec.AppendBytes(p.pack, key)
	} else {
		p.encoder.addKey(p.key, key)
	}
	p.key = append(p.key[:0], key...)
}

func (p *packer) endPack() {
	w, stored := p.table(), p.pack
	if p.kind != 0 {
		stored = p.encoder.end(p.last)
	}
	if w.Add(p.first, p.last, stored); p.onPack != nil {
		p.onPack(w.PackEnd() - int64(len(p.encoder.items)))
	}
	p.pack, p.filled, p.shrank = p.pack[:0], 0, 2*len(stored) <= p.filled
}

const fixedSize = 8

// sizeOfUint and sizeOfBytes return how many bytes codec appends for a number, and for a string of some length.
func sizeOfUint(n uint64) int    { return protowire.SizeVarint(n) }
func sizeOfBytes(length int) int { return protowire.SizeBytes(length) }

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
