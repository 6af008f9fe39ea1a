# old-disk-applies-replaced-entries

**State.** Fixed. 1.1.0 has the same lines, but was not tried.

**Found by** a fresh seed of the simulator.

**How it showed.** An owner is cut off, and logs writes that never commit. Its volume is snapshotted. It rejoins, and the new owner's entries replace those. Then its disk is put back.
It applied the writes that had been replaced, so that its records differed from the other replicas'. As the owner it would have answered from them.

**Cause.** Raft's heartbeat names a commit index and no term, as the follower has acknowledged that far and is trusted to remember. We checked only that the log was long enough.

**Fix.** A replica in doubt takes no commit from a heartbeat unless its log ends in that term. It moves to the next term instead, and the new leader compares the logs (`shard/replica.go`).
Merely to ignore the commit was safe, but on an idle shard the replica then never caught up.

**Test.** `TestDiskGoesBackToEntriesThatWereReplaced` in `internal/verify/sim`.
