package store

import (
	"cmp"
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// A piece is some frames of a snapshot, on their way to the disk. It has either
// writes or none, as writes can only be laid over heads that have been committed.
type piece struct {
	*staged
	frames []frame
	size   int
	// done gets the result of the piece's commit.
	done chan error
}

// A home says in which epoch a snapshot's packs of texts were put, from one number on.
type home struct{ firstPack, epoch uint64 }

// addPiece writes frames that an inspector has passed. Slots must come in rising order.
func (b *batch) addPiece(p *piece) {
	b.slot = p.slot
	var writes []chunk
	for _, f := range p.frames {
		switch r := codec.NewReader(f.items); f.part {
		case partTexts:
			b.addTexts(p.staged, &r)
		case partHeads:
			for h := (head{slot: p.slot}); r.More(); {
				h.read(&r)
				h.stretches = b.rehoused(p.homes, h.stretches)
				b.heads.add(&h)
			}
		case partRecords:
			for record := (record{slot: p.slot}); r.More(); {
				record.readNext(&r)
				b.records.add(&record)
			}
		case partLists:
			for r.More() {
				b.key = append(listPrefix(b.key[:0], p.slot), r.Bytes()...)
				b.lists.set(b.key, b.rehoused(p.homes, r.Bytes()))
			}
		case partCuts:
			for r.More() {
				b.takeCuts(r.Bytes(), r.Bytes())
			}
		default:
			writes = append(writes, f.items)
		}
	}
	if len(writes) > 0 {
		b.add(p.slot, writes)
	}
}

// addTexts lets each pack keep its number. Only its epoch is new.
func (b *batch) addTexts(to *staged, r *codec.Reader) {
	for r.More() {
		number, pack := r.Uint(), r.Bytes()
		if n := len(to.homes); n == 0 || to.homes[n-1].epoch != b.epoch {
			to.homes = append(to.homes, home{number, b.epoch})
		}
		b.setTexts(number, pack)
		b.packNumber = max(b.packNumber, number+1)
	}
}

// takeCuts keeps later packs above the cuts, which would otherwise cover them.
func (b *batch) takeCuts(key, value []byte) {
	cuts, _ := parseCuts(value)
	for _, c := range cuts {
		b.packNumber = max(b.packNumber, c.pack)
	}
	b.garbage.set(cutKey(b.slot, key), value)
}

// rehoused returns stretches with the epochs that their packs have here. The result is good until the next call.
func (b *batch) rehoused(homes []home, stretches []byte) []byte {
	b.value = b.value[:0]
	for r := codec.NewReader(stretches); r.More(); {
		s := readStretch(&r)
		after, _ := slices.BinarySearchFunc(homes, s.pack+1, func(h home, pack uint64) int { return cmp.Compare(h.firstPack, pack) })
		s.epoch = homes[after-1].epoch
		b.value = s.appendTo(b.value)
	}
	return b.value
}
