# gone-shard-hides-lost-follow-ups

**State.** Fixed for the shards that serve. For one that is gone, nothing is left to compare with.

**Found by** an independent test of the operator's tools.

**How it showed.** One shard had no replica left. `shard recover --accept-loss` revived the others, and failed without counting the follow-ups that they had lost.

**Cause.** It ended at that error, before the shards had compared their follow-ups. That step also asked every shard.

**Fix.** The shards that serve compare theirs, and the verb prints the count before it fails (`backup.Gone`). `waybill refused list` shows the lists of those shards, and then fails with the numbers of the others.

**Left.** What a shard had with one that is gone can't be compared.

**Cost.** None.

**Test.** `TestARecoveryCountsLostFollowUpsThoughAShardIsGone` in `test`, with `-tags thorough`.
`test/known/gone-shard-hides-lost-follow-ups` shows what is left, and is expected to fail.
