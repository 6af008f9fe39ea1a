# expired-record-holds-follow-ups

**State.** Fixed by [the new design of time](../time.md).

**Found by** an independent test of the core. It came after 1.0.0, with the doubt about an outage's length.

**How it showed.** All nodes were down, and a record's deadline passed meanwhile. Then one write had a follow-up for that record. For an eighth of the outage, and 10 minutes at most, no follow-up passed from that write's shard to the record's, whatever its client or key.
Once their queue was full, writes with follow-ups for that shard got `UNKNOWN`, `QUEUE_FULL`.
[The same happens, without a bound](half-down-holds-follow-ups.md), while half or more of the nodes are away.

**Cause.** A record that has expired only by time in doubt is neither written nor erased (`owner/expiry.go`), so the whole delivery gets `RESTORING`. Follow-ups from one shard to another apply in order, and one mark says how far they have got, so the rest wait behind it.

**What was considered.** None of these was built.

| Way out | Why not |
|---|---|
| Let later follow-ups pass | It breaks the promised order, and the mark could no longer say which are done. |
| Apply it to the old record | If the clocks are right, it is erased with that record, where it should have begun a new one. |
| Erase the record at once | If the clocks are wrong, that destroys a live record, which is what the doubt is there to prevent. |
| List it as refused | An ordinary outage would turn follow-ups that can apply into work for an operator, and later ones to that key would overtake it. |

What could work is a queue at the target for each record in doubt, with order promised only by key. That changes a promise and the format.

**Fix, in 1.1.0.** None. Give no time to live to a record that many follow-ups go to, or one that is far longer than any outage.

**Now.** No deadline is in doubt any more. A record lives until its odometer reading, and is served until then.

**Test.** `TestADeadlineHoldsUpNoFollowUp` in `internal/verify/sim`.
