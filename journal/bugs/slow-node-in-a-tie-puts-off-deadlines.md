# slow-node-in-a-tie-puts-off-deadlines

**State.** Open. Records expire late, and nothing is lost. No release has it.

**Found by** the simulator, in seed 61790. [A fix for jumps that a peer has missed](healed-cut-ends-a-lag-unseen.md) caused it, and was kept: that bug erased records early.

**How it showed.** One node of three was paused. Another's wall clock was a day ahead, and its clocks ran a twelfth slow. The third kept the right time, yet allowed for jumps of 1 s after 11 s.

**Cause.** The two were in a tie. Each time that the slow one had fallen half a second behind, it jumped to the other's wall clock. Most were in that tie, so it told of each jump as one that most need (`endTie` in `clock/start.go`), and the other took its word.
The jumps add up. So deadlines from the tie are put off by all that the slow clock loses while it lasts, though it was never over half a second behind.

**Tried.** The seed passes if a jump in a tie is not told so. That was not kept: a node that was away must learn of such a jump from its only witness, and `TestAJumpOutlastsMeetingANodeThatWasCutOff` fails.

**Test.** `test/known/slow-node-in-a-tie-puts-off-deadlines`, which is expected to fail.
