# scrub-reads-the-cache

**State.** Fixed.

**Found by** an independent test of readiness, after 1.0.0.

**How it showed.** The search for bad blocks reads tables through the kernel's cache, where each table has been since it was written.
So on a machine that has not been rebooted it never asks the disk. Here a bit flips on the disk of n2 and later on that of n3.
Each node is restarted, searches its store, and says that it is ready and has 0 bytes unchecked. Then all lose power.
Both bad blocks now show at once, and the shard has lost its majority: it waits for `shard recover --accept-loss`.

**Cause.** The scrub read each table through the kernel's cache, and so kept it there.

**Fix.** It drops the table from that cache first, as the log's recovery does with its files. Reading it then brings it back, which a node needs after a loss of power, and which direct reads would not do.

**Cost.** One table at a time is cold, for up to 16 s in the daily search. A restarted process now reads its store from the disk, so it may use more of its 10 s before it is ready.
Only on Linux is the cache dropped.

**Test.** `TestScrubAsksTheDisk` in `internal/storage/store` counts what the kernel fetches. It is skipped on a file system without a disk.
