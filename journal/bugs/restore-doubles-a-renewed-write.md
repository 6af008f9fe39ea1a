# restore-doubles-a-renewed-write

**State.** Fixed.

**Found by** the design of [traced look-ups](../outbox-gaps.md#a-lost-id-may-have-left-no-trace), which put up with it. [An independent test](../runs/outboxes.md) showed it on real processes.

**How it showed.** An outbox's write applied unanswered, and a backup had it. A forced recovery lost it, so it got a new id. Before that was answered, the cluster was restored from the backup.
All four libraries then gave it a third id, and the total was 8,000 for 4,000. Version 1.1.0 would have ended it as `LOST`. Two restores to different times could do the same.

**Cause.** A restored cluster has the claim of each id that it has a record of. But an id that is given at the put has no claim, and the file forgot it once it was void.

**Fix.** A write keeps the first of its ids that becomes void under another lineage, and each later search begins with that id. This costs one more look-up for each batch after a recovery or a restore, and nothing otherwise.
To keep the search's floor below that id would not do, as the new ids of earlier writes would pass for signs of this one.

**Test.** The conformance case `outbox-recovery-undone`, the transcript `recovery-undone`, and the random mixes with `undo` in `client/outbox/internal/machine`.
