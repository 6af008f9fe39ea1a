# gone-shard-hides-lost-follow-ups

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** One shard had no replica left. `shard recover --accept-loss` revived the others, and failed without counting the follow-ups that they had lost.

**Cause.** It ended at that error, before the shards had compared their follow-ups. That step also asked every shard.

**Fix.** The shards that serve compare theirs, and the verb prints the count before it fails (`backup.Gone`). `waybill refused list` shows the lists of those shards, and then fails with the numbers of the others.

**Second fix.** A shard that is gone has lost the writes of *all* the follow-ups that others did for it, and each target's mark counts those. Both verbs now read the marks.
Such a row has position 0 and is not logged, as the disk may yet turn up.
The follow-ups that were done *in* that shard are not counted: they are lost with all its records.

**Cost.** While a shard has no owner and a node is down, `refused list` takes up to 4 s longer, as it tries to learn whether the shard is gone.

**Test.** `TestARecoveryCountsLostFollowUpsThoughAShardIsGone` in `test`, with `-tags thorough`.
