package peer

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"

	"github.com/parcelwise/waybill/internal/base/recycle"
)

// MaxPacket is the size of the largest packet.
const MaxPacket = 64 << 20

// A frame is a packet's length, its CRC-32C, and the CRC-32C of those two, each
// in 4 little-endian bytes, and then the packet. The header has a checksum of
// its own so that a wrong length is never waited for.
const (
	frameHeaderSize = 12

	// goodbye, as a length, says that the sender closes an unused link.
	goodbye = math.MaxUint32
	// chunksFollow, as a length, says that the sender braids the link from here on.
	chunksFollow = goodbye - 1
)

var (
	errGoodbye  = errors.New("the link was closed as unused")
	errBraided  = errors.New("the link is braided from here on")
	errBadFrame = errors.New("bad frame")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func appendFrameHeader(b []byte, length, checksum uint32) []byte {
	b = binary.LittleEndian.AppendUint32(b, length)
	b = binary.LittleEndian.AppendUint32(b, checksum)
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b[len(b)-8:], castagnoli))
}

// writeFrame leaves errors to out's Flush.
func writeFrame(out *bufio.Writer, packet []byte) {
	out.Write(appendFrameHeader(out.AvailableBuffer(), uint32(len(packet)), crc32.Checksum(packet, castagnoli)))
	out.Write(packet)
}

type frameReader struct {
	in     io.Reader
	header [frameHeaderSize]byte
}

func (r *frameReader) nextHeader() (length, checksum uint32, err error) {
	header := r.header[:]
	if _, err := io.ReadFull(r.in, header); err != nil {
		return 0, 0, err
	}
	length, checksum = binary.LittleEndian.Uint32(header), binary.LittleEndian.Uint32(header[4:])
	if binary.LittleEndian.Uint32(header[8:]) != crc32.Checksum(header[:8], castagnoli) {
		err = fmt.Errorf("%w: the header's checksum is wrong", errBadFrame)
	} else if length == goodbye {
		err = errGoodbye
	}
	return length, checksum, err
}

// next returns the next packet, which the caller may recycle.
func (r *frameReader) next() ([]byte, error) {
	length, checksum, err := r.nextHeader()
	switch {
	case err != nil:
		return nil, err
	case length == chunksFollow:
		return nil, errBraided
	case length > MaxPacket:
		return nil, fmt.Errorf("%w: %d bytes is over the limit", errBadFrame, length)
	}
	packet := recycle.Get(int(length))
	if _, err := io.ReadFull(r.in, packet); err != nil {
		return nil, err
	}
	if checksum != crc32.Checksum(packet, castagnoli) {
		return nil, fmt.Errorf("%w: the packet's checksum is wrong", errBadFrame)
	}
	return packet, nil
}
