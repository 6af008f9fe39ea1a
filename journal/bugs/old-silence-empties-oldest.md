# old-silence-empties-oldest

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** One node had a short long log, and had once found its peers silent. Long after, a new consumer there got 0 of 800 changes, and the verb exited with 0.

**Cause.** A mark of silence stays until a later request has tried the peer, and that request goes without it. The one replica that was asked then decided what was oldest.

**Fix.** [Only all replicas together can say that an entry is not kept](../oldest-and-trimmed.md). That page has the cost.

**Test.** `TestNothingIsOldestOrTrimmedUntilAllReplicasHaveSpoken`, and `TestAStoppedReplicaIsAwaitedForAWhile` in the simulator.
