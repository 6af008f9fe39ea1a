# slow-heir-commits-a-part-late

**State.** Open. No answer is wrong.

**Found by** the simulator's [check of progress](../locks-by-evidence.md#what-is-left), in one of 20,000 fresh seeds, 78013200.

**How it shows.** A node dies, and one of its shards goes to a node whose disk takes half a second for each use. That owner needs 7 s for its first commit of a part.
The oldest write with parts is thus alone on its records for 10.5 s, where a commit takes 2.1 s at most.

**Cause.** We have only read the code. The new owner loads its locks, its follow-ups, their receipts and the record one after another. The check's bound counts commits, and not such reads.

**Tried.** No fix. Loading these side by side would probably do.

**Test.** `test/known/slow-heir-commits-a-part-late` plays the seed. A change that only gives the seed another history is no fix.
