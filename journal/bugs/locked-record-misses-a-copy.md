# locked-record-misses-a-copy

**State.** Open. No data is lost. A fix is ready as [a patch](../runs/copy-has-locked-records.patch), but has not been through the simulator.

**Found by** [an independent check of the promises](../runs/promises-1.4.0.md), while a node was starved of processors.

**How it showed.** A consumer of changes started from `records`. It was given no `RECORD` for one key, but then got a `WRITE` that built on that key's five earlier writes, and an `EXPIRY` that was dated 8 ms later.
So a consumer can hold a fragment of an expired record for a moment. A part cannot change a deadline, so the record's erasure always follows, and the consumer's copy ends right.

[A script](../runs/locked-record-misses-a-copy.py) shows the bug on one node in 15 seconds. It counted 9 such writes in 155 copies, and none in 160 copies when the writes had no parts.

**Cause.** `copyPiece` in `engine/changes/serve.go` leaves out a record that has passed its deadline, because that record's next change is its erasure.
That is no longer true of a record that is locked by [a write with parts](../atomic-writes.md). Its erasure waits for the lock, and the part applies first.

**Fix.** The patch reads the shard's locks when a copy meets an expired record, and gives the record if it is locked. The script then counted none in 177 copies.
The patch has a unit test, `TestACopyHasARecordThatIsLockedPastItsDeadline`, which fails without the change.

**What is left.** The simulator's checker (`sim/check_changes.go`) forbids every expired record in a copy, and excuses the missing one. It must learn to require such a record if it is locked, and to forbid it otherwise.
Until then, any seed that reaches this case would fail with the patch.
