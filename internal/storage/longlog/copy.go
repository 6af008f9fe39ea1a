package longlog

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/durable"
)

// A copy is a stream of frames. Each is its size, and then, sealed, a block's age and the block. The last has no block.

const (
	ageSize      = 8
	maxFrameSize = 64 << 20
	// A copy is cut into volumes, so that it can go bit by bit. None is larger than copyVolumeSize,
	// or than a share of the log's bytes, or spans more than that share of the time that is kept.
	copyVolumeSize, copyShare = 256 << 20, 16
)

// Export writes all that the log has of a replica, up to its Applied. It may wait for the disk.
func (l *Log) Export(to io.Writer, of Replica) error {
	r, out := &reader{log: l}, bufio.NewWriterSize(to, blockSize)
	defer r.close()
	var frame []byte
	send := func(content []byte) error {
		frame = seal(content, 0)
		_, _ = out.Write(order.AppendUint32(nil, uint32(len(frame)))) // The next fails too.
		_, err := out.Write(frame)
		return err
	}
	for index := uint64(1); index <= of.Applied.Index; {
		b, _, ok := r.next(of.Shard, of.Generation, index, blockSize)
		if !ok {
			return errors.New("the replica was removed while its log was being copied")
		}
		if b.count == 0 || b.before.Index >= of.Applied.Index {
			break
		}
		b.endAt(of.Applied.Index)
		if err := send(b.appendTo(order.AppendUint64(frame[:0], uint64(l.now()-b.made)))); err != nil {
			return err
		}
		index = b.last() + 1
	}
	return errors.Join(send(make([]byte, ageSize)), out.Flush())
}

// endAt cuts off any entries after an index.
func (b *block) endAt(last uint64) {
	if b.last() > last {
		size := 0
		for b.count = 0; b.last() < last; b.count++ {
			_, n := firstEntry(b.body[size:], 0)
			size += n
		}
		b.body = b.body[:size]
	}
}

// Staged is a copy that has been received. Either Replace uses it up or Discard frees it.
type Staged struct {
	log    *Log
	series series
	// last is its last entry.
	last Mark

	// writer has the volume that is being written, if any. It may grow to room, and its blocks were made from began to ended.
	writer       *writer
	room         uint64
	began, ended time.Duration
}

// Stage reads what Export wrote, and no further, and keeps it aside on disk. If that is short of room, it keeps the newest part.
func (l *Log) Stage(from io.Reader, of Replica) (*Staged, error) {
	s := &Staged{log: l, series: newSeries(l.lastSeries.Add(1))}
	err := errors.Join(s.receive(from, of), s.endVolume())
	if err == nil && !s.series.empty() {
		err = durable.SyncOn(l.config.FS, l.join(copiesName))
	}
	if err != nil {
		s.Discard()
		return nil, fmt.Errorf("receive the long log: %w", err)
	}
	return s, nil
}

func (s *Staged) receive(from io.Reader, of Replica) error {
	var buf []byte
	for {
		frame, err := readFrame(from, buf)
		if err != nil || len(frame) <= ageSize {
			return err
		}
		b, err := decodeBlock(frame[ageSize:])
		if err != nil || b.shard != of.Shard || b.generation != of.Generation || b.before.Index < s.last.Index || b.last() > of.Applied.Index {
			return errGarbled
		}
		b.made, s.last, buf = s.log.now()-time.Duration(order.Uint64(frame)), b.markOf(b.last()), frame
		if err := s.add(&b); err != nil {
			return err
		}
	}
}

// readFrame may use buf.
func readFrame(from io.Reader, buf []byte) ([]byte, error) {
	var header [4]byte
	if _, err := io.ReadFull(from, header[:]); err != nil {
		return nil, err
	}
	size := int(order.Uint32(header[:]))
	if size > maxFrameSize {
		return nil, errGarbled
	}
	buf = slices.Grow(buf[:0], size)[:size]
	if _, err := io.ReadFull(from, buf); err != nil {
		return nil, err
	}
	return unseal(buf)
}

func (s *Staged) add(b *block) (err error) {
	l := s.log
	if w := s.writer; w != nil && (w.size() >= s.room || b.made-s.began > time.Duration(l.keep.Load())/copyShare) {
		if err := s.endVolume(); err != nil {
			return err
		}
	}
	if s.writer == nil {
		if err := s.makeRoom(); err != nil || s.room == 0 {
			return err
		}
		if s.writer, err = l.newWriter(s.series); err != nil {
			return err
		}
		s.began, s.ended = b.made, b.made
	}
	s.writer.add(b)
	s.ended = max(s.ended, b.made)
	return nil
}

// makeRoom settles how large the next volume may be. If it can't be written at all, none before it is left.
func (s *Staged) makeRoom() error {
	l := s.log
	for l.spare() < copyShare && !s.series.empty() {
		if err := l.dropFirst(&s.series); err != nil {
			return err
		}
	}
	s.room = min(min(uint64(max(l.spare(), 0)), l.config.MaxBytes)/copyShare, copyVolumeSize)
	return nil
}

func (s *Staged) endVolume() (err error) {
	if s.writer != nil {
		s.series, err = s.writer.finish(s.ended)
		s.writer = nil
	}
	return err
}

// Discard deletes the copy. What it fails to is left for the next start.
func (s *Staged) Discard() { _ = s.log.dropAll(&s.series) }
