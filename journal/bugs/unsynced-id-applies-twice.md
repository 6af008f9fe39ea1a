# unsynced-id-applies-twice

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** "No copy leaves before its id is on disk." One write is queued offline. When the network is back, one sync of its id's commit
fails with EIO (through LD_PRELOAD; each is tried in turn). If it was the last, SQLite reports an error but goes on showing the id,
so the sender's next turn reads it back and sends the write. (SQLite repeats the sync, but on Linux that writes nothing.)
Power is then lost before the result is saved: the files are put back to what reached the disk.
The journal undoes the id, the write gets a new one, and $40 is collected twice.

**Cause**, by the lines of 1.0.0. After `save` throws, the sender's next turn reads the id back from the cache and trusts it: clients/python/waybill/outbox.py:104-117, Outbox.java:125-139, outbox.ts:105-118.
It should save the entry again (changed, so that it is written), or stop. Kin of failed-put-applies.

**Fix.** As for [failed-put-applies](failed-put-applies.md): nothing is read from a commit that failed until a later one has succeeded.

**Cost.** None.

**Test.** `outbox-unsynced-id` in `clients/conformance`. A write's [own identity](outbox-goes-back-in-time.md) would now pass that case too.
