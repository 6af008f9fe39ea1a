# refusals-keep-a-token-overdue

**State.** Fixed, by undoing the change that caused it. It was in no release.

**Found by** an independent test of the fix of [overload-leaves-requests-unanswered](overload-leaves-requests-unanswered.md).

**How it showed.** One token had 16 streams with 2,500 writes open on each, and the node paused once for 6 s. From 200,000 writes a second it fell to under 40, and stayed there.

**Cause.** Refusals of what had lain unread counted as chores, of which a name may have 5,000 a second. The rest that this forced on a stream counted as lying unread, so its resends were overdue in their turn.

**Fix.** The port no longer refuses what has lain unread. Before that, not counting them as chores had ended the hang in two runs of two.

**Cost.** That older bug is open again.

**Test.** None of its own, as the code is gone. The script that showed it was run again.
