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

// frameReader can go on after errWouldBlock, in the middle of a frame.
type frameReader struct {
	in     io.Reader
	header [frameHeaderSize]byte
	// packet is set while one is being read. So much of it is filled, or else of the header.
	packet []byte
	filled int
}

func (r *frameReader) fill(part []byte) error {
	n, err := io.ReadFull(r.in, part[r.filled:])
	if r.filled += n; err == nil {
		r.filled = 0
	}
	return err
}

func (r *frameReader) nextHeader() (length, checksum uint32, err error) {
	header := r.header[:]
	if err := r.fill(header); err != nil {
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
	if r.packet == nil {
		switch length, _, err := r.nextHeader(); {
		case err != nil:
			return nil, err
		case length == chunksFollow:
			return nil, errBraided
		case length > MaxPacket:
			return nil, fmt.Errorf("%w: %d bytes is over the limit", errBadFrame, length)
		default:
			r.packet = recycle.Get(int(length))
		}
	}
	packet := r.packet
	if err := r.fill(packet); err != nil {
		return nil, err
	}
	r.packet = nil
	if binary.LittleEndian.Uint32(r.header[4:]) != crc32.Checksum(packet, castagnoli) {
		return nil, fmt.Errorf("%w: the packet's checksum is wrong", errBadFrame)
	}
	return packet, nil
}
