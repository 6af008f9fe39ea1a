# lone-witness-hides-a-lag

**State.** Fixed, in format 4.

**Found by** an independent test of the fixes for jumps.

**How it showed.** One node of three ran on, cut off. The others had an outage of 50 s, and started with one clock slow. A record got 70 s to live. All three were stopped, the cut and the clock were mended, and all started. The record was erased after 27 s.

**Cause.** A start of all counted a lag as a jump only up to the time that no node had witnessed. The one that was cut off had witnessed most of it.

**Fix.** If a node stopped in a tie that most were in, and nobody knows of a jump since, its lag counts from what it had itself witnessed (`recallSkips` in `clock/skip.go`). That is the rule for [a node that returns to a running one](healed-cut-ends-a-lag-unseen.md).
A node that is without the time tells its peers of such a tie.

**Cost.** That rule's: a node that [missed the end of a tie](missed-end-of-a-tie-puts-off-deadlines.md), which one fast clock had caused, may put off deadlines at a start of all too, and [revive ids](old-tie-revives-ids.md).

**Test.** `TestALoneWitnessHidesNoLag` in `internal/verify/sim`.
