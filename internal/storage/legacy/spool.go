package legacy

import (
	"bytes"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// The parts of an old snapshot that later ones lack.
const (
	// partEvents has packs of events, each after its number.
	partEvents = 0
	// partHeads has heads, as a pack has them.
	partHeads = 1
	// partLists has keys of kindList, less their kind and slot, each with its value.
	partLists = 3
	// partCuts has the keys of records, each with its cuts.
	partCuts = 5
)

var spooledKinds = []byte{kindEvents, kindHeads, kindList, kindCut}

// A Spool keeps an old snapshot's parts in tables, under the keys that slot 0 of a store would have.
// A record can't be put together until all have come, and they may not fit in memory.
type Spool struct {
	set       *table.Set
	newNumber func() uint64
	// These are by kind.
	writers map[byte]*table.Writer
	tables  map[byte]*table.Table
}

// NewSpool returns a spool, which must be closed.
func NewSpool(set *table.Set, newNumber func() uint64) *Spool {
	return &Spool{set, newNumber, map[byte]*table.Writer{}, map[byte]*table.Table{}}
}

// Add takes the items of a frame, and reports whether they can be decoded.
func (s *Spool) Add(part byte, items []byte) bool {
	r := codec.NewReader(items)
	for r.More() {
		switch part {
		case partEvents:
			s.add(eventsKey(0, 0, r.Uint()), r.Bytes())
		case partHeads:
			var head Record
			if head.read(&r); len(head.Key) > api.MaxKeySize {
				return false
			} else if !r.More() {
				s.add(appendName(packPrefix(kindHeads, 0, 0), head.Key), items)
			}
		case partLists:
			// Deadlines have no value, and the heads have them too.
			if key, value := r.Bytes(), r.Bytes(); len(value) > 0 {
				s.add(append(slotPrefix(kindList, 0), key...), value)
			}
		case partCuts:
			s.add(appendName(slotPrefix(kindCut, 0), r.Bytes()), r.Bytes())
		default:
			return false
		}
	}
	return r.Err() == nil
}

func (s *Spool) add(key, value []byte) {
	kind := key[0]
	if s.writers[kind] == nil {
		s.writers[kind] = s.set.Create(s.newNumber(), table.Options{})
	}
	s.writers[kind].Add(key, key, value)
}

// EachRecord follows the last Add. It visits the records in the order of their keys' bytes.
func (s *Spool) EachRecord(visit func(*Record) error) error {
	for _, kind := range spooledKinds {
		if w := s.writers[kind]; w != nil {
			delete(s.writers, kind)
			t, err := w.Finish()
			if err != nil {
				return err
			}
			s.tables[kind] = t
		}
	}
	return (&reader{scan: s.scan, heads: []Segment{{}}, spooled: true}).eachRecord(0, nil, visit)
}

func (s *Spool) scan(start, end []byte, visit func(key, value []byte) bool) error {
	t := s.tables[start[0]]
	if t == nil {
		return nil
	}
	c := t.Cursor(start, end)
	defer c.Close()
	for more := true; more; {
		more = c.Next() && bytes.Compare(c.Last(), end) < 0 && visit(c.Last(), c.Pack())
	}
	return c.Err()
}

// Close deletes the spool's files.
func (s *Spool) Close() {
	for _, kind := range spooledKinds {
		if w := s.writers[kind]; w != nil {
			w.Abort()
		}
		if t := s.tables[kind]; t != nil {
			_ = t.Remove() // The next start removes what is left.
		}
	}
}
