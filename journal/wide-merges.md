# Merging less on a very busy node

[The disk's bandwidth](disk-bytes.md) limits the rate, so we counted where a write's bytes go. Merges were the only large part that needed no new design.
A very busy node now merges 48 checkpoints at once, not 12. That saves an eighth of a minute's bytes, and less later. **No run has shown a higher rate at a p99 of 50 ms.**

## Where the bytes go

A build with a counter at each write of a file ran the standard load, with everything compressed. The counters' sum agreed with the disk's own count to 1 GiB in 31, on ext4 without a journal.

    waybill bench --rate 320000 --duration 60s --server-cpus 0-11 --load-cpus 12-31

| Bytes a write, on each replica | Plain | Written |
|---|--:|--:|
| The shared log | 226 | 158 |
| Its padding to whole blocks, and the zeros in new files | | 15 |
| The long log | 214 | 136 |
| A checkpoint's events | 119 | 110 |
| Its completion records | 53 | 35 |
| Its heads | 41 | 17 |
| **Before any merge** | 653 | **471** |
| Merges | | 50 to 250 |

By estimate a write has 95 bytes that nothing can shrink: 75 of event, 8 of fingerprint, and 12 for its client, seq and key. So three copies need 285.
Much of the rest is the client's name. Its 12 random letters seldom come twice in one block, and it is in four of those places.

## The rule

`store/inflow.go` follows the bytes that a node applies. From 24 to 54 MiB a second, three limits grow fourfold:

- **The top cell's size.** A byte still leaves it by one merge. But each landing is larger, so it can go to four times as many cells, and the next level is needed later.
- **The segments of completion records in one merge.** Outcomes that are kept under a minute, as in the benchmark, are then never merged. That is 20 to 25 bytes of the gain which the default of 7 days will not see.
- **The room of erased records**, by as much as the top cell gains. Without this, a store whose records expire young saved only 3% of its merges.

No lower cell grows. So what a peak leaves to do is a few GB, however large the store, and the limits are back about a minute after it. A disk without that room widens less.

## What it saves over time

The tests' small store (`carrier`), with cells of 12, counted how often merges copy a byte. At 300,000 a second, a checkpoint is about a second.

| Checkpoints | 70 | 200 | 700 | 2,000 |
|---|--:|--:|--:|--:|
| Nothing expires | 1.3 to 0.4 | 2.2 to 1.3 | 3.0 to 1.8 | 3.2 to 2.8 |
| Records live for 300 | 1.3 to 0.4 | 2.2 to 1.3 | 3.6 to 2.2 | 4.1 to 2.5 |
| Records live for 45 | 1.8 to 1.1 | 2.7 to 1.7 | 3.0 to 1.8 | 3.1 to 2.0 |

**So a run of one minute flatters it**, as most of that gain is work put off. A real node gained less than the model.
It ran for five minutes with `--small-disk`, at a quarter of the rate and of the memory, with the width forced. Its merges fell from 254 bytes a write to 191, and all its bytes by 9%. That is one run each.

## On the quiet machine

Two pairs ran in turn, at 300,000 a second for 60 s, with no wrong answer:

| | Written, GiB | Merges, bytes a write | p99, ms | µs a write |
|---|---|---|---|---|
| 12 checkpoints | 32, 33 | 131, 143 | 221, 196 | 31.0, 31.7 |
| 48 | 28, 29 | 48, 72 | 168, 152 | 30.8, 31.3 |

The first wide run lost 93 s of processor time to its host. On another such machine, the narrow code had a p99 of 41 to 47 ms.
In all four, the worst waits came once the disk's time for a request had gone from 0.2 ms to between 2 and 10, at up to 570 MB/s.

The second wide run wrote 415 MB/s, and kept under 50 ms in every second, until its first merge began after 45 s. That merge added up to 220 MB/s, where 105 would keep pace with the writes.
To slow it down is the next thing to try.

These are single wide runs of 60 s on a third machine. The first three grew worse once 12 to 15 GB were written, with over two cores idle.

| Load | Written, GiB | p99 | µs a write |
|---|--:|--:|--:|
| 320,000 | 31 | 109 ms | 29.7 |
| 350,000 | 33 | 3.1 s | 28.6 |
| 580,000 from eight gateways, of which 483,000 were done | 42 | none | 18.9 |
| 200,000 with 600,000 strong reads | 20 | 66 ms | 50.4 |

## What it costs

A new key asks up to 90 filters, not 22. In one profile of a wide merge that took 0.9 µs a write. Two nodes side by side on the same cores, one of them wide, took 13.7 and 13.9 µs a write.
A page of a list, a copy of a shard and a retry of an unknown id also read up to four times as many packs. A node that restarts is narrow, and merges its debt at once. We have not timed those.

A drill of 34 kills, losses of power, empty disks, pauses and moves passed with the width forced.

## What did not pay

On blocks from a real run:

| Share that is left, and ns a byte | s2 | s2's better mode | MinLZ | Zstandard's fastest |
|---|--:|--:|--:|--:|
| The shared log | 0.69, 1.4 | 0.67, 2.7 | 0.68, 1.2 | 0.62, 7.1 |
| The long log | 0.64, 1.3 | 0.63, 2.9 | 0.64, 1.1 | 0.56, 5.6 |
| A checkpoint's events | 0.86, 1.4 | 0.85, 4.2 | 0.85, 1.1 | 0.76, 9.0 |

s2 already takes 4 µs of a write's 28, so we can afford none that is tighter.

- **The log's padding** was our first suspect, and is 3%. Its files were already used again.
- **Prefetching all the filters** took 64 of them from 2.7 µs to 2.5.
- **Not compressing** at 200,000 writes with 600,000 reads saved 1.6 µs a write, and the p99 went from 66 ms to 153.

## What is left

Each of these changes a format or recovery, and none was tried.

- Number the clients in each file: about 80 bytes.
- Don't sync a checkpoint's tables, and replay the log since the last merge: 127, if the kernel can be kept from writing them.
- Keep the shared log's files as the long log: 136.
