package compact

import (
	"github.com/zeebo/xxh3"

	"github.com/parcelwise/waybill/internal/base/codec"
)

const (
	// These bound each of a dictionary's two tables. They are small, since a reader of one entry needs the whole
	// dictionary, and since the encoder's tables should stay in the processor's cache.
	maxTableBytes, maxNames = 32 << 10, 2048
	// maxNameSize keeps a few large shapes from filling a table.
	maxNameSize = 512

	indexSlots = 2 * maxNames
	// maxProbes bounds a search, even among names that were chosen to collide.
	maxProbes = 16
)

// Dictionary numbers the byte strings that entries repeat. It only grows, so a copy of the struct may be read on
// another goroutine while the original is in use. The zero value is empty.
type Dictionary struct {
	shapes, clients table
}

// A table is a list of names, which are numbered from 1.
type table struct {
	bytes []byte
	// ends has the offset at which each name ends.
	ends []uint16
}

func (t *table) name(number int) []byte {
	if number == 1 {
		return t.bytes[:t.ends[0]]
	}
	return t.bytes[t.ends[number-2]:t.ends[number-1]]
}

// successor returns an empty table with room for as much as t has. To grow one step by step leaves four times its size in garbage.
func (t *table) successor() table {
	return table{make([]byte, 0, min(len(t.bytes)*9/8, maxTableBytes)), make([]uint16, 0, min(len(t.ends)*9/8, maxNames))}
}

func (t *table) add(name []byte) (fits bool) {
	if len(t.ends) == maxNames || len(t.bytes)+len(name) > maxTableBytes {
		return false
	}
	t.bytes = append(t.bytes, name...)
	t.ends = append(t.ends, uint16(len(t.bytes)))
	return true
}

// read takes a name's number, or else 0 and the name itself.
func (t *table) read(r *codec.Reader) []byte {
	switch number := r.Uint(); {
	case number == 0:
		return r.Bytes()
	case number <= uint64(len(t.ends)):
		return t.name(int(number))
	}
	r.Fail()
	return nil
}

// Size returns how many names the dictionary has.
func (d *Dictionary) Size() int { return len(d.shapes.ends) + len(d.clients.ends) }

// Extend adds the names that one call of Encoder.AppendNames gave. It must be given all such calls, in their order.
func (d *Dictionary) Extend(names []byte) error {
	r := codec.NewReader(names)
	for _, t := range [...]*table{&d.shapes, &d.clients} {
		if r.Uint() != uint64(len(t.ends)) {
			r.Fail()
		}
		for range r.Count() {
			if !t.add(r.Bytes()) {
				r.Fail()
			}
		}
	}
	return r.Err()
}

// An index finds the numbers of a table's names.
type index struct {
	// slots is a hash table with linear probing. A name's tag is some more bits of its hash.
	slots [indexSlots]struct{ tag, number uint16 }
	// seen has the tags of recent names that are not in the table. A name is added only when it comes a second time,
	// so that the table's room goes to those that repeat.
	seen [indexSlots]uint16
	// stored counts the names that appendNew has given out.
	stored int
}

// number returns that of a name, which it may add to the table, or else 0.
func (x *index) number(t *table, name []byte) int {
	if len(name) > maxNameSize {
		return 0
	}
	hash := xxh3.Hash(name)
	tag := uint16(hash >> 48)
	for probe := range uint64(maxProbes) {
		slot := &x.slots[(hash+probe)%indexSlots]
		if slot.number == 0 {
			if seen := &x.seen[hash%indexSlots]; *seen != tag {
				*seen = tag
			} else if t.add(name) {
				slot.tag, slot.number = tag, uint16(len(t.ends))
			}
			return int(slot.number)
		}
		if slot.tag == tag && string(t.name(int(slot.number))) == string(name) {
			return int(slot.number)
		}
	}
	return 0
}

// appendName appends what table.read takes.
func appendName(buf []byte, number int, name []byte) []byte {
	if number == 0 {
		return codec.AppendBytes(append(buf, 0), name)
	}
	return appendNumber(buf, number)
}

func (x *index) appendNew(buf []byte, t *table) []byte {
	buf = codec.AppendUints(buf, uint64(x.stored), uint64(len(t.ends)-x.stored))
	for ; x.stored < len(t.ends); x.stored++ {
		buf = codec.AppendBytes(buf, t.name(x.stored+1))
	}
	return buf
}
