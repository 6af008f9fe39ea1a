# healed-cut-ends-a-lag-unseen

**State.** Fixed by [the new design of time](../time.md).

**Found by** an independent test of the fixes for jumps.

**How it showed.** One node of three ran on, cut off. The others had an outage of 50 s, and started with one clock slow. A record got 70 s to live. The slow node was stopped, and the cut healed. The record was erased after 15 s.
The same happened if both stopped in their tie, and started after the cut had healed.

**Cause.** A node that took a peer's time took its account of jumps too (`follow` in `clock/start.go`). The peer had been right all along, so nobody noted that the time had jumped.

**Fix, in 1.1.0.** A node notes, also on disk, that it has heard most be in its tie. If it then takes the time of a peer that is in none, and knows of no jump since, it counts its lag as a jump (`keepSkip` in `clock/skip.go`).
The others take its word for a jump out of such a tie, as the rest of those that were in it may be down.
The note is logged at once. It used to wait for up to a second, and nodes that stopped within that lost it.
To count a jump after any tie was tried first. One wrong clock can put a single node in one, and that put off deadlines in 5 seeds of 3,000.

**Cost, in 1.1.0.** A tie may also come of one fast clock, while the time is right. A node that stops or is paused in such a tie, and misses its end, can't tell which it was, unless the time is still short of what that clock showed.
So the deadlines that were set from the tie until its return [are put off](missed-end-of-a-tie-puts-off-deadlines.md), by that clock's error or by its absence, whichever is less. Old ids may get their outcomes for one more window.

**Left, in 1.1.0.** A node counts no jump if it loses the tie's other members before it has heard them be in it, or stops before the sync that follows. A write may have been answered in those milliseconds.
If no other node of the tie returns in time, that record is erased early, by the lag. To close that, an owner would have to hold its first writes until most had the tie on disk. That was not built.

**Now.** What a shard has skipped is in its own log, so no node need remember a tie.

**Test.** `TestAShortTieCostsNoRecordItsLife` in `internal/verify/sim`.
