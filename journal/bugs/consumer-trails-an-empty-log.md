# consumer-trails-an-empty-log

**State.** Fixed.

**Found by** the simulator's seed 3000000000777004522: "a consumer of changes can't catch up".

**How it shows.** The long logs have no room at all, and checkpoints come several times a second. Pages then list shards as `stuck`, though all nodes are well. In that seed one stayed so for 9 s.

**Cause.** The owner drops an entry before its followers hear that it is committed, which on a quiet shard takes a second. A follower says that it has no more, so the consumer waits for it, and is not told `TRIMMED`.
If the shard logs its time each second, the news of one commit comes with the next entry, and the consumer is always one behind.

We first blamed the check, for wanting all shards caught up at once. But one shard was stuck at each of its looks for 9 s, so the check is unchanged.

**Fix.** After a checkpoint that the long log had no room for, owners tell their followers of their commits (`core/longlog.go`).
To call the place trimmed would lose changes that a follower is about to have.

**Second cause.** Of 20,000 pages a millisecond apart, about 900 still listed a shard. We blamed the news being on its way, but to hold the next checkpoint for 50 ms gave 1,072.
The follower had never received the entries, and was waiting for a snapshot.

**Second fix.** A follower says whether the entry at the place has come to it. If not, and the owner has dropped it, it counts as not keeping it.
And a shard that a follower does serve for its owner is no longer listed. The cost: with logs that have no room at all, an entry that is just then on its way to a follower is told as lost.

**Test.** `TestConsumersCatchUpWithEmptyLogs` and `TestEmptyLogsLeaveNoShardStuck` in `internal/verify/sim`. `TestAShardThatAFollowerServesForItsOwnerIsNotStuck`.
