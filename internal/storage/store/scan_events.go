package store

import (
	"bytes"
	"maps"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
	fields "github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// ScanEvents is Scan, and also gives each record's events if they are wanted. It holds none of them in memory but those that are not yet saved.
func (s *Store) ScanEvents(pinned state.Snapshot, after string, wanted bool, visit func(key, head []byte, events state.EventWalk) error) error {
	p := pinned.(*snapshot)
	if !wanted || p.err != nil {
		return s.Scan(p, after, func(key, head []byte) error { return visit(key, head, nil) })
	}
	buffered, files := bufferedEventsOf(p), s.newResolver(p.files, slotSpan(p.slot).end)
	defer files.close()
	return s.scan(p, after, withEvents, func(key, head []byte, saved *row) error {
		return visit(key, head, func(visit func(field string, event *api.Event) error) error {
			h := eventScan{head: head, later: buffered[string(key)], visit: visit}
			if saved != nil && !h.later.erases {
				if err := saved.eachStretch(func(next *stretch) error { return files.resolve(&saved.point, next, h.takeSaved) }); err != nil {
					return err
				}
			}
			return h.end()
		})
	})
}

// bufferedEvents is what a snapshot's buffered writes do to one record's histories.
type bufferedEvents struct {
	erases    bool
	histories map[string]bufferedHistory
}

type bufferedHistory struct {
	deletes bool
	events  []*api.Event
}

func bufferedEventsOf(p *snapshot) map[string]bufferedEvents {
	all := map[string]bufferedEvents{}
	var w entry.Write
	for range walk(0, p.buffered, &w) {
		if w.Erases() {
			all[string(w.Key)] = bufferedEvents{erases: true}
		}
		for _, e := range w.Events {
			record := all[string(w.Key)]
			if record.histories == nil {
				record.histories = map[string]bufferedHistory{}
				all[string(w.Key)] = record
			}
			h := record.histories[string(e.Field)]
			if e.Position != 0 {
				h.events = append(h.events, &api.Event{Position: e.Position, Event: codec.ViewString(e.Text), Client: codec.ViewString(w.Client), Seq: w.Seq})
			} else if e.DropsBefore() == entry.All {
				h = bufferedHistory{deletes: true}
			}
			record.histories[string(e.Field)] = h
		}
	}
	return all
}

// An eventScan merges one record's saved events with its buffered ones. The head says which of them are kept.
type eventScan struct {
	head  []byte
	later bufferedEvents
	visit func(field string, event *api.Event) error
	// These describe the history that is being visited. Field is empty before the first.
	field []byte
	kept  fields.History
	event api.Event
}

func (h *eventScan) takeSaved(s *stretch) error {
	if !bytes.Equal(s.field, h.field) {
		if err := h.moveTo(s.field); err != nil {
			return err
		}
	}
	later, last := h.later.histories[string(s.field)], h.kept.Length
	if later.deletes {
		return nil
	} else if len(later.events) > 0 {
		last = later.events[0].Position - 1
	}
	events := codec.NewReader(s.events)
	for e := (event{position: s.first}); events.More() && e.position <= last; e.position++ {
		e.read(&events)
		h.event.Position, h.event.Event, h.event.Client, h.event.Seq = e.position, codec.ViewString(e.text), codec.ViewString(e.client), e.seq
		if err := h.give(&h.event); err != nil {
			return err
		}
	}
	return events.Err()
}

func (h *eventScan) give(event *api.Event) error {
	if event.Position < h.kept.First || event.Position > h.kept.Length {
		return nil
	}
	return h.visit(codec.ViewString(h.field), event)
}

// moveTo ends the present history with its buffered events, and begins another.
func (h *eventScan) moveTo(field []byte) error {
	for _, event := range h.later.histories[string(h.field)].events {
		if err := h.give(event); err != nil {
			return err
		}
	}
	delete(h.later.histories, string(h.field))
	h.field, h.kept = bytes.Clone(field), fields.HistoryOf(h.head, codec.ViewString(field), 0)
	return nil
}

// end visits all buffered events that are left.
func (h *eventScan) end() error {
	for _, field := range append(slices.Sorted(maps.Keys(h.later.histories)), "") {
		if err := h.moveTo(codec.View(field)); err != nil {
			return err
		}
	}
	return nil
}
