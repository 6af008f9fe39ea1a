# half-down-holds-follow-ups

**State.** Fixed by [the new design of time](../time.md).

**Found by** an independent test of the core. It came after 1.0.0, with [the doubt about a minority's clocks](../wrong-clocks.md).

**How it showed.** Two of four nodes were down for 125 s, and the other two served a shard, on right clocks. A record was then given 1 s to live. Once that was over, it answered `RESTORING` for 17 s, and a follow-up for it held up another client's to another key for as long.
After 265 s the wait was 38 s. Three of five do the same. It is a seventh of the time that the nodes have been away, for each record that reaches its deadline, and has no bound. It ends once over half of the nodes are heard.

**Cause.** With no majority heard, only seven eighths of the time count as having passed, as the few clocks may be slewed (`clock/doubt.go`). The rest, the lead, keeps growing, and every deadline waits for all of it.
A record in doubt is neither written nor erased, and [the follow-ups behind it wait](expired-record-holds-follow-ups.md).
An id that has just left its window likewise gets `RESTORING` in place of `EXPIRED`.

**What was tried.** A new deadline was made to wait only for the lead that had come since it was set. The owner counted seven eighths of the time for which it had owned the shard, with no pause or jump, since then.
The follow-up landed within 1 s, and the record had its whole time to live. But its `expiresAt` is made from cluster time, and so has in it all that the clocks had gained before.
In the simulator, with clocks slewed by a tenth for 30 s, a record was erased 2.5 s before the `expiresAt` that its client was told. One slewed clock, the owner's, is enough. After a day that would be over 2 hours.

The few see the same whether their clocks are right or have gained an eighth. So any shorter wait erases early in the second case. These were only considered:

| Way out | Why not |
|---|---|
| Cap the wait, as after an outage of all nodes | Once the clocks have gained more than the cap, records are erased early, old ones too. |
| Go by the wall clocks that are heard | A slew moves a machine's wall clock too. They are half at most, and may all be wrong. |
| Make new deadlines from the time that has surely passed | On right clocks they are too early by the lead, so the records lose that much of their lives when the others return. |
| Let the follow-ups pass, or apply them | See [the same wait after an outage](expired-record-holds-follow-ups.md). |

**Fix, in 1.1.0.** None. Bring nodes back until over half are up. Give no time to live to a record that many follow-ups go to.

**Now.** Half of the nodes are enough for the stopwatch, and no deadline is in doubt any more.

**Test.** `TestADeadlineHoldsUpNoFollowUp` in `internal/verify/sim`.
