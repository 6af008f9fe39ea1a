# slow-list-omits-a-gone-shard

**State.** Fixed.

**Found by** `TestARecoveryCountsLostFollowUpsThoughAShardIsGone`, which failed once under the race detector on a crowded machine.

**How it showed.** `shard recover` counted two follow-ups that had lost their writes. `refused list` then showed only one, and lacked the row for the shard that had no replica left.

**Cause.** `findGone` gave all nodes 4 s to say that they have no replica of a shard. If that time ran out, it took the shard for merely ownerless, and said nothing.

**Fix.** It gives up early only if a node is down, and otherwise waits as `shard recover` does. If the question has had no answer, the error says why, and that rows may be missing.

**Test.** `TestTheRefusedListGivesADeadShardSecondsOnly` in `cmd/waybill`, and the test that found it.
