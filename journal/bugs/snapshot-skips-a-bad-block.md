# snapshot-skips-a-bad-block

**State.** Fixed. No release had it.

**Found by** [an independent test of the store](../runs/store.md), after 1.1.0, by reading. It was shown on the store alone, and not on real processes.

**How it showed.** A backup, an export or a copy is reading a shard, and the shard leaves that node meanwhile. If the reading then meets a bad block, it leaves out what was in it, and ends without an error.

**Cause.** Cursors pass over damage to slots that are lost or vacated, so that merges can go on. A snapshot uses the same cursors, and its slot was vacated under it.

**Fix.** A slot counts as in use while a snapshot reads it. Damage there fails the snapshot and starts the node again, which then has lost no shard.

**Test.** `TestSnapshotOfAShardThatHasLeftPassesNoBadBlock` in `storage/store`.
