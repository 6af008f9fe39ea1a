# expired-record-in-a-start

**State.** Fixed.

**Found by** [an independent test](../runs/promises-1.2.0.md), on real nodes under faults.

**How it showed.** A consumer of changes that started from the records got those that had expired and were not erased yet, though reads found none.
After an outage such a record showed a later deadline than it ever had: by 1.3 s in that run.

**Cause.** `copyPiece` copied all that the store held at one index. A deadline is shown with all the time that the shard has skipped, also after it had passed.

**Fix.** A record that has expired by the snapshot's odometer is left out, as from a list. Its next change can only be its erasure. The true deadline can't be shown: the log does not keep when each skip happened.

**Cost.** The consumer may get the `EXPIRY` of a key that it never had, as one that starts from `NOW` does. To hold that back would take an odometer for each shard in the cursor.

**Test.** `TestAStartFromTheRecordsLeavesOutThoseThatHaveExpired`. The simulator's consumers now refuse an expired record, and excuse only such a one. The planted bug `record-with-a-deadline-is-not-copied` checks the latter.

**A false alarm.** With the fix, about 1 seed in 400 said that a consumer had missed a record. The record had expired by a committed entry, and its erasure was its next change, so the system was right.
The checker had sought the times at the index before that erasure, and found none where this was an entry of Raft's own, as after an election. It now takes the last entry that has times, also when it refuses an expired record, which it had skipped in the same case.
The test's other write was a random one, whose condition could fail. It is now a plain one.
