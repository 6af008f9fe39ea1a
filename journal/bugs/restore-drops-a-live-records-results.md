# restore-drops-a-live-records-results

**State.** Fixed.

**Found by** an independent test of [the fix for erased text](erased-text-stays-in-new-images.md), which caused it.

**How it showed.** A key was written just after its former record had expired. After a restore, a look-up of that write got `APPLIED` without results, though its record lived.

**Cause.** An outcome counted as an erased record's if its seq was below that of the erasure's note. But a seq tells when a write was first sent, not where it is in the log. A write that meets an expired record logs the erasure first, and so is always below it.

**Fix.** An owner knows the seq of its shard's last such note. A new one takes the highest in its log. If that is above a write's seq, an answer with text records by how much (`once/key.go`), and only a note beyond that counts against it. So the log's order decides.

**Cost.** Such an answer takes about 5 more bytes.

**Test.** `TestOnlyAnErasedRecordsStatesAreMissingAfterARestore` and `TestAnEarlierOwnersErasureTakesNoLaterWritesText` in `owner`.
