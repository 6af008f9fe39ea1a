# unsynced-id-applies-twice

**State.** Open.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** "No copy leaves before its id is on disk." One write is queued offline. When the network is back, one sync of its id's commit
fails with EIO (through LD_PRELOAD; each is tried in turn). If it was the last, SQLite reports an error but goes on showing the id,
so the sender's next turn reads it back and sends the write. (SQLite repeats the sync, but on Linux that writes nothing.)
Power is then lost before the result is saved: the files are put back to what reached the disk.
The journal undoes the id, the write gets a new one, and $40 is collected twice.

**Cause**, by the lines of 1.0.0. after `save` throws, the sender's next turn reads the id back from the cache and trusts it: clients/python/waybill/outbox.py:104-117, Outbox.java:125-139, outbox.ts:105-118.
It should save the entry again (changed, so that it is written), or stop. Kin of failed-put-applies.

**Fix.** None has been tried yet.

**Test.** `test/known/unsynced-id-applies-twice`, which is expected to fail.
