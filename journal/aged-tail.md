# What makes an old store's tail

Three nodes carried 100,000 [aged writes](aged-load.md) a second, but at a p99 of about 100 ms, and 70,000 still had 60.
We expected the kernel's reclaim, the slow disk or the batching delay. **It was the collector.** A node of 700 MiB had 320 MB live, and room for about 45 MB of garbage.

## How we knew

One store of 17 million parcels was filled on a quiet machine, as by `bench/aged`, with the slow disks' files in memory. A build with switches, which is not kept, then changed a setting every 14 s.
These are single spells, in this order. The fill's merges went on through most of them, so later rows have less of that work.

| Writes a second | Setting | Collections a second, a node | Writes over 50 ms | The seconds' median p99, ms | CPU a write, µs |
|--:|---|--:|--:|--:|--:|
| 100,000 | As it was | 1.6 | 12% | 94 | 97 |
| 100,000 | A batching delay of at most 9 ms, not 27 | 1.6 | 17% | 97 | 101 |
| 100,000 | None | 2.1 | 24% | 112 | 104 |
| 100,000 | 9 ms, and one [spare processor](idle-cores.md), not four | 1.7 | 36% | 118 | 95 |
| 100,000 | 9 ms, and ten | 2.3 | 26% | 99 | 102 |
| 100,000 | 9 ms, and no pack enters the kernel's cache | 1.7 | 15% | 95 | 95 |
| 70,000 | As it was | 1.4 | 3.3% | 63 | 116 |
| 130,000 | 9 ms | 2.0 | 37% | 132 | 76 |
| 100,000 | As in the sixth row, with 3,000 MiB for the kernel's cache | 1.8 | 8% | 82 | 87 |
| 100,000 | **And with a heap of 1,200 MiB** | 0.1 | **0.8%** | **34** | 85 |
| 150,000 | The same | 0.1 | 10% | 72 | 66 |

The last three are not the aged load, as their memory is too large for the store. But shrinking memory and data together does not shrink what 2,000 shards and 6,000 clients need.
So a node with a real budget should behave more like the last two rows.

## Where the CPU went

In µs a write, on all three nodes together, by `perf` at 100,000 a second. The sum was 102.

| The port | Rounds | Look-ups, and their filters | Merges, and their compression | The kernel's reads | Go's scheduler and monitor | The collector | Checkpoints | Interrupts | Scans for huge pages | Reclaim |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 18 | 18 | 16, 6 | 16, 6 | 10 | 5.5 | 4 | 4 | 2.5 | 1.1 | 0.7 |

So being cold costs about 45 µs, not 60. The rest of the gap to a young write is that a third of the rate fills packets and entries less.
A collection takes only 80 ms of CPU, but from a node that is 85% busy, and its queues take as long again to drain.

## What changed

| Change | What it was for, in that run |
|---|---|
| Agendas keep their keys in one block, and share a pool of half the size | 40 to 50 MB live, and most of the heap's objects |
| The log's buffers are given up once a burst is long over | About 30 MB live, left from the fill |
| Below 1 GiB the cache of heads is smaller still | 25 MB more for the heap |
| Writers of tables keep a few buffers, where `sync.Pool` kept one for each processor and soon lost them | A quarter of the garbage |
| A load of a head uses its memory again | An eighth of the garbage |
| A pack enters the kernel's cache at its third read, not its second | 1 to 2 µs |
| Scans for huge pages slow down if they find little | 1 µs |

These were not timed one by one. In one fill a node died, and we did not see why. In the next, under a wider limit, one reached 794 MiB.
A node let 128 MiB of entries wait for its disk, whatever its memory. That is now a sixteenth of the budget at most.
**That was not enough.** In a later fill, on a crowded host, a node needed copies and one reached 916 MiB. It had 269 MB of log entries in memory, and 281 MB of tapes.

The search for damage waited for three or four reads in each 256 KiB. With reading ahead it takes 167 MB/s from a slow disk, for 63.

## Afterwards

These are single spells of 12 to 22 s on 7120cd85, just after that fill, whose merges were still running. The limit of 700 MiB was set after the fill.
The host withheld about 3% of the CPU. The run was cut off before its summary, so we did not see its checks' verdict.

| Writes a second | Collections a second | Garbage a write, bytes | Writes over 50 ms | The seconds' median p99, ms |
|--:|--:|--:|--:|--:|
| 60,000 | 0.3 | 1,240 | **0.4%** | 39 |
| 80,000, first and a minute later | 0.4 | 1,100 | 4.6%, 1.3% | 63, 50 |
| 80,000, with a delay of at most 13 ms | 0.5 | 1,180 | 2.1% | 52 |
| 100,000, the same | 0.5 | 1,060, for 2,300 | 4.2% | 70 |

So a p99 of 50 ms holds at 60,000 a second, and not quite at 80,000. The live heap was still 310 MB, and we don't know what took the room that was freed.

## What failed

- **A shorter batching delay**, above. It saved nothing while the collector was the limit.
- **Fewer processors during a collection**, so that Go's idle workers leave the cores to the rounds. With a forced collection every 0.7 s, 2 and 5% of writes took over 50 ms as it is, and 6 to 28% that way. That machine was crowded.

## PostgreSQL

Its trials gave up at 5,000 writes a second. Nearly all its processes were waiting for the lock of one file, whose holder waited for the disk.
With its records in 64 partitions it carried 7,000 on four crowded cores, and with its log's files zeroed beforehand the p99 fell from 1,240 ms to 139.
Other sizes of `shared_buffers`, fewer connections, and earlier flushes did not help.
