package store

import (
	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// A count of dead events says nothing of their room, as one event can be a thousand times as large as the next. So each
// sample of an event file names the event that has its byte, and the dead samples weigh the file's garbage with no read.
// Samples only say when a marking or a sweep is worth its cost. The exact count says whether a file is clean.

// A sampledRecord names a record in samples, by a part of its hash.
type sampledRecord struct {
	slot slot
	hash uint32
}

func (p point) sampled() sampledRecord { return sampledRecord{p.slot, uint32(p.hash())} }

// An event's sample has that hash in the upper half of its seq. The lower half is the position plus a hash of the field.
func (r sampledRecord) event(field []byte, position uint64) sample {
	return sample{r.slot, uint64(r.hash)<<32 | uint64(uint32(xxhash.Sum64(field)+position))}
}

func (s sample) record() sampledRecord { return sampledRecord{s.slot, uint32(s.seq >> 32)} }

// isAmong reports whether a sample is of one of some consecutive events of a history.
func (s sample) isAmong(record sampledRecord, field []byte, first, count uint64) bool {
	return s.record() == record && uint64(uint32(s.seq-record.event(field, first).seq)) < count
}

// hasSampleIn reports whether a sample fell on the last so many bytes that were counted.
func (c *censusTaker) hasSampleIn(size int) bool { return (len(c.samples)-1)*c.spacing >= c.size-size }

// nameSamples completes the samples that fell on a stretch of events, which was counted last and took size bytes.
func (c *censusTaker) nameSamples(record point, s *stretch, size int) {
	for i := len(c.samples) - 1; i >= 0 && i*c.spacing >= c.size-size; i-- {
		events, e := codec.NewReader(s.events), event{position: s.first}
		for e.read(&events); events.Len() >= c.size-i*c.spacing; e.read(&events) {
			e.position++
		}
		c.samples[i] = record.sampled().event(s.field, e.position)
	}
}

// samplesOf returns those of an event file that a pointer covers.
func (c *census) samplesOf(record *point, pointer *stretch) (found table.Samples) {
	sampled := record.sampled()
	for i, item := range c.samples {
		if item.record() == sampled && item.isAmong(sampled, pointer.field, pointer.first, pointer.count) {
			found |= 1 << i
		}
	}
	return found
}

func (c *census) allSamples() table.Samples { return 1<<len(c.samples) - 1 }

// shareIn returns how much of an event file some of its samples stand for.
func (c *census) shareIn(some table.Samples) float64 { return some.Share() / c.allSamples().Share() }

// keepSamples forgets all others, as their events have left the file. A census is never without samples, so one may only name a slot.
func (c *census) keepSamples(some table.Samples, orElse slot) {
	var kept []sample
	for i, item := range c.samples {
		if some&(1<<i) != 0 {
			kept = append(kept, item)
		}
	}
	if c.samples = kept; len(kept) == 0 {
		c.samples = []sample{{slot: orElse}}
	}
}

// addEventFiles notes the samples that a checkpoint's cuts hide.
func (h hiding) addEventFiles(files eventFiles, saved map[sampledRecord]cuts) {
	if len(saved) == 0 {
		return
	}
	for _, file := range files {
		for i, item := range file.samples {
			for _, c := range saved[item.record()] {
				if c.field == "" || item.isAmong(item.record(), codec.View(c.field), 0, c.before) {
					h[file] |= 1 << i
				}
			}
		}
	}
}
