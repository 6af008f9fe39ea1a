# Heads: packed, and merged in tiers

## The problem

[The store](store.md) first gave each head a Pebble key, and left them to Pebble's compactions.
Over minutes that showed three costs. Compactions ran flat out on up to two cores, so a rate that
passed for 15 s failed over two minutes. Each rewrote the whole base level, which grows with the
number of records. And a new key, one write in twelve, opened a table on every level to learn
that it was new: 39 µs each in a busy node.

## The design

Heads are now kept as completion records are (d0066b8): packed into segments that Pebble never
touches, and merged by our own tidier. A segment is merged with all newer ones once they are seven
times its size, or twice for the oldest, so the count stays logarithmic whatever the sizes. Each
segment has a Bloom filter in memory, and most new keys never reach Pebble. When the filters
outgrow their budget one is folded in half, which costs reads and never an answer.

    go test ./internal/storage/store -run '^$' -bench StandardLoad -benchtime 24000000x

These four ran side by side, on three cores each, and are one run each. "Cores" is the 99th
percentile over spans of 50 ms, with the benchmark's own load in it. Reads are medians in µs.

| 24 million writes | CPU µs a write | Bytes written | Cores | Absent head | Head | Whole history | Old retry |
|---|--:|--:|--:|--:|--:|--:|--:|
| A key a head (3e48021) | 3.4 | 164 | 2.5 | 8.6 | 29 | 141 | 8 |
| Segments (f48f9ad) | 3.2 | 159 | 1.5 | 1.4 | 16 | 164 | 12 |
| With blocks of 16 KiB for 4 | 2.9 | 153 | 1.4 | 1.6 | 24 | 238 | 9 |
| And no compression | 2.6 | 219 | 1.2 | 1.9 | 18 | 243 | 12 |

Pebble wakes a goroutine for each block that it writes, which is why large blocks are cheaper.
We took the last row for a checkpoint's heads and records, which are merged within seconds, and
large blocks for all records. Merged heads and texts keep small, compressed blocks, for their readers (8a0297f).

The gap widens with time. These two ran side by side on ten very busy cores, so their reads are slow and noisy:

| 90 million writes | CPU µs a write | Bytes written | Cores | Absent head | Head | Whole history | Old retry |
|---|--:|--:|--:|--:|--:|--:|--:|
| A key a head | 4.1 | 256 | 2.2 | 35 | 64 | 314 | 30 |
| Segments | 2.5 | 221 | 1.6 | 94 | 27 | 471 | 32 |
| Segments again, alone | 3.3 | 244 | 1.8 | 1.8 | 22 | 312 | 29 |

We did not find out why an absent head once took 94 µs. Our guess is that the tidier was starved, and that the
filters of the segments that piled up crowded out the large ones. It now hurries as heads pile up, and folds by harm instead of by size.

In a cluster at 150,000 a second, from the 60th to the 95th second, one node's store took 19 s of CPU before and
17 after (7a9382e): reading heads went from 5.1 to 2.9, and merging and compacting from 5.4 to 6.1. So at that age
the gain is in smoothness, and hardly in CPU.

The gain in CPU is smaller than we had guessed (half). Pebble's work for each key went, but a tiered
merge still passes over a head two or three times, and compression and system calls cost the same.
The price is disk: a head can be in every segment, so the store was 7 to 18% larger, and overwritten heads
can take three times the room of the live ones, or four during a merge.

## Smoothing

All background work now runs in stints of 300 µs with a rest of 1 ms, and each sign of being behind
doubles the stint (`pacer.go`). That includes Pebble's compactions, through the files that they write.
They are left with deadlines and the later events of long histories. With every history long
(`-bench LongHistories`), CPU went from 4.5 to 4.1 µs a write, and cores from 2.6 to 1.8.

A merge of gigabytes takes minutes at that pace. So that new segments do not pile up meanwhile, a
rewrite stops to do the chores among those that came after it began. It is still one goroutine, and so at most about one core.

A segment of completion records used to be rewritten when half had expired, and again at the next
half. Now that waits until a third of all records are garbage, or nine tenths of the segment.
We did not measure this alone.

## What failed

- The first tidier fell far behind at 250,000 a second on busy cores, until a Find of nothing took 1 ms.
  A checkpoint held the writers' lock for the whole of its paced run, and the tidier needs that lock
  to start and to end. Checkpoints now take it only to commit (f48f9ad).
- That change at first let the tidier look between a snapshot's claim and its commit, when nothing shows
  its slot to be in use, and it threw the snapshot away. The model test and the fuzzer's seeds failed at once.
- A few of the log's syncs took over 32 ms, and we blamed the deletion of merged tables. But deleting
  640 MiB at once held a loop of syncs for at most 11 ms, and deleting it slowly for 14. So deletions
  are not paced, and the cause is not known. Other work shared that disk.
- Touching a buffer's entries ahead of their use helped a checkpoint to gather them, and did
  nothing for a new key's search of the buffers, which is still over 1% of a node. A filter over the whole
  tape would end that, but a rare reader would wait tens of milliseconds for it to catch up. It was not built.
