package api

import "google.golang.org/protobuf/encoding/protowire"

// Encoded is a Response, less its tag, whose body is encoded already. A node makes and
// keeps final answers in that form, and so can pass them on without allocating.
type Encoded struct {
	// Body is a Record if IsRecord is set, and otherwise an Answer.
	Body     []byte
	IsRecord bool
	Now      uint64
	// These are the Hint. There is none if Term is 0.
	Shard, Node uint32
	Term        uint64
}

// Applied reports whether the body is an answer that says APPLIED.
func (e *Encoded) Applied() bool {
	f := fields{data: e.Body, end: len(e.Body)}
	return !e.IsRecord && f.number(answerOutcome) == uint64(Outcome_APPLIED)
}

// Append appends the Response to buf.
func (e *Encoded) Append(buf []byte, tag uint64) []byte {
	buf = appendNumber(appendNumber(buf, responseTag, tag), responseNow, e.Now)
	if e.Term != 0 {
		var room [24]byte
		hint := appendNumber(room[:0], hintShard, uint64(e.Shard))
		hint = appendNumber(hint, hintNode, uint64(e.Node))
		hint = appendNumber(hint, hintTerm, e.Term)
		buf = appendBytes(buf, responseHint, hint)
	}
	if e.IsRecord {
		return appendBytes(buf, responseRecord, e.Body)
	}
	return appendBytes(buf, responseAnswer, e.Body)
}

// Response decodes e.
func (e *Encoded) Response() (*Response, error) {
	response := new(Response)
	return response, response.Decode(e.Append(make([]byte, 0, 64+len(e.Body)), 0))
}

// CutUsual takes a Response apart, if it is a well-formed APPLIED or record, as Append lays it out. The body shares its bytes.
func CutUsual(message []byte) (e Encoded, ok bool) {
	f := fields{data: message, end: len(message)}
	f.number(responseTag)
	e.Now = f.number(responseNow)
	if f.enter(responseHint) {
		e.Shard, e.Node, e.Term = uint32(f.number(hintShard)), uint32(f.number(hintNode)), f.number(hintTerm)
		if f.at != f.end {
			return e, false
		}
		f.end = len(message)
	}
	if f.enter(responseRecord) {
		e.Body, e.IsRecord = message[f.at:], true
		return e, f.end == len(message) && f.passRecord()
	}
	if !f.enter(responseAnswer) || f.end != len(message) {
		return e, false
	}
	e.Body, ok = message[f.at:], f.number(answerOutcome) == uint64(Outcome_APPLIED)
	for ok && f.enter(answerResults) {
		// The usual results are a total, a position or a state.
		_, total := f.varint(resultTotal, protowire.VarintType)
		_, position := f.varint(resultPosition, protowire.VarintType)
		end := f.end
		ok = total == end || position == end || f.enter(resultState) && f.end == end
		f.at, f.end = end, len(message)
	}
	return e, ok && f.at == len(message)
}

// passRecord reports whether all of r is a Record. The entries of its maps may mingle.
func (r *fields) passRecord() bool {
	for end := r.end; ; r.end = end {
		isState := r.enter(recordStates)
		if !isState && !r.enter(recordCounters) && !r.enter(recordHistories) {
			r.number(recordExpiresAt)
			return r.at == end
		}
		if r.bytes(mapKey); isState {
			r.bytes(mapValue)
		} else {
			r.number(mapValue)
		}
		if r.at != r.end {
			return false
		}
	}
}

func appendNumber(buf []byte, field protowire.Number, value uint64) []byte {
	if value == 0 {
		return buf
	}
	return protowire.AppendVarint(append(buf, byte(protowire.EncodeTag(field, protowire.VarintType))), value)
}

func appendBytes(buf []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(append(buf, byte(protowire.EncodeTag(field, protowire.BytesType))), value)
}
