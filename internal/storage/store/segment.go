package store

import (
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// A segment is the packs of one kind from a range of epochs. It has its tables
// to itself, and is never changed, only replaced whole. Heads and records are keyed
// by the segment's last epoch. Texts keep their own, since stretches point at them.
type segment struct {
	kind        byte
	first, last uint64
	// size is the bytes of the packs, and items what they hold.
	size, items int
	maxSeq      uint64
	// samples are evenly spaced through the packs. They tell how much of the
	// segment is garbage, without a count for each shard.
	samples []sample
	// vacated is their share in slots that have gone, as of vacatedAt. Only the tidier uses these.
	vacated   float64
	vacatedAt vacancies
	// putOffUntil is the tidier's too. No rewrite begins with the segment before then.
	putOffUntil time.Time

	// Heads have a filter. The one in memory may have been folded to fewer words than are on disk.
	// That takes Store.writing, and readers use their view's.
	filter      filter
	filterWords int
}

// A sample is the slot and seq of a record, or the slot of a head or a text.
type sample struct {
	slot slot
	seq  uint64
}

// neverExpires is the seq in the sample of a head or a text.
const neverExpires = math.MaxUint64

const maxSamples = 64

func (s *segment) key() []byte { return packPrefix(nil, s.kind, s.last, noSlot) }

// garbageShare counts expired records, and what vacatedShare does.
func (s *segment) garbageShare(v *survey) float64 {
	if s.kind != kindRecords {
		return s.vacatedShare(v)
	}
	return s.shareNotKept(v.live.keeper())
}

// vacatedShare counts the items of slots that are no longer in use. A large store has
// many thousands of segments, and the tidier asks after every commit, so the answer is kept.
func (s *segment) vacatedShare(v *survey) float64 {
	if s.vacatedAt != v.vacancies {
		keeps := v.live.keeper()
		s.vacatedAt, s.vacated = v.vacancies, s.shareNotKept(func(slot slot, _ uint64) bool { return keeps(slot, neverExpires) })
	}
	return s.vacated
}

func (s *segment) shareNotKept(keeps func(slot, uint64) bool) float64 {
	garbage := 0
	for _, sample := range s.samples {
		if !keeps(sample.slot, sample.seq) {
			garbage++
		}
	}
	return float64(garbage) / float64(len(s.samples))
}

func (s *segment) encode() []byte {
	buf := codec.AppendUint(codec.AppendUint(nil, s.first), s.last)
	buf = codec.AppendUint(codec.AppendUint(buf, s.size), s.maxSeq)
	buf = codec.AppendUint(codec.AppendUint(buf, s.items), s.filterWords)
	for _, sample := range s.samples {
		buf = codec.AppendUint(codec.AppendUint(buf, sample.slot), sample.seq)
	}
	return buf
}

// loadSegments hops backwards from the end of each segment to the end of the one before.
func loadSegments(iter *pebble.Iterator, kind byte) ([]*segment, error) {
	var segments []*segment
	for end := []byte{kind + 1}; iter.SeekLT(end) && iter.Key()[0] == kind; {
		r := codec.NewReader(iter.Value())
		s := &segment{kind: kind, first: r.Uint(), last: r.Uint(), size: int(r.Uint()), maxSeq: r.Uint()}
		s.items, s.filterWords = int(r.Uint()), int(r.Uint())
		for r.More() {
			s.samples = append(s.samples, sample{slot(r.Uint()), r.Uint()})
		}
		if r.Err() != nil || s.first > s.last || !slices.Equal(iter.Key(), s.key()) {
			return nil, damaged("%q does not end a segment", iter.Key())
		}
		segments = append(segments, s)
		end = packPrefix(nil, kind, s.first, 0)
	}
	slices.Reverse(segments)
	return segments, iter.Error()
}

type segmentWriter struct {
	*tableWriter
	segment *segment
	// spacing is the bytes from one sample to the next.
	spacing int
}

func (s *Store) newSegmentWriter(kind byte, first, last uint64) *segmentWriter {
	return &segmentWriter{s.newTableWriter(kind), &segment{kind: kind, first: first, last: last}, 1}
}

// count notes that an item of some size was packed.
func (w *segmentWriter) count(item sample, size int) {
	s := w.segment
	s.size += size
	s.items++
	s.maxSeq = max(s.maxSeq, item.seq)
	for len(s.samples)*w.spacing < s.size {
		s.samples = append(s.samples, item)
		if len(s.samples) == maxSamples {
			for i := range maxSamples / 2 {
				s.samples[i] = s.samples[2*i]
			}
			s.samples, w.spacing = s.samples[:maxSamples/2], 2*w.spacing
		}
	}
}

// end follows the last pack. It returns the segment, or none if there were no packs.
func (w *segmentWriter) end() []*segment {
	if w.segment.size == 0 {
		return nil
	}
	w.set(w.segment.key(), w.segment.encode())
	return []*segment{w.segment}
}
