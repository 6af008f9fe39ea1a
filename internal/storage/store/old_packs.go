package store

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/parcelwise/waybill/internal/storage/legacy"
)

// pulledPacks are made as they are asked for.
type pulledPacks struct {
	pull func() (slot, []byte, bool)
	stop func()
	err  error
}

func pullPacks(produce func(emit func(slot, []byte) error) error) packs {
	p := &pulledPacks{}
	p.pull, p.stop = iter.Pull2(func(yield func(slot, []byte) bool) {
		p.err = produce(func(slot slot, pack []byte) error {
			if !yield(slot, pack) {
				return errEnough
			}
			return nil
		})
	})
	return p
}

func (p *pulledPacks) next() (slot, []byte, error) {
	slot, pack, _ := p.pull()
	return slot, pack, p.err
}

func (p *pulledPacks) close() { p.stop() }

// oldSlots returns those from first to last that may be read.
func (s *Store) oldSlots(first, last slot) []slot {
	from, _ := slices.BinarySearch(s.old.slots, first)
	to, _ := slices.BinarySearch(s.old.slots, last+1)
	return s.old.slots[from:max(from, to)]
}

// eachOld visits the records that the old segment still has in a span.
func (s *Store) eachOld(in *segment, wanted span, visit func(slot, *legacy.Record) error) error {
	if wanted.start.compare(in.start) < 0 {
		wanted.start = in.start
	}
	for _, slot := range s.oldSlots(wanted.start.slot, wanted.end.slot) {
		var from []byte
		if slot == wanted.start.slot {
			from = wanted.start.key
		}
		if !wanted.overlaps(slotSpan(slot)) {
			break
		}
		if err := in.old.EachRecord(uint32(slot), from, func(r *legacy.Record) error { return visit(slot, r) }); err != nil {
			return err
		}
	}
	return nil
}

// oldHeads has a pack for each head.
func (s *Store) oldHeads(in *segment, wanted span) packs {
	return pullPacks(func(emit func(slot, []byte) error) error {
		var pack []byte
		return s.eachOld(in, wanted, func(slot slot, r *legacy.Record) error {
			pack = (&head{point: point{key: r.Key}, value: r.Head}).appendTo(pack[:0])
			return emit(slot, pack)
		})
	})
}

// oldEvents has a pack for each event.
func (s *Store) oldEvents(in *segment, wanted span) packs {
	return pullPacks(func(emit func(slot, []byte) error) error {
		var pack []byte
		return s.eachOld(in, wanted, func(slot slot, r *legacy.Record) error {
			// This erasure hides nothing, as nothing is older. Without it, the step to the next event could pass millions of records.
			pack = (&stretch{}).appendTo(pack[:0], r.Key)
			if err := emit(slot, pack); err != nil {
				return err
			}
			return r.EachEvent(nil, 0, func(field []byte, position uint64, event []byte) error {
				pack = (&stretch{field, position, 1, event, 0}).appendTo(pack[:0], r.Key)
				return emit(slot, pack)
			})
		})
	})
}

// oldHistory has the events of one history, from about a position on.
func oldHistory(in *segment, record point, field []byte, from uint64) packs {
	return pullPacks(func(emit func(slot, []byte) error) error {
		r, err := in.old.Record(uint32(record.slot), record.key)
		if r == nil {
			return err
		}
		return r.EachEvent(field, from, func(field []byte, position uint64, event []byte) error {
			return emit(record.slot, (&stretch{field, position, 1, event, 0}).appendTo(nil, r.Key))
		})
	})
}

// oldRecords has the packs of completion records between two keys. Those are as they always were.
func (s *Store) oldRecords(in *segment, start, end []byte) packs {
	return pullPacks(func(emit func(slot, []byte) error) error {
		for _, slot := range s.oldSlots(keySlot(start), keySlot(end)) {
			var from []byte
			if slot == keySlot(start) {
				from = start[slotSize:]
			}
			if bytes.Compare(slotKey(nil, slot), end) >= 0 {
				break
			}
			if err := in.old.EachRecordsPack(in.old.epoch, uint32(slot), from, func(pack []byte) error { return emit(slot, pack) }); err != nil {
				return err
			}
		}
		return nil
	})
}

// takeAnyVersion spools the parts that only an old snapshot has, until all of them have come.
func (in *intake) takeAnyVersion(f frame) error {
	if f.old && f.part != partRecords && f.part != partWrites {
		if in.spool == nil {
			in.spool = legacy.NewSpool(in.store.tables, func() uint64 { return in.store.lastNumber.Add(1) })
		}
		if !in.spool.Add(byte(f.part), bytes.Clone(f.items)) {
			return errCorruptSnapshot
		}
		return in.claimRoom(len(f.items))
	}
	if f.part == partWrites {
		if err := in.endOldParts(); err != nil {
			return err
		}
	}
	return in.take(f)
}

// endOldParts takes what was spooled, if anything, as frames of rows.
func (in *intake) endOldParts() error {
	spool := in.spool
	if in.spool = nil; spool == nil {
		return nil
	}
	defer spool.Close()
	var items []byte
	flush := func(atSize int) error {
		if len(items) < atSize {
			return nil
		}
		full := items
		items = nil
		return in.take(frame{part: partRows, items: full})
	}
	err := spool.EachRecord(func(r *legacy.Record) error {
		items = (&head{point: point{key: r.Key}, value: r.Head}).appendTo(items)
		if err := flush(in.store.sizes.frame); err != nil {
			return err
		}
		return r.EachEvent(nil, 0, func(field []byte, position uint64, event []byte) error {
			items = (&stretch{field, position, 1, event, 0}).appendTo(items, nil)
			return flush(in.store.sizes.frame)
		})
	})
	if _, ok := errors.AsType[*legacy.Damage](err); ok {
		return fmt.Errorf("%w: %v", errCorruptSnapshot, err)
	} else if err != nil {
		return err
	}
	return flush(1)
}
