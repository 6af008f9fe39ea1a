package server

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
)

// maxEchoes bounds what gathers before it goes to the outbox.
const maxEchoes = 512

var spareEchoes = sync.Pool{New: func() any { return new(echoBuffer) }}

// echoes answers one turn's copies of writes that already have their answers.
// There can be a hundred for each write, so they share one reading of the clock,
// one visit to the outbox and one count, and nothing is encoded twice.
type echoes struct {
	stream *stream
	// lastOnly leaves a copy without a response if another of the same write follows it.
	// A client that has sent a later copy still waits, and takes that one's answer.
	lastOnly bool
	now      uint64 // cluster time, once it was needed
	buffer   *echoBuffer
}

type echo struct {
	tag    uint64
	answer *keptAnswer
}

type echoBuffer struct {
	owed   []echo
	frames []byte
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
	tag, answer, isCopy := st.copies.recognize(message, now, e.clusterTime, e.lastOnly)
	if isCopy {
		st.chores += 1 + len(message)/bytesPerChore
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

func (e *echoes) add(tag uint64, answer *keptAnswer) {
	if e.buffer == nil {
		e.buffer = spareEchoes.Get().(*echoBuffer)
	}
	b := e.buffer
	if e.lastOnly && answer.echo < len(b.owed) && b.owed[answer.echo].answer == answer {
		b.owed[answer.echo].tag = tag
		return
	}
	answer.echo, b.owed = len(b.owed), append(b.owed, echo{tag, answer})
	if len(b.owed) == maxEchoes {
		e.flush()
	}
}

// flush relies on encoded messages merging when they are joined.
func (e *echoes) flush() {
	b, server := e.buffer, e.stream.server
	if b == nil {
		return
	}
	b.stamp = api.AppendMessage(b.stamp[:0], &api.Response{Now: e.clusterTime(), GatherMicros: server.gather.micros()})
	applied := 0
	for _, echo := range b.owed {
		b.next = binary.AppendUvarint(append(b.next[:0], tagField), echo.tag)
		b.next = append(append(b.next, b.stamp...), echo.answer.encoded...)
		b.frames = api.AppendFrame(b.frames, b)
		if echo.answer.refusal == nil {
			applied++
		} else {
			server.metrics.answered(kindWrite, echo.answer.refusal)
		}
	}
	e.stream.out.addFrames(b.frames)
	server.metrics.answers[kindWrite][api.Outcome_APPLIED].Add(float64(applied))
	clear(b.owed)
	e.buffer, b.owed, b.frames = nil, b.owed[:0], b.frames[:0]
	spareEchoes.Put(b)
}
