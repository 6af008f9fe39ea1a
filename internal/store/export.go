package store

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/parcelwise/waybill/internal/entry"
	"github.com/parcelwise/waybill/internal/state"
)

// A snapshot retells a shard as writes that would rebuild it. So it does not
// depend on the layout of either disk, and leaves all garbage behind.
type snapshot struct {
	reading
	// buffered is a copy of the writes that follow the view. Holding on to them
	// where they are would hold all other shards' too.
	buffered []byte
	err      error
}

// Export implements state.Store.
func (s *Store) Export(shard uint32) state.Snapshot {
	r, err := s.read(shard)
	pinned := &snapshot{reading: r, err: err}
	for _, b := range slices.Backward(r.backlogs) {
		pinned.buffered = b.gather(pinned.buffered)
	}
	pinned.backlogs = nil
	return pinned
}

// WriteTo implements state.Snapshot.
func (s *snapshot) WriteTo(w io.Writer) (int64, error) {
	if s.err != nil {
		return 0, s.err
	}
	out := newFrameWriter(w)
	if err := s.writeEffects(out); err != nil {
		return out.written, classify(err)
	}
	if err := s.writeRecords(out); err != nil {
		return out.written, classify(err)
	}
	var write entry.Write
	for range walk(0, s.buffered, &write) {
		out.add(&write, false)
	}
	err := out.end()
	return out.written, err
}

// writeEffects sends each event as a write with an empty head, and then the true head.
func (s *snapshot) writeEffects(out *frameWriter) (err error) {
	texts, err := s.texts()
	if err != nil {
		return err
	}
	defer finish(texts.iter, &err)

	var head entry.Write
	var list []stretch
	events := make([]entry.Event, 1)
	sendEvent := func(e event) {
		events[0] = entry.Event{Field: e.field, Position: e.position, Text: e.text}
		out.add(&entry.Write{Client: e.client, Seq: e.seq, Key: head.Key, Events: events}, true)
	}
	sendHead := func() {
		if len(head.Key) > 0 {
			out.add(&head, true)
		}
	}
	for range span(s.iter, headPrefix(nil, s.slot), deadlinePrefix(s.slot)) {
		if out.err != nil {
			break
		}
		stretches := s.iter.Value()
		if key, isHead := splitHeadKey(s.iter.Key()); isHead {
			sendHead()
			var value []byte
			if value, stretches, err = splitHead(stretches); err != nil {
				return err
			}
			head.Key, head.Head = append(head.Key[:0], key...), append(head.Head[:0], value...)
		}
		if list, err = parseStretches(list, stretches); err != nil {
			return err
		}
		for _, stretch := range list {
			if err := texts.fetch(stretch, sendEvent); err != nil {
				return err
			}
		}
	}
	sendHead()
	return cmp.Or(out.err, s.iter.Error())
}

// writeRecords goes from old segments to new, so each client's records rise.
func (s *snapshot) writeRecords(out *frameWriter) error {
	c := &recordCursor{iter: s.iter}
	for _, segment := range s.view.records {
		for ok := c.seek(segment, &record{slot: s.slot}); ok && c.slot == s.slot && out.err == nil; ok = c.next() {
			if c.seq >= s.keptFrom {
				out.add(&entry.Write{Client: c.client, Seq: c.seq, Completion: c.Completion}, false)
			}
		}
		if err := cmp.Or(out.err, c.err()); err != nil {
			return err
		}
	}
	return nil
}

// Close implements state.Snapshot.
func (s *snapshot) Close() (err error) {
	if s.iter != nil {
		finish(s.iter, &err)
	}
	*s = snapshot{err: errors.New("the snapshot is closed")}
	return err
}
