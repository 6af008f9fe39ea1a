package wal

import (
	"errors"
	"slices"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	blockSize = 4096

	// minBlockedSegment is the smallest segment worth writing in whole blocks.
	minBlockedSegment = 16 * blockSize

	// A sync costs more when the file has grown. So a small write that must
	// grow it is filled up with zeros to growthStep, for the next few to
	// overwrite.
	growthStep = 256 << 10
	smallWrite = growthStep / 4
)

// writer puts batches on the disk. It writes whole blocks, as direct I/O must;
// through the page cache, a part of a stale block would first be read.
type writer struct {
	dir         *directory
	segmentSize int64

	segment *segment // nil until the first batch since Open
	file    vfs.File // the segment's file again, since reads go through the cache
	partial []byte   // the segment's last, partly filled block, to be written again
	buffer  []byte
}

// write makes batch durable at position. If the batch is the first of a
// segment, write returns that segment.
func (w *writer) write(batch []byte, position uint64) (begun *segment, err error) {
	if w.segment != nil && w.segment.offset(position)+int64(len(batch)) <= w.segmentSize {
		return nil, w.extend(batch, position)
	}
	if begun, err = w.dir.takeSpare(); err != nil {
		return nil, err
	}
	if err = w.begin(begun, position); err == nil {
		err = w.extend(batch, position)
	}
	if err != nil {
		return nil, errors.Join(err, begun.file.Close())
	}
	return begun, nil
}

func (w *writer) begin(s *segment, position uint64) error {
	if err := w.close(); err != nil {
		return err
	}
	file, err := w.dir.fs.OpenReadWrite(w.dir.name(s.number, segmentSuffix), writeCategory)
	if err != nil {
		return err
	}
	s.start = position
	w.segment, w.file = s, file
	w.partial = encodeSegmentHeader(s.number, s.salt)
	if w.segmentSize >= minBlockedSegment && onDisk(file) {
		bypassCache(file)
	}
	return nil
}

func (w *writer) extend(batch []byte, position uint64) error {
	s := w.segment
	finishBatch(batch, s.salt, position)

	offset := s.offset(position) - int64(len(w.partial))
	filled := len(w.partial) + len(batch)
	length, whole := filled, filled
	if w.segmentSize >= minBlockedSegment {
		whole = filled &^ (blockSize - 1)
		length = (filled + blockSize - 1) &^ (blockSize - 1)
		if offset+int64(length) > s.size && length <= smallWrite && onDisk(w.file) {
			length = growthStep
		}
	}
	data := w.alignedBuffer(length)
	copy(data[copy(data, w.partial):], batch)
	clear(data[filled:])
	w.partial = append(w.partial[:0], data[whole:filled]...)

	if _, err := w.file.WriteAt(data, offset); err != nil {
		return err
	}
	s.size = max(s.size, offset+int64(length))
	return w.file.SyncData()
}

// alignedBuffer returns memory that starts on a block boundary.
func (w *writer) alignedBuffer(length int) []byte {
	buffer := slices.Grow(w.buffer[:0], length+blockSize)
	if cap(buffer) <= maxKeptBuffer {
		w.buffer = buffer
	}
	skip := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % blockSize)
	return buffer[skip : skip+length]
}

func (w *writer) close() error {
	file := w.file
	if file == nil {
		return nil
	}
	w.file = nil
	return file.Close()
}
