# The disk is the wall

After the work on processors, a minute at 300,000 writes a second was far worse than in 1.1.0, with a quarter of the cores idle. **The cause is the bytes that go to the disk.**
Compression brings back 1.1.0's p99 at that rate, for a tenth more CPU than 1.1.0 takes.

All runs are of `waybill bench --server-cpus 0-11 --load-cpus 12-31`, on quiet virtual machines of 32 cores whose memory had been written once. The three nodes shared one disk. None gave a wrong answer.

## How we knew

`dd` with direct, synced files of 3.2 GB got 2.3 GB/s from that disk for the first 12 GB. It then got **430 to 630 MB/s** for 10 to 13 GB, and then was fast again. We take that for the host's cache, as it is written back.

These three pairs ran in turn, at 300,000 a second for 60 s:

| | Written, GiB | p99, ms | µs a write |
|---|---|---|---|
| 1.1.0 | 27, 28, 28 | 84, 36, 33 | 30.2, 28.5, 27.9 |
| c889faba | 45, 44, 45 | **5,014, 3,641, 1,100** | 30.6, 29.1, 29.4 |

So 1.1.0 writes 470 MB/s, which just fits. The new build wrote 760, and was as quick as 1.1.0 only for the first 35 to 45 s. We had measured the long log's cost in CPU, and not in bytes.

With the nodes' files in memory, which **is not durable and only shows what the disk hides**, these single runs of 30 to 40 s were steady:

| Load | Longest delay, ms | p99, ms | µs a write |
|---|--:|--:|--:|
| 350,000 | 27 | 43 | 27.4 |
| 350,000 | 15 | 48 | 29.1 |
| 350,000, and shards take no turns | 15 | 45 | 28.9 |
| 420,000 | 18 | 57 | 24.9 |
| 600,000 from eight gateways | 27 | 23 | 14.9 |
| 200,000 with 600,000 strong reads | 15 | 55 | 51.0 |

A shorter delay gained nothing, so it stays at 27 ms.

## What compression gains

Single runs at 300,000 for 60 s, on another such machine:

| What is compressed | Written, GiB | p99, ms | µs a write |
|---|--:|--:|--:|
| Both logs | 36 | 1,348 | 30.8 |
| The long log, and all tables | 37 | 292 | 30.4 |
| **All three** | 33 | 153 | 31.5 |
| All three, with checkpoints of twice the size | 32 | 1,688 | 31.5 |
| All three, at 340,000 | 37 | 197 | 28.7 |

Until then, slow syncs switched compression on, and only if processors had room. But syncs are quick until the host's cache is full, and a node that has fallen behind has no room.
So a node now compresses all three while its log takes over 32 MiB a second (`pace/disk.go`). On a disk with bandwidth to spare, that costs 1 to 2 µs a write for nothing.

Three more pairs ran in turn, on a third machine:

| | Written, GiB | p99, ms | µs a write |
|---|---|---|---|
| 1.1.0 | 28, 28, 28 | 77, 33, 44 | 29.1, 28.2, 28.5 |
| e91fd601, with that rule | 34, 35, 34 | 47, 45, 41 | 31.8, 31.3, 31.1 |

The machines differ: the trial of the same compression above had 153 ms.

## What is left

These are single runs of e91fd601, for 60 s on the disk:

- Eight gateways at 500,000 a second fell behind after 45 s, with a p99 of 2.6 s. They wrote 48 GiB.
- 200,000 writes with 600,000 strong reads were carried, at a p99 of 97 ms.
- A drill of kills and pauses at 170,000 a second, which is enough to compress, **broke the promise of an answer within 10 s**, and no other. Writes waited 37 s.
  Its host withheld 1,180 s of processor time, beside 1,420 given. [On a quiet host it passed](runs/speed-1.2.md#kills-and-pauses-at-170000-a-second).

Each replica still writes a write four times: to the shared log, the long log, a checkpoint and a merge. [A later page](wide-merges.md) counts each.
To keep the shared log's files as the newest part of the long log would save one of those, but a reader of one shard would then need an index of them. We have not tried it.
