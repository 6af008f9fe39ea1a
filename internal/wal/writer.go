package wal

import "errors"

const (
	blockSize = 4096

	// minBlockedSegment is the smallest segment worth writing in whole blocks.
	minBlockedSegment = 16 * blockSize
)

// writer puts batches on the disk.
type writer struct {
	dir         *directory
	segmentSize int64
	segment     *segment // nil until the first batch since Open

	// buffer holds what the segment has in its last, partly filled block.
	// Writing whole blocks saves the kernel from reading the stale ones first.
	buffer []byte
}

// write makes batch durable at position. If the batch is the first of a
// segment, write returns that segment.
func (w *writer) write(batch []byte, position uint64) (begun *segment, err error) {
	if w.segment != nil && w.segment.offset(position)+int64(len(batch)) <= w.segmentSize {
		return nil, w.extend(batch, position)
	}
	if w.segment, err = w.dir.takeSpare(); err != nil {
		return nil, err
	}
	w.segment.start = position
	w.buffer = append(w.buffer[:0], encodeSegmentHeader(w.segment.number, w.segment.salt)...)
	if err := w.extend(batch, position); err != nil {
		return nil, errors.Join(err, w.segment.file.Close())
	}
	return w.segment, nil
}

func (w *writer) extend(batch []byte, position uint64) error {
	s := w.segment
	finishBatch(batch, s.salt, position)

	offset := s.offset(position) - int64(len(w.buffer))
	data := append(w.buffer, batch...)
	filled, partial := len(data), 0
	if w.segmentSize >= minBlockedSegment {
		partial = filled % blockSize
		data = append(data, make([]byte, (blockSize-partial)%blockSize)...)
	}
	if _, err := s.file.WriteAt(data, offset); err != nil {
		return err
	}
	s.size = max(s.size, offset+int64(len(data)))

	w.buffer = data[:0]
	if cap(data) > maxKeptBuffer {
		w.buffer = nil
	}
	w.buffer = append(w.buffer, data[filled-partial:filled]...)
	return s.file.SyncData()
}
