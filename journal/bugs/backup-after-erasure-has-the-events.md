# backup-after-erasure-has-the-events

**State.** Fixed.

**Found by** an independent test of 1.4.0.

**How it showed.** A record was deleted, and a single backup was begun at once. Its image had the record's key and events, and a single backup is never pruned.

**Cause.** An image has the store's files, and then the writes since the last checkpoint. So it had both the record and its erasure, for up to 10 seconds.

**Fix.** A single backup tells each node how long ago it began. The node makes a checkpoint if it has none since then, and sends images after that. To leave out the erased rows while sending was rejected, as it would apply the buffered writes a second way.

**Cost.** A single backup costs each node up to one early checkpoint, and waits for it.

**What is left.** A node that can make no checkpoint within 15 seconds of the start, as on a full disk, sends its images all the same.

**Test.** `TestABackupJustAfterAnErasureLacksTheRecord` in `test`.
