package call

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// Sender stands for the name in a token. It is the same on every node, and serves only to share
// things out fairly, so two names may have one. Zero is for a call that showed no token.
type Sender uint32

// SenderOf returns the Sender of a name.
func SenderOf(name string) Sender { return max(Sender(xxhash.Sum64String(name)), 1) }

// SenderOfClient returns that of the name which covers a client: NAME for NAME/TAG.
func SenderOfClient(client []byte) Sender {
	name, _, _ := bytes.Cut(client, []byte("/"))
	return SenderOf(codec.ViewString(name))
}
