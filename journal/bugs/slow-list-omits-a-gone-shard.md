# slow-list-omits-a-gone-shard

**State.** Open. No write is affected.

**Found by** `TestARecoveryCountsLostFollowUpsThoughAShardIsGone`, which failed once under the race detector on a crowded machine.

**How it showed.** `shard recover` counted two follow-ups that had lost their writes. `refused list` then showed only one, and lacked the row for the shard that had no replica left.
The command did fail, and said that the list leaves that shard out.

**Cause,** from reading the code, as the run has not been repeated. `findGone` in `cmd/waybill/refused.go` gives all nodes 4 s to say that they have no replica of a shard. If that time runs out, it takes the shard for merely ownerless, and says nothing.

**To try.** Give up early only on a node that is down, and say so when the question has had no answer.

**Test.** That test is unchanged, so it can fail again on a crowded machine.
