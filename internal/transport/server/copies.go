package server

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/digest"
)

// A client that resends without pause can send ten copies for each write, and
// the owner would search its store for every one. So while a stream often repeats
// itself, the node remembers its writes for a moment, and answers their copies
// without even decoding them.
const (
	// copyMemory is how long after its answer a write may still have been resent, and
	// calmTime how long a stream must go without a repeat before nothing is remembered.
	copyMemory = 2 * time.Second
	calmTime   = 5 * time.Second
	// A new write earns one credit and a repeat costs repeatCost. Only a repeat that finds too little counts:
	// remembering costs more than it saves on a link that merely loses a tenth of its messages.
	repeatCost, maxCredit = 4, 48
	// maxOriginals bounds a stream's writes remembered, and maxCopies those that wait for one of them.
	maxOriginals = 2048
	maxCopies    = 128
	// originalMemory is what one of them may take.
	originalMemory = 512
)

// content stands for a request's bytes, less its tag.
type content digest.Sum

// These begin the tag, in a Request and in a Response, and a Request's write.
const tagField, writeField = 1 << 3, 2<<3 | 2

// cutTag splits an encoded Request that is a tag and then a write, and nothing else.
func cutTag(message []byte) (tag uint64, c content, ok bool) {
	if len(message) == 0 || message[0] != tagField {
		return 0, c, false
	}
	tag, size := binary.Uvarint(message[1:])
	if size <= 0 || len(message) < size+2 || message[1+size] != writeField {
		return 0, c, false
	}
	write := message[2+size:]
	if length, size := binary.Uvarint(write); size <= 0 || length != uint64(len(write)-size) {
		return 0, c, false
	}
	return tag, content(digest.Bytes(write)), true
}

// original is a write that went to the backend.
type original struct {
	content content
	// goodUntil is the cluster time at which its id leaves the window.
	goodUntil uint64

	// waiting has the tags of the copies that came before the answer.
	waiting  []uint64
	answered bool
	// answeredAt is cluster time.
	answeredAt uint64
	// answer is set only if it holds for every retry in the window.
	answer keptAnswer
}

// keptAnswer is a Response with nothing but an answer.
type keptAnswer struct {
	encoded []byte
	// refusal is the same, for the metrics, unless the write was applied.
	refusal *api.Response
	// owedAt is where it last stood among a turn's cached replies. Only the stream's reader uses it.
	owedAt int
}

// copies has one stream's recent writes.
type copies struct {
	// vacancies is how many more the node may remember.
	vacancies *atomic.Int64

	mu sync.Mutex
	// highest is the highest seq so far, and so tells when the last thing read was sent.
	highest    uint64
	credit     int
	lastRepeat time.Time
	// byContent is nil while the stream is calm.
	byContent map[content]*original
	oldest    []*original
}

// recognize reports whether message is a copy that needs no call of its own. If
// the answer is nil, settle will return the copy's tag, unless a later copy that
// is recognized with lastOnly takes its place.
func (cs *copies) recognize(message []byte, now time.Time, clusterTime func() uint64, lastOnly bool) (tag uint64, answer *keptAnswer, isCopy bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.byContent == nil {
		return 0, nil, false
	}
	tag, c, ok := cutTag(message)
	switch o := cs.byContent[c]; {
	case !ok || o == nil || clusterTime() == 0 || clusterTime() >= o.goodUntil: // A node that has just woken does not know the time.
	case !o.answered && lastOnly && len(o.waiting) > 0:
		o.waiting[len(o.waiting)-1] = tag
		cs.repeated(now)
		return tag, nil, true
	case !o.answered && len(o.waiting) < maxCopies:
		o.waiting = append(o.waiting, tag)
		cs.repeated(now)
		return tag, nil, true
	case o.answer.encoded != nil:
		cs.repeated(now)
		return tag, &o.answer, true
	}
	return 0, nil, false
}

func (cs *copies) repeated(now time.Time) {
	if cs.credit -= repeatCost; cs.credit >= 0 {
		return
	}
	cs.credit, cs.lastRepeat = 0, now
	if cs.byContent == nil {
		cs.byContent = make(map[content]*original)
	}
}

// note takes a write on its way to the backend. It returns what to settle with the response, or nil.
func (cs *copies) note(message []byte, seq uint64, window time.Duration, now time.Time) *original {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if seq > cs.highest {
		cs.highest, cs.credit = seq, min(cs.credit+1, maxCredit)
	} else {
		cs.repeated(now)
	}
	if cs.byContent == nil {
		return nil
	}
	_, c, ok := cutTag(message)
	if !ok {
		return nil
	}
	if len(cs.oldest) == maxOriginals || len(cs.oldest) > 0 && cs.vacancies.Load() <= 0 {
		cs.forgetOldest()
	}
	if cs.vacancies.Add(-1) < 0 {
		cs.vacancies.Add(1)
		return nil
	}
	o := &original{content: c, goodUntil: seq + uint64(window.Microseconds())}
	cs.byContent[c], cs.oldest = o, append(cs.oldest, o)
	return o
}

// settle takes the response to an original, and returns the tags of the copies that are owed it too.
func (cs *copies) settle(o *original, response *api.Response) []uint64 {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	o.answer = keep(response)
	waiting := o.waiting
	o.waiting, o.answered, o.answeredAt = nil, true, response.Now
	return waiting
}

// keep returns the answer in response, if that is final and small.
func keep(response *api.Response) (kept keptAnswer) {
	bare := &api.Response{Response: response.Response}
	switch outcome := response.GetAnswer().GetOutcome(); {
	case bare.SizeVT() > smallResponseSize:
	case outcome == api.Outcome_APPLIED:
		kept.encoded = api.AppendMessage(nil, bare)
	case outcome == api.Outcome_NOT_APPLIED:
		kept.encoded, kept.refusal = api.AppendMessage(nil, bare), bare
	}
	return kept
}

// expire lets go of the answers whose last copies have been read, and of everything once the stream is calm.
//
// While the stream is behind, the clock can't tell which those are: copies lie
// in the socket for as long as their original did.
func (cs *copies) expire(now time.Time, clusterTime func() uint64, behind bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.byContent == nil {
		return
	}
	if now.Sub(cs.lastRepeat) > calmTime {
		cs.forgetAll()
		return
	}
	readTo := cs.highest
	if !behind {
		readTo = clusterTime()
	}
	for len(cs.oldest) > 0 && cs.oldest[0].answered && readTo > cs.oldest[0].answeredAt+uint64(copyMemory.Microseconds()) {
		cs.forgetOldest()
	}
}

// close is for the end of the stream.
func (cs *copies) close() {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.forgetAll()
}

func (cs *copies) forgetAll() {
	cs.vacancies.Add(int64(len(cs.oldest)))
	cs.byContent, cs.oldest = nil, nil
}

func (cs *copies) forgetOldest() {
	o := cs.oldest[0]
	if cs.byContent[o.content] == o {
		delete(cs.byContent, o.content)
	}
	cs.oldest[0], cs.oldest = nil, cs.oldest[1:]
	cs.vacancies.Add(1)
}
