package server

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
)

// maxEchoBytes bounds what gathers before it goes to the outbox.
const maxEchoBytes = 16 << 10

var spareEchoes = sync.Pool{New: func() any { return new(echoBuffer) }}

// echoes answers one turn's copies of writes that already have their answers.
// There can be twenty for each write, so they share one reading of the clock,
// one visit to the outbox and one count, and nothing is encoded twice.
type echoes struct {
	stream *stream
	now    uint64 // cluster time, once it was needed
	buffer *echoBuffer
}

type echoBuffer struct {
	frames  []byte
	applied int
	// next is a Message: an encoded Response, which is its tag and then the rest.
	next, stamp []byte
}

func (b *echoBuffer) SizeVT() int                                    { return len(b.next) }
func (b *echoBuffer) MarshalToSizedBufferVT(buf []byte) (int, error) { return copy(buf, b.next), nil }

// answer reports whether message repeats a recent write, and has been seen to.
func (e *echoes) answer(message []byte, now time.Time) bool {
	st := e.stream
	if st.lapsed.Load() != nil {
		return false
	}
	tag, answer, isCopy := st.copies.recognize(message, now, e.clusterTime)
	if isCopy {
		st.chores++
	}
	if answer != nil {
		e.add(tag, answer)
	}
	return isCopy
}

func (e *echoes) clusterTime() uint64 {
	if e.now == 0 {
		e.now = e.stream.server.backend.Now()
	}
	return e.now
}

// add relies on encoded messages merging when they are joined.
func (e *echoes) add(tag uint64, answer *keptAnswer) {
	server := e.stream.server
	if e.buffer == nil {
		e.buffer = spareEchoes.Get().(*echoBuffer)
		e.buffer.stamp = api.AppendMessage(e.buffer.stamp[:0], &api.Response{Now: e.clusterTime(), GatherMicros: server.gather.micros()})
	}
	b := e.buffer
	b.next = binary.AppendUvarint(append(b.next[:0], tagField), tag)
	b.next = append(append(b.next, b.stamp...), answer.encoded...)
	b.frames = api.AppendFrame(b.frames, b)
	if answer.refusal == nil {
		b.applied++
	} else {
		server.metrics.answered(kindWrite, answer.refusal)
	}
	if len(b.frames) >= maxEchoBytes {
		e.flush()
	}
}

func (e *echoes) flush() {
	b := e.buffer
	if b == nil {
		return
	}
	e.stream.out.addFrames(b.frames)
	e.stream.server.metrics.answers[kindWrite][api.Outcome_APPLIED].Add(float64(b.applied))
	e.buffer, b.frames, b.applied = nil, b.frames[:0], 0
	spareEchoes.Put(b)
}
