package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A snapshot sends a shard in the order in which the receiver will keep it.
// Its segments are merged on the way, which leaves their garbage behind.
type snapshot struct {
	reading
	shard uint32
	// buffered is a copy of the writes that follow the view. Holding on to them
	// where they are would hold all other shards' too.
	buffered []byte
	err      error
	// censor may be nil.
	censor *censorship
	// fill is set if the shard may have holes.
	fill Filler
}

// Export implements state.Store.
func (s *Store) Export(shard uint32) state.Snapshot { return s.exportIf(tenancy.isReadable, shard) }

// ExportRemains is Export, but also takes a shard that is known to have holes. It leaves out the events that fill does not give.
func (s *Store) ExportRemains(shard uint32, fill Filler) state.Snapshot {
	pinned := s.exportIf(tenancy.hasRemains, shard)
	pinned.fill = fill
	return pinned
}

func (s *Store) exportIf(usable func(tenancy) bool, shard uint32) *snapshot {
	r, err := s.pinIf(usable, shard, func(v *view, slot slot) []*segment {
		return slices.Concat(v.ofSlot(slot), v.recordsOf(slot, 0), v.files.within(slotSpan(slot)))
	})
	pinned := &snapshot{reading: r, shard: shard, err: err}
	for _, b := range slices.Backward(r.backlogs) {
		pinned.buffered = b.gather(pinned.buffered)
	}
	pinned.releaseBacklogs()
	return pinned
}

func (s *snapshot) heads() []*segment {
	return those(s.segments, (*segment).inTree)
}

func (s *snapshot) records() []*segment {
	return those(s.segments, func(in *segment) bool { return in.level == recordsLevel && in.highest >= s.keptFrom })
}

// WriteTo implements state.Snapshot. To refuse a shard that is known to have holes does not make the store fail.
func (s *snapshot) WriteTo(w io.Writer) (int64, error) {
	if s.err != nil {
		return 0, s.err
	}
	if s.hasHoles && s.fill == nil {
		if s.store.onHoles != nil {
			s.store.onHoles(s.shard, true)
		}
		return 0, fmt.Errorf("this copy of shard %d lacks events, and will be replaced", s.shard)
	}
	out := newFrameWriter(w, s.store.sizes.frame)
	for _, write := range []func(*frameWriter) error{s.writeRecords, s.writeRows, s.writeBuffered} {
		if err := write(out); err != nil {
			return out.written, s.store.blame(err)
		}
	}
	err := out.end()
	return out.written, err
}

func (s *snapshot) writeRecords(out *frameWriter) error {
	var last record
	return s.store.eachRecord(s.records(), s.slot, s.slot, func(r *record) error {
		if s.censors(r) {
			if err := s.revise(r); err != nil {
				return err
			}
		}
		if r.seq >= s.keptFrom {
			first := out.begin(partRecords)
			out.frame = r.appendAfter(out.frame, &last, !first && bytes.Equal(r.client, last.client))
		}
		return out.err
	})
}

func (s *snapshot) writeRows(out *frameWriter) error {
	writeStretch := func(events *stretch) error {
		out.begin(partRows)
		out.frame = events.appendTo(out.frame, nil)
		return out.err
	}
	var key, field []byte
	missing := func(h *hole) error {
		if s.hasHoles {
			return s.fill.fillHole(key, field, h, writeStretch)
		}
		return h
	}
	events := s.store.newResolver(s.files, slotSpan(s.slot).end)
	defer events.close()
	return s.store.eachRow(s.heads(), slotSpan(s.slot), withEvents, func(r *row) error {
		if len(r.value) == 0 {
			return nil
		}
		out.begin(partRows)
		if out.frame = r.appendTo(out.frame); out.err != nil {
			return out.err
		}
		follow := func(next *stretch) error {
			key, field = r.key, next.field
			return events.resolveAround(&r.point, next, writeStretch, missing)
		}
		if s.remains == allButEvents {
			return r.eachStretchOrGap(follow, func(field []byte, h *hole) error { return s.fill.fillHole(r.key, field, h, writeStretch) })
		}
		return r.eachStretch(follow)
	})
}

func (s *snapshot) writeBuffered(out *frameWriter) error {
	var w entry.Write
	for rest := s.buffered; len(rest) > 0 && out.err == nil; {
		size := readWrite(rest, &w)
		out.begin(partWrites)
		out.frame, rest = append(out.frame, rest[:size]...), rest[size:]
	}
	return out.err
}

// Close implements state.Snapshot.
func (s *snapshot) Close() (err error) {
	s.finish(&err)
	s.buffered, s.err = nil, errors.New("the snapshot is closed")
	return err
}
