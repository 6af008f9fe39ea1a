# locked-record-misses-a-copy

**State.** Fixed. No release has the bug, and no data was lost.

**Found by** [an independent check of the promises](../runs/promises-1.4.0.md), while a node was starved of processors.

**How it showed.** A consumer of changes started from `records`. It was given no `RECORD` for one key, but then got a `WRITE` that built on that key's five earlier writes, and an `EXPIRY` that was dated 8 ms later.
So a consumer can hold a fragment of an expired record for a moment. A part cannot change a deadline, so the record's erasure always follows, and the consumer's copy ends right.

[A script](../runs/locked-record-misses-a-copy.py) shows the bug on one node in 15 seconds. It counted 9 such writes in 155 copies, and none in 160 copies when the writes had no parts.

**Cause.** `copyPiece` in `engine/changes/serve.go` leaves out a record that has passed its deadline, because that record's next change is its erasure.
That is no longer true of a record that is locked by [a write with parts](../atomic-writes.md). Its erasure waits for the lock, and the part applies first.

**Fix.** A copy that meets an expired record reads the shard's locks, and gives the record if it is locked. The script then counted none in 177 copies.

**Why the simulator missed it.** Its checker forbade every expired record in a copy, and excused any that was missing. It now allows an expired record only if the record was locked at that entry.
It excuses a missing one only if the record's next change is its erasure. Even so, 600 seeds with parts and busy consumers did not reach the case, so it has a story.

**Tests.** `TestACopyHasARecordThatIsLockedPastItsDeadline`, in `engine/changes` and in the simulator. Both fail without the fix.
