# expiry-of-long-histories

**State.** Fixed.

**Found by** an independent test of the store, after 1.0.0.

**How it showed.** Half a million parcels with 33 events each reach their time to live together, as a day's deliveries would, or any after an outage.
Each erasure leaves a range tombstone in one table of the checkpoint. That block is too large for the block cache, and the next
checkpoint reads and checks it again for every record that it erases. It outlasts the store's buffers, and all three nodes
then refuse every write for minutes. There is no fault, and all settings are the defaults but --retained-log.

**Cause.** That of [many-trimmed-histories](many-trimmed-histories.md): each erasure left a range tombstone too.

**Fix.** The same.

**Cost.** The same.

**Test.** `TestAPurgeReadsEachByteAFewTimes/erasure` in `internal/storage/store`.
