# start-forgets-a-jump

**State.** Fixed, in format 4. 1.0.0 has it.

**Found by** an independent test of the fixes for jumps.

**How it showed.** One node of three ran on, cut off. The others had an outage of 50 s, and started with one clock slow. A record got 70 s to live. The clock was mended, and the time jumped.
The two were stopped, the cut healed, and they started. The record was erased after 15 s.

**Cause.** [The same as for a lag](healed-cut-ends-a-lag-unseen.md): each took the third node's account of jumps, which was empty, in place of the one on its disk.

**Fix.** A note of the time says whether most were known to need its skip. If so, the node keeps that skip when it takes the time of a peer that lacks it, and the peer learns it (`keepSkip` in `clock/skip.go`).

**Cost.** Two more bytes in a note of the time, at most.

**Test.** `TestAJumpOutlastsMeetingANodeThatWasCutOff` and `TestAStartKeepsNoJumpThatMostHadNoPartIn` in `internal/engine/clock`.
