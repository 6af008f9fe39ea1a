package server

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
)

// maxCachedReplies bounds what gathers before it goes to the outbox.
const maxCachedReplies = 512

var spareReplyBuffers = sync.Pool{New: func() any { return new(replyBuffer) }}

// cachedReplies answers one turn's copies of writes that already have their answers.
// There can be a hundred for each write, so they share one reading of the clock,
// one visit to the outbox and one count, and nothing is encoded twice.
type cachedReplies struct {
	stream *stream
	// lastOnly leaves a copy without a response if another of the same write follows it.
	// A client that has sent a later copy still waits, and takes that one's answer.
	lastOnly bool
	now      uint64 // cluster time, once it was needed
	buffer   *replyBuffer
}

type owedReply struct {
	tag    uint64
	answer *keptAnswer
}

type replyBuffer struct {
	owed   []owedReply
	frames []byte
	// next is a Message: an encoded Response, which is its tag and then the rest.
	next, stamp []byte
}

func (b *replyBuffer) SizeVT() int                                    { return len(b.next) }
func (b *replyBuffer) MarshalToSizedBufferVT(buf []byte) (int, error) { return copy(buf, b.next), nil }

// answer reports whether message repeats a recent write, and has been seen to.
func (cr *cachedReplies) answer(message []byte, now time.Time) bool {
	st := cr.stream
	if st.lapsed.Load() != nil {
		return false
	}
	tag, answer, isCopy := st.copies.recognize(message, now, cr.clusterTime, cr.lastOnly)
	if isCopy {
		st.chores += 1 + len(message)/bytesPerChore
	}
	if answer != nil {
		cr.add(tag, answer)
	}
	return isCopy
}

func (cr *cachedReplies) clusterTime() uint64 {
	if cr.now == 0 {
		cr.now = cr.stream.server.backend.Now()
	}
	return cr.now
}

func (cr *cachedReplies) add(tag uint64, answer *keptAnswer) {
	if cr.buffer == nil {
		cr.buffer = spareReplyBuffers.Get().(*replyBuffer)
	}
	b := cr.buffer
	if cr.lastOnly && answer.owedAt < len(b.owed) && b.owed[answer.owedAt].answer == answer {
		b.owed[answer.owedAt].tag = tag
		return
	}
	answer.owedAt, b.owed = len(b.owed), append(b.owed, owedReply{tag, answer})
	if len(b.owed) == maxCachedReplies {
		cr.flush()
	}
}

// flush relies on encoded messages merging when they are joined.
func (cr *cachedReplies) flush() {
	b, server := cr.buffer, cr.stream.server
	if b == nil {
		return
	}
	b.stamp = api.AppendMessage(b.stamp[:0], &api.Response{Now: cr.clusterTime(), GatherMicros: server.gather.micros()})
	applied := 0
	for _, owed := range b.owed {
		b.next = binary.AppendUvarint(append(b.next[:0], tagField), owed.tag)
		b.next = append(append(b.next, b.stamp...), owed.answer.encoded...)
		b.frames = api.AppendFrame(b.frames, b)
		if owed.answer.refusal == nil {
			applied++
		} else {
			server.metrics.answered(kindWrite, owed.answer.refusal)
		}
	}
	cr.stream.out.addFrames(b.frames)
	server.metrics.add(kindWrite, api.Outcome_APPLIED, applied)
	clear(b.owed)
	cr.buffer, b.owed, b.frames = nil, b.owed[:0], b.frames[:0]
	spareReplyBuffers.Put(b)
}
