# write-takes-more-bytes

**State.** Open.

**Found by** runs of a minute beside 1.1.0. [Another page](../disk-bytes.md) has the figures.

**How it showed.** Three nodes on one disk of about 470 MB/s fell behind at a rate that 1.1.0 carried.

**Cause.** Each checkpoint also writes its entries to [the long log](../long-log.md). So an event goes to the disk three times before any merge, where it went twice.

**Fix.** None for that copy. A node that takes over about 150,000 standard writes a second compresses all that it writes, and merges less. Slow syncs also switch compression on.
Neither does much for large events that don't compress.

**Test.** `test/known/write-takes-more-bytes`, which is expected to fail. A node writes 308% of such events' bytes, and 1.1.0 writes 208%.
