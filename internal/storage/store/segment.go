package store

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// A segment is what a checkpoint or a merge has written of one span: a table of heads with one
// of their events, a table of completion records, or an event file. Its contents never change.
type segment struct {
	span
	// main has the heads, the completion records, or an event file's events. A segment without events has no table for them.
	main, events *table.Table
	// patch is set for an event file whose patch has yet to be written back (event_patch.go).
	patch *table.Table
	// old takes the place of both until the segment is converted.
	old *oldPart

	id uint64
	// level is recordsLevel for completion records. Within a level, the higher rank is newer.
	level int
	rank  uint64
	census

	// holders are the view and the readings. The last to let go deletes the files.
	holders atomic.Int32
	gaps    gaps
	// sharesFile is set if the main table's file is another segment's to delete. This one holds its successor, if any.
	sharesFile bool
	successor  *segment
	// followsReaders is set while the segment that this one has succeeded is still held.
	followsReaders atomic.Bool
	// mergingTo is set once part of an event file has been merged into another run. It is that run's highest origin.
	mergingTo atomic.Uint64

	// Store.writing guards the rest.

	// taintedAt is since when the segment has had cuts, or bytes that must leave the disk. It is 0 if it has neither.
	taintedAt uint64
	// hidden are the samples of its events that are known to be under cuts. Until its commit, hides has what its own cuts add to others'.
	hidden table.Samples
	hides  hiding
	// vacated is the share of the segment in slots that have gone.
	vacated float64
	// dead is how many of an event file's events the last marking found no pointer to, or an estimate since then.
	// deadShare is about how much of its size they take. Neither is stored.
	dead      int
	deadShare float64
	// busy is set while a chore replaces the segment, and vacatedMeanwhile if a slot in it goes then.
	busy, vacatedMeanwhile bool
	// siftedAt is the liveSlots.progress by which a merge has left out completion records.
	siftedAt    uint64
	putOffUntil time.Time
}

// A census is what the tidier knows of a segment without reading it.
type census struct {
	// size is the bytes of the packs before coding and compression. mainSize has those in the main table, less what heads carry.
	size, mainSize int
	// items are heads or completion records.
	items, slots int
	// cuts counts the records that have any, and erasures those that were erased.
	cuts, erasures int
	// carries is set if any head carries stretches.
	carries  bool
	carriers carriers
	// onlyShort is set if it is known that no record fills a pack of events. It is not stored.
	onlyShort bool
	// lowest and highest bound the deadlines of heads, or the seqs of completion records.
	lowest, highest uint64
	// samples are evenly spaced through the packs. They tell how much is garbage, without a count for each shard.
	samples []sample
}

// A sample is the slot and seq of a completion record, or the slot of a head, or it names an event (event_sample.go).
type sample struct {
	slot slot
	seq  uint64
}

const maxSamples = 64

// itemWeight stands for the time and the memory that a merge spends on an item, whatever its size.
const itemWeight = 64

func (c *census) weight() int { return c.size + itemWeight*c.items }

func totalWeight(segments []*segment) (weight int) {
	for _, s := range segments {
		weight += s.weight()
	}
	return weight
}

// totalSize is before compression.
func totalSize(segments []*segment) (size int) {
	for _, s := range segments {
		size += s.size
	}
	return size
}

func hull(segments []*segment) span {
	all := segments[0].span
	for _, s := range segments[1:] {
		all = all.join(s.span)
	}
	return all
}

// shareOf estimates how much of the segment is like some of its samples.
func (c *census) shareOf(counts func(sample) bool) float64 {
	count := 0
	for _, sample := range c.samples {
		if counts(sample) {
			count++
		}
	}
	return float64(count) / float64(max(len(c.samples), 1))
}

// A censusTaker counts what a writer packs.
type censusTaker struct {
	census
	slot slot
	// spacing is the bytes from one sample to the next.
	spacing int
}

func newCensusTaker() censusTaker {
	return censusTaker{census: census{lowest: math.MaxUint64, onlyShort: true}, spacing: 1}
}

// count notes that some bytes were packed.
func (c *censusTaker) count(item sample, size int) {
	if c.size += size; item.slot != c.slot {
		c.slot, c.slots = item.slot, c.slots+1
	}
	for len(c.samples)*c.spacing < c.size {
		c.samples = append(c.samples, item)
		if len(c.samples) == maxSamples {
			for i := range maxSamples / 2 {
				c.samples[i] = c.samples[2*i]
			}
			c.samples, c.spacing = c.samples[:maxSamples/2], 2*c.spacing
		}
	}
}

// newSegment takes finished tables.
func (s *Store) newSegment(level int, c census, main, events *table.Table) *segment {
	if level != recordsLevel && level != eventsLevel && c.slots == 1 {
		c.samples = slices.Clone(c.samples[:1])
	}
	return &segment{span: tableSpan(level, main), main: main, events: events, id: main.Number, level: level, census: c}
}

func tableSpan(level int, t *table.Table) span {
	if level == eventsLevel {
		return span{eventsPoint(t.First), eventsPoint(t.Last).next()}
	}
	return span{keyPoint(t.First), keyPoint(t.Last).next()}
}

func (s *segment) tables() []*table.Table {
	return slices.DeleteFunc([]*table.Table{s.main, s.events, s.patch}, func(t *table.Table) bool { return t == nil })
}

func fileSize(segments ...*segment) (size uint64) {
	for _, s := range segments {
		for _, t := range s.tables() {
			size += uint64(t.Size)
		}
	}
	return size
}

// mayHave never waits for the disk, and needs no hold on the segment.
func (s *segment) mayHave(p point, hash uint64) bool {
	if s.old != nil {
		return s.has(p) && s.old.MayHave(uint32(p.slot), p.key)
	}
	return s.main.MayHave(hash) && s.has(p)
}

// hold is called under Store.mu or Store.writing, for segments of the present view.
func hold(segments []*segment) []*segment {
	for _, s := range segments {
		s.holders.Add(1)
	}
	return segments
}

func (s *segment) holdUnlessGone() bool {
	for {
		if holders := s.holders.Load(); holders == 0 || s.holders.CompareAndSwap(holders, holders+1) {
			return holders > 0
		}
	}
}

func (s *Store) release(segments []*segment) {
	for _, held := range segments {
		if held.holders.Add(-1) == 0 {
			s.failure.report(s.delete(held))
		}
	}
}

// releaseInBackground is for a caller that must not wait while large files are deleted.
func (s *Store) releaseInBackground(segments []*segment) {
	if s.simulation != nil {
		s.release(segments)
		return
	}
	for _, held := range segments {
		if held.holders.Add(-1) == 0 {
			s.background.Go(func() { s.failure.report(s.delete(held)) })
		}
	}
}

// delete is for a segment that the manifest does not name.
func (s *Store) delete(gone *segment) error {
	if gone.old != nil {
		s.leaveOld()
	}
	if gone.successor != nil {
		defer s.leaveFile(gone.successor)
	}
	if gone.isLent() {
		gone.main.DropCache()
	}
	for _, t := range gone.tables() {
		end := t.Remove
		if t == gone.main && gone.sharesFile {
			end = t.Close
		}
		if err := end(); err != nil {
			return err
		}
	}
	return nil
}

// abandon deletes segments that were never committed.
func (s *Store) abandon(segments []*segment) {
	for _, unused := range segments {
		_ = s.delete(unused) // The next Open removes what is left.
	}
}

func (s *segment) appendTo(buf []byte) []byte {
	buf = codec.AppendUints(buf, uint64(s.level), s.rank, s.taintedAt, s.lowest, s.highest)
	for _, n := range [...]int{s.size, s.mainSize, s.items, s.slots, s.cuts, s.erasures, len(s.samples)} {
		buf = codec.AppendUint(buf, n)
	}
	for _, sample := range s.samples {
		buf = codec.AppendUints(buf, uint64(sample.slot), sample.seq)
	}
	buf = codec.AppendUint(buf, len(s.tables()))
	for _, t := range s.tables() {
		buf = t.AppendTo(buf)
	}
	if s.old != nil {
		buf = codec.AppendBytes(codec.AppendUints(buf, s.old.epoch, uint64(s.end.slot), uint64(s.start.slot)), s.start.key)
	} else if s.carries {
		buf = codec.AppendBool(codec.AppendUints(buf, uint64(s.hidden)), true)
	} else if s.hidden != 0 {
		buf = codec.AppendUints(buf, uint64(s.hidden))
	}
	return buf
}

func (s *Store) readSegment(id uint64, r *codec.Reader) *segment {
	read := &segment{id: id, level: int(r.Uint()), rank: r.Uint(), taintedAt: r.Uint()}
	c := &read.census
	c.lowest, c.highest = r.Uint(), r.Uint()
	for _, n := range [...]*int{&c.size, &c.mainSize, &c.items, &c.slots, &c.cuts, &c.erasures} {
		*n = int(r.Uint())
	}
	for range r.Count() {
		c.samples = append(c.samples, sample{slot(r.Uint()), r.Uint()})
	}
	tables := r.Uint()
	if tables == 0 {
		read.old = &oldPart{epoch: r.Uint()}
		read.end.slot, read.start = slot(r.Uint()), point{slot(r.Uint()), bytes.Clone(r.Bytes())}
		return read
	}
	main := table.ReadInfo(r)
	if tables > 1 && read.isEventFile() {
		read.patch = s.tables.Open(table.ReadInfo(r))
	} else if tables > 1 {
		read.events = s.tables.Open(table.ReadInfo(r))
	}
	read.main = s.tables.OpenPatched(main, read.patch)
	read.span = tableSpan(read.level, read.main)
	if r.More() {
		read.hidden = table.Samples(r.Uint())
	}
	read.carries = r.More() && r.Bool()
	return read
}
