package api

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Message is any message of the schema.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// AppendMessage appends the encoding of m to buf.
func AppendMessage(buf []byte, m Message) []byte {
	start, size := len(buf), m.SizeVT()
	buf = slices.Grow(buf, size)[:start+size]
	if _, err := m.MarshalToSizedBufferVT(buf[start:]); err != nil {
		panic(err) // No message of this schema can fail to encode.
	}
	return buf
}

// AppendFrame appends m to buf as one frame.
func AppendFrame(buf []byte, m Message) []byte {
	start := len(buf)
	buf = AppendMessage(BeginFrame(buf), m)
	EndFrame(buf[start:])
	return buf
}

// BeginFrame appends room for a header, behind which the caller puts a message.
func BeginFrame(buf []byte) []byte { return binary.LittleEndian.AppendUint64(buf, 0) }

// EndFrame fills in the header of a frame that is otherwise whole.
func EndFrame(frame []byte) {
	message := frame[FrameHeaderSize:]
	binary.LittleEndian.PutUint32(frame, uint32(len(message)))
	binary.LittleEndian.PutUint32(frame[4:], crc32.Checksum(message, castagnoli))
}

// CutFrame returns the message in the first frame of buf, and that frame's
// size. A size beyond len(buf) means that buf must grow to it first. After an
// error the stream cannot be read further.
func CutFrame(buf []byte) (message []byte, size int, err error) {
	if len(buf) < FrameHeaderSize {
		return nil, FrameHeaderSize, nil
	}
	length := binary.LittleEndian.Uint32(buf)
	if length > MaxFrameSize {
		return nil, 0, fmt.Errorf("a frame has %d bytes, and the limit is %d", length, MaxFrameSize)
	}
	size = FrameHeaderSize + int(length)
	if len(buf) < size {
		return nil, size, nil
	}
	message = buf[FrameHeaderSize:size]
	if crc32.Checksum(message, castagnoli) != binary.LittleEndian.Uint32(buf[4:]) {
		return nil, 0, errors.New("a frame fails its checksum")
	}
	return message, size, nil
}
