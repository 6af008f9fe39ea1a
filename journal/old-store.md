# A store that has grown old

[The store](store.md) merged whole segments. At 82 million keys, one expired key began a rewrite of all 5.7 GB of heads, on one goroutine.
Events stayed where their checkpoints had put them, which would make 35,000 files a terabyte. A history of ten events took 49 reads, and each start read every file.

It now keeps segments in cells and levels, in [table files of its own](cold-reads.md). `internal/storage/store/doc.go` has the design.
**No merge takes much more than a cell, whatever the store's size. The bytes written are not level: a write is copied once more for each twelvefold growth.**

All runs here shared a machine that had up to ten times as much work as cores. Trust the counts. Compare CPU times only within a table.

## The roofline

For one replica of an aged write, whose head and event take about 140 bytes:

| | Bytes written | Why |
|---|--:|---|
| The checkpoint | 140 | |
| Gathering | 140 for each level | A checkpoint of 128 MB has 20 KB for each of the 7,000 cells of a 4 TB store. To write pieces that small is to write at random. |
| Getting room back | 140 to 280 | If a quarter of the disk may be garbage, a cell is a third to a half garbage when it is merged. |

So 420 is the least for a store that gathers at all, and 4 TB, with four levels above the bottom, should take about 900. At 33,000 writes a second that is 30 MB/s.
The two logs and the outcomes write about 600 more, at any size.

## The options

We built only the last.

- **Leave events where they are, and point at them.** That was the old layout, and writes the least. But moving an event means rewriting its head, and erasing one means reading the head first.
  Cuts, settlements, holes and litter all served that.
- **A tree for each shard.** 16,000 shards would make 32,000 files at each checkpoint, and 12 would still need splitting.
- **Levelled merges,** as in Pebble. Each level rewrites the one below, so a byte is copied about five times for each, and not once.
- **Whole tiers, merged piece by piece.** That bounds the room that a merge needs, but half-merged inputs need stored bounds, and an erasure can't be taken down alone.
- **Cells.** A full cell is merged and shared out below, and what lies there is not read. Cells are just the segments that overlap, so no bound keeps an erased key.

Events now lie with their records, in a second table. With both in one, a cold write would read whole histories, or the index would take ten bytes a key.
Pebble had only the summaries left to keep, so a manifest took its place. It still reads old stores.

## What was measured

    go test ./internal/storage/store -run '^$' -bench Aged -benchtime 40000x -aged.segment 100000 -aged.shards 12

Parcels get ten events, and are erased as fast as they arrive. Merges depend only on the store's size in segments, so small segments stand in for a large store. There are no outcomes here.

| Store, in segments | Would be, at 128 MB each | Bytes written a write | Largest merge, in segments | Segments that a history reads | Filters asked |
|--:|--:|--:|--:|--:|--:|
| 58 | 7 GB | 454 | 11 | 1.6 | 4 |
| 182 | 23 GB | 577 | 15 | 1.8 | 11 |
| 616 | 79 GB | 578 | 14 | 2.0 | 18 |
| 1,855 | 240 GB | 748 | 20 | 2.0 | 22 |
| 6,191 | 790 GB | 754 | 15 | 2.0 | 22 |

A tenfold growth adds about 30% to the store's own bytes, or 13% with the logs. With segments of 8 MB and 1.5 million parcels, 12 shards wrote 566 bytes and 16,000 wrote 603.
The disk held about 1.2 times what was live.

At true size, with segments of 64 MB, 2,000 shards and bare keys (`-aged.scans 0`), each write came with an erasure:

| Keys | Measured writes | CPU a write | Bytes written a write | Filters and indexes, bytes a key | Open |
|--:|--:|--:|--:|--:|--:|
| 30 million | 3 million | 2.5 µs | 76 | 2.3 | 8 ms |
| 300 million | 9 million | 2.8 µs | 103 | 2.0 | 21 ms |

Those windows are shorter than a round of merges, so the first table says more about bytes. Both are from before the last change to filters, below.

A young store (`-bench Stages -benchtime 40x`, the median of three pairs side by side):

| ns a write | Apply | Checkpoints | Merges | In all | Bytes written |
|---|--:|--:|--:|--:|--:|
| Before | 66 | 869 | 588 | 1,523 | 216 |
| After | 66 | 695 | 589 | 1,350 | 355 |

So it takes less CPU, and writes two thirds more, as events are now merged. `-bench Refill` went from 171 to 352 MB/s with 2,000 shards, and gives 956 with 12 on more cores.

## Wrong guesses

- **We cut a merge's output by weight, and added levels from the top.** Merging shrinks the output, so cells came out too wide, and each was given yet another level. At 630 segments a write
  passed through five levels and wrote 859 bytes. Cells are now cut by how many bottom cells they lie over, and levels are added from the bottom: 565.
- **We took erasures down from whichever cell had most.** Upper cells were then merged long before they were full, and the bottom crumbled: 2,748 segments for 549 now, and 1,065 bytes.
- **We took each erasure for a record of the mean size.** Heads repeat from segment to segment, so that mean was too low, and in a test the disk held over twice what was live.
  Erasures are now counted against the records in the bottom cells' oldest segments.
- **Each merge asked every filter whether an erasure still had something to hide.** That was a third of the CPU of a load of erasures. It now asks only the older ones, oldest first.
- **A page of a long history read two packs in every segment,** and took 260 µs, against 90 before. It now looks beyond the page only to explain a gap: 59.
- **We thought that a key has one filter.** It is in two or three segments, and erasures have entries too. With fine filters for all but the oldest, ten events a parcel took 5.6 bytes a key, and sixty 11.5.
  With coarse ones below the top level it is 4.6 and 9.7, for what we compute to be one read in vain in twenty. Both are above our aim of 4.

## Deadlines

Nearly every write moves a deadline, and one deadline in sixty is ever reached. A list by time costs two entries a write. One that is mended lazily costs a cold read for each stale entry, again after each restart.

So there is no list. A segment knows its earliest deadline. Once that has passed, the owner reads the shard's heads in order, and keeps the next 128th of their deadlines in memory.
An expiry then costs the reading of 128 to 256 heads, and a follower pays nothing. The price is delay: a new owner of a large shard erases nothing unasked until it has read its heads.

## Erasure

A segment is tainted from when it has a cut, an expired outcome or a departed shard. Half of the time allowed is for waiting, so that erasures share rewrites, and half for the work.
With expiry all over the keys that rewrites the whole store: 4 TB in 15 days is 3 MB/s. A small store goes sooner, as far as 256 KB/s allows, or 8 MB/s on [a disk that is filling](bugs/long-history-keeps-its-room.md).

We first let `erase-within` equal `keep-outcomes`. No node could keep that, as an idle shard gives outcomes up late, and their files must then be rewritten.
With everything kept for 15 s and a bound of 143, `TestAnErasedRecordIsInNoFileAfterEraseWithin` found the text gone from all files after 42 s.

## A start

A start reads the manifest, which has about 150 bytes a segment, and no table. With 7,000 segments it took 55 ms.

The search for damage goes round from where it stopped. We thought of counting the tables that were checked shortly before a restart, since a restart spoils nothing by itself. But disks are moved, copied and
repaired while nodes are stopped. So the all-clear still waits for a whole round, which takes hours at 4 TB, and [only a load balancer does not](bugs/ready-with-a-store-unchecked.md).

## Conversion

The old database is opened read-only, and lies below the tree as one segment. The tidier rewrites it from its lowest key on, at 55 MB/s of one core.
Meanwhile an old head took 19 µs from the kernel's cache, and a history 139. We have not timed it on a slow disk, where it reads events one pack at a time.

Every old file has events of all shards, so none can go before the end, and conversion needs room for a second copy. An old snapshot is spooled to tables and read in the same way.
The tests keep one old store; we also checked 39 others, made by the old code with other seeds.

## What the simulator found

Of 20,000 fresh seeds on this store, one failed through the store. A start showed a commit whose mark a crash had cut off, and later damage to the manifest undid it unnoticed. A start now advances the mark.
Six failed for other reasons, four of them in the simulator itself. After those five were mended, 30,000 more passed.
