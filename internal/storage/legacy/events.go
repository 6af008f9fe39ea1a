package legacy

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/record"
)

// longestStretch is how many events fit in a pack, if they have neither a client nor a text.
const longestStretch = 4<<10/10 + 1

// A stretch says where some consecutive events of a history are.
type stretch struct {
	field        []byte
	first, count uint64

	epoch, pack, offset uint64
}

func (s *stretch) last() uint64 { return s.first + s.count - 1 }

func (s *stretch) follows(other *stretch) bool {
	return cmp.Or(cmp.Compare(s.epoch, other.epoch), cmp.Compare(s.pack, other.pack), cmp.Compare(s.offset, other.offset)) > 0
}

// A cut covers the stretches that end before a position, and whose packs are numbered below its own. An empty field means all.
type cut struct {
	field        []byte
	before, pack uint64
}

func (c *cut) covers(s *stretch) bool {
	return s.pack < c.pack && s.last() < c.before && (len(c.field) == 0 || bytes.Equal(s.field, c.field))
}

// EachEvent visits the record's events, each as a pack has it, in order of field and position.
// With a field, it visits only that history, from a position on.
func (r *Record) EachEvent(field []byte, from uint64, visit func(field []byte, position uint64, event []byte) error) error {
	w := &window{record: r, only: field, from: from, visit: visit}
	early, err := r.parseStretches(r.stretches)
	if err != nil {
		return err
	}
	// addEarly takes the early stretches of the fields up to one, or of all.
	addEarly := func(upTo []byte) (err error) {
		for ; err == nil && len(early) > 0 && (upTo == nil || compareNames(early[0].field, upTo) <= 0); early = early[1:] {
			err = w.add(&early[0])
		}
		return err
	}
	start := appendName(slotPrefix(kindList, r.slot), r.Key)
	end := extended(start, afterNames)
	if field != nil {
		start = appendName(start, field)
		start, end = binary.BigEndian.AppendUint64(extended(start), from), binary.BigEndian.AppendUint64(extended(start), math.MaxUint64)
	}
	err = r.reader.each(r.slot, start, end, func(_, value []byte) error {
		late, err := r.parseStretches(bytes.Clone(value))
		for i := 0; err == nil && i < len(late); i++ {
			if err = addEarly(late[i].field); err == nil {
				err = w.add(&late[i])
			}
		}
		return err
	})
	if err == nil {
		err = addEarly(nil)
	}
	if err != nil {
		return err
	}
	return w.flush(math.MaxUint64)
}

// parseStretches returns them in order of field and last position.
func (r *Record) parseStretches(data []byte) (list []stretch, _ error) {
	for in := codec.NewReader(data); in.More(); {
		s := stretch{in.Bytes(), in.Uint(), in.Uint(), in.Uint(), in.Uint(), in.Uint()}
		if in.Err() != nil || s.count > longestStretch {
			return nil, &Damage{r.slot, errMalformed}
		}
		list = append(list, s)
	}
	slices.SortFunc(list, func(a, b stretch) int { return cmp.Or(compareNames(a.field, b.field), cmp.Compare(a.last(), b.last())) })
	return list, nil
}

func (r *Record) cuts() (cuts []cut, _ error) {
	key := appendName(slotPrefix(kindCut, r.slot), r.Key)
	_, value, err := r.reader.first(r.slot, key, extended(key, 0))
	in := codec.NewReader(value)
	for in.More() {
		cuts = append(cuts, cut{in.Bytes(), in.Uint(), in.Uint()})
	}
	if in.Err() != nil {
		return nil, &Damage{r.slot, errMalformed}
	}
	return cuts, err
}

// A window takes stretches in order of their ends, and keeps them until no later one can have the same positions.
type window struct {
	record *Record
	only   []byte
	from   uint64
	visit  func(field []byte, position uint64, event []byte) error

	// cuts are read for the first stretch, when newest is still nil.
	cuts  []cut
	field []byte
	// keptFrom is the field's first position. Only the head knows of a trim into a stretch, as a cut covers whole ones.
	keptFrom uint64
	// newest has, for each position, the stretch that was written last.
	newest map[uint64]*stretch
}

func (w *window) add(s *stretch) (err error) {
	if w.newest == nil {
		w.newest = map[uint64]*stretch{}
		if w.cuts, err = w.record.cuts(); err != nil {
			return err
		}
	}
	if w.only != nil && !bytes.Equal(s.field, w.only) || slices.ContainsFunc(w.cuts, func(c cut) bool { return c.covers(s) }) {
		return nil
	}
	if !bytes.Equal(s.field, w.field) {
		err = w.flush(math.MaxUint64)
		w.keptFrom = record.HistoryOf(w.record.Head, string(s.field), 0).First
	} else if len(w.newest) > 2*longestStretch {
		err = w.flush(s.last() - longestStretch)
	}
	w.field = s.field
	for position := s.first; position-s.first < s.count; position++ {
		if old := w.newest[position]; position >= max(w.from, w.keptFrom) && (old == nil || s.follows(old)) {
			w.newest[position] = s
		}
	}
	return err
}

func (w *window) flush(upTo uint64) error {
	for _, position := range slices.Sorted(maps.Keys(w.newest)) {
		if position > upTo {
			break
		}
		event, err := w.record.fetch(w.newest[position], position)
		if err == nil {
			err = w.visit(w.field, position, event)
		}
		if err != nil {
			return err
		}
		delete(w.newest, position)
	}
	return nil
}

type eventsPack struct {
	number uint64
	events []byte
}

func (r *Record) fetch(s *stretch, position uint64) (event []byte, err error) {
	const packsKept = 4 << 10
	pack, ok := r.packs[s.epoch]
	if !ok || pack.number != s.pack {
		key := eventsKey(s.epoch, r.slot, s.pack)
		if r.reader.spooled {
			key = eventsKey(0, r.slot, s.pack)
		}
		if _, pack.events, err = r.reader.first(r.slot, key, extended(key, 0)); err != nil {
			return nil, err
		}
		if len(r.packs) == packsKept {
			clear(r.packs)
		}
		r.packs[s.epoch] = eventsPack{s.pack, pack.events}
	}
	rest := pack.events[min(s.offset, uint64(len(pack.events))):]
	in := codec.NewReader(rest)
	for range position - s.first + 1 {
		event = rest[len(rest)-in.Len():]
		_, _, _ = in.Bytes(), in.Fixed(), in.Bytes()
	}
	if in.Err() != nil {
		return nil, &Damage{r.slot, fmt.Errorf("pack %d of events is missing, or %w", s.pack, errMalformed)}
	}
	return event[:len(event)-in.Len()], nil
}
