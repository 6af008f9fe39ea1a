// Package spool keeps a log that is blocked from stopping those who write to it.
// Standard error may be a file on a stalled disk, or a pipe that nobody reads.
package spool

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// patience is how long a line is waited for. So while the log works, a line is in it before what it
	// announces is done, and no crash loses it. A pause of this length costs no node its shards.
	patience = 100 * time.Millisecond
	// lastPatience is how long a process that is ending waits for the rest.
	lastPatience = time.Second
	// maxBytes bounds the lines that wait. Later ones are dropped, as the first tell the cause.
	maxBytes = 1 << 20
)

// Writer passes lines on in order. Each Write must be whole lines.
type Writer struct {
	out         io.Writer
	noteDropped func(out io.Writer, lines int)

	mu struct {
		sync.Mutex
		lines          [][]byte
		bytes, dropped int
		// emptied is nil if nothing is being written, and is closed once that is so again.
		emptied chan struct{}
	}
}

// New returns a writer to out, where noteDropped marks each gap.
func New(out io.Writer, noteDropped func(out io.Writer, lines int)) *Writer {
	return &Writer{out: out, noteDropped: noteDropped}
}

// Write never fails. It waits only if no earlier line is waiting still, so one stall costs one wait.
func (w *Writer) Write(line []byte) (int, error) {
	if emptied := w.add(line); emptied != nil {
		await(emptied, patience)
	}
	return len(line), nil
}

func (w *Writer) add(line []byte) (emptied chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.mu.dropped > 0 || w.mu.bytes >= maxBytes {
		w.mu.dropped++
		return nil
	}
	w.mu.lines, w.mu.bytes = append(w.mu.lines, bytes.Clone(line)), w.mu.bytes+len(line)
	if w.mu.emptied != nil {
		return nil
	}
	w.mu.emptied = make(chan struct{})
	go w.drain()
	return w.mu.emptied
}

func (w *Writer) drain() {
	for lines, dropped := w.take(); len(lines) > 0; lines, dropped = w.take() {
		for _, line := range lines {
			_, _ = w.out.Write(line) // There is nowhere else to complain.
		}
		if dropped > 0 {
			w.noteDropped(w.out, dropped)
		}
	}
}

func (w *Writer) take() (lines [][]byte, dropped int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	lines, dropped = w.mu.lines, w.mu.dropped
	w.mu.lines, w.mu.bytes, w.mu.dropped = nil, 0, 0
	if len(lines) == 0 {
		close(w.mu.emptied)
		w.mu.emptied = nil
	}
	return lines, dropped
}

// Flush waits a while for all lines to be written, and reports whether they were.
func (w *Writer) Flush() bool {
	w.mu.Lock()
	emptied := w.mu.emptied
	w.mu.Unlock()
	return emptied == nil || await(emptied, lastPatience)
}

func await(done <-chan struct{}, limit time.Duration) bool {
	select {
	case <-done:
		return true
	case <-time.After(limit):
		return false
	}
}
