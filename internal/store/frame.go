package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/parcelwise/waybill/internal/codec"
)

// A snapshot travels as a version byte and then frames of keys and values. A
// frame is its length, a checksum and its pairs, and an empty one is the end
// mark. Each checksum covers all the frames so far, so none can go missing.
const (
	frameHeaderSize = 8
	frameTargetSize = 64 << 10
	frameMaxSize    = 4 << 20
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errCorruptSnapshot = errors.New("the snapshot is corrupt")
)

func extendChecksum(checksum uint32, length, pairs []byte) uint32 {
	return crc32.Update(crc32.Update(checksum, castagnoli, length), castagnoli, pairs)
}

type frameWriter struct {
	w        io.Writer
	frame    []byte
	checksum uint32
	written  int64
}

func newFrameWriter(w io.Writer) (*frameWriter, error) {
	n, err := w.Write([]byte{formatVersion})
	return &frameWriter{w: w, frame: make([]byte, frameHeaderSize), written: int64(n)}, err
}

func (f *frameWriter) add(key, value []byte) error {
	f.frame = codec.AppendBytes(codec.AppendBytes(f.frame, key), value)
	if len(f.frame) < frameTargetSize {
		return nil
	}
	return f.flush()
}

func (f *frameWriter) flush() error {
	pairs := f.frame[frameHeaderSize:]
	binary.LittleEndian.PutUint32(f.frame, uint32(len(pairs)))
	f.checksum = extendChecksum(f.checksum, f.frame[:4], pairs)
	binary.LittleEndian.PutUint32(f.frame[4:], f.checksum)
	n, err := f.w.Write(f.frame)
	f.written += int64(n)
	f.frame = f.frame[:frameHeaderSize]
	return err
}

// end writes the last pairs and the end mark.
func (f *frameWriter) end() error {
	if len(f.frame) > frameHeaderSize {
		if err := f.flush(); err != nil {
			return err
		}
	}
	return f.flush()
}

// readFrames visits the pairs of a snapshot, and reads nothing past its end mark.
func readFrames(r io.Reader, visit func(key, value []byte) error) error {
	var header [frameHeaderSize]byte
	if err := readFull(r, header[:1]); err != nil {
		return err
	}
	if header[0] != formatVersion {
		return fmt.Errorf("the snapshot's format is %d, and this program reads only %d", header[0], formatVersion)
	}
	var pairs []byte
	var checksum uint32
	for {
		if err := readFull(r, header[:]); err != nil {
			return err
		}
		size := binary.LittleEndian.Uint32(header[:])
		if size > frameMaxSize {
			return errCorruptSnapshot
		}
		pairs = slices.Grow(pairs[:0], int(size))[:size]
		if err := readFull(r, pairs); err != nil {
			return err
		}
		checksum = extendChecksum(checksum, header[:4], pairs)
		if checksum != binary.LittleEndian.Uint32(header[4:]) {
			return errCorruptSnapshot
		}
		if size == 0 {
			return nil
		}
		if err := visitPairs(pairs, visit); err != nil {
			return err
		}
	}
}

func visitPairs(pairs []byte, visit func(key, value []byte) error) error {
	for r := codec.NewReader(pairs); r.More(); {
		key, value := r.Bytes(), r.Bytes()
		if r.Err() != nil {
			return errCorruptSnapshot
		}
		if err := visit(key, value); err != nil {
			return err
		}
	}
	return nil
}

func readFull(r io.Reader, buf []byte) error {
	_, err := io.ReadFull(r, buf)
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}
