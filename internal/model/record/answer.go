package record

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/api"
)

// An answer is logged, stored and sent as the bytes of an api.Answer, so the evaluator writes it as such.

// These are the schema's numbers for the fields of an Answer, and of a Result.
const (
	answerOutcome = 1
	answerResult  = 3

	resultTotal     = 1
	resultPosition  = 2
	resultState     = 3
	resultExpiresAt = 4
	resultFirst     = 5
	resultExisted   = 6
)

type answer []byte

func tag(field protowire.Number, kind protowire.Type) byte {
	return byte(protowire.EncodeTag(field, kind))
}

func (a *answer) begin() {
	*a = append((*a)[:0], tag(answerOutcome, protowire.VarintType), byte(api.Outcome_APPLIED))
}

func (a *answer) addNumber(field protowire.Number, value uint64) {
	size := byte(1 + protowire.SizeVarint(value))
	*a = protowire.AppendVarint(append(*a, tag(answerResult, protowire.BytesType), size, tag(field, protowire.VarintType)), value)
}

func (a *answer) addState(state []byte) {
	size := uint64(1 + protowire.SizeBytes(len(state)))
	buf := protowire.AppendVarint(append(*a, tag(answerResult, protowire.BytesType)), size)
	*a = protowire.AppendBytes(append(buf, tag(resultState, protowire.BytesType)), state)
}
