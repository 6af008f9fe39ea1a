# slow-clock-keeps-a-restarted-node-out

**State.** No bug under [the new design of time](../time.md), but its first rule.

**Found by** an independent test of the fix of [starting-nodes-prove-a-lead](starting-nodes-prove-a-lead.md), whose cost it is.

**How it showed.** Three nodes of five were down, and the other two had a shard's majority. One of those was restarted with its wall clock 0.7 s slow. It took no time, and the shard no write, until the clock was mended or a third node was back.
Right clocks do the same while cluster time is still ahead of them.

**Cause.** A node that hears no majority takes no time that is over half a second ahead of its own clock, if its peer may have gained that much (`takeFromFew` in `clock/start.go`). It can't tell its own slow clock from the peer's fast one.

**Tried.** Nothing. Without that rule the shard serves, but a fast peer has records erased early, which is worse.

**Way out.** Mend the clock, or bring back over half of the nodes.

**Now.** Fewer than half [serve nothing, on purpose](minority-waits-after-an-outage.md). Among half, a slow clock keeps nobody out.

**Test.** `TestFewerThanHalfServeNothing` in `internal/verify/sim`.
