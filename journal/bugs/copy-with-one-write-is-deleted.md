# copy-with-one-write-is-deleted

**State.** Open. It is a remnant of [copy-meets-only-new-disks](copy-meets-only-new-disks.md). The real cluster's answers stay right.

**Found by** an independent test of the ids of terms, in 4 runs of 5.

**How it showed.** A copy of a cluster acknowledged one write, and was killed. The original wrote too, and moved to three new nodes. The copy's disk then met those, and its replica was deleted with no fork named. With three writes the fork is named.

**Cause,** by reading. After the restart that one entry is not applied, so its term has no id yet, which matches any.

**Not tried yet.** Work out a term's id from the log, and not only from what is applied. The mirror case, in which the real replica is the restarted one, has not been run.

**Test.** `test/known/copy-with-one-write-is-deleted` is expected to fail.
