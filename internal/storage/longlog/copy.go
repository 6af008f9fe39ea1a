package longlog

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// A copy is a stream of frames. Each is its size, and then, sealed, a block's age and the block. The last has no block.

const (
	ageSize      = 8
	maxFrameSize = 64 << 20
	// A copy is cut into volumes, so that it can go bit by bit. None is larger than copyVolumeSize,
	// or than a share of the log's bytes, or spans more than that share of the time that is kept.
	copyVolumeSize, copyShare = 256 << 20, 16
)

// Export writes what the log has of a stretch, or about the first maxSize bytes of that. It may wait for the disk.
func (l *Log) Export(to io.Writer, of Stretch, maxSize int) error {
	r, out := &reader{log: l}, bufio.NewWriterSize(to, blockSize)
	defer r.close()
	var frame []byte
	send := func(content []byte) error {
		frame = seal(content, 0)
		_, _ = out.Write(order.AppendUint32(nil, uint32(len(frame)))) // The next fails too.
		_, err := out.Write(frame)
		return err
	}
	for index := of.First; index <= of.Last && maxSize > 0; {
		b, _, ok := r.next(of.Shard, of.Generation, index, blockSize)
		if !ok {
			return errors.New("the replica was removed while its log was being copied")
		}
		if b.before.Index >= index {
			if r.trouble != nil {
				return fmt.Errorf("copy the long log: %w", r.trouble)
			}
			l.suspect(b.gapBefore(index))
		}
		if b.count == 0 || b.before.Index >= of.Last {
			break
		}
		b.cutTo(index, of.Last)
		header := b.appendHeader(order.AppendUint64(frame[:0], uint64(l.now()-b.made)))
		if err := send(append(header, b.body...)); err != nil {
			return err
		}
		index, maxSize = b.last()+1, maxSize-len(b.body)
	}
	return errors.Join(send(make([]byte, ageSize)), out.Flush())
}

// cutTo leaves the entries from one index to another.
func (b *block) cutTo(first, last uint64) {
	for b.before.Index+1 < first {
		e, size := firstEntry(b.body, b.before.Index+1)
		b.before, b.count, b.body = e.mark(), b.count-1, b.body[size:]
	}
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
	// first is the index of its first entry, and gaps are what it lacks after that.
	first uint64
	last  Mark
	gaps  []Stretch

	// writer has the volume that is being written, if any. It may grow to room, and its blocks were made from began to ended.
	writer       *writer
	room         uint64
	began, ended time.Duration
}

// Stage reads what Export wrote, and no further, and keeps it aside on disk. If that is short of room, it keeps the newest part.
func (l *Log) Stage(from io.Reader, of Stretch) (*Staged, error) {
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

func (s *Staged) receive(from io.Reader, of Stretch) error {
	var buf []byte
	for {
		frame, err := readFrame(from, buf)
		if err != nil || len(frame) <= ageSize {
			s.skipTo(of, of.Last)
			return err
		}
		b, err := decodeBlock(frame[ageSize:])
		if err != nil || b.shard != of.Shard || b.generation != of.Generation || b.before.Index < max(s.last.Index, of.First-1) || b.last() > of.Last {
			return errGarbled
		}
		s.skipTo(of, b.before.Index)
		b.made, s.last, buf = s.log.arrival()-time.Duration(order.Uint64(frame)), b.markOf(b.last()), frame
		if err := s.add(&b); err != nil {
			return err
		}
	}
}

// arrival is present for a copy. That may come while the caller of SetLag stands still, so the time since then counts too.
func (l *Log) arrival() time.Duration {
	since := l.mono() - time.Duration(l.lagAt.Load())
	return l.present() + min(since, timeout.Longest)
}

// skipTo notes that the next entry comes after an index.
func (s *Staged) skipTo(of Stretch, index uint64) {
	if s.first == 0 {
		s.first = index + 1
	} else if index > s.last.Index && len(s.gaps) < maxParts {
		s.gaps = append(s.gaps, Stretch{of.Shard, of.Generation, s.last.Index + 1, index})
	}
}

func (s *Staged) part() part { return part{&s.series, s.first, s.last.Index} }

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
		s.writer, err = l.newWriter(s.series)
		// The folder goes if someone deletes the log to make room.
		if errors.Is(err, fs.ErrNotExist) && l.config.FS.MkdirAll(l.join(copiesName), 0o755) == nil {
			s.writer, err = l.newWriter(s.series)
		}
		if err != nil {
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
		first := s.series.empty()
		if s.series, err = s.writer.finish(s.ended); first {
			s.series.began = s.began
		}
		s.writer = nil
	}
	return err
}

// Discard deletes the copy. What it fails to is left for the next start.
func (s *Staged) Discard() { _ = s.log.dropAll(&s.series) }
