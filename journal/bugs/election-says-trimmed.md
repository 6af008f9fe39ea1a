# election-says-trimmed

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** During a clean restart, a consumer got `TRIMMED` for changes that two of three replicas kept.

**Cause.** One `gone` decided unless another replica was silent, and one without a leader answers `elsewhere`. A majority of short logs decided in any case.

**Fix.** [Only all replicas together can say that an entry is not kept](../oldest-and-trimmed.md). That page has the cost.

**Test.** `TestNothingIsOldestOrTrimmedUntilAllReplicasHaveSpoken`, and `TestAStoppedReplicaIsAwaitedForAWhile` in the simulator.
