# long-pause-stops-a-minority

**State.** No bug under [the new design of time](../time.md), but its first rule.

**Found by** the fix of [a shorter pause](paused-pair-never-serves-again.md), of which this is what is left.

**How it showed.** Over half of the nodes are down. The others hold a shard's majority, and are all paused together, for more than a thirtieth of the window in sum. They answer `NOT_SERVING` until a majority of nodes is back. No answer is wrong.

**Cause.** They see the same as a cut-off minority whose clocks have leapt (`mayGoOn` in `engine/clock`).

**Fix, in 1.1.0.** Going on was tried, and kept as far as the window's grace covers it, in clusters of any size. Beyond that, a leap would stay in the shard's log and shut out ids that are in their window, and from half a window on all nodes would follow it.
To take a client's id for a witness was tried and undone, as it [let a leap in](look-ups-let-a-leap-in.md).

**Why they can't go on.** In one history the few are paused for an hour. In the other their clocks leap by an hour, while the rest run on, cut off. Both of their clocks, their disks and all that they hear are the same. So is each of these calls:

| Call | After the pause | After the leap |
|---|---|---|
| A write stamped just before | must get `EXPIRED` | must get its result |
| A read of a record that had half an hour left | must not show it | must show it |
| Any call whose token had half an hour left | must be refused | must be served |

No final answer is right in both, so the most that could be served is new writes, and records without such a deadline. But a new write needs a time:

| If the few tell | Then |
|---|---|
| the time before the pause | A new id looks like the first row's, so after a real pause an id that is an hour old applies. |
| the time after it, and log that | After a leap, all nodes must follow that log, and the minority has moved cluster time. |
| the time after it, and log the time before | Ids are decided an hour ahead of their shard's time. The fence of a restore or a recovery rests on that never happening, so a refused write could apply, and a cut would lose a client's order. |

That leaves reads of some records, in clusters without tokens, which has not been built. The wait ends as soon as over half of the nodes run.

**Now.** Fewer than half [serve nothing, on purpose](minority-waits-after-an-outage.md). Half serve again after a pause of any length.

**Test.** `TestFewerThanHalfServeNothing` and `TestLastOwnersArePausedTogether` in `internal/verify/sim`.
