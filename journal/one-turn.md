# One turn for all shards

At 330,000 writes a second the rounds took 12 of a write's 31 µs. A profile of a node in a backlog had only 9 for the same code, as its rounds were longer.
But a write waits for six rounds, so they can't all be long. **A busy node now gives all its owners their calls in the same round, once in a lap, and the other rounds are short or empty. That saved 4.4 µs.**
With a lap of 12 ms it cost 7 ms of the p99. The lap is now 9 ms again, and three changes to how the rounds sleep and get help shorten the waits further.

## The design

Shards used to take [eight turns in a lap](write-cost.md#turns), so each round had some calls, some appends and some acknowledgements for each lane.
A lane then decided about 25 writes in a run, and began each run with its code and its tables cold. With one turn it decides about 130, and its followers log them in one run too.
A node syncs three times in a lap and not six, and the answers to one packet come together.

A forwarded call used to wait for a turn at the node that forwarded it, and went straight to the owner, where it mostly got an entry of its own. It now waits at the owner.
A node holds its own clients' calls only for shards that it owned at their last flush. If a shard moves while one of its calls waits, later calls wait behind that one.

## What it gains

These are whole runs of 25 s on 12 cores of a quiet machine, at 330,000 a second with `WAYBILL_FIXED_DELAY=27ms`. The trial build had a lap of 12 ms, and still left the packets 18, so it waited 3 ms longer in all.

| | µs a write | p50, ms | p99 | Idle | Entries a second |
|---|--:|--:|--:|--:|--:|
| Eight turns in 9 ms | 30.9, 30.5 | 29 | 44 | 13% | 176,000 |
| One turn in 12 ms | 26.3, 26.2 | 32 | 51 | 25% | 130,000 |

With the pacer, that build carried 400,000 a second for 45 s at 25.4 µs, a p50 of 34 ms and a p99 of 55. The old one fell into a backlog.

The engine's benchmark tells the parts apart. We gave it format 9, forwarded calls, huge pages, the thread's CPU clock, and a sweep of 3 MiB before each round. Each row is one pair, side by side on one core.

| Before, and after | µs a write | Entries a write |
|---|--:|--:|
| Eight turns in 9 ms, and one in 12 | 11.1, 9.1 | 0.51, 0.43 |
| One turn in 9 ms, and in 15 | 9.1, 7.9 | |
| One turn in 12 ms, and in 18 | 7.7, 6.9 | 0.43, 0.32 |
| Forwarded calls wait where they arrive, and at the owner. These ran on two cores, without huge pages. | 14.9, 14.6 | 0.54, 0.51 |

So at the same lap, one turn is about 1.4 µs cheaper than eight, though it makes as many entries. We had expected fewer entries and syncs to be the whole gain, and had guessed 1.5 µs in all.

## How long a lap

By the benchmark a millisecond of the lap is worth about 0.2 µs, and by arithmetic so is one in which packets gather. So we first gave the lap 12 of the 27 ms. **That was wrong**, since a longer lap also makes each stage of the burst longer.
These runs took 16 s each at 420,000 a second, with [clients that send for the turn](sending-for-the-turn.md) and the alarm that is described below. The host drifted by about 1 µs between them.

| The lap, and the packets' share, ms | µs a write | p50, ms | The p99 of ordinary seconds |
|---|--:|--:|--:|
| 12 and 15 | 22.8 | 30.8 | 54 to 58 |
| 12 and 10 | 23.6 | 31.4 | 47 to 50 |
| 9 and 13 | 23.5 | 29.5 | 41 to 43 |
| **9 and 18** | 22.3 | 28.9 | 46 to 48 |

The second and third began with a backlog, which is in their first two columns.

## Sleeping on time

[Go's timers stand still in a collection](collections.md#why-a-collection-delays-writes), because each processor without other work marks the heap. Sleeping in the kernel had lost.
But a processor that marks in its idle time does look at the network. So the rounds now wait to read a timer of the kernel, and give that read a deadline for when all processors have work (`sleep/alarm_linux.go`).
That also ends Go's rounding of short sleeps up to a millisecond, and a turn begins when it is due. Only a node that has turns sleeps so. Others gain by oversleeping, and we did not time them.

One node with 40,000 writes a second had 96 MB of pointers added to its heap, and was collected every second. It shared four crowded cores with its load. These are the p99s of runs of 10 s, in ms:

| | |
|---|---|
| Go's timers | 72, 74, 78, 80 |
| More workers, as below | 68 |
| The alarm | 50, 56 |
| Both | 41, 42, 44, 45, 47, 48 |

We left out seven runs, of all kinds but the second, in which the load itself was over 7 ms late. They had 61 to 591 ms. Two of the first row's were that late as well.

## More workers

A round called a worker for each 1.5 ms of work, going by the last round. With turns, the last round says nothing about the next. And only one worker came on a busy node:
the others waited in the caller's queue, at which neither a processor that has work nor one that marks the heap ever looks.
Now a round calls one for each 0.5 ms, a turn goes by the last turn, and each worker yields once, which puts it in the queue that all processors share.

## Each change to the waits by itself

The nodes changed their setting every 2 s under one load, on four crowded cores that the load shared. A figure is the median of 16 seconds. The threshold for turns was lowered.

| Run | Setting | p50, ms | p99 | µs a write |
|---|---|--:|--:|--:|
| One node, 60,000 a second | Go's timers | 26.6 | 56.7 | 17.5 |
| | The alarm | 24.5 | 48.7 | 17.0 |
| | That, and more workers | 22.1 | 44.8 | 17.4 |
| Three nodes, 20,000 a second | Both | 19.8 | 32.1 | 60.0 |
| | The end of a sync wakes the rounds | 18.4 | 30.5 | 57.5 |
| | Rounds 1 ms apart, and not 1.5 | 18.4 | 30.6 | 66.8 |
| The same again | Both | 19.6 | 32.1 | 59.4 |
| | **A sync wakes them, but not twice in a row** | 19.2 | 31.6 | 59.7 |
| | That, with rounds 2 ms apart | 19.8 | 35.5 | 58.9 |

The rounds' own costs weigh 16 times as much in the runs of three nodes as at full load.

## What lost

| Idea | Result, in the engine's benchmark |
|---|---|
| Prefetching two items ahead of the work, and not in passes over 32 ([the patch](runs/rolling-prefetch.patch) applies to 5c12b349) | 11.11 µs against 11.07 with huge pages, and 14.2 against 13.7 without |
| Sorting a lane's calls by their shards | 9.04 against 8.92 |
| No prefetch for a shard that the run has visited already | 7.98 against 8.01, and 7.84 against 7.85 |
| Prefetching 16 or 96 at a time | 9.19 against 9.37, and 9.31 against 9.12. That is under the 3% that we take for noise. |
| Prefetching into the second cache only | 10.8 against 9.2 |
| Four lanes in place of eight | 8.01 against 7.89 |
| Eight turns, each with the shards of one lane | 13.8 against 14.8 on two cores, where one turn took 11.3 |

We had thought that a long pass of prefetches fills the processor's queue of misses, so that work in between would be free. A small program showed another cause.
The host maps this machine in pages of 4 KiB, whatever the guest does: a chase through 4,096 pages took 26 ns a step, and one through 2,048 took 6.5.
A prefetch of a page that is not mapped in the processor holds up later instructions until the page is found. That takes 80 ns alone, and 10 among others in a tight loop.

Two turns in a lap, and turns at the same moment on all nodes, were built but never timed at full size. Waking the rounds at each large packet from a peer was not built, as a node with many peers would have no pace left.

## What it costs, and how it was checked

At 330,000 a second a turn is a burst of about 1,100 calls, and of some 200 KB for each peer. One hot counter at 57,000 writes a second took 26.9 and 24.6 µs against 25.1 and 25.0, with a median of 24 ms against 25 and 26, in runs in turn on four crowded cores.
Its clients with bad links had medians of 3.7 and 2.9 s against 2.5, which two runs can't tell from noise. We did not time follow-ups, writes with parts or TLS.
A node with under 400 calls in a lap has no turns, and neither has an overloaded one.

The simulator's loads are too small for turns. We ran 1,000 of its seeds, and some of its other families, with that threshold at 0 and a lap that changed between 0 and 15 ms.
Two drills of kills and pauses ran with a threshold of 10, one of them with TLS and follow-ups. All passed.
The simulator has since got [seeds with turns](../internal/verify/sim/families.md#turns). They lift the threshold by the core's configuration, since the table of limits holds whole numbers above 0, and a simulated lap has less than one call.

## What stands in the way

In the benchmark the rounds take about 7.8 µs with a lap of 12 ms, of which replication's own code and its prefetching are about a third. No part of that takes over 0.2 µs but the prefetching.
A longer lap is the only lever that we know, and the p99 has no room for one.

One of 5,120 fresh seeds with turns failed, and [turns were not its cause](bugs/own-prepares-crowd-each-other-out.md).
