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
)

var (
	errGoodbye  = errors.New("the link was closed as unused")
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

// next returns the next packet, which the caller may recycle.
func (r *frameReader) next() ([]byte, error) {
	header := r.header[:]
	if _, err := io.ReadFull(r.in, header); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(header)
	switch {
	case binary.LittleEndian.Uint32(header[8:]) != crc32.Checksum(header[:8], castagnoli):
		return nil, fmt.Errorf("%w: the header's checksum is wrong", errBadFrame)
	case length == goodbye:
		return nil, errGoodbye
	case length > MaxPacket:
		return nil, fmt.Errorf("%w: %d bytes is over the limit", errBadFrame, length)
	}
	packet := recycle.Get(int(length))
	if _, err := io.ReadFull(r.in, packet); err != nil {
		return nil, err
	}
	if binary.LittleEndian.Uint32(header[4:]) != crc32.Checksum(packet, castagnoli) {
		return nil, fmt.Errorf("%w: the packet's checksum is wrong", errBadFrame)
	}
	return packet, nil
}
