package store

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// earlyEvents is how many events of each history are listed with the head. It
// bounds the head's value, and is part of the disk format.
const earlyEvents = 32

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

// Events implements state.Reader.
func (s *Store) Events(shard uint32, key, field string, first, last uint64) (_ []*api.Event, err error) {
	r, err := s.read(shard)
	if err != nil {
		return nil, err
	}
	defer r.finish(&err)
	p := &page{key: key, field: field, next: first, last: last}
	// The disk has the older events, so a page that starts in the buffers ends there.
	r.fillFromBuffers(p)
	if !p.full() {
		if err := r.fillFromDisk(p); err != nil {
			return nil, err
		}
		r.fillFromBuffers(p)
	}
	if !p.full() {
		return nil, fmt.Errorf("history %q of %q has %w %d", field, key, state.ErrNoEvent, p.next)
	}
	return p.events, nil
}

// fillFromBuffers takes the newest event at each position. An older one is of a history since erased or deleted.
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

func (r *reading) fillFromDisk(p *page) (err error) {
	texts, err := r.texts()
	if err != nil {
		return err
	}
	defer finish(texts.iter, &err)
	if p.next <= earlyEvents {
		head, err := r.view.gatherHead(r.iter, r.slot, codec.View(p.key))
		if err != nil {
			return err
		}
		if err := p.fill(texts, head.stretches); err != nil || p.full() || p.next <= earlyEvents {
			return err
		}
	}
	// Without bounds, a step past the history's end would pass the tombstones of all the records that follow it.
	r.iter.SetBounds(stretchKey(nil, r.slot, p.key, p.field, p.next), stretchKey(nil, r.slot, p.key, p.field, math.MaxUint64))
	for r.iter.First(); r.iter.Valid(); r.iter.Next() {
		if err := p.fill(texts, r.iter.Value()); err != nil || p.full() {
			return err
		}
	}
	return r.iter.Error()
}

// fill adds the events that the page wants from a list of stretches.
func (p *page) fill(texts *textReader, stretches []byte) error {
	list, err := parseStretches(stretches)
	if err != nil {
		return err
	}
	for _, s := range list {
		if p.full() || string(s.field) != p.field || s.last() < p.next {
			continue
		}
		err := texts.fetch(s, func(e event) {
			if e.position == p.next && !p.full() {
				p.add(&api.Event{Position: e.position, Event: string(e.text), Client: string(e.client), Seq: e.seq})
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
