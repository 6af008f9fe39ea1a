package server

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/recycle"
)

const (
	// With more than backedUpSize bytes unsent, a stream is not read. So only
	// the requests that are already open can add to them.
	backedUpSize = 256 << 10
	// With more than maxUnsent, or with the buffers full, an outbox takes only small responses.
	maxUnsent         = 4 << 20
	smallResponseSize = 256
	// minBufferSize is that of the smallest buffer that is recycled.
	minBufferSize = 1 << 10
	// maxChunkSize bounds one write, so that a slow client is seen to make progress.
	maxChunkSize = 64 << 10

	gatherField = 10 << 3 // begins a Response's GatherMicros
	maxFraming  = api.FrameHeaderSize + 1 + binary.MaxVarintLen32
)

// outbox holds the encoded responses of a stream until its one writer takes them.
type outbox struct {
	writer   carrier
	buffered *buffers
	unsent   atomic.Int64 // frames, and whatever the writer has taken and not yet sent
	sent     atomic.Int64 // bytes, ever

	mu     sync.Mutex
	frames []byte
	awake  bool // the writer will call next without being woken
	closed bool

	// The writer has sent taken up to offset.
	taken  []byte
	offset int

	// room is the only buffer of an idle outbox. Most packets need no other, and it is fetched with the stream.
	room [384]byte
}

// add queues an encoded response with its GatherMicros, unless it is large and there is no room. It never waits for I/O.
func (o *outbox) add(response []byte, gatherMicros uint32) (fits bool) {
	if len(response) > smallResponseSize && (o.unsent.Load() > maxUnsent || !o.buffered.hasRoom(int64(len(response)))) {
		return false
	}
	o.extend(len(response)+maxFraming, func(frames []byte) []byte {
		start := len(frames)
		frames = append(api.BeginFrame(frames), response...)
		if gatherMicros != 0 {
			frames = binary.AppendUvarint(append(frames, gatherField), uint64(gatherMicros))
		}
		api.EndFrame(frames[start:])
		return frames
	})
	return true
}

// addFrames queues small responses that are already encoded.
func (o *outbox) addFrames(more []byte) {
	o.extend(len(more), func(frames []byte) []byte { return append(frames, more...) })
}

// extend makes room for so many more bytes, calls add to append them, and wakes the writer.
func (o *outbox) extend(bytes int, add func([]byte) []byte) {
	o.mu.Lock()
	before := len(o.frames)
	if !o.closed {
		if old := o.frames; before+bytes > cap(old) {
			o.frames = append(recycle.Get(max(before+bytes, 2*cap(old), minBufferSize))[:0], old...)
			o.recycle(old)
		}
		o.frames = add(o.frames)
		o.count(len(o.frames) - before)
	}
	asleep := !o.awake
	o.awake = true
	o.mu.Unlock()
	if asleep {
		o.writer.wake()
	}
}

// next returns bytes to send, or none if the outbox is empty. Only then will
// the writer be woken again. The writer tells advance how many it sent.
func (o *outbox) next() []byte {
	if o.offset == len(o.taken) {
		o.recycle(o.taken)
		o.mu.Lock()
		o.taken, o.offset, o.awake = nil, 0, len(o.frames) > 0
		if o.awake {
			o.taken = o.frames
		}
		if o.frames = nil; !o.isRoom(o.taken) {
			o.frames = o.room[:0]
		}
		o.mu.Unlock()
	}
	return o.taken[o.offset:min(len(o.taken), o.offset+maxChunkSize)]
}

func (o *outbox) isRoom(buf []byte) bool { return cap(buf) == len(o.room) }

// recycle leaves out the room, which is a part of the stream and must never reach the pool.
func (o *outbox) recycle(buf []byte) {
	if cap(buf) > len(o.room) {
		recycle.Put(buf)
	}
}

func (o *outbox) advance(n int) {
	o.offset += n
	o.sent.Add(int64(n))
	o.count(-n)
}

// close discards what is queued, and all that is added later. The writer must be done.
func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.count(-int(o.unsent.Load()))
	o.frames, o.taken, o.offset = nil, nil, 0
	o.closed, o.awake = true, true
}

// count leaves an outbox out of the node's count while room is enough for it, as all pollers would otherwise write that for every reply.
func (o *outbox) count(bytes int) {
	part := func(unsent int64) int64 {
		if unsent <= int64(len(o.room)) {
			return 0
		}
		return unsent
	}
	unsent := o.unsent.Add(int64(bytes))
	if change := part(unsent) - part(unsent-int64(bytes)); change != 0 {
		o.buffered.Add(change)
	}
}

func (o *outbox) backedUp() bool { return o.unsent.Load() > backedUpSize }
