package once

import (
	"math"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/operation"
	"github.com/parcelwise/waybill/internal/model/record"
)

// An outcome repeats its record's text: the states that the write set, or the one that failed its condition.
// Each new image of a backup would so bring back what was erased. It therefore has such an outcome without that text.
// The outcome itself stays, so a restored shard judges every id as the old one did.
// A shard does not learn of another's erasures, so the state that failed a part's condition always counts as erased.

// Erasures is noted for each record that is erased, above the seqs of all its writes.
var Erasures = noteOf([]byte{'x'})

// ErasureOf is the content of that note.
func ErasureOf(key []byte) entry.Completion {
	return entry.Completion{Fingerprint: digestOf(key), Answer: Noted.Answer}
}

// Spared is the longest that an outcome in its window keeps the text all the same. The manual's bound allows for it.
const Spared = 30 * time.Minute

// A Censor takes erased records' text out of the outcomes in one image. It implements store.Censor.
type Censor struct {
	sparesFrom uint64
	// erasedAt has the digests of the keys that were previewed, up to room, each with the seq of its last erasure.
	erasedAt map[uint64]uint64
	room     int
	// No erasure up to oldest concerns them.
	oldest uint64
}

// NewCensor is given the image's times, and the bytes that it may hold.
func NewCensor(t *entry.Times, memory int) *Censor {
	const keySize = 40
	return &Censor{sparesFrom: max(t.Horizon, minus(t.Time, uint64(Spared.Microseconds()))), erasedAt: map[uint64]uint64{}, room: memory / keySize}
}

// Forget makes room for more outcomes.
func (c *Censor) Forget() {
	clear(c.erasedAt)
	c.oldest = math.MaxUint64
}

func (c *Censor) mayRevise(seq uint64, recorded []byte) bool {
	return seq < c.sparesFrom && mayEndInDigest(recorded) && record.HasText(recorded)
}

// Preview takes an outcome that it will be asked to revise.
func (c *Censor) Preview(seq uint64, recorded []byte) (hasRoom bool) {
	if c.mayRevise(seq, recorded) {
		c.erasedAt[digestIn(recorded)], c.oldest = 0, min(c.oldest, seq)
	}
	return len(c.erasedAt) < c.room
}

// Informant names the notes that it must then learn, in order.
func (c *Censor) Informant() (client []byte, from uint64) {
	if len(c.erasedAt) == 0 {
		return nil, 0
	}
	return Erasures[:], c.oldest
}

// Learn takes one of those.
func (c *Censor) Learn(seq uint64, note entry.Completion) {
	if _, previewed := c.erasedAt[note.Fingerprint]; previewed {
		c.erasedAt[note.Fingerprint] = seq
	}
}

// Revise returns a client's recorded answer as the image is to have it.
func (c *Censor) Revise(seq uint64, recorded []byte) []byte {
	if !c.mayRevise(seq, recorded) {
		return recorded
	}
	if seq+lagIn(recorded) >= c.erasedAt[digestIn(recorded)] {
		return withoutStateOfPart(recorded)
	}
	answer := call.DecodeAnswer(recorded)
	if len(answer.ProtoReflect().GetUnknown()) == 0 {
		return recorded
	}
	if answer.Cause == api.Cause_CONDITION_FAILED {
		answer.Reason, answer.Current = "a condition failed, in a record that has since been erased", nil
	}
	for _, result := range answer.Results {
		if result.GetState() != "" {
			result.Result = nil
		}
	}
	return api.AppendMessage(nil, answer)
}

func withoutStateOfPart(recorded []byte) []byte {
	if record.Applied(recorded) {
		return recorded
	}
	answer := call.DecodeAnswer(recorded)
	if answer.FailedPart == nil || answer.Current.GetState() == "" {
		return recorded
	}
	answer.Current = nil
	return api.AppendMessage(nil, answer)
}

// Refill puts back into an answer, which may be nil, the states that a censor took. A retry's packed operations have them.
func Refill(answer *api.Answer, ops []byte) {
	var op operation.Op
	results := answer.GetResults()
	for r := codec.NewReader(ops); r.More() && len(results) > 0; results = results[1:] {
		if op.Read(&r); results[0].Result == nil {
			results[0].Result = &api.Result_State{State: string(op.To)}
		}
	}
}
