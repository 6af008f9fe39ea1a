package api

import (
	"cmp"
	"time"
	"unicode/utf8"
)

const (
	// ChangesPath takes a ChangesRequest as JSON, or as ProtobufType, and answers in kind. A refusal is always JSON.
	ChangesPath  = "/v1/changes"
	ProtobufType = "application/x-protobuf"

	// DefaultChangesSize and MaxChangesSize are for a page. It can be 256 KiB larger, or one log entry, which gRPC's usual 4 MiB leave room for.
	DefaultChangesSize, MaxChangesSize = 1 << 20, 3 << 20
	// MaxChangesWait is the longest that a node keeps a request for changes.
	MaxChangesWait = 30 * time.Second
)

// Check returns an INVALID answer if r is malformed, and nil otherwise. Only a node can judge the cursor.
func (r *ChangesRequest) Check() *Answer {
	var c checker
	switch _, known := ChangesRequest_From_name[int32(r.From)]; {
	case !known:
		c.refuse(Cause_MALFORMED, "from must be OLDEST, NOW or RECORDS")
	case r.Part > r.Parts:
		c.refuse(Cause_MALFORMED, "there is no part %d of %d", r.Part, r.Parts)
	case len(r.Prefix) > MaxKeySize || len(r.Name) > MaxClientSize:
		c.refuse(Cause_TOO_LARGE, "the limit is %d bytes for prefix, and %d for name", MaxKeySize, MaxClientSize)
	case !utf8.ValidString(r.Prefix) || !utf8.ValidString(r.Name) || !utf8.ValidString(r.Cursor):
		c.refuse(Cause_MALFORMED, "prefix, name and cursor must be UTF-8")
	}
	return c.refusal
}

// CursorAt returns the cursor that starts with the changes at or after a time.
func CursorAt(since time.Time) string { return since.UTC().Format(time.RFC3339Nano) }

// Size returns about how many bytes the page may have.
func (r *ChangesRequest) Size() int {
	return int(min(cmp.Or(r.MaxBytes, DefaultChangesSize), MaxChangesSize))
}

// Wait returns how long a node waits for a change.
func (r *ChangesRequest) Wait() time.Duration {
	return min(time.Duration(r.WaitMillis)*time.Millisecond, MaxChangesWait)
}
