package api

import (
	"slices"
	"strings"
)

// partKeys checks the number of a write's parts, and that each is for a record of its own.
// It compares the keys' hashes, because a lock knows its record only by that hash.
func (c *checker) partKeys(w *WriteRequest) {
	if len(w.GetWith()) > MaxWith {
		c.refuse(Cause_TOO_LARGE, "with has %d parts, and the limit is %d", len(w.With), MaxWith)
		return
	}
	var hashes [MaxWith]uint64
	for i, p := range w.GetWith() {
		hashes[i] = HashOf(p.GetKey())
		if hashes[i] == HashOf(w.Key) || slices.Contains(hashes[:i], hashes[i]) {
			c.refuse(Cause_MALFORMED, "with[%d] repeats the key %.128q: put all operations on one record in one place", i, p.GetKey())
		}
	}
}

// part returns the size of the part's events.
func (c *checker) part(key string, ops []*Op) (size int) {
	c.name("a part's key", key, MaxKeySize)
	if IsClaim(key) {
		c.refuse(Cause_MALFORMED, "a part can't change an outbox's claims")
	}
	if len(ops) == 0 {
		c.refuse(Cause_MALFORMED, "a part's ops is empty: give at least one, such as add, append or move")
	}
	if size = c.ops(ops); size > MaxFollowUpSize {
		c.refuse(Cause_TOO_LARGE, "a part's events come to %d bytes, and the limit is %d", size, MaxFollowUpSize)
	}
	if slices.ContainsFunc(ops, func(op *Op) bool { return op.GetExpire() != nil }) {
		c.refuse(Cause_MALFORMED, "a part can't have expire: set that record's time to live in a follow-up, or in a write of its own")
	}
	return size
}

// RefillParts completes an answer, which may be nil, from the write with parts that it answers.
// A recorded answer has neither the failed key nor the parts' states, and nor has the answer to a look-up.
func (a *Answer) RefillParts(write *WriteRequest) {
	if a.GetCause() == Cause_CONDITION_FAILED {
		a.FailedKey = write.Key
		if part := a.FailedPart; part != nil && int(*part) < len(write.With) {
			a.FailedKey = write.With[*part].Key
		}
	}
	if a.GetCause() == Cause_MALFORMED && strings.HasSuffix(a.Reason, "does not know, number 10") {
		a.Reason += ": that is `with`, which needs nodes of 1.4.0 or later" // An older node can't name the field.
	}
	// The lengths agree unless two writes under one id have the same fingerprint, which a client could contrive.
	for i := range min(len(a.GetWith()), len(write.With)) {
		results, ops := a.With[i].Results, write.With[i].Ops
		for j := range min(len(results), len(ops)) {
			if results[j].Result == nil {
				results[j].Result = &Result_State{State: ops[j].GetMove().GetTo() + ops[j].GetSet().GetTo()}
			}
		}
	}
}
