# What a hot shard did to the others

One counter that took 105,000 writes a second raised the other shards' p99 from 13 ms to between 19 and 44. We tried capping a shard's share of the node's work, which gained too little to keep: 21 to 23 ms against 22 to 29, on a heavy background.
The real causes were elsewhere: the first touch of fresh memory, one large copy in each checkpoint, and a batching delay that began too early. With those mended the others' p99 was 14 to 17 ms on a light background,
and a hot shard needs no special case.

Beside one counter that took 105,000 writes a second, the other shards' p99 went from 13.0 to 19.4 ms,
and to 44 ms on a background of 90,000. We expected the hot lane to make every round long. **That was wrong.**
Its rounds took 0.5 ms against 0.25, and the others' median wait even fell a little.

The figures here are single runs of 12 to 15 s on a shared Xeon, with execution traces from `/debug/pprof/trace`.
The alternating runs are in [the runs on one machine](runs/one-machine.md#a-hot-shard-and-later-pacing).

    bench/trial 20000 15s --hot-rate 105000
    bench/trial 90000 15s --hot-rate 105000

## Three causes

**The first touch of a huge page.** Up to 72 rounds in 2,800 took 4 to 8 ms, inside Go's allocator, and almost none took 2 to 4.
A loop in C found why: a fresh page of 2 MiB costs 0.2 ms if the virtual machine's host already backs it, and 4.3 ms if not.
A hot shard triples the heap within seconds. A goroutine now makes pages resident ahead of the heap, and the head cache
does the same (d5bb512). Those rounds all but went. It began half a second ahead, which a checkpoint's burst outran, and is now two seconds ahead.
We did not show that the longer lead is better. A node under load has about 50 to 100 MiB more resident, until its heap is at its full size.

**The checkpoint.** It copied each shard's writes out of the tape, which for a hot shard is 60 MB, into a slice that grew
by quarters. Go cannot interrupt a copy, and with fresh pages one stretch ran for 100 ms. A collection that starts then stops the whole node.
It also rested only between shards, so all three nodes sorted the hot one flat out, at the same time. A large shard is now sorted where it lies,
with rests (5ebfe40).

**Pacing.** At 195,000 a second in all, the cores were just over 60% busy, so every other shard's entries lingered for up to 12 ms.

| p99 of the others, in ms | On 20,000 | On 90,000 |
|---|--:|--:|
| No hot shard | 14.3 | 14.0 to 15.8 |
| With one, before | 19.8 (p99.9: 63) | 27.2 |
| Pages made resident ahead | 17.0 (p99.9: 118) | |
| And the checkpoint | 15.3 (p99.9: 32) | 27.9 to 31.7 |
| And no lingering, ever | | 19.7 |
| Or no pacing beyond 1 ms rounds | | 19.8 |
| **Or pacing from 75% busy** | 14.4, 16.6 | 15.4 to 29.1 in six runs, and 41 in one of 40 s |

The wide range of the last row comes from two or three bad seconds in a run. The median second went from about 26 ms to 13 to 18.

## Two ways to isolate it

**Not counting the hot shard's load.** We meant to take it out of the pacer's measure, and first tried the crude form, a higher
threshold for everybody. The CPU a write did not move (36.8 µs against 36.3), with or without a hot shard: since
[steady replicas](steady-replicas.md), an entry is too cheap for lingering to save much at that load. So the hot shard needs no special case.

| 260,000 a second, no hot shard | µs a write | p50 ms | p99 ms |
|---|--:|--:|--:|
| From 60% to 75% busy: linger 12 ms, gather 4 | 35.1 | 23.0 | 64.9 |
| From 75% to 90%: the same | 36.0 | 17.3 | 44.0 |
| From 72% to 87%: linger 6, gather 4 | 34.9 | 14.2 | 33.3 |
| **From 75% to 90%: linger 6, gather 6** (0a50096) | 34.5 | 12.1 | 33.2 |

The price shows where rounds and packets are the cost: 24 nodes on 12 cores, at 48,000 a second, used 199 µs a write instead of 189, for a p99 of 24 ms instead of 35.

**A bound on one shard's part of a round.** In c8c2509 a shard got 256 calls a round, and the rest waited for the next.
On 90,000, in alternating runs, the others' p99 was 22.7, 20.5 and 23.2 ms with it, and 27.1, 29.1 and 22.3 without. On 20,000 it was 17.1 against 16.6.
It may trim the catching up after a stall, but the ranges overlap, and it puts one more queue, outside the router's deadlines, on every write's path.
8b189c1 removed it. Answering the others before the hot shard was not built, as it could save only the 0.3 ms above.

## What it costs elsewhere

- **Near the limit** it is better. With 6 cores at 150,000 a second (`SERVER_CPUS=0-5 bench/trial 150000 8s --warmup 6s`), p99 was 64 and 63 ms, against 211 and 324.
- **Far past the limit, from a cold start, it may be worse.** Offered 220,000 for 8 s, those cores took 153,000, 174,000 and 187,000 before. Five runs of builds with these
  changes took 118,000, 129,000, 122,000, 186,000 and 136,000. One of the low ones had the old pacing. We guess that readying pages takes CPU just when it is shortest,
  and that a backlog of over 3 s then sends each write to the store. We did not check.
- An idle cluster used 13.7% of a core against 13.2%, side by side on busy cores.

## Growing and shrinking

New nodes grow their heaps under load, so fresh pages should cost them most, and the same changes [lowered that run's p99](runs/faults.md#growing-and-shrinking) in most pairs.
In the one run that we profiled, sending snapshots took 9% of an old node's CPU and taking them 6% of a new one's. Ordinary seconds of moves had a p99 of 15 to 64 ms.
The two worst, at over 160, fell on the generator's collections. With 12 nodes a hub server's requests share fewer packets, and the generator comes close to the 6 threads that the command allows it.

## What is left

- Once the hot shard's work brings the cores past 75%, the others linger, as they would beside any load of that size.
- The load generator's own collection comes every 12 or 13 s and holds its clients for up to 50 ms. It is the worst second of most runs, and we left it in the figures.
