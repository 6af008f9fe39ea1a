package once

import (
	"crypto/sha256"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/record"
)

// Ids belong to a name, and any key of their shard finds them. But a token may cover only some keys, and an answer shows its
// record. So under a token, a recorded answer ends with a digest of its write's key, and shows the record only to a request that names that.
// The digest is a field that the schema must never have, and never leaves the owner.
//
// Without a token, an answer that has text ends with the digest too, in a field that binds only narrow tokens: see erased.go.
// Any other answer, and any from before format 7, may be of whatever key. It shows a narrow token only its fate.
// A write may be logged after an erasure whose note has a higher seq. Its lag, in a field before the digest, tells it from that record's writes.

const guardField, labelField, lagField, digestSize = 15, 14, 2047, 8

func digestOf(key []byte) uint64 {
	sum := sha256.Sum256(key)
	return binary.LittleEndian.Uint64(sum[:])
}

func appendDigest(answer []byte, field protowire.Number, key []byte) []byte {
	return protowire.AppendFixed64(append(answer, tagOf(field)), digestOf(key))
}

func tagOf(field protowire.Number) byte {
	return byte(protowire.EncodeTag(field, protowire.Fixed64Type))
}

// Label returns the answer to a write as it is recorded. By seq, the shard's latest erasure may be so far ahead of the write.
func Label(answer, key []byte, lag uint64, underToken bool) []byte {
	hasText := record.HasText(answer)
	if hasText && lag > 0 {
		answer = protowire.AppendVarint(protowire.AppendTag(answer, lagField, protowire.VarintType), lag)
	}
	switch {
	case underToken:
		return appendDigest(answer, guardField, key)
	case hasText:
		return appendDigest(answer, labelField, key)
	}
	return answer
}

func lagIn(recorded []byte) uint64 {
	for {
		field, _, size := protowire.ConsumeField(recorded)
		if size < 0 {
			return 0
		} else if field == lagField {
			lag, _ := protowire.ConsumeVarint(recorded[protowire.SizeTag(lagField):])
			return lag
		}
		recorded = recorded[size:]
	}
}

func digestIn(recorded []byte) uint64 {
	return binary.LittleEndian.Uint64(recorded[len(recorded)-digestSize:])
}

func mayEndInDigest(recorded []byte) bool {
	at := len(recorded) - 1 - digestSize
	return at >= 0 && (recorded[at] == tagOf(guardField) || recorded[at] == tagOf(labelField))
}

// EncodedFor is Refill and ShowFor for an answer as it is recorded.
func EncodedFor(recorded, key, ops []byte, scoped bool) []byte {
	if !scoped && !mayEndInDigest(recorded) {
		return recorded
	}
	answer := call.DecodeAnswer(recorded)
	Refill(answer, ops)
	ShowFor(answer, key, scoped)
	return api.AppendMessage(nil, answer)
}

// ShowFor leaves in an answer, which may be nil, what a request for a key may see. Scoped is that of its call.
func ShowFor(answer *api.Answer, key []byte, scoped bool) {
	for answer.GetOriginal() != nil {
		answer = answer.Original
	}
	if answer == nil {
		return
	}
	shows := !scoped
	if label := answer.ProtoReflect().GetUnknown(); len(label) > digestSize {
		answer.ProtoReflect().SetUnknown(nil)
		guards := label[len(label)-1-digestSize] == tagOf(guardField)
		shows = shows && !guards || digestIn(label) == digestOf(key)
	}
	if !shows {
		call.LeaveOnlyFate(answer)
	}
}
