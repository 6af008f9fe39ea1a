package wal

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
)

const replayBuffer = 1 << 20

// Open opens or creates the log, and passes replay every record from position
// from on: 0 for all that were not dropped, or else an End that was synced. A
// record is valid only during the call. If Open fails, whatever was replayed
// must be discarded; if the log is damaged, its files are left as they were.
//
// Afterwards everything up to End is durable. The records of a Sync that did
// not finish are all there or all gone.
func Open(c Config, from uint64, replay func(position uint64, record []byte) error) (*Log, error) {
	if c.SegmentSize < 0 {
		return nil, fmt.Errorf("wal: the segment size %d is negative", c.SegmentSize)
	}
	dir, err := openDirectory(c.FS, c.Dir)
	if err != nil {
		return nil, fmt.Errorf("open the log in %s: %w", c.Dir, err)
	}
	l := &Log{dir: dir}
	l.syncing.writer = writer{dir: dir, segmentSize: cmp.Or(c.SegmentSize, DefaultSegmentSize)}
	dir.firstFileSize = l.syncing.writer.fileSizeFor(min(l.syncing.writer.segmentSize, firstContent) + batchHeaderSize)
	if err := l.recover(&recovery{from: from, replay: replay}, c.Doubt); err != nil {
		return nil, fmt.Errorf("open the log in %s: %w", c.Dir, errors.Join(err, l.Close()))
	}
	return l, nil
}

func (l *Log) recover(r *recovery, doubt func(error) error) error {
	numbers, litter, err := l.dir.list()
	if err != nil {
		return err
	}
	segments, err := l.dir.openSegments(numbers)
	if err != nil {
		return err
	}
	l.mu.segments = segments // for Close, if recovery fails
	used, err := r.run(segments)
	if err != nil {
		return err
	}
	if used == 0 && l.dir.first > 1 {
		return damaged("segment %d has lost its records", l.dir.first)
	}
	// Nothing else would show a later batch that has landed on the log's first.
	if used > 0 && l.dir.hasStart && segments[0].start != l.dir.start {
		return damaged("the log starts at position %d, and not at %d", segments[0].start, l.dir.start)
	}
	if r.doubt != nil {
		if slices.ContainsFunc(segments, (*segment).hasBadPage) {
			return damaged("a page cannot be read, and the log may go on beyond position %d", r.end)
		}
		if doubt == nil {
			return r.doubt
		}
		if err := doubt(r.doubt); err != nil {
			return err
		}
	}

	l.mu.segments, l.dir.spares.ready = slices.Clone(segments[:used]), segments[used:]
	l.mu.end, l.mu.synced = r.end, r.end
	l.dir.spares.next = l.dir.first + uint64(len(segments))
	for _, spare := range segments[used:] {
		// It may hold parts of a torn batch.
		if err := spare.reset(l.dir.firstFileSize); err != nil {
			return err
		}
	}
	for _, name := range litter {
		if err := l.dir.fs.Remove(name); err != nil {
			return err
		}
	}
	return l.dir.ensureSpares()
}

// recovery reads a log and changes nothing.
type recovery struct {
	from   uint64
	replay func(position uint64, record []byte) error

	end     uint64 // of the whole batches so far
	reached bool   // whether from was met, between two records
	body    []byte
	// claimed is the length of the batch at end, as far as its header is known.
	claimed int64
	// doubt is set if the log's end is damaged.
	doubt error
}

// run replays the log, and returns how many segments hold whole batches.
func (r *recovery) run(segments []*segment) (used int, err error) {
	begun, err := findStarts(segments)
	if err != nil {
		return 0, err
	}
	if r.from == 0 && len(begun) > 0 {
		r.from = begun[0].start
	}
	if len(begun) > 0 && r.from < begun[0].start {
		return 0, damaged("position %d is before the log's start at %d", r.from, begun[0].start)
	}
	r.reached = r.from == 0

	for i, s := range begun {
		if i+1 < len(begun) && begun[i+1].start <= r.from {
			r.end = begun[i+1].start
			if contentIn(s.size) < s.offset(r.end) {
				return 0, damaged("segment %d is cut short", s.number)
			}
			continue
		}
		if i > 0 && s.start != r.end {
			return 0, damaged("segment %d has a bad batch at position %d", s.number-1, r.end)
		}
		if err := r.scan(s, s.start); err != nil {
			return 0, err
		}
	}
	if err := r.checkTail(begun, segments[len(begun):]); err != nil {
		return 0, err
	}
	if err := r.explainEnd(begun, segments[len(begun):]); err != nil {
		return 0, err
	}
	if !r.reached {
		return 0, damaged("no record ends at position %d; the log ends at %d", r.from, r.end)
	}
	if last := len(begun) - 1; last >= 0 && begun[last].start == r.end {
		return last, nil // its only batch is torn
	}
	return len(begun), nil
}

// findStarts returns the segments in which a batch was begun, with their start
// set. They must come before all the others.
func findStarts(segments []*segment) (begun []*segment, err error) {
	for i, s := range segments {
		header, ok, err := s.firstBatch()
		if err != nil {
			return nil, err
		}
		if !ok {
			continue
		}
		if i != len(begun) {
			return nil, damaged("segment %d has a bad first batch", segments[len(begun)].number)
		}
		if i > 0 && header.position <= begun[i-1].start {
			return nil, damaged("segment %d starts before the one that it follows", s.number)
		}
		s.start = header.position
		begun = append(begun, s)
	}
	return begun, nil
}

// scan replays a segment's batches, from the one at position up to the first that is not whole.
func (r *recovery) scan(s *segment, position uint64) error {
	r.end = position
	r.reached = r.reached || r.end == r.from
	left := contentIn(s.size) - s.offset(position)
	in := bufio.NewReaderSize(io.NewSectionReader(s, s.offset(position), left), int(min(left, replayBuffer)))
	data := make([]byte, batchHeaderSize)
	for r.claimed = batchHeaderSize; left >= batchHeaderSize; r.claimed = batchHeaderSize {
		if _, err := io.ReadFull(in, data); err != nil {
			return err
		}
		left -= batchHeaderSize
		header, ok := decodeBatchHeader(data, s.salt)
		if !ok {
			return nil
		}
		r.claimed += int64(min(header.bodyLength, uint64(s.size)))
		if header.bodyLength > uint64(left) {
			return nil
		}
		if header.position != r.end {
			return damaged("the batch for position %d lies at %d", header.position, r.end)
		}
		r.body = slices.Grow(r.body[:0], int(header.bodyLength))[:header.bodyLength]
		if _, err := io.ReadFull(in, r.body); err != nil {
			return err
		}
		left -= int64(len(r.body))
		if !header.matches(r.body) {
			return nil
		}
		if err := r.replayBatch(r.body); err != nil {
			return err
		}
	}
	return nil
}

func (r *recovery) replayBatch(body []byte) error {
	r.end += batchHeaderSize
	for len(body) > 0 {
		payload, size := firstRecord(body)
		if size == 0 {
			return damaged("the record at position %d overruns its batch", r.end)
		}
		if r.reached && payload != nil {
			if err := r.replay(r.end+recordHeaderSize, payload); err != nil {
				return err
			}
		}
		body = body[size:]
		r.end += uint64(size)
		r.reached = r.reached || r.end == r.from
	}
	return nil
}

// checkTail looks for a batch beyond the one at which replay stopped, which
// would prove that one to have been synced. It can be in the same segment, or
// in the next if that only seems empty because its first header is bad.
func (r *recovery) checkTail(begun, empty []*segment) error {
	var found bool
	var err error
	if len(begun) > 0 {
		last := begun[len(begun)-1]
		_, _, found, err = last.nextBatch(last.offset(r.end) + 1)
	}
	if !found && err == nil && len(empty) > 0 {
		_, _, found, err = empty[0].nextBatch(segmentHeaderSize)
	}
	if found {
		return damaged("the batch at position %d is bad, and a later one follows it", r.end)
	}
	return err
}

// explainEnd sets doubt unless the log may end where it does because no more was
// written, or because power was lost. The next batch would lie after the last, or
// at the start of the next segment, and all its sectors would be sound.
func (r *recovery) explainEnd(begun, empty []*segment) error {
	check := func(s *segment, offset, length int64) error {
		sound, err := s.isSound(offset, length)
		if err == nil && !sound {
			r.doubt = damaged("segment %d is garbled or cut short where the log ends, at position %d", s.number, r.end)
		}
		return err
	}
	if len(empty) > 0 {
		if err := check(empty[0], segmentHeaderSize, batchHeaderSize); err != nil {
			return err
		}
	}
	if len(begun) == 0 {
		return nil
	}
	last := begun[len(begun)-1]
	if len(empty) == 0 {
		r.doubt = damaged("the segment after %d is missing", last.number)
	}
	return check(last, last.offset(r.end), r.claimed)
}
