# many-trimmed-histories

**State.** Fixed.

**Found by** an independent test of the store, after 1.0.0.

**How it showed.** 60,000 records each have a history of over 32 events, and every write appends one event and trims the older ones.
Each trim leaves a range tombstone in one table of the checkpoint. Once that table's block of tombstones is too large for
the block cache, the next checkpoint reads and checks the whole block again for every record that it trims. It then outlasts
the store's buffers, and all three nodes refuse every write for minutes. There is no fault.

**Cause.** Each trim, deletion or erasure of a history of over 32 events left a range tombstone. Pebble keeps all of a table's range tombstones in one block,
which every iterator on that table reads. The next checkpoint opened an iterator for each record, and the block did not fit the cache.

**Fix.** The checkpoint already visited each stretch that goes, to note its hole. Now it deletes those keys one by one, and they lie in ordinary blocks.
It keeps two iterators for all its records, so a table that 1.0.0 left with many ranges is opened once (`store/expiry.go`).

Single tombstones have a trap of their own: a seek passes all that lie in its way. So a trim starts where the last one ended, and reads of a history,
snapshots and the purge set bounds. [Two more steps](store-steps-that-multiply.md) were found on the way.

**Cost.** A tombstone for each stretch where there was one for each history, until the purge compacts them. 1.0.0 reads them as it does those of deadlines.

**Test.** `TestAPurgeReadsEachByteAFewTimes` and `TestReadsPassNoOtherRecordsCuts` in `internal/storage/store` count the bytes that are read.
