# expired-record-in-a-start

**State.** Open. No read is concerned.

**Found by** [an independent test](../runs/promises-1.2.0.md), on real nodes under faults.

**How it shows.** A consumer of changes that starts from the records gets those that have expired and are not erased yet, though reads find none.
Their `EXPIRY` follows when they are erased. After an outage such a record shows a later deadline than it ever had: by 1.3 s in that run.

**Cause.** `copyPiece` copies what the store holds at one index, so that each change is in its record or follows it. A deadline is shown with all the time that the shard has skipped, also after it had passed.

**Options.** None was tried. To leave such records out would give the consumer an `EXPIRY` of a key that it never had.

**Test.** `test/known/expired-record-in-a-start`.
