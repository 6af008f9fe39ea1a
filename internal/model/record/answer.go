package record

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
)

// An answer is logged, stored and sent as the bytes of an api.Answer, so the evaluator writes it as such.
// A record that is read goes straight to bytes too, as an api.Record would take a map for each kind of field.

// These are the schema's numbers for the fields of an Answer, a Result, a Record and an entry of a map.
const (
	answerOutcome = 1
	answerResult  = 3

	resultTotal     = 1
	resultPosition  = 2
	resultState     = 3
	resultExpiresAt = 4
	resultFirst     = 5
	resultExisted   = 6

	recordCounters  = 1
	recordStates    = 2
	recordHistories = 3
	recordExpiresAt = 4

	mapKey   = 1
	mapValue = 2
)

type answer []byte

func tag(field protowire.Number, kind protowire.Type) byte {
	return byte(protowire.EncodeTag(field, kind))
}

// outcomeSize is what an answer has before its results.
const outcomeSize = 2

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

// Applied reports whether an encoded answer has that outcome.
func Applied(encoded []byte) bool { return encoded[outcomeSize-1] == byte(api.Outcome_APPLIED) }

// HasText reports whether the answer to a write that was evaluated may repeat any of its record's: a state, or why a condition failed.
func HasText(encoded []byte) bool {
	if !Applied(encoded) {
		return true
	}
	for r := codec.NewReader(encoded[outcomeSize:]); r.More() && r.Uint() == uint64(tag(answerResult, protowire.BytesType)); {
		if result := r.Bytes(); len(result) > 0 && result[0] == tag(resultState, protowire.BytesType) {
			return true
		}
	}
	return false
}

// AppendMessage appends the api.Record that head describes, in a shard that has skipped so much time.
func AppendMessage(buf, head []byte, skipped uint64) []byte {
	for r := codec.NewReader(fieldsOf(head)); r.More(); {
		switch f := readField(&r); f.kind {
		case counter:
			buf = appendNumberEntry(buf, recordCounters, &f)
		case history:
			buf = appendNumberEntry(buf, recordHistories, &f)
		case state:
			buf = beginEntry(buf, recordStates, f.name, protowire.SizeBytes(len(f.state)))
			buf = protowire.AppendBytes(append(buf, tag(mapValue, protowire.BytesType)), f.state)
		}
	}
	if at := ExpiresAt(head); at != 0 {
		buf = protowire.AppendVarint(append(buf, tag(recordExpiresAt, protowire.VarintType)), at+skipped)
	}
	return buf
}

func appendNumberEntry(buf []byte, in protowire.Number, f *field) []byte {
	buf = beginEntry(buf, in, f.name, protowire.SizeVarint(uint64(f.number)))
	return protowire.AppendVarint(append(buf, tag(mapValue, protowire.VarintType)), uint64(f.number))
}

// beginEntry appends all of a map's entry but its value, which has a size besides its tag.
func beginEntry(buf []byte, in protowire.Number, key []byte, valueSize int) []byte {
	size := 1 + protowire.SizeBytes(len(key)) + 1 + valueSize
	buf = protowire.AppendVarint(append(buf, tag(in, protowire.BytesType)), uint64(size))
	return protowire.AppendBytes(append(buf, tag(mapKey, protowire.BytesType)), key)
}

// Read returns the record that head describes. Its deadline is a reading of the odometer.
func Read(head []byte) *api.Record { return Show(head, 0) }

// Show returns the record as a client sees it, in a shard that has skipped so much time.
func Show(head []byte, skipped uint64) *api.Record {
	record := new(api.Record)
	if err := record.UnmarshalVT(AppendMessage(nil, head, skipped)); err != nil {
		panic(err)
	}
	return record
}
