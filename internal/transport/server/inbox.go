package server

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/recycle"
)

const (
	// An inbox up to freeInboxSize is not counted against the node's limit.
	minInboxSize  = 1 << 10
	freeInboxSize = 4 << 10
	bulkInboxSize = 32 << 10
)

// inbox holds the bytes that were read from a stream and not yet handled.
// They move, and their buffer goes to other streams, so whoever handles a frame must copy what it keeps.
type inbox struct {
	buffered *buffers
	counted  atomic.Int64 // this inbox's part of it
	buf      []byte
	// pending is the end of buf that is still to be handled.
	pending []byte
	// wasFilled means that the last read took all the room, so more input is likely.
	wasFilled bool
	// borrowed means that buf is the reader's, until giveBack.
	borrowed bool
}

// start takes the bytes that came behind the upgrade.
func (in *inbox) start(buffered *buffers, early []byte) {
	in.buffered = buffered
	if len(early) > 0 {
		in.buf = append(make([]byte, 0, max(len(early), minInboxSize)), early...)
	}
	in.pending = in.buf
}

// borrow has an empty inbox use its reader's buffer, which is in the processor's cache.
// Most reads bring only whole frames, so most streams never have a buffer of their own.
func (in *inbox) borrow(buf *[freeInboxSize]byte) {
	if len(in.pending) == 0 && in.counted.Load() == 0 {
		in.moveTo(buf[:0])
		in.borrowed = true
	}
}

// giveBack ends borrow, and keeps a copy of what is still to be handled.
func (in *inbox) giveBack() {
	switch {
	case !in.borrowed:
	case len(in.pending) > 0:
		in.moveTo(recycle.Get(freeInboxSize))
	default:
		in.moveTo(nil)
	}
}

// moveTo puts what is pending at the start of another buffer.
func (in *inbox) moveTo(buf []byte) {
	buf = append(buf[:0], in.pending...)
	if !in.borrowed {
		recycle.Put(in.buf)
	}
	in.buf, in.pending, in.borrowed = buf, buf, false
}

// ready reports whether there is a whole frame to handle, or a header that no frame may have.
func (in *inbox) ready() bool {
	if len(in.pending) < api.FrameHeaderSize {
		return false
	}
	length := binary.LittleEndian.Uint32(in.pending)
	return length > api.MaxFrameSize || len(in.pending) >= api.FrameHeaderSize+int(length)
}

// room returns space for the next read, whose length goes to filled. The buffer
// grows as bytes arrive, so a header alone cannot claim memory. With bulk it
// grows for small frames too, if the node has plenty of room.
func (in *inbox) room(bulk bool) ([]byte, error) {
	size := max(cap(in.buf), minInboxSize)
	switch {
	case len(in.pending) > size/2, in.wasFilled && size < freeInboxSize:
		size *= 2
	case bulk && in.wasFilled && len(in.pending) > 0 && in.buffered.ample():
		size = max(size, bulkInboxSize)
	case len(in.pending) == 0:
		size = min(size, freeInboxSize)
	}
	switch {
	case size == cap(in.buf):
		in.buf = append(in.buf[:0], in.pending...)
		in.pending = in.buf
	case in.count(size):
		in.moveTo(recycle.Get(size)[:0:size])
	default:
		return nil, errNoMemory
	}
	return in.buf[len(in.buf):size], nil
}

func (in *inbox) filled(n int) {
	in.buf = in.buf[:len(in.buf)+n]
	in.pending, in.wasFilled = in.buf, len(in.buf) == cap(in.buf)
}

// handled drops a frame. A large buffer goes with its last one, as a client that
// then says no more must neither hold memory nor seem to be in mid-frame.
func (in *inbox) handled(size int) {
	in.pending = in.pending[size:]
	if len(in.pending) == 0 && cap(in.buf) > freeInboxSize {
		in.moveTo(nil)
		in.count(0)
	}
}

// count makes size this inbox's part of the node's count, and reports whether that fits.
func (in *inbox) count(size int) bool {
	if size <= freeInboxSize {
		size = 0
	}
	fits := in.buffered.take(int64(size) - in.counted.Swap(int64(size)))
	return size == 0 || fits
}

func (in *inbox) close() {
	in.buf, in.pending = nil, nil
	in.count(0)
}
