# failed-put-applies

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** One sync of the outbox's disk fails with EIO during a put (through LD_PRELOAD; each of the put's syncs is tried in turn). put throws, so the
program puts the write again. But if it was the commit's last sync that failed, the first put is in the queue too, and $40 is collected twice.
Nothing tells the caller: last() is documented only for "a put that was killed".

**Cause**, by the lines of 1.0.0. SQLite has committed once the journal's header is zeroed, and reports that sync's failure as an error. put passes it on without looking at last(): clients/python/waybill/outbox.py:51; clients/java/.../Outbox.java:59; clients/typescript/src/outbox.ts:54.

**Fix.** Each commit changes one row, which shows afterwards whether a failed one was made. If it was not, `put` fails. If it was, a second commit puts it on disk, and `put` returns. If that fails too, the error is `InDoubt`, and nothing is read or queued until a commit succeeds.

**Cost.** A page more in each commit.

**Test.** `outbox-failed-put` in `clients/conformance`.
