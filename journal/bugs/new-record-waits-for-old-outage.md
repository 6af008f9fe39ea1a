# new-record-waits-for-old-outage

**State.** Fixed, but for the cases below. It came with the wait after an outage, and is not in 1.0.0.

**Found by** an independent test of [the new rules for clocks](../wrong-clocks.md).

**How it showed.** All nodes are down for 160 s, with right clocks. A record is then written with 2 s to live. At its deadline it answered `UNKNOWN` for 18 s, and so held up follow-ups to other records.

**Cause.** The gap was taken off every deadline, also off one whose whole life came after it.

**Fix.** While a gap is in doubt, an owner remembers the deadlines that it sets, and those wait only for later gaps.

**Left.** A head does not say when its deadline was set. So such a record still waits if its shard has changed owner since, or has over 4,096 of them at a time, and an export may list it until it is erased.
A second start of all within a window of the first repeats the wait, as the disk does not say that the gap was believed. None of these gives a wrong answer.

**Cost.** Up to 4,096 keys a shard in memory, during the wait.

**Test.** `TestADeadlineSetAfterAnOutageDoesNotWaitForIt` in `internal/verify/sim`.
