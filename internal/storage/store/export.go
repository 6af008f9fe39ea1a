package store

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A snapshot retells a shard as writes that would rebuild it. So it does not
// depend on the layout of either disk, and leaves all garbage behind.
type snapshot struct {
	reading
	// buffered is a copy of the writes that follow the view. Holding on to them
	// where they are would hold all other shards' too.
	buffered  []byte
	frameSize int
	err       error
}

// Export implements state.Store.
func (s *Store) Export(shard uint32) state.Snapshot {
	r, err := s.read(shard)
	pinned := &snapshot{reading: r, frameSize: s.sizes.frame, err: err}
	for _, b := range slices.Backward(r.backlogs) {
		pinned.buffered = b.gather(pinned.buffered)
	}
	pinned.releaseBacklogs()
	return pinned
}

// WriteTo implements state.Snapshot.
func (s *snapshot) WriteTo(w io.Writer) (int64, error) {
	if s.err != nil {
		return 0, s.err
	}
	out := newFrameWriter(w, s.frameSize)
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
	texts.keepPacksOpen()

	var list []stretch
	write := entry.Write{Events: make([]entry.Event, 1)}
	sendEvent := func(e event) {
		write.Client, write.Seq = e.client, e.seq
		write.Events[0] = entry.Event{Field: e.field, Position: e.position, Text: e.text}
		out.add(&write, true)
	}
	sendEvents := func(stretches []byte) (err error) {
		list, err = parseStretches(list, stretches)
		for i := 0; i < len(list) && err == nil; i++ {
			err = texts.fetch(list[i], sendEvent)
		}
		return cmp.Or(err, out.err)
	}
	// Heads and later stretches are in the same order, and every stretch has a head.
	var prefix []byte
	later := s.iter
	later.SeekGE(listPrefix(nil, s.slot))
	err = eachHead(s.iter, s.view.heads, s.slot, s.slot, func(h *head) error {
		if h.empty() {
			return nil
		}
		write.Key, prefix = h.key, stretchPrefix(prefix[:0], s.slot, h.key)
		err := sendEvents(h.stretches)
		for ; err == nil && later.Valid() && bytes.HasPrefix(later.Key(), prefix); later.Next() {
			err = sendEvents(later.Value())
		}
		out.add(&entry.Write{Key: h.key, Head: h.value}, true)
		return cmp.Or(err, later.Error())
	})
	if err == nil && later.Valid() && bytes.Compare(later.Key(), deadlinePrefix(s.slot)) < 0 {
		return damaged("the events at %q have no head", later.Key())
	}
	return cmp.Or(err, later.Error())
}

// writeRecords goes from old segments to new, so each client's records rise.
func (s *snapshot) writeRecords(out *frameWriter) error {
	c := newRecordCursor(s.iter)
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
	s.finish(&err)
	*s = snapshot{err: errors.New("the snapshot is closed")}
	return err
}
