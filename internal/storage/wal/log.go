package wal

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/recycle"
)

const (
	// DefaultSegmentSize applies when Config.SegmentSize is zero.
	DefaultSegmentSize = 64 << 20

	// maxKeptBuffer stops one huge batch from holding its memory for good.
	maxKeptBuffer = 8 << 20
)

// ErrDamaged means that something which had been synced is missing or wrong.
var ErrDamaged = errors.New("wal: the log is damaged")

var errClosed = errors.New("wal: the log is closed")

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// Config says where a log lives.
type Config struct {
	FS  vfs.FS
	Dir string
	// SegmentSize is the size at which the log moves on to another file. What
	// one Sync writes is never split, so a file may grow larger.
	SegmentSize int64
	// Doubt is called by Open, before any file is changed, if the log's end is damaged:
	// batches that were synced may be lost, and no loss of power explains it. If it returns
	// nil, the log ends before the damage. Without it, Open returns ErrDamaged.
	Doubt func(reason error) error
}

// Log is an open log. Its locks are taken in the order of its fields.
type Log struct {
	dir  *directory
	pads atomic.Bool

	// syncing belongs to Sync.
	syncing struct {
		sync.Mutex
		writer writer
		idle   []byte // the buffer that Append gets next
		review recycle.Review
		err    error // once set, the state of the disk is unknown
	}

	// dropping is held throughout DropBefore.
	dropping sync.Mutex

	// reading is shared by reads, so that a file is not reused under them.
	reading sync.RWMutex

	// mu is never held during I/O.
	mu struct {
		sync.Mutex
		batch    []byte // empty, or room for a header and then records
		end      uint64
		padding  uint64 // lies between end and the next batch
		synced   uint64
		segments []*segment // those with synced batches, oldest first
		closed   bool
	}
}

// Append adds a copy of record to the log, in memory, and returns the position
// of its first byte. The caller bounds how much it appends between syncs.
func (l *Log) Append(record []byte) (position uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.mu.batch) == 0 {
		l.mu.batch = append(l.mu.batch, make([]byte, batchHeaderSize)...)
		l.mu.end, l.mu.padding = l.mu.end+l.mu.padding+batchHeaderSize, 0
	}
	l.mu.batch = order.AppendUint64(l.mu.batch, uint64(len(record)))
	l.mu.batch = append(l.mu.batch, record...)
	position = l.mu.end + recordHeaderSize
	l.mu.end = position + uint64(len(record))
	return position
}

// PadBatches lets later batches end with a block of the file, which halves what a sync wastes. It needs format 9.
func (l *Log) PadBatches() { l.pads.Store(true) }

// End returns the position just past the last appended record. Just after Open, that may be past padding too.
func (l *Log) End() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.mu.end
}

// Sync makes all records appended so far durable and returns their End. After
// an error every later call fails too.
func (l *Log) Sync() (synced uint64, err error) {
	s := &l.syncing
	s.Lock()
	defer s.Unlock()
	if s.err != nil {
		return 0, s.err
	}

	l.mu.Lock()
	batch, start, end := l.mu.batch, l.mu.synced, l.mu.end
	if size := len(batch); size > 0 && l.pads.Load() {
		batch = s.writer.pad(batch)
		l.mu.padding = uint64(len(batch) - size)
	}
	l.mu.batch, s.idle = s.idle[:0], nil
	l.mu.Unlock()
	if cap(batch) <= maxKeptBuffer && s.review.Keeps(batch) {
		s.idle = batch
	}
	if len(batch) == 0 {
		return end, nil
	}

	begun, err := s.writer.write(batch, start)
	if err != nil {
		s.err = fmt.Errorf("wal: sync: %w", err)
		return 0, s.err
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	if begun != nil {
		l.mu.segments = append(l.mu.segments, begun)
	}
	l.mu.synced = start + uint64(len(batch))
	return end, nil
}

// ReadAt fills p from position. The bytes must lie inside one synced record.
// They are not verified: the caller keeps checksums for the parts it reads.
func (l *Log) ReadAt(p []byte, position uint64) error {
	l.reading.RLock()
	defer l.reading.RUnlock()
	s, err := l.locate(position, uint64(len(p)))
	if err != nil {
		return err
	}
	offset := s.offset(position)
	s.prefetch(sectorOf(offset) * SectorSize)
	_, err = s.ReadAt(p, offset)
	return err
}

// locate finds the segment that holds length bytes at position.
func (l *Log) locate(position, length uint64) (*segment, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.mu.closed {
		return nil, errClosed
	}
	i := segmentAt(l.mu.segments, position)
	if i < 0 {
		return nil, fmt.Errorf("wal: position %d is not in the log", position)
	}
	limit := l.mu.synced
	if i+1 < len(l.mu.segments) {
		limit = l.mu.segments[i+1].start
	}
	if position > limit || length > limit-position {
		return nil, fmt.Errorf("wal: the %d bytes at position %d are not in a synced record", length, position)
	}
	return l.mu.segments[i], nil
}

// segmentAt returns the index of the last segment that starts at or before
// position, or -1.
func segmentAt(segments []*segment, position uint64) int {
	return sort.Search(len(segments), func(i int) bool { return segments[i].start > position }) - 1
}

// DropBefore frees the segments that lie wholly below position, except the
// newest. It also readies the files that Sync needs next, so call it regularly.
func (l *Log) DropBefore(position uint64) error {
	l.dropping.Lock()
	defer l.dropping.Unlock()

	l.mu.Lock()
	segments, closed := l.mu.segments, l.mu.closed
	l.mu.Unlock()
	if closed {
		return errClosed
	}

	if count := segmentAt(segments, position); count > 0 {
		if err := l.dir.markFirst(segments[count]); err != nil {
			return fmt.Errorf("wal: drop: %w", err)
		}
		l.reading.Lock()
		l.mu.Lock()
		l.mu.segments = slices.Clone(l.mu.segments[count:])
		l.mu.Unlock()
		l.reading.Unlock()
		if err := l.dir.retire(segments[:count]); err != nil {
			return fmt.Errorf("wal: drop: %w", err)
		}
	}
	if err := l.dir.ensureSpares(); err != nil {
		return fmt.Errorf("wal: drop: %w", err)
	}
	return nil
}

// Close waits for calls under way and closes the files. It does not sync:
// records appended since the last Sync are lost.
func (l *Log) Close() error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	l.dropping.Lock()
	defer l.dropping.Unlock()
	l.reading.Lock()
	defer l.reading.Unlock()

	l.mu.Lock()
	segments, closed := l.mu.segments, l.mu.closed
	l.mu.segments, l.mu.closed = nil, true
	l.mu.Unlock()
	if closed {
		return nil
	}
	l.syncing.err = errClosed
	return errors.Join(l.syncing.writer.close(), closeAll(segments), l.dir.close())
}
