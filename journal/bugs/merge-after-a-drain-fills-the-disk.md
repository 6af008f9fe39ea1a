# merge-after-a-drain-fills-the-disk

**State.** Open.

**Found by** an independent test of the fix of [merge-waits-until-the-disk-is-full](merge-waits-until-the-disk-is-full.md), which brought it back.

**How it showed.** A drain sent a node shards that just fitted its disk. With no client writing, it then failed about 30 times in 50 s, in 4 runs of 5. Nothing was lost.

**Cause.** Snapshots leave the reserve, but the merge of what they brought needs more than that. It meets a full disk at each start.

**Fix.** To have merges wait by an estimate of their size filled every disk in plain use, and was undone. A merge could instead be broken off when the disk is nearly full. That has not been tried.

**Test.** `test/known/merge-after-a-drain-fills-the-disk`, which is expected to fail.
