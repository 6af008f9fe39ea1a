package once

import (
	"bytes"
	"crypto/sha256"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

// Ids belong to a name, and any key of their shard finds them. But a token may cover only some keys, and an answer shows its
// record. So under a token, a recorded answer ends with a digest of its write's key, and shows the record only to a request that names that.
// The digest is a field that the schema must never have, and never leaves the owner.

const digestField, digestSize = 15, 8

// AppendKey appends the digest to an encoded answer.
func AppendKey(answer, key []byte) []byte {
	sum := sha256.Sum256(key)
	return append(protowire.AppendTag(answer, digestField, protowire.Fixed64Type), sum[:digestSize]...)
}

// EncodedFor is ShowFor for an answer as it is recorded.
func EncodedFor(recorded, key []byte) []byte {
	if at := len(recorded) - 1 - digestSize; at < 0 || uint64(recorded[at]) != protowire.EncodeTag(digestField, protowire.Fixed64Type) {
		return recorded
	}
	answer := call.DecodeAnswer(recorded)
	ShowFor(answer, key)
	return api.AppendMessage(nil, answer)
}

// ShowFor leaves in an answer, which may be nil, what a request for a key may see.
func ShowFor(answer *api.Answer, key []byte) {
	for ; answer != nil; answer = answer.Original {
		if digest := answer.ProtoReflect().GetUnknown(); len(digest) > 0 {
			answer.ProtoReflect().SetUnknown(nil)
			if !bytes.Equal(digest, AppendKey(nil, key)) {
				call.LeaveOnlyFate(answer)
			}
		}
	}
}
