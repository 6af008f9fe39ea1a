# copy-with-one-write-is-deleted

**State.** Fixed. It was a remnant of [copy-meets-only-new-disks](copy-meets-only-new-disks.md). The real cluster's answers stayed right.

**Found by** an independent test of the ids of terms, in 4 runs of 5.

**How it showed.** A copy of a cluster acknowledged one write, and was killed. The original wrote too, and moved to three new nodes. The copy's disk then met those, and its replica was deleted with no fork named. With three writes the fork was named.

**Cause.** After the restart that one entry is not applied, so its term had no id yet, which matched any.

**Fix.** Replicas compare their whole logs, and not only what they have applied (`shard/past.go`). In one history a term has one leader.
So two logs that both have some of a term agree on where it began, on its first writes and on all before it, whether or not those have committed.

**Cost.** A question or a word takes a pass over the entries that are not applied, and a few more bytes. A write pays nothing.

**What is no fork.** Entries that the replica does not know to have committed are still given up if the other history only lacks them: it never had their term, or ended it sooner.
An owner that crashes before its last entries commit leaves the same log.

**Test.** `TestCopyWithOneWriteKeepsItsHistory` in `internal/verify/sim`. In `internal/engine/shard`, `TestForksAreSeenInEntriesThatAreNotApplied` tries both sides, and `TestReplicasOfOneHistoryNeverFork` now has entries that never commit.
