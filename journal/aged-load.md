# The aged load

Every speed that we had published was of a store a few seconds old, with all its records in memory. A carrier's
store is 120 days old and far larger than memory. We needed a load that shows this, and that stays the same while
the store is redesigned. [The manual](../bench/aged-load.md) says how to run it.

## Choices

- **The fill goes through the clients' API.** Writing the store's files directly would be quicker, but would tie the tool to
  one layout and skip the merges that shape a real store. One write carries all of a parcel's events.
- **Only the oldest parcels expire.** With one short time to live for all, a parcel that is picked at random could expire between two scans, and
  answers could no longer be known in advance. So writes set 120 days, which still moves the deadline each time. Just before the run,
  one more write gives each of the oldest parcels a deadline within it. Their events are in the oldest files, but their
  records have just been written, which flatters expiry somewhat.
- **Keys are scattered.** At first they rose with a parcel's age, which would let a store skip merges and drop whole files.
- **Costs come from the kernel**, and not from the store's counters, which a redesign would change.
- **The delay is in a block device.** A sleep before `pread` would miss io_uring, and would charge for cached pages. The test machine's
  kernel has no `dm-delay`, `null_blk` or `ublk`, and a control group's throttle limits a rate but adds no wait. So ext4 runs on a loop
  device with direct I/O, over one file that FUSE serves late. It is a module of its own, which keeps FUSE out of the product.

## The roofline

A write's answer depends on its record, so the owner of a cold record must read once. A filter in memory can tell that a key is
new. A follower is sent effects, and need read nothing. Counters are hot. Expiry and merges can read in order.

| For each write of the mix | Share | Reads each | Reads |
|---|--:|--:|--:|
| A scan of an old parcel | 0.54 | 1 | 0.54 |
| A parcel's first scan | 0.06 | 0 | 0 |
| Cash | 0.15 | 1 | 0.15 |
| A counter | 0.25 | 0 | 0 |
| **Writes alone** | | | **0.69** |
| A read of a cold record: a quarter of the reads | 0.025 | 1 | 0.025 |
| A history: its record, and its events if they are gathered | 0.033 | 2 | 0.067 |
| **With a tenth of a read** | | | **0.78** |
| **With three reads** | | | **3.44** |

- At 150,000 writes a second, each of three nodes then reads 39,000 times a second, with 39 reads in flight.
  At 50,000 with three reads each, it is 57,000.
- Twelve cores give each of 150,000 writes 80 µs. The standard load takes 23, which leaves 73 µs for each read, if merges were free.
- Each of three replicas writes a change at least twice, to its log and to its store. At a guess of 200 bytes, that is 1.2 KB a write.
  Each merge of everything adds up to 0.6 KB.

A count below 0.69 means that the caches hold the records, and that the store is too small for its memory.

## The slow disk

`fio` with io_uring and direct reads of 4 KiB, on six cores of a machine that was busy with other work:

| In flight | Reads a second | Mean wait |
|--:|--:|--:|
| 1 | 720 | 1.4 ms |
| 32 | 21,000 | 1.5 ms |
| 64 | 35,000 | 1.8 ms |
| 128 | 50,000 | 2.5 ms |

With a sleeping thread for each read it gave 33,000 at most; now one goroutine releases them all. It writes 280 MB a second, and a small write
with its sync takes 2.6 ms. So one such disk is not enough for three nodes, and each gets its own. On five nearly idle cores, of which it took three, it gave
45,000 a second at 1.4 ms with 64 in flight, and 72,000 at 1.8 ms with 128. That is above the 39,000 and the 57,000 that are needed, the second not by much.

Those figures are of reads alone. Beside a node's syncs the disk gave far less, [until we mended it](idle-cores.md#the-slow-disk-stopped-for-each-sync).

## A first baseline

These are single runs of format 5 with the store of 1.1.0. The nodes, the generator and the disks shared six cores of a
machine that had twice as much work as cores. So trust the counts, and not the waits or the CPU time. Each had 600 clients, a fill of one pass,
`--retained-log 64MiB`, and 20 or 30 measured seconds. No answer was wrong.

| | Plain disk | Slow disks | Slow disk, one node |
|---|--:|--:|--:|
| Nodes | 3 | 3 | 1 |
| `--memory`, `--machine-memory` (MiB) | 512, 640 | 256, 320 | 256, 300 |
| Parcels | 1,500,000 | 2,000,000 | 3,400,000 |
| A node's files, as a multiple of its memory | 2 | 6 | 9 |
| The fill | 38 s | 117 s | 172 s |
| Writes a second: offered, applied | 5,000, 4,964 | 5,000, 4,917 | 3,000, 2,323 |
| p99 | 41 ms | 1.8 s | 26 s |
| Reads a write | 0.11 | 0.71 | 1.24 |
| Bytes read a write | 2,000 | 11,100 | 14,800 |
| Bytes written a write | 4,200 | 3,400 | 1,900 |
| CPU a write | 230 µs | 750 µs | 760 µs |

The first column's reads include those of other programs, since its disk was shared.
None reaches 20 times the memory. A fill of 7 million on one node ended at 4.2 million, when a write waited for longer than the window of 15 s.
The fill now makes such a write again. We have not found out why it waited, nor where the CPU time goes with so little memory.

## What the tool lacks

- A fill can't be kept for another run.
- Reads are not split between owners and followers. Compare one node with three to see what followers read.
