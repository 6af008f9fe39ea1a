# missed-end-of-a-tie-puts-off-deadlines

**State.** Fixed by [the new design of time](../time.md).

**Found by** the simulator, in seed 1000000000000424444. [The fix for a lag that ends unseen](healed-cut-ends-a-lag-unseen.md) caused it, and was kept: that bug erased records early.

**How it showed.** One node of five was paused, two had fast clocks, and others restarted. The time was right throughout. Yet a node that started later allowed for a jump of 5.4 s.

**Cause.** Its last note of the time was from a tie, and its peers knew of no jump since. Either the tie had ended without one, or they had been cut off from it. It assumes the second (`keepSkip` in `clock/skip.go`).
So deadlines from the tie until its return are put off, by the fast clock's error or by its absence, whichever is less.
A start of all does the same (`recallSkips`), and either can [revive ids](old-tie-revives-ids.md).

**Tried.** Only a tie that most were heard to be in counts, and not if the time is still short of what the clocks that were ahead showed. That leaves this one seed in 30,000.
To tell the two apart, nodes would have to remember each tie that ended without a jump. That was not built.

**Now.** A node keeps no account of jumps, so one that returns has none to put deadlines off by.

**Test.** `TestANodeThatMissedTheEndOfATiePutsOffNoDeadline` in `internal/verify/sim`.
