# oldest-starts-at-a-short-log

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** A consumer that started during a clean restart began where the shortest log did, and skipped all before that in silence.

**Cause.** A replica without a leader answers `elsewhere`, which was taken to mean that it keeps nothing.

**Fix.** [Only all replicas together can say that an entry is not kept](../oldest-and-trimmed.md). That page has the cost.

**Test.** `TestNothingIsOldestOrTrimmedUntilAllReplicasHaveSpoken`, and `TestAStoppedReplicaIsAwaitedForAWhile` in the simulator.
