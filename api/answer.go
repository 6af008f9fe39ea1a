package api

import (
	"crypto/sha256"
	"encoding/hex"
)

// Checksum returns what an INVALID answer to a request's body has in that field.
func Checksum(body []byte) string {
	sum := sha256.Sum256(body)
	return hex.EncodeToString(sum[:8])
}

// Refusal returns the answer that goes with cause.
func Refusal(cause Cause, reason string) *Answer {
	return &Answer{Outcome: cause.outcome(), Cause: cause, Reason: reason}
}

// outcome relies on the schema numbering causes in tens, by outcome.
func (c Cause) outcome() Outcome {
	switch {
	case c >= Cause_LOST:
		return Outcome_EXPIRED
	case c >= Cause_MALFORMED:
		return Outcome_INVALID
	case c >= Cause_CLOCK_AHEAD:
		return Outcome_UNKNOWN
	default:
		return Outcome_NOT_APPLIED
	}
}

// Response wraps a for the stream.
func (a *Answer) Response() *Response {
	return &Response{Response: &Response_Answer{Answer: a}}
}
