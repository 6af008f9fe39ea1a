package once

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/record"
)

// Ids belong to a name, and any key of their shard finds them. But a token may cover only some keys, and an answer shows its
// record. So under a token, a recorded answer ends with a digest of its write's key, and shows the record only to a request that names that.
// The digest is a field that the schema must never have, and never leaves the owner.
//
// Without a token, an answer that has text ends with the digest too, in a field that hides nothing: see erased.go.

const guardField, labelField, digestSize = 15, 14, 8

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

// AppendKey appends the digest to an encoded answer.
func AppendKey(answer, key []byte) []byte { return appendDigest(answer, guardField, key) }

// Label is AppendKey for a write without a token.
func Label(answer, key []byte) []byte {
	if !record.HasText(answer) {
		return answer
	}
	return appendDigest(answer, labelField, key)
}

func mayEndInDigest(recorded []byte) bool {
	at := len(recorded) - 1 - digestSize
	return at >= 0 && (recorded[at] == tagOf(guardField) || recorded[at] == tagOf(labelField))
}

// EncodedFor is Refill and ShowFor for an answer as it is recorded.
func EncodedFor(recorded, key, ops []byte) []byte {
	if !mayEndInDigest(recorded) {
		return recorded
	}
	answer := call.DecodeAnswer(recorded)
	Refill(answer, ops)
	ShowFor(answer, key)
	return api.AppendMessage(nil, answer)
}

// ShowFor leaves in an answer, which may be nil, what a request for a key may see.
func ShowFor(answer *api.Answer, key []byte) {
	for ; answer != nil; answer = answer.Original {
		if digest := answer.ProtoReflect().GetUnknown(); len(digest) > 0 {
			answer.ProtoReflect().SetUnknown(nil)
			if digest[0] == tagOf(guardField) && !bytes.Equal(digest, AppendKey(nil, key)) || slices.ContainsFunc(answer.Results, isCensored) {
				call.LeaveOnlyFate(answer)
			}
		}
	}
}
