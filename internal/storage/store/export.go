package store

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A snapshot sends a shard in the order and the form in which the receiver will
// keep it. Event texts, which are most of the bytes, go as they lie. Heads and
// completion records are merged on the way, which leaves their garbage behind.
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
	for _, write := range []func(*frameWriter) error{s.writeTexts, s.writeHeads, s.writeRecords, s.writeLists, s.writeBuffered} {
		if err := write(out); err != nil {
			return out.written, classify(err)
		}
	}
	err := out.end()
	return out.written, err
}

// writeTexts hops from epoch to epoch. It blanks the events that await the purge, as the receiver will not know of them.
func (s *snapshot) writeTexts(out *frameWriter) (err error) {
	holes, err := s.iter.Clone(pebble.CloneOptions{})
	if err != nil {
		return err
	}
	defer finish(holes, &err)
	holes.SetBounds([]byte{kindHole}, []byte{kindHole + 1})

	for epoch := uint64(0); out.err == nil && s.iter.SeekGE(packPrefix(nil, kindTexts, epoch, s.slot)); epoch++ {
		if next := packEpoch(s.iter.Key()); next > epoch {
			epoch = next - 1
			continue
		}
		holes.SeekGE(packPrefix(nil, kindHole, epoch, s.slot))
		for prefix := packPrefix(nil, kindTexts, epoch, s.slot); out.err == nil && s.iter.Valid() && bytes.HasPrefix(s.iter.Key(), prefix); s.iter.Next() {
			pack, err := blankHoles(holes, s.iter.Key(), s.iter.Value())
			if err != nil {
				return err
			}
			if pack != nil {
				out.begin(partTexts)
				out.frame = codec.AppendBytes(codec.AppendUint(out.frame, textsNumber(s.iter.Key())), pack)
			}
		}
		if err := s.iter.Error(); err != nil {
			return err
		}
	}
	return cmp.Or(out.err, s.iter.Error())
}

func (s *snapshot) writeHeads(out *frameWriter) error {
	return eachHead(s.iter, s.view.heads, s.slot, s.slot, func(h *head) error {
		if !h.empty() {
			out.begin(partHeads)
			out.frame = h.appendTo(out.frame)
		}
		return out.err
	})
}

func (s *snapshot) writeRecords(out *frameWriter) error {
	var last record
	return eachRecord(s.iter, s.view.records, s.slot, s.slot, func(r *record) error {
		if r.seq >= s.keptFrom {
			first := out.begin(partRecords)
			out.frame = r.appendAfter(out.frame, &last, !first && bytes.Equal(r.client, last.client))
		}
		return out.err
	})
}

func (s *snapshot) writeLists(out *frameWriter) error {
	for key := range span(s.iter, listPrefix(nil, s.slot), listPrefix(nil, s.slot+1)) {
		out.begin(partLists)
		out.frame = codec.AppendBytes(codec.AppendBytes(out.frame, key[listPrefixSize:]), s.iter.Value())
		if out.err != nil {
			return out.err
		}
	}
	return s.iter.Error()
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
	*s = snapshot{err: errors.New("the snapshot is closed")}
	return err
}
