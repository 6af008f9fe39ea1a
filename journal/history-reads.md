# The reads of a history

In format 9 the history of a parcel under way took 11.0 reads of the disk after its head, where format 8 took 5.2. The bound was half again as many.
About four of the reads were for pointers in older heads, and seven for events.

**An owner now takes 6.5 to 7.0 reads in one wave, and any other replica 8.1 to 8.3 in two. That costs about 30 bytes a write.**
With the head, those are 1.2 to 1.3 and 1.5 times the reads of format 8.

## The design

| Part | What it does | File in `internal/storage/store` |
|---|---|---|
| Inherited pointers | An owner reads a cold record's head before each write. The tape notes the pointers which that head carries, and the checkpoint copies them into the new head. The newest head then has them all. | `inherit.go` |
| Gathering | A cell's newest segments are merged early if they have the same records. Each segment keeps up to 31 hashes of its records in memory, and asks the older segments' filters for those. | `gather.go` |

Neither changes what the files look like. Two segments could always have the same position of a history, and the newer one counts.
A checkpoint still reads nothing. A head inherits at most 128 plain bytes, and nothing if its checkpoint has a cut of the record.
Gathering waits during a peak of writes, and leaves alone a store whose records are seldom written twice.

## The numbers

These are counts from `BenchmarkTarget`, which [Event files](event-files.md#the-numbers) describes. Its store now owns a third of the shards, and reads a parcel's head there before each scan.
`-target.cached` gives the share of scans whose heads the owner has in memory, so that the store sees no read.

    go test ./internal/storage/store -run '^$' -bench 'Target$' -benchtime 8000x -aged.shards 12 -aged.segment 8192

| Reads for a parcel under way, after its head | Owner | With a tenth cached | Follower | Bytes a write |
|---|--:|--:|--:|--:|
| Format 8 | 5.2 | 5.2 | 5.2 | 1,131 |
| Format 9, before | 10.5 | 10.5 | 10.5 | 555 |
| Inherited pointers alone | 6.5 | 8.1 | 11.1 | 564 |
| Gathering alone | 8.1 | 8.1 | 8.1 | 568 |
| **Both** | **6.5** | **6.9** | **7.9** | **579** |

Inheriting alone is brittle. One write that finds its head in the cache breaks the chain, until a merge joins the pointers again. Gathering alone misses the bound, and needs two waves. So both stayed.

| Parcels in segments of 32 KB, and what they stand for | 8,000: 0.2 TB | 31,250: 0.8 TB | 125,000: 3.3 TB |
|---|--:|--:|--:|
| Reads under way at an owner | 7.4 | 6.5 | 7.0 |
| The same at a follower | 8.1 | 8.2 | 8.3 |
| The same in format 8 | not run | 5.0 to 5.2 | not run |
| Reads for any parcel, where format 8 takes 1.4 | 2.1 | 2.3 | 2.4 |
| Checkpoints, in bytes a write | 192 | 195 | 196 |
| Merges of runs | 162 | 202 | 201 |
| Merges of completion records | 49 | 33 | 33 |
| Merges and purges of the tree | 42 | 44 | 72 |
| **Bytes that the tables write** | **445** | **474** | **502** |
| The same [before](even-merges.md) | 415 | 451 | 471 |
| With 164 for both logs, against a goal of 650 | 609 | 638 | **666** |
| Bytes kept a parcel, against a goal of 5,500 | 5,938 | 5,921 | 5,905 |

**So the largest size misses 650 as it is counted here.** But these checkpoints have 100 writes, and these merged files 128 KB, so [few clients get a number](coded-tables.md#the-numbers).
Real nodes' checkpoints write 125 to 140 bytes and not 196. With those, and with the logs of the same runs, the largest size comes to 600 to 640. That is an estimate.

Larger tables show the same. With `-benchtime 125000x -aged.segment 16000000 -target.checkpoint 0.006` the merged files have 64 MB and the tree is small.
Merges of runs then write 163 bytes, all tables 410, and **a parcel keeps 5,479 bytes**. With a quarter of that size it keeps 5,533.

A history of four events also left 9.8 KB of garbage in the heap, and now leaves 1.9 (`BenchmarkColdHistory`).

## The options

| Option | Verdict |
|---|---|
| Young events stay in the tree's upper levels | Not built. A tree of heads is small, so its upper levels hold about an hour of writes, and each level would copy the events again. By arithmetic that adds over 200 bytes a write. |
| Other periods for the two tiers of runs | Not built. By a model of the reads, two copies of each event leave about six reads whatever the periods, unless settled parcels take twice as many. |
| Filters on merged runs, in the place of pointers | Not built. Most pointer reads are for the last hours' events, which lie in up to 4,096 unmerged files. |
| Gather by weight alone: merge when the newer segments have half the weight of the next | Built. It took 7.9 reads for 19 more bytes. But it also merges segments that share no record, and it was not tried on the top level, where a small store has all its young heads. |
| Gather more eagerly, for one shared record in 4, 5 or 7 heads and not in 3 | Built. In the first table's store the reads stayed at 8.1 to 8.4, for up to 23 more bytes. In a store with one level they fell from 8.0 to 7.5, for 71 more. |

## What is left

1. **A head that the owner has cached costs its history one more read and one more wave.** If all heads are cached, a parcel under way takes about 8.8 reads where format 8 takes 5.0. That is still over the bound.
2. During a peak nothing is gathered, so a stale read at a follower takes as many reads as before.
3. A read whose write falls into the next checkpoint leaves its note on the wrong tape, and the head inherits nothing.
4. The seven reads of events remain. Only a third copy of each event would lower them.

## How it is tested

`history_reads_test.go` counts the reads at an owner and at a follower. It also trims or erases a record at four moments after its head was read, and searches the disk for the text. That test fails if a head inherits despite a trim.
The model test now reads heads before it writes, and half of its runs in format 9 have packs with room for inherited pointers. It does not notice a trimmed event that comes back, as it never asks for one.
