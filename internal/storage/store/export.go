package store

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"maps"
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
	buffered []byte
	sizes    *sizes
	err      error
}

// Export implements state.Store.
func (s *Store) Export(shard uint32) state.Snapshot {
	r, err := s.read(shard)
	pinned := &snapshot{reading: r, sizes: s.sizes, err: err}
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
	out := newFrameWriter(w, s.sizes.frame)
	for _, write := range []func(*frameWriter) error{s.writeTexts, s.writeHeads, s.writeRecords, s.writeLists, s.writeCuts, s.writeBuffered} {
		if err := write(out); err != nil {
			return out.written, classify(err)
		}
	}
	err := out.end()
	return out.written, err
}

// writeTexts hops from epoch to epoch. An old store has millions, and a shard that is quiet or came late has
// packs in few. So after some hops in vain it asks the stretches, which costs a pass over the shard's heads and lists.
func (s *snapshot) writeTexts(out *frameWriter) (err error) {
	holes, err := s.iter.Clone(pebble.CloneOptions{})
	if err != nil {
		return err
	}
	defer finish(holes, &err)

	epoch := uint64(0)
	for vain := 0; vain < s.sizes.vainHops; {
		if !s.iter.SeekGE(packPrefix(nil, kindTexts, epoch, s.slot)) {
			return s.iter.Error()
		}
		if key := s.iter.Key(); packEpoch(key) > epoch || packSlot(key) != s.slot {
			epoch, vain = max(packEpoch(key), epoch+1), vain+1
			continue
		}
		if err := s.writeEpoch(out, holes, epoch); err != nil {
			return err
		}
		epoch++
	}
	rest, err := s.epochsFrom(epoch)
	for i := 0; i < len(rest) && err == nil; i++ {
		s.iter.SeekGE(packPrefix(nil, kindTexts, rest[i], s.slot))
		err = s.writeEpoch(out, holes, rest[i])
	}
	return err
}

// writeEpoch starts at the epoch's first pack. It blanks the events that await the purge, as the receiver will not know of them.
func (s *snapshot) writeEpoch(out *frameWriter, holes *pebble.Iterator, epoch uint64) error {
	// Without bounds, each epoch's seek would pass the tombstones of all the later holes that were purged.
	holes.SetBounds(packPrefix(nil, kindHole, epoch, s.slot), packPrefix(nil, kindHole, epoch, s.slot+1))
	holes.First()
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
	return cmp.Or(out.err, s.iter.Error())
}

// epochsFrom returns in order the epochs, from one on, that the shard's stretches point to.
func (s *snapshot) epochsFrom(first uint64) ([]uint64, error) {
	epochs := map[uint64]bool{}
	note := func(stretches []byte) error {
		list, err := parseStretches(stretches)
		for _, s := range list {
			if s.epoch >= first {
				epochs[s.epoch] = true
			}
		}
		return err
	}
	err := eachHead(s.iter, s.view.heads, s.slot, s.slot, func(h *head) error { return note(h.stretches) })
	if err == nil {
		err = s.eachListed(func(_, stretches []byte) error { return note(stretches) })
	}
	return slices.Sorted(maps.Keys(epochs)), err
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
	return s.eachListed(func(key, value []byte) error {
		out.begin(partLists)
		out.frame = codec.AppendBytes(codec.AppendBytes(out.frame, key[listPrefixSize:]), value)
		return out.err
	})
}

func (s *snapshot) writeCuts(out *frameWriter) error {
	return eachWithin(s.iter, cutPrefix(s.slot), cutPrefix(s.slot+1), func(key, value []byte) error {
		cuts, err := parseCuts(value)
		out.begin(partCuts)
		out.frame = codec.AppendBytes(codec.AppendBytes(out.frame, cutRecord(key)), cuts.appendTo(nil))
		return cmp.Or(err, out.err)
	})
}

func (s *snapshot) eachListed(visit func(key, value []byte) error) error {
	return eachWithin(s.iter, listPrefix(nil, s.slot), listPrefix(nil, s.slot+1), visit)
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
