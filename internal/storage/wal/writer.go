package wal

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/base/recycle"
)

const (
	blockSize = durable.BlockSize

	// minBlockedSegment is the smallest segment worth writing in whole blocks.
	minBlockedSegment = 16 * blockSize

	// firstContent is the room that a new file starts with. It doubles as needed.
	firstContent = 1 << 20

	// A sync costs more when the file has gained blocks. So a small write that needs
	// new ones is filled up with zeros to growthStep, for the next few to overwrite.
	// A file at most doubles by that, as a renewal or a restart may leave it after one batch.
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
	partial []byte   // the content of the segment's last, partly filled block, to be written again
	buffer  []byte
	review  recycle.Review
}

// write makes batch durable at position. If the batch is the first of a
// segment, write returns that segment.
func (w *writer) write(batch []byte, position uint64) (begun *segment, err error) {
	if w.segment != nil && w.segment.offset(position)+int64(len(batch)) <= w.segmentSize && !w.dir.spares.isOld(w.segment) {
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
	if w.unit() == blockSize && onDisk(file) {
		durable.BypassCache(file)
	}
	return nil
}

func (w *writer) extend(batch []byte, position uint64) error {
	s := w.segment
	finishBatch(batch, s.salt, position)

	// The file is durably longer than the log before the log grows, so only damage makes it end too soon.
	end := s.offset(position) + int64(len(batch))
	if needed := end + batchHeaderSize; w.fileSizeFor(needed) > s.size {
		if err := s.grow(w.fileSizeFor(max(needed, min(2*needed, w.segmentSize+batchHeaderSize)))); err != nil {
			return err
		}
	}

	first := sectorOf(s.offset(position) - int64(len(w.partial)))
	offset := first * SectorSize
	length := w.fileSizeFor(end) - offset
	if s.unwritten > 0 && offset+length > s.unwritten {
		if length <= smallWrite && onDisk(w.file) {
			length = max(length, min(growthStep, offset, s.size-offset)&^(blockSize-1))
		}
		s.unwritten = offset + length
	}
	data := w.alignedBuffer(int(length))
	fillSectors(data, first, w.partial, batch)

	kept := int(end % contentIn(w.unit()))
	if kept < len(batch)+len(w.partial) {
		w.partial, batch = w.partial[:0], batch[len(batch)-kept:]
	}
	w.partial = append(w.partial, batch...)

	if _, err := w.file.WriteAt(data, offset); err != nil {
		return err
	}
	return w.file.SyncData()
}

// pad makes a batch end with its last block, unless that would more than double it. The next write then repeats nothing.
func (w *writer) pad(batch []byte) []byte {
	block := int(contentIn(w.unit()))
	rest := block - (len(w.partial)+len(batch))%block
	if rest < recordHeaderSize || rest == block || rest > len(batch) {
		return batch
	}
	rest -= recordHeaderSize
	return append(order.AppendUint64(batch, uint64(rest)|paddingFlag), make([]byte, rest)...)
}

// unit returns the size that writes are a multiple of.
func (w *writer) unit() int64 {
	if w.segmentSize >= minBlockedSegment {
		return blockSize
	}
	return SectorSize
}

// fileSizeFor returns the size of the whole units that hold so much content.
func (w *writer) fileSizeFor(content int64) int64 {
	return (fileSizeFor(content) + w.unit() - 1) &^ (w.unit() - 1)
}

// alignedBuffer returns memory that starts on a block boundary.
func (w *writer) alignedBuffer(length int) []byte {
	buffer := slices.Grow(w.buffer[:0], length+blockSize)
	if w.buffer = nil; cap(buffer) <= maxKeptBuffer && w.review.Keeps(buffer[:length+blockSize]) {
		w.buffer = buffer
	}
	return durable.Aligned(buffer)[:length]
}

func (w *writer) close() error {
	file := w.file
	if file == nil {
		return nil
	}
	w.file = nil
	return file.Close()
}
