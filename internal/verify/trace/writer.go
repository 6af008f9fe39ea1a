package trace

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"
)

const (
	stripes     = 32
	chunkSize   = 128 << 10
	queueChunks = 512
)

// Writer writes one file of a trace. It is safe for many goroutines, and a nil
// Writer records nothing. Records land in no particular order. If the disk
// falls 64 MiB behind, Record waits: a trace with holes would be worthless.
type Writer struct {
	opened  time.Time
	stripes [stripes]stripe
	chunks  chan []byte
	done    chan error
}

type stripe struct {
	mu      sync.Mutex
	chunk   []byte
	scratch []byte
	closed  bool
	_       [64]byte // Keeps each lock on its own cache line.
}

// Create starts the file dir/name.trace. Each process needs its own name.
func Create(dir, name string, header Header) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, name+binarySuffix), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	w := &Writer{opened: time.Now(), chunks: make(chan []byte, queueChunks), done: make(chan error, 1)}
	w.chunks <- appendRecord(nil, headerLine(header))
	go func() { w.done <- drain(w.chunks, file) }()
	return w, nil
}

// Record adds x. It keeps none of x's memory and changes none of it.
func (w *Writer) Record(x Exchange) {
	if w == nil {
		return
	}
	x.fillTimes()
	x.Due, x.Sent, x.Received = w.steady(x.Due), w.steady(x.Sent), w.steady(x.Received)
	x.Request, x.Response = digestRequest(x.Request), digestResponse(x.Response)
	s := &w.stripes[rand.IntN(stripes)]
	s.mu.Lock()
	defer s.mu.Unlock()
	s.scratch = AppendExchange(s.scratch[:0], &x)
	w.add(s, s.scratch)
}

// Fault adds f, once it has ended.
func (w *Writer) Fault(f Fault) {
	if w == nil {
		return
	}
	f.Start, f.End = w.steady(f.Start), w.steady(f.End)
	s := &w.stripes[0]
	s.mu.Lock()
	defer s.mu.Unlock()
	w.add(s, faultLine(&f))
}

// Close ends the file and reports any failure to write it. Call it once.
// Records that come later are dropped.
func (w *Writer) Close() error {
	if w == nil {
		return nil
	}
	for i := range w.stripes {
		s := &w.stripes[i]
		s.mu.Lock()
		s.closed = true
		w.chunks <- s.chunk
		s.mu.Unlock()
	}
	w.chunks <- appendRecord(nil, nil) // An empty record shows that the file is whole.
	close(w.chunks)
	return <-w.done
}

// steady hides any step of the wall clock since the file was opened.
func (w *Writer) steady(t time.Time) time.Time {
	return w.opened.Add(t.Sub(w.opened))
}

func (w *Writer) add(s *stripe, record []byte) {
	if s.closed {
		return
	}
	if len(s.chunk)+len(record)+binary.MaxVarintLen32 > cap(s.chunk) {
		w.chunks <- s.chunk
		s.chunk = make([]byte, 0, chunkSize)
	}
	s.chunk = appendRecord(s.chunk, record)
}

func (x *Exchange) fillTimes() {
	if x.Due.IsZero() {
		x.Due = x.Sent
	}
	if x.Received.IsZero() {
		x.Received = x.Sent
	}
}

func appendRecord(buf, record []byte) []byte {
	return append(binary.AppendUvarint(buf, uint64(len(record))), record...)
}

func drain(chunks <-chan []byte, file *os.File) error {
	out := s2.NewWriter(file, s2.WriterConcurrency(1))
	var err error
	for chunk := range chunks {
		if err == nil {
			_, err = out.Write(chunk)
		}
	}
	return errors.Join(err, out.Close(), file.Close())
}
