package feed

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io"
)

// A stream is chunks, each after its size and a checksum of all the stream so far. An empty
// chunk ends it. So a stream that is damaged or cut short never passes for a whole one.
const (
	headerSize = 8
	chunkSize  = 256 << 10
	// pulseMark stands for the size in a header that has no chunk.
	pulseMark = 1<<31 - 1
	// maxMessage is above the largest entry, and the largest answer about the log.
	maxMessage = 256 << 20
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("the stream was damaged on its way")
)

// Writer writes a stream. It keeps its first error.
type Writer struct {
	w        io.Writer
	chunk    []byte
	checksum uint32
	err      error
}

// NewWriter starts a stream on w.
func NewWriter(w io.Writer) *Writer {
	return &Writer{w: w, chunk: make([]byte, headerSize, 4<<10)}
}

func (w *Writer) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0 && w.err == nil; {
		n := min(len(rest), headerSize+chunkSize-len(w.chunk))
		w.chunk, rest = append(w.chunk, rest[:n]...), rest[n:]
		if len(rest) > 0 {
			w.send()
		}
	}
	return len(p), w.err
}

// Message writes data after its size.
func (w *Writer) Message(data []byte) error {
	var size [binary.MaxVarintLen64]byte
	_, _ = w.Write(binary.AppendUvarint(size[:0], uint64(len(data)))) // The next reports the error.
	_, err := w.Write(data)
	return err
}

// JSON writes value as a message.
func (w *Writer) JSON(value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return w.Message(data)
}

func (w *Writer) send() {
	data := w.chunk[headerSize:]
	w.checksum = crc32.Update(w.checksum, castagnoli, data)
	binary.LittleEndian.PutUint32(w.chunk, uint32(len(data)))
	binary.LittleEndian.PutUint32(w.chunk[4:], w.checksum)
	if w.err == nil {
		_, w.err = w.w.Write(w.chunk)
	}
	w.chunk = w.chunk[:headerSize]
}

// Flush sends what is written so far.
func (w *Writer) Flush() error {
	if len(w.chunk) > headerSize {
		w.send()
	}
	return w.err
}

// Pulse shows that the writer is at work. It adds nothing to the stream's data.
func (w *Writer) Pulse() error {
	if w.Flush() == nil {
		_, w.err = w.w.Write(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, pulseMark), w.checksum))
	}
	return w.err
}

// End marks the stream as whole.
func (w *Writer) End() error {
	_ = w.Flush() // The error is kept.
	w.send()
	return w.err
}

// Reader reads a stream. It returns io.EOF only at the stream's true end.
type Reader struct{ *bufio.Reader }

// NewReader reads the stream in r.
func NewReader(r io.Reader) Reader { return Reader{bufio.NewReader(&chunks{r: r})} }

// Message reads what Writer.Message wrote.
func (r Reader) Message() ([]byte, error) {
	size, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	}
	if size > maxMessage {
		return nil, errDamaged
	}
	data := make([]byte, size)
	return data, readFull(r, data)
}

// JSON reads what Writer.JSON wrote.
func (r Reader) JSON(into any) error {
	data, err := r.Message()
	if err != nil {
		return err
	}
	return json.Unmarshal(data, into)
}

type chunks struct {
	r            io.Reader
	buffer, rest []byte
	checksum     uint32
	err          error
}

func (c *chunks) Read(p []byte) (int, error) {
	for len(c.rest) == 0 && c.err == nil {
		c.err = c.next()
	}
	if c.err != nil {
		return 0, c.err
	}
	n := copy(p, c.rest)
	c.rest = c.rest[n:]
	return n, nil
}

func (c *chunks) next() error {
	var header [headerSize]byte
	if err := readFull(c.r, header[:]); err != nil {
		return err
	}
	size := int(binary.LittleEndian.Uint32(header[:]))
	if size == pulseMark && c.checksum == binary.LittleEndian.Uint32(header[4:]) {
		return nil
	} else if size > chunkSize {
		return errDamaged
	}
	if size > len(c.buffer) {
		c.buffer = make([]byte, size)
	}
	c.rest = c.buffer[:size]
	if err := readFull(c.r, c.rest); err != nil {
		return err
	}
	c.checksum = crc32.Update(c.checksum, castagnoli, c.rest)
	switch {
	case c.checksum != binary.LittleEndian.Uint32(header[4:]):
		return errDamaged
	case size == 0:
		return io.EOF
	}
	return nil
}

func readFull(r io.Reader, data []byte) error {
	_, err := io.ReadFull(r, data)
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}
