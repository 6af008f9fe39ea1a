package once

import (
	"encoding/binary"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/operation"
)

// An outcome repeats its record's text: the states that the write set, or the one that failed its condition.
// Each new image of a backup would so bring back what was erased. It therefore has such an outcome without that text.
// The outcome itself stays, so a restored shard judges every id as the old one did.

// Erasures is noted for each record that is erased, above the seqs of all its writes.
var Erasures = noteOf([]byte{'x'})

// ErasureOf is the content of that note.
func ErasureOf(key []byte) entry.Completion {
	return entry.Completion{Fingerprint: digestOf(key), Answer: Noted.Answer}
}

// spared is the longest that an outcome in its window keeps the text all the same. The manual's bound allows for it.
const spared = 30 * time.Minute

// A Censor takes erased records' text out of the outcomes in one image. It holds a digest of each such record.
type Censor struct {
	sparesFrom uint64
	erasedAt   map[uint64]uint64
}

// NewCensor is given the image's times.
func NewCensor(t *entry.Times) *Censor {
	return &Censor{max(t.Horizon, minus(t.Time, uint64(spared.Microseconds()))), map[uint64]uint64{}}
}

// Informant returns the client whose completion records it must first learn, in order.
func (*Censor) Informant() []byte { return Erasures[:] }

// Learn takes one of those.
func (c *Censor) Learn(seq uint64, note entry.Completion) { c.erasedAt[note.Fingerprint] = seq }

// Revise returns a client's recorded answer as the image is to have it.
func (c *Censor) Revise(seq uint64, recorded []byte) []byte {
	if seq >= c.sparesFrom || !mayEndInDigest(recorded) || seq >= c.erasedAt[binary.LittleEndian.Uint64(recorded[len(recorded)-digestSize:])] {
		return recorded
	}
	answer := call.DecodeAnswer(recorded)
	if len(answer.ProtoReflect().GetUnknown()) == 0 {
		return recorded
	}
	if answer.Cause == api.Cause_CONDITION_FAILED {
		answer.Reason = "a condition failed, in a record that has since been erased"
	}
	for _, result := range answer.Results {
		if result.GetState() != "" {
			result.Result = nil
		}
	}
	return api.AppendMessage(nil, answer)
}

func isCensored(result *api.Result) bool { return result.Result == nil }

// Refill puts back into an answer, which may be nil, the states that a censor took. A retry's packed operations have them.
func Refill(answer *api.Answer, ops []byte) {
	var op operation.Op
	results := answer.GetResults()
	for r := codec.NewReader(ops); r.More() && len(results) > 0; results = results[1:] {
		if op.Read(&r); isCensored(results[0]) {
			results[0].Result = &api.Result_State{State: string(op.To)}
		}
	}
}
