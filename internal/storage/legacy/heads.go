package legacy

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/record"
)

// A reader puts records together from the keys of a store or of a spool.
type reader struct {
	// scan visits the keys from start up to end, while visit returns true.
	scan func(start, end []byte, visit func(key, value []byte) bool) error
	// heads are the segments, newest first.
	heads []Segment
	// spooled is set if all packs of events are in epoch 0, whatever the stretches say.
	spooled bool
}

// each is scan within a slot, up to visit's first error.
func (r *reader) each(slot uint32, start, end []byte, visit func(key, value []byte) error) (stopped error) {
	err := r.scan(start, end, func(key, value []byte) bool {
		stopped = visit(key, value)
		return stopped == nil
	})
	if err != nil && isDamage(err) {
		return &Damage{slot, err}
	}
	return cmp.Or(stopped, err)
}

var errFound = errors.New("found")

// first returns copies of the first key in a range and of its value, or nil.
func (r *reader) first(slot uint32, start, end []byte) (key, value []byte, err error) {
	err = r.each(slot, start, end, func(k, v []byte) error {
		key, value = bytes.Clone(k), bytes.Clone(v)
		return errFound
	})
	if key != nil {
		err = nil
	}
	return key, value, err
}

// A Record is the sum of its heads.
type Record struct {
	Key, Head []byte
	// stretches say where the early events are.
	stretches []byte
	whole     bool

	reader *reader
	slot   uint32
	// packs keeps the packs of events that were fetched last. Neighbouring records share them.
	packs map[uint64]eventsPack
}

func (r *Record) addOlder(older *Record) {
	if !r.whole {
		r.Head, r.stretches, r.whole = record.Under(r.Head, older.Head), extended(r.stretches, older.stretches...), older.whole
	}
}

// A headCursor walks a slot's heads in one segment. Their bytes stay good.
type headCursor struct {
	Record
	epoch uint64
	// next is the lowest key that the pack after this one may have.
	next []byte
	pack codec.Reader
}

// seek returns a cursor at the first head whose key is longer than a length, or as long and not below from. It returns nil if there is none.
func (r *reader) seek(epoch uint64, slot uint32, length int, from []byte) (*headCursor, error) {
	start := binary.BigEndian.AppendUint16(packPrefix(kindHeads, epoch, slot), uint16(length))
	c := &headCursor{Record: Record{reader: r, slot: slot}, epoch: epoch, next: append(start, from[:min(length, len(from))]...)}
	for {
		if ok, err := c.advance(); !ok {
			return nil, err
		}
		if cmp.Or(len(c.Key)-length, bytes.Compare(c.Key, from)) >= 0 {
			return c, nil
		}
	}
}

func (c *headCursor) advance() (bool, error) {
	if !c.pack.More() {
		key, pack, err := c.reader.first(c.slot, c.next, packPrefix(kindHeads, c.epoch, c.slot+1))
		if key == nil {
			return false, err
		}
		c.next, c.pack = append(key, 0), codec.NewReader(pack)
	}
	if c.read(&c.pack); c.pack.Err() != nil {
		return false, &Damage{c.slot, errMalformed}
	}
	return true, nil
}

func (r *Record) read(pack *codec.Reader) {
	r.Key, r.Head, r.stretches, r.whole = pack.Bytes(), pack.Bytes(), pack.Bytes(), pack.Bool()
}

// Record returns nil if the slot has no such record.
func (s *Store) Record(slot uint32, key []byte) (sum *Record, _ error) {
	hash := filterHash(slot, key)
	for i := 0; i < len(s.heads) && (sum == nil || !sum.whole); i++ {
		if !s.heads[i].admits(hash) {
			continue
		}
		switch c, err := s.seek(s.heads[i].Epoch, slot, len(key), key); {
		case err != nil:
			return nil, err
		case c == nil || !bytes.Equal(c.Key, key):
		case sum == nil:
			sum = &c.Record
		default:
			sum.addOlder(&c.Record)
		}
	}
	if sum == nil || len(sum.Head) == 0 {
		return nil, nil
	}
	sum.packs = map[uint64]eventsPack{}
	return sum, nil
}

// EachRecord visits a slot's records from a key on, in the order of their keys' bytes.
func (s *Store) EachRecord(slot uint32, from []byte, visit func(*Record) error) error {
	return s.eachRecord(slot, from, visit)
}

// eachRecord merges a cursor for each length of key in each segment, as shorter keys were put first.
func (r *reader) eachRecord(slot uint32, from []byte, visit func(*Record) error) error {
	var q queue
	for _, heads := range r.heads {
		for length := 0; ; {
			c, err := r.seek(heads.Epoch, slot, length, from)
			if err != nil {
				return err
			} else if c == nil {
				break
			} else if len(c.Key) > length {
				length = len(c.Key)
			} else {
				q.add(c)
				length++
			}
		}
	}
	for packs := map[uint64]eventsPack{}; len(q) > 0; {
		sum := q.first().Record
		err := q.advance()
		for ; err == nil && len(q) > 0 && bytes.Equal(q.first().Key, sum.Key); err = q.advance() {
			sum.addOlder(&q.first().Record)
		}
		if sum.packs = packs; err == nil && len(sum.Head) > 0 {
			err = visit(&sum)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// A queue ends with the cursor at the lowest key, and among equals with the newest.
type queue []*headCursor

func (q queue) first() *headCursor { return q[len(q)-1] }

func (q *queue) add(c *headCursor) {
	at, _ := slices.BinarySearchFunc(*q, c, func(a, b *headCursor) int { return cmp.Or(bytes.Compare(b.Key, a.Key), cmp.Compare(a.epoch, b.epoch)) })
	*q = slices.Insert(*q, at, c)
}

// advance moves the first cursor on, within its length of key.
func (q *queue) advance() error {
	c, length := q.first(), len(q.first().Key)
	*q = (*q)[:len(*q)-1]
	ok, err := c.advance()
	if ok && len(c.Key) == length {
		q.add(c)
	}
	return err
}
