# scrub-reads-the-cache

**State.** Open.

**Found by** an independent test of readiness, after 1.0.0.

**How it showed.** The search for bad blocks reads tables through the kernel's cache, where each table has been since it was written.
So on a machine that has not been rebooted it never asks the disk. Here a bit flips on the disk of n2 and later on that of n3.
Each node is restarted, searches its store, and says that it is ready and has 0 bytes unchecked. Then all lose power.
Both bad blocks now show at once, and the shard has lost its majority: it waits for `shard recover --accept-loss`.
With CONTROL=1 the tables leave the cache before each search, which then finds the block, and the node mends it.
Needs root, losetup, mkfs.ext4 and filefrag.

**Cause**, by the lines of 1.0.0. store/scrub.go:78 opens each table for ordinary buffered reads, and never drops it from the cache or bypasses that. The log does drop it (wal/segment.go:73).
The search even refills the cache each day, so damage can pile up for as long as the machines are not rebooted, which is just what it is there to prevent (store/doc.go, "Damage").

**Fix.** None has been tried yet.

**Test.** `test/known/scrub-reads-the-cache`, which is expected to fail.
