package once

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// anyFingerprint is a cancel's. A cancel has no operations, so it matches every
// record, and its own record matches every write.
const anyFingerprint = 0

// Fingerprinter hashes requests. It only holds scratch space, for one goroutine.
type Fingerprinter struct {
	buf []byte
}

// Of returns the fingerprint of a write's key, operations and follow-ups, or that
// of a cancel. `after` is left out because a retry may change it. Fingerprints are
// stored, so this encoding must never change, which protobuf's does not promise.
func (f *Fingerprinter) Of(request *api.Request) uint64 {
	write := request.GetWrite()
	if write == nil {
		return anyFingerprint
	}
	buf := appendOps(codec.AppendBytes(f.buf[:0], write.Key), write.Ops)
	for _, followUp := range write.Then {
		buf = appendOps(codec.AppendBytes(append(buf, '>'), followUp.Key), followUp.Ops)
	}
	f.buf = buf
	return max(xxhash.Sum64(buf), anyFingerprint+1)
}

func appendOps(buf []byte, ops []*api.Op) []byte {
	for _, op := range ops {
		switch op := op.Op.(type) {
		case *api.Op_Add:
			buf = codec.AppendBytes(append(buf, '+'), op.Add.Field)
			buf = codec.AppendUint(buf, op.Add.Amount)
			buf = appendBound(buf, op.Add.Min)
			buf = appendBound(buf, op.Add.Max)
		case *api.Op_Append:
			buf = codec.AppendBytes(append(buf, 'a'), op.Append.Field)
			buf = codec.AppendBytes(buf, op.Append.Event)
		case *api.Op_Move:
			buf = codec.AppendBytes(append(buf, 'm'), op.Move.Field)
			buf = codec.AppendBytes(buf, op.Move.From)
			buf = codec.AppendBytes(buf, op.Move.To)
		case *api.Op_Set:
			buf = codec.AppendBytes(append(buf, 's'), op.Set.Field)
			buf = codec.AppendBytes(buf, op.Set.To)
		case *api.Op_Trim:
			buf = codec.AppendBytes(append(buf, 't'), op.Trim.Field)
			buf = codec.AppendUint(buf, op.Trim.Before)
		case *api.Op_Delete:
			buf = codec.AppendBytes(append(buf, 'd'), op.Delete.Field)
		case *api.Op_Expire:
			buf = codec.AppendUint(append(buf, 'e'), op.Expire.GetTtlSeconds())
		}
	}
	return buf
}

func appendBound(buf []byte, bound *int64) []byte {
	buf = codec.AppendBool(buf, bound != nil)
	if bound != nil {
		buf = codec.AppendUint(buf, *bound)
	}
	return buf
}

// Cancelled is the answer that a cancel records.
func Cancelled() *api.Answer {
	return api.Refusal(api.Cause_CANCELLED, "cancelled")
}

// Replay returns the answer to a retry whose id has the given record.
func Replay(record *entry.Completion, fingerprint uint64) *api.Answer {
	if fingerprint != record.Fingerprint && fingerprint != anyFingerprint && record.Fingerprint != anyFingerprint {
		return api.Refusal(api.Cause_ID_REUSED, "this id was already used for another key or other operations")
	}
	return decodeAnswer(record.Answer)
}

// AppendAnswer appends a final answer as a completion record holds it.
func AppendAnswer(buf []byte, answer *api.Answer) []byte {
	return api.AppendMessage(buf, answer)
}

func decodeAnswer(data []byte) *api.Answer {
	answer := &api.Answer{}
	if err := answer.UnmarshalVT(data); err != nil {
		// Records are checksummed wherever they rest or travel, so this is a bug.
		panic(fmt.Sprintf("once: malformed completion record %x: %v", data, err))
	}
	return answer
}
