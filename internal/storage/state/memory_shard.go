package state

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
)

// memoryShard is one shard of a Memory. Its slices only grow at the end and
// shrink at the start, so clones can share them.
type memoryShard struct {
	heads     map[string][]byte
	histories map[historyID][]memoryEvent
	records   map[string][]memoryRecord
}

type historyID struct{ key, field string }

type memoryEvent struct {
	text, client  string
	seq, position uint64
}

type memoryRecord struct {
	seq uint64
	entry.Completion
}

func newMemoryShard() *memoryShard {
	return &memoryShard{
		heads:     map[string][]byte{},
		histories: map[historyID][]memoryEvent{},
		records:   map[string][]memoryRecord{},
	}
}

func (s *memoryShard) clone() *memoryShard {
	return &memoryShard{heads: maps.Clone(s.heads), histories: share(s.histories), records: share(s.records)}
}

// share copies a map of lists so that an append to a copy leaves the original alone.
func share[K comparable, V any](lists map[K][]V) map[K][]V {
	shared := make(map[K][]V, len(lists))
	for key, list := range lists {
		shared[key] = slices.Clip(list)
	}
	return shared
}

// apply adds an entry, and keeps its bytes.
func (s *memoryShard) apply(data []byte) error {
	var w entry.Write
	r := entry.Read(data)
	for r.Next(&w) {
		client, key := string(w.Client), string(w.Key)
		if w.Erases() {
			delete(s.heads, key)
			maps.DeleteFunc(s.histories, func(id historyID, _ []memoryEvent) bool { return id.key == key })
			continue
		}
		if records := s.records[client]; w.Completes() {
			if n := len(records); n > 0 && records[n-1].seq >= w.Seq {
				return fmt.Errorf("client %q: seq %d is applied after %d", client, w.Seq, records[n-1].seq)
			}
			s.records[client] = append(records, memoryRecord{w.Seq, w.Completion})
		}
		if key == "" {
			continue
		}
		if record.IsPatch(w.Head) && len(s.heads[key]) == 0 {
			return fmt.Errorf("%q is patched, and has no head", key)
		}
		s.heads[key] = record.Under(w.Head, s.heads[key])
		for _, event := range w.Events {
			if err := s.addEvent(historyID{key, string(event.Field)}, event, &w); err != nil {
				return err
			}
		}
	}
	return r.Err()
}

func (s *memoryShard) addEvent(id historyID, event entry.Event, w *entry.Write) error {
	history, exists := s.histories[id]
	switch before, n := event.DropsBefore(), len(history); {
	case before == entry.All:
		delete(s.histories, id)
	case before != 0:
		s.histories[id] = history[place(history, before):]
	case !exists && event.Position != 1 || n > 0 && event.Position != history[n-1].position+1:
		return fmt.Errorf("history %q: event %d is out of place", id, event.Position)
	default:
		s.histories[id] = append(history, memoryEvent{string(event.Text), string(w.Client), w.Seq, event.Position})
	}
	return nil
}

// place returns how many of a history's events are below a position.
func place(history []memoryEvent, position uint64) int {
	i, _ := slices.BinarySearchFunc(history, position, func(e memoryEvent, position uint64) int {
		return cmp.Compare(e.position, position)
	})
	return i
}

func (s *memoryShard) page(id historyID, first, last uint64) ([]*api.Event, error) {
	history := s.histories[id]
	var page []*api.Event
	for position, size := first, 0; position <= last && size < api.MaxPageSize; position++ {
		i := place(history, position)
		if i == len(history) {
			return nil, &Gap{position, math.MaxUint64}
		}
		event := history[i]
		if event.position != position {
			return nil, &Gap{position, event.position}
		}
		page = append(page, &api.Event{Position: position, Event: event.text, Client: event.client, Seq: event.seq})
		size += len(event.text)
	}
	return page, nil
}

func (s *memoryShard) find(query Query) Found {
	records := s.records[query.Client]
	if i, ok := search(records, query.Seq); ok {
		record := records[i].Completion
		record.Answer = bytes.Clone(record.Answer)
		return Found{Record: &record}
	}
	if n := len(records); n > 0 && records[n-1].seq >= query.Since {
		return Found{Latest: records[n-1].seq}
	}
	return Found{}
}

func (s *memoryShard) due(after Deadline, now uint64) (due []Deadline) {
	for key, head := range s.heads {
		if d := (Deadline{record.ExpiresAt(head), key}); record.Expired(head, now) && d.Compare(after) > 0 {
			due = append(due, d)
		}
	}
	slices.SortFunc(due, Deadline.Compare)
	return due
}

func (s *memoryShard) expire(keptFrom uint64) {
	for client, records := range s.records {
		switch expired, _ := search(records, keptFrom); {
		case expired == len(records):
			delete(s.records, client)
		case expired > 0:
			s.records[client] = records[expired:]
		}
	}
}

func search(records []memoryRecord, seq uint64) (int, bool) {
	return slices.BinarySearchFunc(records, seq, func(r memoryRecord, seq uint64) int {
		return cmp.Compare(r.seq, seq)
	})
}
