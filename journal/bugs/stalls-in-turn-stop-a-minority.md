# stalls-in-turn-stop-a-minority

**State.** Fixed. It was never released.

**Found by** an independent test of the fixes of the clocks.

**How it showed.** Three nodes of five are down, and the other two stall in turn, never for over 1.7 s, with right clocks. After 21 turns one refuses the other's time, and their shard answers nothing.

**Cause.** A node that took a peer's time took its count of pauses too, also of those that it had run through itself. Nothing lowered the count without a majority.

**Fix.** Each reading bounds the count: by the peer's own, plus what this node's time is ahead of the peer's (`Observe` in `engine/clock`). A stall that the peer ran through then adds nothing, and a leap stays counted.

**Cost.** A stall still adds as much as a packet takes on its way, so [the limit](long-pause-stops-a-minority.md) is reached after some thousands of them without a majority. Before `finalize` no counts are sent, and each node keeps its own.

**Test.** `TestStallsThatAPeerRanThroughDoNotAddUp` and `TestSmallLeapsInTurnAddUp` in `internal/engine/clock`.
