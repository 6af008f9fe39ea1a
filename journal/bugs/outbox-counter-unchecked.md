# outbox-counter-unchecked

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** An outbox's file holds six writes that were queued offline. One bit is flipped in the counter that numbers them (SQLite's
sqlite_sequence, which neither the rows' checksums nor integrity_check cover), so that 6 reads as 4. The outbox opens without a word.
The next two puts get the numbers 5 and 6 again, and REPLACE two queued writes, which never apply.

**Cause**, by the lines of 1.0.0. last() reads sqlite_sequence, which no checksum and no integrity_check covers, and a new write is stored with REPLACE, not INSERT:
clients/python/waybill/queue.py:39, :46; clients/java/.../Queue.java:56, :65; clients/typescript/src/queue.ts:63, :72.

**Fix.** The last number and the count of writes are in a row with a checksum, and new rows are inserted and replace nothing. A file of 1.0.0 gets that row as it opens, from the higher of its counter and its last write.

**Cost.** A page more in each commit.

**Test.** `outbox-counter` in `clients/conformance`. `TestOutboxesOfTheFirstRelease` opens old files.
