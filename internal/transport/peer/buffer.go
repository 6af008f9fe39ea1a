package peer

import (
	"bufio"
	"io"
	"sync"

	"github.com/parcelwise/waybill/internal/base/recycle"
)

// A busy link needs large buffers to make few system calls, and a node has
// many links that are not busy. So large buffers are borrowed.
const (
	smallBuffer = 2 << 10
	largeBuffer = 256 << 10
)

var (
	writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, largeBuffer) }}
	readBuffers  = sync.Pool{New: func() any { return new([largeBuffer]byte) }}
)

// writeBuffered lends write a buffer, and returns the first error.
func writeBuffered(to io.Writer, write func(*bufio.Writer)) error {
	out := writeBuffers.Get().(*bufio.Writer)
	out.Reset(to)
	write(out)
	err := out.Flush()
	out.Reset(nil)
	writeBuffers.Put(out)
	return err
}

// pieceReader reads as the pieces that next returns, and recycles them.
type pieceReader struct {
	next          func() ([]byte, error)
	piece, unread []byte
}

func (r *pieceReader) Read(p []byte) (n int, err error) {
	for len(r.unread) == 0 {
		if r.piece, err = r.next(); err != nil {
			return 0, err
		}
		r.unread = r.piece
	}
	n = copy(p, r.unread)
	if r.unread = r.unread[n:]; len(r.unread) == 0 {
		recycle.Put(r.piece)
	}
	return n, nil
}

// elasticReader buffers its source. It holds a large buffer only for as long
// as reads bring more than the small one could take.
type elasticReader struct {
	source io.Reader
	unread []byte
	busy   bool
	small  [smallBuffer]byte
	large  *[largeBuffer]byte
}

func (r *elasticReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		if len(p) >= largeBuffer {
			return r.source.Read(p)
		}
		if err := r.fill(); err != nil {
			return 0, err
		}
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// fill waits for input. Nothing may be unread.
func (r *elasticReader) fill() error {
	buffer := r.buffer()
	n, err := r.source.Read(buffer)
	if n == 0 {
		return err
	}
	r.unread, r.busy = buffer[:n], n >= smallBuffer
	return nil
}

// buffer returns where to read next. Nothing may be unread.
func (r *elasticReader) buffer() []byte {
	if r.busy {
		if r.large == nil {
			r.large = readBuffers.Get().(*[largeBuffer]byte)
		}
		return r.large[:]
	}
	if r.large != nil {
		readBuffers.Put(r.large)
		r.large, r.unread = nil, nil
	}
	return r.small[:]
}
