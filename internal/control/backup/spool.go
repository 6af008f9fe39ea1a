package backup

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/parcelwise/waybill/internal/base/codec"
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

func newSpool(dir string, shards int) (*spool, error) {
	file, err := os.CreateTemp(dir, "waybill-restore-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &spool{file: file, extents: make([][]extent, shards), buffers: make([][]byte, shards)}, nil
}

func (s *spool) add(shard uint32, entry []byte) error {
	const memory = 64 << 20
	s.buffers[shard] = codec.AppendBytes(s.buffers[shard], entry)
	if s.buffered += len(entry); s.buffered < memory {
		return nil
	}
	for shard, buffer := range s.buffers {
		if len(buffer) == 0 {
			continue
		}
		if _, err := s.file.Write(buffer); err != nil {
			return fmt.Errorf("sorting the log, for which --scratch names another directory: %w", err)
		}
		s.extents[shard] = append(s.extents[shard], extent{s.size, int64(len(buffer))})
		s.size, s.buffers[shard] = s.size+int64(len(buffer)), nil
	}
	s.buffered = 0
	return nil
}

func (s *spool) writeTo(w io.Writer, shard uint32) error {
	for _, e := range s.extents[shard] {
		if _, err := io.CopyN(w, io.NewSectionReader(s.file, e.offset, e.size), e.size); err != nil {
			return err
		}
	}
	_, err := w.Write(s.buffers[shard])
	return err
}
