package raftlog

import "slices"

// An entry must be copied into a record anyway, so that is where it stays until it is applied.
// Records follow each other in chunks of memory, and a chunk is used again once no log has an
// entry in it. So an entry costs no allocation, and keeps no packet alive.
//
// The price is that an entry's Data is good only until its log releases or replaces it.
// Whatever keeps one longer, as the Raft library and a fetch do, must clone it.

const (
	// A busy lane's chunks grow to about usualChunk. A larger record gets a larger one.
	firstChunk, usualChunk = 256, 256 << 10
	// maxKept bounds the bytes of the chunks that wait to be used again. The collector frees older ones.
	maxKept = 4 << 20
	// maxUnused bounds those of them that hold nothing, so that a burst leaves little behind.
	maxUnused = 1 << 20
	// prefetchSize is how much is fetched for the next entry.
	prefetchSize = 512
)

type chunk struct {
	memory []byte
	// held counts the unapplied entries in it. A log that is thrown away never gives its own back.
	held int
}

// chunks is the memory of a batch's records.
type chunks struct {
	current *chunk
	// buf is the used part of the current chunk. The open record is what follows start.
	buf   []byte
	start int
	// filled has the earlier chunks, oldest first.
	filled []*chunk
}

func (c *chunks) record() []byte { return c.buf[c.start:] }

// reserve makes sure that so many bytes can be appended to buf in place.
func (c *chunks) reserve(size int) {
	if cap(c.buf)-len(c.buf) >= size {
		return
	}
	record := c.record()
	next := c.take(2 * (len(record) + size))
	c.retire()
	c.current, c.buf = next, append(next.memory[:0], record...)
}

// take returns an unused chunk of at least the given size.
func (c *chunks) take(size int) *chunk {
	fits := func(old *chunk) bool { return old.held == 0 && len(old.memory) >= size }
	if i := slices.IndexFunc(c.filled, fits); i >= 0 {
		free := c.filled[i]
		c.filled = slices.Delete(c.filled, i, i+1)
		return free
	}
	c.filled = slices.DeleteFunc(c.filled, func(old *chunk) bool { return old.held == 0 })
	return &chunk{memory: make([]byte, max(size, firstChunk, min(2*cap(c.buf), usualChunk)))}
}

// retire leaves no current chunk.
func (c *chunks) retire() {
	if c.current != nil {
		c.filled = append(c.filled, c.current)
	}
	c.current, c.buf, c.start = nil, nil, 0
	kept, unused := 0, 0
	for i, old := range slices.Backward(c.filled) {
		if old.held == 0 {
			unused += len(old.memory)
		}
		if kept += len(old.memory); kept > maxKept || old.held == 0 && unused > maxUnused {
			c.filled = slices.Delete(c.filled, i, i+1)
		}
	}
}

// closeRecord opens the next.
func (c *chunks) closeRecord() {
	if cap(c.buf) > 2*maxUnused {
		c.retire()
	} else if c.current.held == 0 {
		c.buf = c.buf[:0]
	}
	c.start = len(c.buf)
}

// letGo is for entries that leave a log.
func letGo(entries []Entry) {
	for i := range entries {
		if in := entries[i].chunk; in != nil {
			in.held--
		}
	}
}
