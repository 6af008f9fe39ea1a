# The heap of a small node on an old store

Draft format 9 [fell behind at 60,000 aged writes a second](runs/speed-format-9.md#the-aged-load), where 1.3.0 carried 100,000. The cause was in no stored byte: a node of 700 MiB had no room left for garbage.
**Format 9 has now had a p99 of 21 ms at 60,000 a second, and 54 at 110,000. The target of 150,000 for five minutes is missed.** Twelve cores end at about 120,000.
Those figures are of short spells. **[Five minutes at 100,000 a second](#five-minutes) had a p99 of 61 ms.** An earlier run at that rate collapsed after an overload, and [its mend](bugs/collector-keeps-an-overload-going.md) has met an overload only at a small size.

## The cause

In a fill, three buffers held 305 MB of a heap that may have 450: the store's tapes 130, the long log's 118, and a further copy of the long log's 57.
Format 9 made that copy, as it grouped all 16 tracks by shard at once, where format 8 groups one at a time. Under the load itself no holder was large. Agendas were the largest, with about 45 MB.
A collection also empties each `sync.Pool`. So frequent collections made more garbage, and that made them more frequent.

## What changed

Several of these had been [built once and left out](unpublished-release.md#left-out). No change was timed alone, except where the next section says so.

| Change | File | What it removes, by the heap's profiles |
|---|---|---|
| The long log groups only the places of entries, and gathers one shard at a time | `longlog/flush.go` | 17 to 57 MB live |
| A node admits no calls while a late checkpoint and the next hold four checkpoints' bytes, and that checkpoint hurries | `core/checkpoint.go` | By arithmetic, 88 MB in a fill. Each of the two could hold three. |
| Agendas keep their keys in one block, and have half the room | `store/agenda.go` | About 30 MB live |
| Writers keep a few buffers between collections, and their hashes in blocks | `table/writer.go`, `hashes.go` | 23 of 30 MB live |
| Cursors' windows share a sixteenth of the tables' budget | `table/window.go` | 14 of 28 MB live |
| The cache of heads is smaller below 1 GiB | `node/memory.go` | 25 MB |
| A look-up and its job use their memory again | `store/lookup.go`, `core/load.go` | About 250 bytes of garbage a write |
| The latest tables share a Bloom filter | `table/sieve.go` | Filters took 2.9 µs a write, against 3.7 in the spell before |
| A node whose calls wait for reads halves its gathering delay | `pace/pace.go` | See below |
| Merges rest while rounds are late, until they have saved 4 MB of credit | `store/credit.go` | See below |
| A cramped heap gets a sixteenth of the budget more, and only 12 jobs read heads at once | `node/collector.go`, `core/load.go` | [A lasting overload](bugs/collector-keeps-an-overload-going.md) |

## The runs

Each run is one fill of 18 million parcels on a quiet machine of 32 cores, and then spells of 15 to 25 s. The load is that of `bench/aged`, with the slow disks' images in memory, and the store was 19 to 22 times a node's memory.
The nodes kept to `--memory 700MiB` throughout, but the kernel enforced that only after the fill, in which the largest process reached 658 MiB.
[A patch](runs/aged-spells.patch) to 4363e1ba has the generator, the switches and the scripts. Spells follow each other, so each meets other merges, and **each figure is of a single spell**. No answer was wrong.

| Build | Offered | Applied | p50, ms | p99 | µs a write | Reads a write | Bytes written on one node |
|---|--:|--:|--:|--:|--:|--:|--:|
| [1.3.0](runs/speed-format-9.md#the-aged-load), whose fill took 243 s | 60,000 | all | 19 | 59 | 128 | 0.83 | 2,363 |
| | 100,000 | all | 34 | 113 | 92 | 0.84 | 1,602 |
| | 125,000 | **80,000** | | | | | |
| beea311b and the next commit, whose fill took 150 s | 60,000 | all | 12 | 21 | 107 | 0.53 | 646 |
| | 100,000 | all | 26 | 64 | 91 | 0.61 | 533 |
| | 125,000 | all | 38 | 141 | 82 | 0.53 | 370 |
| With a delay of at most 13 ms | 125,000 | all | 30 | 86 | 80 | 0.47 | 365 |
| With a larger cache in the kernel | 150,000 | **92,000** | | | | | |
| With a larger heap too, and at most 16 ms | 150,000 | 147,000 | 146 | 609 | 62 | 0.08 | 378 |
| As it is | 150,000 | **72,000** | | | | | |
| | 100,000 | all | 30 | 124 | 96 | 0.46 | 380 |
| 4363e1ba, whose fill took 139 s | 100,000 | all | 22 | 54 | 88 | 0.57 | 595 |
| | 110,000 | all | 26 | 54 | 87 | 0.61 | 545 |
| Nothing gives way to late rounds | 110,000 | all | 33 | 114 | 92 | 0.60 | 390 |
| With the whole delay; the host withheld 20 s | 110,000 | **106,000** | 35 | 2,048 | 90 | 0.61 | 364 |
| With two spare processors, not four | 110,000 | all | 37 | 105 | 86 | 0.55 | 376 |
| Nothing gives way, the whole delay, no shared filter | 120,000 | all | 53 | 159 | 85 | 0.65 | 380 |
| As it is | 120,000 | **113,000** | 51 | 1,770 | 89 | 0.69 | 378 |
| | 130,000 | **79,000** | | | | | |
| For five minutes | 100,000 | **50,000** | | | | | |
| | 150,000 | **43,000** | | | | | |

The spells grow worse as the second run goes on, whatever the switches. So it does not prove that giving way or the shorter delay helps. The two spells at 125,000 are the best evidence for the delay.
The last three rows are [the collapse](bugs/collector-keeps-an-overload-going.md).

Reads are below the 0.78 of [the roofline](aged-load.md#the-roofline), because format 9 stores a head in 20 bytes, and the kernel's cache holds some of them. Bytes above 400 include the merges of event files that the fill had left.

Format 8 does not collapse with the new pacing of merges, as far as a small run shows. With 3.5 million parcels at 25,000 writes a second on crowded cores, 1.3.0, b54e5ccb and 4363e1ba took 117, 102 and 108 µs a write, with 2 to 4 collections in 40 s.
That run says nothing about waits, and format 8 has not run at full size.

## Five minutes

    RATE=100000 DURATION=300 DIR=/dev/shm bench/aged

This is one run of cbd6d539, which has the mend, on a quiet machine of 32 cores. The host withheld 7 s in the whole run, and 2 s of those during the load.
The fill of 19.7 million parcels took 159 s, and its merges 136 s more. Each node's store grew from 19 to 23 times its memory.

| Applied | p50, ms | p99 | p99.9 | Longest | µs a write | Reads a write | Bytes written on one node | Peak, MiB |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 100,025 | 22.9 | **61.3** | 86 | 151 | 90 | 0.83 | 386 | 684 of 700 |

**The nodes kept up, and no answer was wrong, but the p99 misses 50 ms.** Reads had a p99 of 49 ms, and histories of 75.
The tail grew as the run went on. Of each minute's seconds, 23, 32, 46, 41 and 46 had a p99 over 50 ms, and the worst had 105.
Checkpoints wrote 147 of the bytes, the shared log 141, the long log 57 and merges of the tree 41. No events or completion records were merged in the second half, so those bytes are not a steady state.

This run does not show that the mend ends a collapse. The spell that collapsed came straight after an overload of 130,000 a second, and this run had none.

## Where each microsecond goes

These are of one node's profile in the two spells at 120,000 a second, counted for all three nodes. Twelve cores give each of 150,000 writes 80 µs, and a p99 of 50 ms needs about 65.
The least is our estimate, from what the standard load takes at 300,000 a second and from the number of waits for memory.

| Work | First spell | Second | The least | Why it takes more |
|---|--:|--:|--:|---|
| Sockets of clients and peers | 15.4 | 16.1 | 10 | Most answers are a packet of their own at this rate. |
| Rounds: decide, replicate, log and apply | 20.8 | 22.0 | 13 | Few writes share an entry, and a cold write visits its shard twice. |
| Checkpoints and the long log | 8.0 | 9.1 | 5 | Nearly every write has a head of its own. |
| Merges of the tree and of completion records | 9.4 | 12.2 | 2 | Each head is decoded, merged and coded again, on three nodes. The profile is flat. |
| Look-ups: filters, tapes, indexes, packs | 14.2 | 13.2 | 3 | Each stage waits for memory by itself. |
| The kernel's reads | 6.2 | 6.9 | 4 | That is the price of one direct read from a loop device. |
| Histories and expiry | 1.8 | 1.9 | 1 | |
| The collector and allocation | 2.4 | 4.1 | 0 | A write leaves about 1,000 bytes of garbage, from dozens of places. |
| Scheduling and the rest | 1.5 | 2.0 | 1 | |
| **In all** | **80** | **87** | **39** | |

## Where each millisecond goes

These are a node's own measurements in the last 10 s of the spell at 110,000 a second. Each wait includes up to two rounds, and the sync overlaps the trip.

| Wait, ms | Median | p99 | The least |
|---|--:|--:|--:|
| Gathering, of which a write waits half on average | 11 | 14 | 0 |
| Admission | 2.9 | 14 | 0 |
| The read | 5.9 | 26 | 1 |
| The log's sync | 7.4 | 20 | 1 |
| The trip to a follower, before its own sync | 4.9 | 13 | 0.1 |
| **The whole write, at the client** | **26** | **54** | **2** |

The disk is not the limit. A round took 1.5 ms and ran for three quarters of the time, on cores that were 80% busy, and a write waits for about eight rounds.
At 60,000 a second the same waits were 1.3, 3.2, 4.4 and 2.4 ms. Each node was also collected every 4 s, for 32 ms.

## What stands in the way

- **Processor time.** 150,000 needs about 15 µs less. Merges and look-ups are the furthest from their least.
  A merge could copy a coded head that has one source, if tables shared their dictionaries. Look-ups could go through each stage 64 at a time.
- **The heap is still tight at 700 MiB.** About 270 MB are live, and 320 in an overload. Filters and indexes grew from 49 to 104 MB in ten minutes, as bottom cells filled and event files waited for their merges, each with a dictionary.
  Their share is 197 MB, which this heap could not spare. Most of the live heap follows the 2,000 shards and 6,000 clients, so a node with a real budget does not have this problem.
- **An agenda's room** is 128 deadlines and one for each 128 heads, whatever the budget.

## What failed

- **Checkpoints that give way to late rounds.** In an overload each then ended only when the next tape was as large as its own, and the tapes held 92 MB against 58.
- **Fewer spare processors**, to keep Go's idle markers off the cores. One spell showed no gain.
- **Skipping the tapes** for a key that its owner has not written lately was not built. It would save 2 µs, but the reads of histories index the same tapes anyway.
- **Restarts between spells**, to change the program on one fill. They put deadlines off, [as they may](../docs/clients/retention.md#how-late-a-record-can-expire), and the generator then reports those as wrong. No figure above is from such a run.
