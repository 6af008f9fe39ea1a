package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// A snapshot travels as frames of writes. Each checksum covers all the frames
// so far, so none can go missing. A frame without writes is the end mark.
//
//	checksum (4 bytes), version, effectsOnly, size (4 bytes), writes
const (
	snapshotVersion = 2

	frameHeaderSize = 10
	frameMaxSize    = 4 << 20
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errCorruptSnapshot = errors.New("the snapshot is corrupt")
)

func extendChecksum(checksum uint32, header, writes []byte) uint32 {
	return crc32.Update(crc32.Update(checksum, castagnoli, header[4:frameHeaderSize]), castagnoli, writes)
}

// frameWriter keeps its first error for end to return.
type frameWriter struct {
	w           io.Writer
	target      int
	frame       []byte
	effectsOnly bool
	checksum    uint32
	written     int64
	err         error
}

func newFrameWriter(w io.Writer, target int) *frameWriter {
	return &frameWriter{w: w, target: target, frame: make([]byte, frameHeaderSize)}
}

func (f *frameWriter) add(w *entry.Write, effectsOnly bool) {
	if size := len(f.frame) - frameHeaderSize; size >= f.target || (size > 0 && effectsOnly != f.effectsOnly) {
		f.flush()
	}
	f.frame, f.effectsOnly = entry.AppendWrite(f.frame, w), effectsOnly
}

func (f *frameWriter) flush() {
	header, writes := f.frame[:frameHeaderSize], f.frame[frameHeaderSize:]
	header[4], header[5] = snapshotVersion, 0
	if f.effectsOnly {
		header[5] = 1
	}
	binary.LittleEndian.PutUint32(header[6:], uint32(len(writes)))
	f.checksum = extendChecksum(f.checksum, header, writes)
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

// readFrames hands over each frame of a snapshot, and reads nothing past its end mark.
func readFrames(r io.Reader, take func(chunk) error) error {
	header := make([]byte, frameHeaderSize)
	for checksum := uint32(0); ; {
		if err := readFull(r, header); err != nil {
			return err
		}
		if header[4] != snapshotVersion {
			return fmt.Errorf("the snapshot's version is %d, and this program reads only %d", header[4], snapshotVersion)
		}
		size := binary.LittleEndian.Uint32(header[6:])
		if size > frameMaxSize {
			return errCorruptSnapshot
		}
		writes := make([]byte, size)
		if err := readFull(r, writes); err != nil {
			return err
		}
		checksum = extendChecksum(checksum, header, writes)
		if checksum != binary.LittleEndian.Uint32(header) || !wellFormed(writes) {
			return errCorruptSnapshot
		}
		if size == 0 {
			return nil
		}
		if err := take(chunk{writes, header[5] != 0}); err != nil {
			return err
		}
	}
}

// wellFormed reports whether writes can be decoded, and have names that fit in keys.
func wellFormed(writes []byte) bool {
	var w entry.Write
	r := entry.ReadWrites(writes)
	for r.Next(&w) {
		if len(w.Client) > api.MaxClientSize || len(w.Key) > api.MaxKeySize {
			return false
		}
		for _, event := range w.Events {
			if len(event.Field) > api.MaxFieldSize {
				return false
			}
		}
	}
	return r.Err() == nil
}

func readFull(r io.Reader, buf []byte) error {
	_, err := io.ReadFull(r, buf)
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}
