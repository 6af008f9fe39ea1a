# cut-after-a-small-leap

**State.** Fixed for writes that come once the leap has been put right. Open for a client that was told the wrong time during it.

**Found by** an independent test of [the fix for the order in a cut](cut-is-of-no-moment.md).

**How it showed.** An owner's clocks leap by 1.8 s, or those of the last two nodes by 25 s, and the leap stays in a shard's time. A client writes to that shard and then to another. A restore has the second write without the first.

**Cause.** An answer's `now` passes the shard's time on only if that is at most half a second ahead. Beyond that, the client's order was not carried to the next shard.

**Fix.** A new write waits until its shard's time is no further ahead than that (`owner/early.go`).

**What is left.** A write that is decided during the leap, which lasts for about a heartbeat if most nodes are heard. Its `now` is ahead, so is the client's next `seq`, and that is too far ahead to be waited for.
To wait for such ids would hold up every client whose clock is a little fast, and to tell other shards of the leap would let one clock stop all writes.
Nor does a write wait while its shard is further ahead than a leap can put it, as after a start on slow clocks that missed its log: that could take minutes.

**Cost.** After such a leap the shard takes no new write for up to 2.5 s, or 33 s by default if a cut-off few had gone on. Writes wait meanwhile, and get `UNKNOWN` after 4 s.

**Test.** `TestNoAnswerIsBehindTheTimeThatALeapLeftInTheLog` in `internal/engine/owner`. `test/known/cut-after-a-small-leap` shows the rest, and is expected to fail.
