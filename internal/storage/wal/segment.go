package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/durable"
)

const (
	// searchChunk is how much nextBatch reads at a time.
	searchChunk = 1 << 20

	prefetchWindow = 256 << 10
	// prefetchAgain is after how many reads a window is asked for again, in case it has left the cache.
	// Asking costs twice what a read does, even if all is there.
	prefetchAgain = 64
)

// segment is one open file of the log.
type segment struct {
	file   vfs.File
	number uint64
	salt   uint64
	start  uint64 // the position of its first batch, once it has one
	size   int64  // of the file, durably
	// unwritten is where the file has no blocks yet. It is only a hint, and 0 if unknown.
	unwritten int64
	// badPages has the offsets of the pages that the disk has failed to return: see unreadable.go.
	badPages sync.Map

	// reads counts those of each window. In a larger segment, windows share their counts.
	reads [DefaultSegmentSize / prefetchWindow]atomic.Uint32
}

// offset turns a position in the log into an offset in the segment's content.
func (s *segment) offset(position uint64) int64 {
	return segmentHeaderSize + int64(position-s.start)
}

func (s *segment) readFile(p []byte, offset int64) error {
	n, err := s.file.ReadAt(p, offset)
	switch {
	case n == len(p):
		s.garble(p, offset)
		return nil
	case errors.Is(err, io.EOF):
		return damaged("segment %d is cut short at offset %d", s.number, offset+int64(n))
	case durable.BadSector(err):
		return s.readAround(p, offset)
	default:
		return fmt.Errorf("wal: read segment %d: %w", s.number, err)
	}
}

// prefetch brings the window around offset into the page cache, where direct
// writes leave nothing. One shard's entries lie too far apart for the kernel to
// see that they are read in order, so each would cost a disk read of its own.
func (s *segment) prefetch(offset int64) {
	window := offset / prefetchWindow
	if s.reads[window%int64(len(s.reads))].Add(1)%prefetchAgain == 1 {
		_ = s.file.Prefetch(window*prefetchWindow, prefetchWindow) // only a hint
	}
}

// load reads the header of a file that an earlier process left. That process
// may have died before a sync, or seen one fail, which leaves bytes in the page
// cache that are not on the disk. Recovery must see only what is on the disk.
func (s *segment) load() error {
	if err := s.file.SyncData(); err != nil {
		return err
	}
	if err := durable.DropCache(s.file); err != nil {
		return err
	}
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	s.size = info.Size()
	header := make([]byte, segmentHeaderSize)
	if _, err := s.ReadAt(header, 0); err != nil {
		return err
	}
	s.salt, err = decodeSegmentHeader(header, s.number)
	return err
}

// reset empties the segment, durably, by giving it a new salt. The header lies
// in one sector, so a crash leaves the old one or the new.
func (s *segment) reset(fileSize int64) error {
	s.salt = nextSalt(s.salt)
	s.badPages.Clear()
	sector := make([]byte, SectorSize)
	fillSectors(sector, 0, encodeSegmentHeader(s.number, s.salt), nil)
	if _, err := s.file.WriteAt(sector, 0); err != nil {
		return err
	}
	s.size = max(s.size, SectorSize)
	return s.grow(fileSize)
}

// grow makes the file at least this long, and syncs it. The size is a number of sectors.
func (s *segment) grow(size int64) error {
	if size > s.size {
		if _, err := s.file.WriteAt(blankSector[:], size-SectorSize); err != nil {
			return err
		}
		s.unwritten, s.size = cmp.Or(s.unwritten, s.size), size
	}
	return s.file.SyncData()
}

// firstBatch returns the header of the segment's first batch, if it has one.
func (s *segment) firstBatch() (header batchHeader, ok bool, err error) {
	if contentIn(s.size) < segmentHeaderSize+batchHeaderSize {
		return batchHeader{}, false, nil
	}
	data := make([]byte, batchHeaderSize)
	if _, err := s.ReadAt(data, segmentHeaderSize); err != nil {
		return batchHeader{}, false, err
	}
	header, ok = decodeBatchHeader(data, s.salt)
	return header, ok, nil
}

// nextBatch returns the first batch header that starts anywhere from offset on, and where.
func (s *segment) nextBatch(offset int64) (header batchHeader, at int64, found bool, err error) {
	salt := order.AppendUint64(nil, s.salt)
	size := contentIn(s.size)
	// Chunks overlap, so that every header lies whole in one of them.
	buffer := make([]byte, max(0, min(size-offset, searchChunk+batchHeaderSize)))
	for ; offset+batchHeaderSize <= size; offset += searchChunk {
		chunk := buffer[:min(int64(len(buffer)), size-offset)]
		if _, err := s.ReadAt(chunk, offset); err != nil {
			return header, 0, false, err
		}
		at = offset
		for i := bytes.Index(chunk, salt); i >= 0; i = bytes.Index(chunk, salt) {
			if header, found = decodeBatchHeader(chunk[i:], s.salt); found {
				return header, at + int64(i), true, nil
			}
			chunk, at = chunk[i+1:], at+int64(i+1)
		}
	}
	return header, 0, false, nil
}

// onDisk tells a file of the operating system from one in memory.
func onDisk(file vfs.File) bool {
	return file.Fd() != vfs.InvalidFd
}

func closeAll(segments []*segment) error {
	var err error
	for _, s := range segments {
		err = errors.Join(err, s.file.Close())
	}
	return err
}
