package api

import (
	"google.golang.org/protobuf/encoding/protowire"
)

// maxPlainResults is how many results an answer may have, and be decoded in one piece.
const maxPlainResults = 2

type answerSpace struct {
	kind    Response_Answer
	body    Answer
	list    [maxPlainResults]*Result
	results [maxPlainResults]resultSpace
}

type resultSpace struct {
	result   Result
	total    Result_Total
	position Result_Position
	state    Result_State
}

// Decode replaces r by the response in message. What r points at is new each time. The
// usual answer to a write takes one allocation and one for each state, where the generated code makes nine.
func (r *Response) Decode(message []byte) error {
	if r.plainAnswer(message) {
		return nil
	}
	*r = Response{}
	return r.UnmarshalVT(message)
}

func (r *Response) plainAnswer(message []byte) bool {
	f := fields{data: message, end: len(message)}
	*r = Response{Tag: f.number(responseTag), Now: f.number(responseNow)}
	if !f.enter(responseAnswer) || f.number(answerOutcome) != uint64(Outcome_APPLIED) {
		return false
	}
	s, end, count := new(answerSpace), f.end, 0
	for ; count < maxPlainResults && f.enter(answerResults); count++ {
		s.list[count] = s.results[count].decode(&f)
		if s.list[count] == nil {
			return false
		}
		f.end = end
	}
	if count > 0 {
		s.body.Results = s.list[:count:count]
	}
	s.body.Outcome, s.body.Now, s.body.Position = Outcome_APPLIED, f.number(answerNow), f.number(answerPosition)
	if f.at != end {
		return false
	}
	f.end = len(message)
	// A node adds this last, and in some responses a few more fields.
	r.GatherMicros = uint32(f.number(responseGather))
	r.Response, s.kind.Answer = &s.kind, &s.body
	return f.at == f.end || r.UnmarshalVT(message[f.at:]) == nil
}

// decode returns nil unless all of f is one result of a common kind.
func (s *resultSpace) decode(f *fields) *Result {
	end := f.end
	if total, next := f.varint(resultTotal, protowire.VarintType); next == end {
		s.result.Result, s.total.Total = &s.total, int64(total)
	} else if position, next := f.varint(resultPosition, protowire.VarintType); next == end {
		s.result.Result, s.position.Position = &s.position, position
	} else if f.enter(resultState) && f.end == end {
		s.result.Result, s.state.State = &s.state, string(f.data[f.at:end])
	} else {
		return nil
	}
	f.at = end
	return &s.result
}
