package once

import (
	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// Cancelled is the answer that a cancel records.
func Cancelled() *api.Answer {
	return api.Refusal(api.Cause_CANCELLED, "cancelled")
}

// AfterFailed is recorded for a strict write whose predecessor was not evaluated. As a cancel's, its record has no fingerprint.
func AfterFailed() *api.Answer {
	return api.Refusal(api.Cause_AFTER_FAILED, "the write named in `after` was cancelled, shut out or never arrived, and this one must not pass it")
}

// WasEvaluated reports whether a record, which may be nil, is of a write that applied or failed a condition.
func WasEvaluated(record *entry.Completion) bool {
	return record != nil && record.Fingerprint != call.AnyFingerprint
}

// IsRetry reports whether a request with a record's id and this fingerprint gets the record's answer.
func IsRetry(record *entry.Completion, fingerprint uint64) bool {
	return fingerprint == record.Fingerprint || fingerprint == call.AnyFingerprint || record.Fingerprint == call.AnyFingerprint
}

// Reused is the answer to any other request with that id.
func Reused() *api.Answer {
	return api.Refusal(api.Cause_ID_REUSED, "this id was already used for another key or other operations")
}

// ExpiredWith is Expired's answer to a young id, with what was found of it.
func ExpiredWith(record *entry.Completion, fingerprint uint64) *api.Answer {
	answer := Expired.Answer()
	if record != nil && IsRetry(record, fingerprint) {
		answer.Original = call.DecodeAnswer(record.Answer)
	}
	return answer
}
