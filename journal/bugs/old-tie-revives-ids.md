# old-tie-revives-ids

**State.** Fixed by [the new design of time](../time.md).

**Found by** an independent test of the fixes for clocks. The fixes for [a lag that ends unseen](healed-cut-ends-a-lag-unseen.md) and for [a lone witness](lone-witness-hides-a-lag.md) caused it, and were kept: those bugs erased records early.

**How it showed.** Two nodes of three started with one clock 40 s fast, and one stopped in that tie. The others ran on with right clocks. When it returned, an id that had been `EXPIRED` got its original `APPLIED` again, 47 s into a window of 20.
One whose write had never arrived went from `EXPIRED` to `NOT_APPLIED`. It is the same whether the others run on, or all start together.

**Cause.** That of [missed-end-of-a-tie-puts-off-deadlines](missed-end-of-a-tie-puts-off-deadlines.md). The node takes the tie for a lag that the others were cut off from, and counts a jump at its return (`keepSkip` and `recallSkips` in `clock/skip.go`).
So for a window, all ids are younger by up to the fast clock's error.

**Tried.** A tie did not count if the node had stopped over a window and its lag ago. That expires ids early: a tie can go on without the node that tells of it, and with five nodes, writes are applied meanwhile.
`TestATieThatWentOnAgesNoId` in `internal/verify/sim` shows that. Nor did it mend a return before that time. It was not kept.
To tell the two cases apart, nodes would have to remember each tie that ended without a jump. That was not built.

With five nodes there was a second way: one node's account of a real jump, three windows old, made room for another's old lag. [Such a jump no longer counts](lone-witness-ages-an-id-later.md).

**Now.** An id below the horizon is `EXPIRED` for good, and the horizon never falls.

**Test.** `TestAnOldTieRevivesNoId` in `internal/verify/sim`. Every seed checks that too.
