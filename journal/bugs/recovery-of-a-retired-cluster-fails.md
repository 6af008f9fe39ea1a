# recovery-of-a-retired-cluster-fails

**State.** Fixed. No release had it.

**Found by** an independent test of the fixes to recovery, after 1.0.0.

**How it showed.** On a retired cluster, `shard recover` revived the shards, and then failed after over a minute. And `status` said that shards "were recovered".

**Cause.** The verb ends by having the shards compare their follow-ups, and a retired cluster answers no such call. `status` took every closed owner for a recovered one.

**Fix.** On a retired cluster the verb leaves that step out and says so, and `status` says only that it is retired.

**Cost.** None.

**Test.** `TestARetiredClusterCanBeRecoveredForItsLastBackup` in `test`.
