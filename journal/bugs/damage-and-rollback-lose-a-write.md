# damage-and-rollback-lose-a-write

**State.** Open. An acknowledged write is lost. It takes two bad disks, and the rule behind it is older than the mending of [holes](../holes.md).

**Found by** the simulator, in one of 2,000 seeds in which a fifth of all starts lost their replicas.

**How it shows.** Two replicas acknowledge a write while the third is down. One's disk is put back to before the write, and the other starts with a damaged store and a whole log. The old disk and the third replica elect an owner, which logs another entry in the write's place.

**Cause.** A rebooted replica does not wait for entries that only a lost one has logged, as it takes that for the one bad disk (`reached` in `shard/inquiry.go`).

**Tried.** Without that exception the story breaks no promise of safety, but the shard never gets an owner, and `TestAllRebootAndTheLongestLogHasABadBlock` fails in the same way. So the lost replica is not mended, or cannot win, while the others are in doubt. Why has not been traced.

**To try.** Make that mending work, and then drop the exception. A shard would still wait wherever mending fails: beside nodes of 1.4.0, and [past the long log's reach](sound-replica-too-far-behind.md).

**Test.** `test/known/damage-and-rollback-lose-a-write` is expected to fail.
