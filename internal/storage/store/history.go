package store

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// earlyEvents is how many events of each history are listed with the head. It
// bounds the head's value, and is part of the disk format.
const earlyEvents = 32

// longestStretch is how many events fit in a pack, if they have neither a client nor a text.
const longestStretch = largestPack/10 + 1

// A stretch says where some consecutive events of a history are: side by side
// in one pack of texts. Its events are either all early or all late.
type stretch struct {
	field        []byte
	first, count uint64

	epoch, pack, offset uint64
}

func (s *stretch) last() uint64 { return s.first + s.count - 1 }

func (s *stretch) appendTo(buf []byte) []byte {
	buf = codec.AppendBytes(buf, s.field)
	for _, n := range [...]uint64{s.first, s.count, s.epoch, s.pack, s.offset} {
		buf = codec.AppendUint(buf, n)
	}
	return buf
}

func readStretch(r *codec.Reader) stretch {
	return stretch{r.Bytes(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint()}
}

// parseStretches returns stretches in order of field and position.
func parseStretches(data []byte) (list []stretch, _ error) {
	r := codec.NewReader(data)
	for r.More() {
		list = append(list, readStretch(&r))
	}
	if r.Err() != nil {
		return nil, damaged("a list of events: %v", r.Err())
	}
	slices.SortFunc(list, func(a, b stretch) int {
		return cmp.Or(compareNames(a.field, b.field), cmp.Compare(a.first, b.first))
	})
	return list, nil
}

// event is an event together with the id of its write.
type event struct {
	field    []byte
	position uint64
	client   []byte
	seq      uint64
	text     []byte
}

// appendTo adds the event to a pack of texts.
func (e *event) appendTo(pack []byte) []byte {
	return codec.AppendBytes(codec.AppendFixed(codec.AppendBytes(pack, e.client), e.seq), e.text)
}

// textReader fetches the events of stretches, with an iterator of its own.
type textReader struct {
	iter *pebble.Iterator
	slot slot
	key  []byte
}

func (r *reading) texts() (*textReader, error) {
	iter, err := r.iter.Clone(pebble.CloneOptions{})
	return &textReader{iter: iter, slot: r.slot}, err
}

func (t *textReader) fetch(s stretch, visit func(event)) error {
	t.key = textsKey(t.key[:0], s.epoch, t.slot, s.pack)
	if !t.iter.SeekPrefixGE(t.key) || s.offset > uint64(len(t.iter.Value())) {
		return cmp.Or(t.iter.Error(), damaged("the texts at %q are missing", t.key))
	}
	r := codec.NewReader(t.iter.Value()[s.offset:])
	for position := s.first; position-s.first < s.count; position++ {
		e := event{s.field, position, r.Bytes(), r.Fixed(), r.Bytes()}
		if r.Err() != nil {
			return damaged("the texts at %q: %v", t.key, r.Err())
		}
		visit(e)
	}
	return nil
}

// A page collects the events from next to last, while there is room.
type page struct {
	key, field string
	next, last uint64
	events     []*api.Event
	size       int
}

func (p *page) full() bool { return p.next > p.last || p.size >= api.MaxPageSize }

func (p *page) add(event *api.Event) {
	p.events = append(p.events, event)
	p.size += len(event.Event)
	p.next++
}

// Events implements state.Reader. At each position it takes the newest event. An older one is of a history since
// erased or deleted, or of a write that 1.0.0 has lost from the head: journal/bugs/upgraded-record-swallows-new-events.md.
func (s *Store) Events(shard uint32, key, field string, first, last uint64) (_ []*api.Event, err error) {
	r, err := s.read(shard)
	if err != nil {
		return nil, err
	}
	defer r.finish(&err)
	p := &page{key: key, field: field, next: first, last: last}
	if r.fillFromBuffers(p); p.full() {
		return p.events, nil
	}
	texts, err := r.texts()
	if err != nil {
		return nil, err
	}
	defer finish(texts.iter, &err)
	list, err := r.stretchesFor(p)
	if err != nil {
		return nil, err
	}
	for newest := newestAt(list, p.next, p.last); !p.full(); {
		from := newest[p.next]
		if from == nil {
			return nil, r.gap(p)
		}
		err := texts.fetch(*from, func(e event) {
			if e.position == p.next && !p.full() && newest[p.next] == from {
				p.add(&api.Event{Position: e.position, Event: string(e.text), Client: string(e.client), Seq: e.seq})
				r.fillFromBuffers(p)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return p.events, nil
}

func (r *reading) fillFromBuffers(p *page) {
	for !p.full() {
		var event *api.Event
		for i := 0; event == nil && i < len(r.backlogs); i++ {
			event = r.backlogs[i].event(p.key, p.field, p.next)
		}
		if event == nil {
			return
		}
		p.add(event)
	}
}

// stretchesFor returns all the stretches that have one of the events which a page wants, and perhaps some others of its history.
func (r *reading) stretchesFor(p *page) (list []stretch, _ error) {
	field := codec.View(p.field)
	cuts, err := cutsOf(r.iter, r.slot, codec.View(p.key))
	if err != nil {
		return nil, err
	}
	add := func(stretches []byte) error {
		in := codec.NewReader(stretches)
		for in.More() {
			if s := readStretch(&in); bytes.Equal(s.field, field) && !cuts.cover(&s) {
				s.field = field
				list = append(list, s)
			}
		}
		if in.Err() != nil {
			return damaged("a list of events: %v", in.Err())
		}
		return nil
	}
	if p.next <= earlyEvents {
		head, err := r.view.gatherHead(r.iter, r.slot, codec.View(p.key))
		if err := cmp.Or(err, add(head.stretches)); err != nil || p.last <= earlyEvents {
			return list, err
		}
	}
	// They come in order of their ends, so one that begins in the page may follow others that lie beyond it.
	for r.firstList(p); r.iter.Valid(); r.iter.Next() {
		if err := add(r.iter.Value()); err != nil {
			return nil, err
		}
		if end := stretchEnd(r.iter.Key()); end > p.last && end-p.last > longestStretch {
			break
		}
	}
	return list, r.iter.Error()
}

// firstList moves to the first list of late events that ends at the page's next position or later.
func (r *reading) firstList(p *page) bool {
	// Without bounds, a step past the history's end would pass the tombstones of all the records that follow it.
	r.iter.SetBounds(stretchKey(nil, r.slot, p.key, p.field, p.next), stretchKey(nil, r.slot, p.key, p.field, math.MaxUint64))
	return r.iter.First()
}

// gap returns the error for a page whose next event is missing.
func (r *reading) gap(p *page) error {
	// The first list from there on has a later event, unless it is cut, and so bounds the search.
	rest := &page{key: p.key, field: p.field, next: p.next, last: math.MaxUint64}
	r.iter.SetBounds(nil, nil)
	cuts, err := cutsOf(r.iter, r.slot, codec.View(p.key))
	if err != nil {
		return err
	}
	if len(cuts) == 0 && r.firstList(p) {
		rest.last = stretchEnd(r.iter.Key())
	}
	if err := r.iter.Error(); err != nil {
		return err
	}
	r.iter.SetBounds(nil, nil)
	list, err := r.stretchesFor(rest)
	if err != nil {
		return err
	}
	gap := &state.Gap{First: p.next, Next: math.MaxUint64}
	note := func(position uint64) {
		if position > gap.First {
			gap.Next = min(gap.Next, position)
		}
	}
	for _, s := range list {
		note(s.first)
	}
	var w entry.Write
	for _, b := range r.backlogs {
		for range b.blocks.walk(b.entries, &w) {
			for _, e := range w.Events {
				if string(w.Key) == p.key && string(e.Field) == p.field {
					note(e.Position)
				}
			}
		}
	}
	return gap
}

// newestAt returns the stretch that was written last, for each position from first to last that has any.
func newestAt(list []stretch, first, last uint64) map[uint64]*stretch {
	slices.SortFunc(list, func(a, b stretch) int { return cmp.Or(cmp.Compare(a.pack, b.pack), cmp.Compare(a.offset, b.offset)) })
	newest := map[uint64]*stretch{}
	for i := range list {
		s := &list[i]
		for position := max(s.first, first); position <= min(s.last(), last); position++ {
			newest[position] = s
		}
	}
	return newest
}
