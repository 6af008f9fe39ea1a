# consumer-trails-an-empty-log

**State.** Fixed, but for a remnant. No answer is wrong, and every loss is told.

**Found by** the simulator's seed 3000000000777004522: "a consumer of changes can't catch up".

**How it shows.** The long logs have no room at all, and checkpoints come several times a second. Pages then list shards as `stuck`, though all nodes are well. In that seed one stayed so for 9 s.

**Cause.** The owner drops an entry before its followers hear that it is committed, which on a quiet shard takes a second. A follower says that it has no more, so the consumer waits for it, and is not told `TRIMMED`.
If the shard logs its time each second, the news of one commit comes with the next entry, and the consumer is always one behind.

We first blamed the check, for wanting all shards caught up at once. But one shard was stuck at each of its looks for 9 s, so the check is unchanged.

**Fix.** After a checkpoint that the long log had no room for, owners tell their followers of their commits (`core/longlog.go`).
To call the place trimmed would lose changes that a follower is about to have.

**Left.** A shard is still stuck for a moment, until the news has reached all its followers. A consumer that looks once a second seldom sees that, so the first script passed for a while. Of 20,000 pages a millisecond apart, 1,322 show it.

**Test.** `TestConsumersCatchUpWithEmptyLogs` in `internal/verify/sim`. `test/known/consumer-trails-an-empty-log` shows what is left.
