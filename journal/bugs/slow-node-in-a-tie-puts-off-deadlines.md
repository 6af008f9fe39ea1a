# slow-node-in-a-tie-puts-off-deadlines

**State.** No fix is possible for what is left under [the new design of time](../time.md).

**Found by** the simulator, in seed 61790. [A fix for jumps that a peer has missed](healed-cut-ends-a-lag-unseen.md) caused it, and was kept: that bug erased records early.

**How it showed.** One node of three was paused. Another's wall clock was a day ahead, and its clocks ran a twelfth slow. The third kept the right time, yet allowed for jumps of 1 s after 11 s.

**Cause.** The two were in a tie. Each time that the slow one had fallen half a second behind, it jumped to the other's wall clock. Most were in that tie, so it told of each jump as one that most need (`endTie` in `clock/start.go`), and the other took its word.
The jumps add up. So deadlines from the tie are put off by all that the slow clock loses while it lasts, though it was never over half a second behind.

**Tried.** The seed passes if a jump in a tie is not told so. That was not kept: a node that was away must learn of such a jump from its only witness, and `TestAJumpOutlastsMeetingANodeThatWasCutOff` fails.

**Now.** With one node of three away, two histories look the same: this node's clock runs slow, or that one's runs fast. To go by the faster is right in the first, and erases early in the second.
So a deadline is late by what the slow clock loses during its own life, and no longer by all its earlier jumps.

**Test.** `TestASlowNodeInATiePutsOffADeadlineByItsRate` in `internal/verify/sim`.
