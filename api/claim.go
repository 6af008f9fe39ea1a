package api

import (
	"bytes"
	"strings"
)

// ClaimPrefix begins the keys of the records in which outboxes claim their ids. It starts with one of
// the code points that Unicode keeps out of text for programs' own use, and which JSON, protobuf and URLs carry.
const ClaimPrefix = "\uFDD0outbox/"

// ClaimKey returns the key of the claims of an outbox's identity, NAME/STREAM.
func ClaimKey(identity string) string { return ClaimPrefix + identity }

// IsClaim reports whether key is that of an outbox's claims, and so of no user's record.
func IsClaim[Text string | []byte](key Text) bool {
	return len(key) >= len(ClaimPrefix) && string(key[:len(ClaimPrefix)]) == ClaimPrefix
}

// claim lets only a name's own clients add to its claims, and nobody take from them. As a token
// covers the clients of its name and no others, it needs no rule of its own for these keys.
// The cause is not FORBIDDEN, as no token could mend such a write, and an outbox would wait for one.
func (c *checker) claim(w *WriteRequest) {
	owner, _, _ := strings.Cut(w.Key[len(ClaimPrefix):], "/")
	if name, _, _ := strings.Cut(w.Client, "/"); name != owner {
		c.refuse(Cause_MALFORMED, "the key is that of the claims of an outbox of %.128q, which no other may change", owner)
	}
	for _, op := range w.Ops {
		if op.GetMove() == nil && op.GetAppend() == nil {
			c.refuse(Cause_MALFORMED, "the key is that of an outbox's claims, which take only move and append")
		}
	}
	if len(w.Then)+len(w.With) > 0 {
		c.refuse(Cause_MALFORMED, "the key is that of an outbox's claims, which take no follow-ups and no parts")
	}
}

// StreamMark begins the part after the last slash in the identity of an outbox's stream, as in "scanner-17/~7Q2M4X9B3TA".
// Shards remember the highest id of such a client after they have dropped its outcomes.
const StreamMark = '~'

// IsStream reports whether a client is an outbox's stream.
func IsStream(client []byte) bool {
	if bytes.IndexByte(client, StreamMark) < 0 {
		return false // This is asked of every write, and a search from the front is the quicker one.
	}
	slash := bytes.LastIndexByte(client, '/')
	return slash >= 0 && slash+1 < len(client) && client[slash+1] == StreamMark
}
