package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// A snapshot travels as frames. Each checksum covers all the frames so far, so
// none can go missing. A frame without items is the end mark.
//
//	checksum (4 bytes), version, part, size (4 bytes), items
const (
	snapshotVersion = 4
	// oldSnapshotVersion has the parts of package legacy in place of partRows.
	oldSnapshotVersion = 3

	frameHeaderSize = 10
	frameMaxSize    = 4 << 20
)

// A part is what a frame's items are. The parts come in the order of their numbers, and the items of each in that of their keys.
type part byte

const (
	// partRecords has completion records, as a pack has them.
	partRecords part = iota + 2
	// partRows has heads, each followed by its stretches. A stretch has an empty key.
	partRows
	// partWrites has the writes that were not on the disk yet, as entries have them.
	partWrites
)

type frame struct {
	part  part
	items []byte
	// old is set for oldSnapshotVersion.
	old bool
}

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errCorruptSnapshot = errors.New("the snapshot is corrupt")
)

func extendChecksum(checksum uint32, header, items []byte) uint32 {
	return crc32.Update(crc32.Update(checksum, castagnoli, header[4:frameHeaderSize]), castagnoli, items)
}

// frameWriter keeps its first error for end to return.
type frameWriter struct {
	w      io.Writer
	target int
	part   part
	// frame has room for the header, and then the items so far.
	frame    []byte
	checksum uint32
	written  int64
	err      error
}

func newFrameWriter(w io.Writer, target int) *frameWriter {
	return &frameWriter{w: w, target: target, frame: make([]byte, frameHeaderSize, frameHeaderSize+target+target/4)}
}

// begin makes the frame ready to have an item appended, and reports whether that will be its first.
func (f *frameWriter) begin(part part) (first bool) {
	if size := len(f.frame) - frameHeaderSize; size >= f.target || (size > 0 && part != f.part) {
		f.flush()
	}
	f.part = part
	return len(f.frame) == frameHeaderSize
}

func (f *frameWriter) flush() {
	header, items := f.frame[:frameHeaderSize], f.frame[frameHeaderSize:]
	header[4], header[5] = snapshotVersion, byte(f.part)
	binary.LittleEndian.PutUint32(header[6:], uint32(len(items)))
	f.checksum = extendChecksum(f.checksum, header, items)
	binary.LittleEndian.PutUint32(header, f.checksum)
	if f.err == nil {
		n, err := f.w.Write(f.frame)
		f.written, f.err = f.written+int64(n), err
	}
	f.frame = header
}

// end writes the last frame and the end mark.
func (f *frameWriter) end() error {
	if len(f.frame) > frameHeaderSize {
		f.flush()
	}
	f.flush()
	return f.err
}

// readFrames hands over each frame of a snapshot, and reads nothing past its end mark. The items are good until take returns.
func readFrames(r io.Reader, take func(frame) error) error {
	var items []byte
	header := make([]byte, frameHeaderSize)
	for checksum := uint32(0); ; {
		if err := readFull(r, header); err != nil {
			return err
		}
		if header[4] != snapshotVersion && header[4] != oldSnapshotVersion {
			return fmt.Errorf("the snapshot's version is %d, and this program reads only %d and %d", header[4], oldSnapshotVersion, snapshotVersion)
		}
		size := binary.LittleEndian.Uint32(header[6:])
		if size > frameMaxSize {
			return errCorruptSnapshot
		}
		items = slices.Grow(items[:0], int(size))[:size]
		if err := readFull(r, items); err != nil {
			return err
		}
		checksum = extendChecksum(checksum, header, items)
		if checksum != binary.LittleEndian.Uint32(header) {
			return errCorruptSnapshot
		}
		if size == 0 {
			return nil
		}
		if err := take(frame{part(header[5]), items, header[4] == oldSnapshotVersion}); err != nil {
			return err
		}
	}
}

func readFull(r io.Reader, buf []byte) error {
	_, err := io.ReadFull(r, buf)
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}
