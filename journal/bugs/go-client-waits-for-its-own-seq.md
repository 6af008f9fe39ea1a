# go-client-waits-for-its-own-seq

**State.** Fixed by [the new design of time](../time.md).

**Found by** an independent test of the fix of [cut-after-a-small-leap](cut-after-a-small-leap.md), which caused it.

**How it showed.** Five nodes lost power for 45 s, and three came back, one on a slow clock. A Go client that had made an id just before then waited 44 s with a new write to any shard.

**Cause.** While two nodes are unheard, an owner holds a `seq` that is ahead (`owner/early.go`). The library still took a minute ahead to be accepted, and kept its identity (`session/stamper.go`).

**Fix, in 1.1.0.** The library tells the time that an answer gave it, which carries its order through a backup's cut, from what its own clock has added to that.
If the second part puts its last `seq` over 10 s ahead, it takes a new identity, whose seqs still lie above every answer's time.
If an owner refuses such a `seq` though it is within the grace, that write and those behind it end in `ErrClockAhead`, as they would hold the places of other shards' writes.

**Cost, in 1.1.0.** Those writes end as unknown or not sent, where they applied after the wait. An outbox tries them again by itself.

**What is left** is the cost of that other fix. While two nodes are unheard, a client that takes `seq` from a fast clock of its own waits for it.
So does one that was told a time which the cluster has since gone back on, as that may be a leap: in Go for up to 70 s, by default.

**Now.** A write without a lineage waits for its `seq` for 2 s at most, however many nodes are away.

**Test.** `TestAFastClientIsServed` in `internal/verify/sim`.
