package record

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// MarkAsPart is for the change of a write's part, which LogChange takes for a follow-up since it has no completion record.
func MarkAsPart(w *entry.Write) { w.Change[0] |= ofPart }

// FailedOp returns the index of the operation that made the last Evaluate fail.
func (e *Evaluator) FailedOp() (index uint32) {
	// Each operation before that one has added its result to the answer.
	for r := codec.NewReader(e.answer[outcomeSize:]); r.More() && r.Uint() == uint64(tag(answerResult, protowire.BytesType)); r.Bytes() {
		index++
	}
	return index
}
