package peer

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/parcelwise/waybill/internal/base/recycle"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

const (
	// A chunk has a frame's header, with its number in place of the checksum: the frames inside have their own. An empty one has no number.
	maxChunk = 64 << 10
	// earlyPerStrand bounds the bytes that wait for an earlier chunk, or for the reader. It is what a strand carries while a loss is made good.
	earlyPerStrand = 256 << 10
)

// weave is the receiving end of a braid. It reads as the bytes that were written to that.
type weave struct {
	pieceReader
	maxEarly int

	mu      sync.Mutex
	changed sync.Cond
	// early has the chunks from next on, and size what they are charged.
	early map[uint32][]byte
	size  int
	next  uint32
	err   error
}

// newWeave returns one that fails once ctx ends.
func newWeave(ctx context.Context, g girth) *weave {
	w := &weave{maxEarly: g.strands * earlyPerStrand, early: make(map[uint32][]byte)}
	w.pieceReader = pieceReader{next: w.take}
	w.changed.L = &w.mu
	context.AfterFunc(ctx, func() { w.fail(context.Cause(ctx)) })
	return w
}

func (w *weave) fail(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = err
	}
	w.changed.Broadcast()
}

// gather takes a strand's chunks until it ends. Without a goodbye, that ends the weave.
func (w *weave) gather(strand io.Reader) {
	for headers := (frameReader{in: strand}); ; {
		size, number, err := headers.nextHeader()
		if err == nil && size > maxChunk {
			err = fmt.Errorf("%w: a chunk of %d bytes", errBadFrame, size)
		} else if err == nil && size > 0 {
			chunk := recycle.Get(int(size))
			if _, err = io.ReadFull(strand, chunk); err == nil {
				err = w.add(number, chunk)
			}
		}
		if err == errGoodbye {
			return
		} else if err != nil {
			w.fail(err)
			return
		}
	}
}

// add waits for room, but never with the next chunk. No chunk is first sent behind one with a higher number, so that is never behind one that waits.
func (w *weave) add(number uint32, chunk []byte) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.size >= w.maxEarly && number != w.next && !w.has(number) && w.err == nil {
		w.changed.Wait()
	}
	if w.has(number) {
		recycle.Put(chunk)
		return w.err
	}
	w.early[number] = chunk
	w.size += cap(chunk) + packetOverhead
	if number == w.next {
		w.changed.Broadcast()
	}
	return w.err
}

// has reports whether a chunk has come before, as those of a relieved strand do. The numbers wrap around.
func (w *weave) has(number uint32) bool { return int32(number-w.next) < 0 || w.early[number] != nil }

// take waits for the next chunk.
func (w *weave) take() ([]byte, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.early[w.next] == nil {
		if w.err != nil {
			return nil, w.err
		}
		w.changed.Wait()
	}
	chunk := w.early[w.next]
	delete(w.early, w.next)
	w.next++
	if w.size >= w.maxEarly {
		w.changed.Broadcast()
	}
	w.size -= cap(chunk) + packetOverhead
	return chunk, nil
}

// beginWeaving has frames come from the link's weave, and reports whether it could.
func (l *Links) beginWeaving(k *link, frames *frameReader) bool {
	source := frames.in
	frames.in = k.weave()
	return source != frames.in && l.spawn(func() { k.weave().gather(source) })
}

// acceptStrand adds a connection to the link that the request names.
func (l *Links) acceptStrand(w http.ResponseWriter, r *http.Request) {
	from, conn, ok := l.admit(w, r)
	if !ok {
		return
	}
	l.mu.Lock()
	k := l.mu.open[linkName{from, linkIn(r)}]
	l.mu.Unlock()
	started := k != nil && l.spawn(func() {
		defer abort(conn)
		defer context.AfterFunc(k.ctx, func() { abort(conn) })()
		if l.welcome(&idleConn{Conn: conn, limit: timeout.Stuck}) != nil {
			return
		}
		// The sender may have given the dial up, and then has put nothing on it. If it has, its next write fails.
		if source := (&elasticReader{source: conn}); source.fill() == nil {
			k.weave().gather(source)
		}
	})
	if !started {
		abort(conn)
	}
}
