# restore-waits-for-the-whole-reserve

**State.** Fixed. No release has it.

**Found by** an independent test of the fix of [move-waits-for-a-full-disk](move-waits-for-a-full-disk.md), which caused it.

**How it showed.** A backup of one record was restored to large disks with 1.5 GB free, and the cluster never served. `shard recover` hung alike.

**Cause.** A new generation's other replicas come as learners, and so counted as moves, which leave up to 2 GiB.

**Fix.** A snapshot for a shard that has too few voters is no move (`node/room.go`).

**Test.** `TestARestoredShardsLearnerIsNoMereMove` in `internal/node`.
