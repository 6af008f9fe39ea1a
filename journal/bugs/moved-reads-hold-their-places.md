# moved-reads-hold-their-places

**State.** Fixed. No release has it.

**Found by** `TestAStreamOfReadsToADeadShardLeavesPlacesForOthers`, which failed in a fifth of its runs with the race detector.

**How it showed.** A Go client with one connection read a dead shard all the time. Its writes to a sound one waited until the first reads had reached their deadlines, 15 s after they began.

**Cause.** At the first `NO_OWNER` such a client moves to another node, and hangs up on its other reads. Those never got a refusal of their own, and so never went on [the bench](dead-reads-starve-go-writes.md).

**Fix.** A read that is sent again goes on the bench if its shard is known to be dead, as a new one does (`benchIfDead` in `client/session/sideline.go`).

**Cost.** None beyond the bench's own.

**Test.** That test, unchanged. Without the fix 268 of 1,200 runs failed with `-race`, and with it none of 800.
