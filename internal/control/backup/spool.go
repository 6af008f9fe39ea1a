package backup

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

// spool sorts the log by shard, as feed's messages. The backup has it by time, and a node takes one shard at once.
type spool struct {
	// file has no name, so nothing stays behind if the process is killed.
	file     *os.File
	size     int64
	extents  [][]extent
	buffers  [][]byte
	buffered int
}

type extent struct{ offset, size int64 }

func noScratch(err error) error {
	return final{fmt.Errorf("using temporary files, for which --scratch names another directory: %w", err)}
}

func newSpool(dir string, shards int) (*spool, error) {
	file, err := newNamelessFile(dir)
	if err != nil {
		return nil, err
	}
	return &spool{file: file, extents: make([][]extent, shards), buffers: make([][]byte, shards)}, nil
}

func (s *spool) add(shard uint32, entry []byte) error {
	const memory = 64 << 20
	s.buffers[shard] = codec.AppendBytes(s.buffers[shard], entry)
	if s.buffered += len(entry); s.buffered < memory {
		return nil
	}
	return s.flush()
}

func (s *spool) flush() error {
	for shard, buffer := range s.buffers {
		if len(buffer) == 0 {
			continue
		}
		if _, err := s.file.Write(buffer); err != nil {
			return noScratch(err)
		}
		s.extents[shard] = append(s.extents[shard], extent{s.size, int64(len(buffer))})
		s.size, s.buffers[shard] = s.size+int64(len(buffer)), nil
	}
	s.buffered = 0
	return nil
}

func (s *spool) isEmpty(shard uint32) bool { return len(s.extents[shard])+len(s.buffers[shard]) == 0 }

func (s *spool) reader(shard uint32) io.Reader {
	var pieces []io.Reader
	for _, e := range s.extents[shard] {
		pieces = append(pieces, io.NewSectionReader(s.file, e.offset, e.size))
	}
	return io.MultiReader(append(pieces, bytes.NewReader(s.buffers[shard]))...)
}

// each visits what was added for a shard, in order.
func (s *spool) each(shard uint32, visit func([]byte) error) error {
	for in := (feed.Reader{Reader: bufio.NewReader(s.reader(shard))}); ; {
		message, err := in.Message()
		if err == io.EOF {
			return nil
		} else if err == nil {
			err = visit(message)
		}
		if err != nil {
			return err
		}
	}
}

// eachAt is each for a spool to which no more is added. It also says where at finds a message again.
func (s *spool) eachAt(shard uint32, visit func([]byte, extent) error) error {
	// The shard's buffer counts as lying after the file.
	left := append(slices.Clone(s.extents[shard]), extent{s.size, int64(len(s.buffers[shard]))})
	var header [binary.MaxVarintLen64]byte
	return s.each(shard, func(message []byte) error {
		if left[0].size == 0 {
			left = left[1:]
		}
		size := int64(len(message))
		taken := int64(binary.PutUvarint(header[:], uint64(size))) + size
		left[0] = extent{left[0].offset + taken, left[0].size - taken}
		return visit(message, extent{left[0].offset - size, size})
	})
}

func (s *spool) at(shard uint32, e extent) ([]byte, error) {
	if e.offset >= s.size {
		return s.buffers[shard][e.offset-s.size:][:e.size], nil
	}
	message := make([]byte, e.size)
	_, err := s.file.ReadAt(message, e.offset)
	return message, err
}
