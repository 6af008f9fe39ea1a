# one-token-stops-follow-ups

**State.** Open.

**Found by** an independent test of access, after 1.0.0.

**How it showed.** One ordinary write token stops other clients' follow-ups, and then their writes, with about 300 requests to records of its own.
It sends follow-ups that cannot apply (an expire without a record) until the target shard's list of refused ones is full, and then
large ones, until the source's queue for that target is full. Another client's follow-up of an acknowledged write then never applies,
and its next write gets UNKNOWN, QUEUE_FULL at every retry. That lasts after the token is revoked, until an operator clears the list.

**Cause**, by the lines of 1.0.0. the list and the queue are shared by all clients with no share for each: owner/followup_target.go:168-172 (`refuse` stops the whole line when the list is full),
followup/queue.go:130-136 (`HasRoom` is by target only), owner/followup_source.go:32-40.

**Fix.** None has been tried yet.

**Test.** `test/known/one-token-stops-follow-ups`, which is expected to fail.
