# A time to live stopped all writes on a slow disk

**Found** by an independent test: three million parcels, 3,000 scans a second of random ones, each with a time to live, and a disk whose reads take 1 ms.

**Cause.** To move a deadline in the store's list, a checkpoint read the record's old head. It did so for each record in turn, on every replica, fell behind, and the node took no more writes.
Erasures, trims and deletions read in the same way, to find their events.

**Fix.** See [blind checkpoints](../blind-checkpoints.md). **Test:** `TestACheckpointReadsNoOldRecord`.
