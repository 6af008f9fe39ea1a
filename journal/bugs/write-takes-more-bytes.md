# write-takes-more-bytes

**State.** Mended in format 9 for a node with about 200 shards or more. Open for a node with few, busy shards.

**Found by** runs of a minute beside 1.1.0. [Another page](../disk-bytes.md) has the figures.

**How it showed.** Three nodes on one disk of about 470 MB/s fell behind at a rate that 1.1.0 carried.

**Cause.** Each checkpoint also writes its entries to [the long log](../long-log.md). So an event goes to the disk three times before any merge, where it went twice.

**Fix.** In format 9 the long log [borrows the checkpoint's texts](../borrowed-texts.md), but only the first 512 KiB of each shard. In format 8, a node that takes over about 150,000 standard writes a second compresses all that it writes, and merges less. Slow syncs also switch compression on.
Neither does much for large events that don't compress.

**Test.** `test/known/write-takes-more-bytes`, which is expected to fail. A node with four shards writes about 320% of such events' bytes, and 1.1.0 writes 208%.
