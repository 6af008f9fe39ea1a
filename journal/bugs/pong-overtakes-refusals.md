# pong-overtakes-refusals

**State.** Fixed, by undoing the change that caused it. It was in no release.

**Found by** an independent test of the fix of [overload-leaves-requests-unanswered](overload-leaves-requests-unanswered.md).

**How it showed.** 3,000 streams each sent 600 writes and a ping to a node with one processor. Nearly every pong left out requests whose refusals came after it, and so called them lost.

**Cause.** Refusals of what had lain unread gathered until the turn ended, and a pong goes to the outbox at once.

**Fix.** The port no longer refuses what has lain unread. Before that, sending them ahead of each ping had mended it in two runs of two.
By the code, a turn's answers to copies can be overtaken in the same way, as in 1.0.0. That has not been shown, and is unchanged.

**Cost.** That older bug is open again.

**Test.** None of its own, as the code is gone. The script that showed it was run again.
