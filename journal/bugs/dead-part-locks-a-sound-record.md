# dead-part-locks-a-sound-record

**State.** Fixed.

**Found by** an independent test of the store, after 1.4.0.

**How it showed.** Thirty writes each had one part in a dead shard and one on a sound depot. Other writes with the depot as their part waited for a minute.

**Cause.** A home marked a shard as failing even if only a record was busy there. It then prepared in the dead shard and at the depot together, and held the depot for a second each time.

**Fix.** Only silence marks a shard, and any answer clears the mark. An attempt that meets silence gives up its locks in all other shards. The depot's longest wait was then 0.25 s.

**Cost.** The first attempt of each home that meets a dead shard still holds its other records for up to 1.5 s.

**Test.** `TestABusyRecordDoesNotMakeItsShardCountAsSilent`, `TestRetriesOfAWriteToADeadShardLockNothingElse` and `TestRetriesOfAWriteToAStuckRecordLockNothingElse` in `owner`.
