# The peak: where a write's time goes at 400,000 a second

The aim was 400,000 standard writes a second on 12 cores at a p99 of 50 ms, and then 460,000. **We missed it.** [The release](runs/speed-1.4.md) carried 350,000 for a minute at a p99 of 41 and 56 ms, and 400,000 at over half a second. This page has the current account of each microsecond and millisecond,
six changes, and what stands in the way. It follows [The CPU of format 9](cpu-of-format-9.md) and [The rounds of a busy node](busy-rounds.md).

## The runs

These are whole runs of `WAYBILL_DRAFT_FORMAT=9 waybill bench --rate 400000 --window 30s --server-cpus 0-11 --load-cpus 12-31`, on a real disk and machines of 32 cores that ran nothing else.
*Withheld* is the processor time that the host kept from the machine, in seconds. No run had a wrong answer.

| Build | Offered | Seconds | p50, ms | p99 | µs a write | Withheld |
|---|--:|--:|--:|--:|--:|--:|
| Before (b54e5ccb) | 400,000 | 40 | 50 | 110 | 27.1 | 49 |
| | | 40 | 36 | 83 | 27.1 | 6 |
| With the first three changes, and turns by lane | 400,000 | 36 | 38 | 104 | 26.8 | 31 |
| | | 50 | 54 | **440** | 24.2 | 10 |

The last run, and one with settings in turn, had a p99 of over 400 ms with a fifth of the processors idle. We suppose that the disk stalled, but those runs did not time the syncs.

Commit 76af84d8 has all six changes. Its runs of 60 s met a host that withheld up to a fifth of the machine, and all fell into overload, so **they show neither a gain nor the absence of harm.** None had a wrong answer.

| Offered | Applied | p99 | Withheld |
|--:|--:|--:|--:|
| 400,000 | 317,698 and 274,665 | never | 288 and 390 |
| The same, with 12 of the delay's 27 ms for the turns | 332,753 and 361,590 | never | 261 and 193 |
| 360,000 | 321,360 and 346,649 | never, and 2.7 s | 260 and 131 |
| 330,000 | 317,620 | 4.4 s | 218 |

At 1,000 writes a second on that host, the median was 1.3 ms. Ten minutes at 330,000 were not run.

### The final build

These are all the runs of e4141d97, in order, on one machine of 32 cores with a real disk. Each is `bench/trial RATE DURATION`, and the long one has `--small-disk`. No run had a wrong answer.

| Build | Offered | Seconds | Applied | p50, ms | p99 | p99.9 | µs a write | Bytes a write | Withheld |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Final | 300,000 | 60 | 298,241 | 45 | **1,205** | 1,701 | 31.9 | 278 | **230** |
| 1.3.0 | 300,000 | 60 | 299,336 | 66 | **376** | 468 | 32.1 | 651 | **180** |
| Final | 330,000 | 60 | **318,583** | 206 | **3,844** | 5,947 | 28.4 | 279 | **171** |
| Final | 400,000 | 60 | **362,389** | 985 | **11,338** | 14,664 | 24.2 | 283 | **98** |
| Final | 300,000 | 260 | **289,517** | 1,142 | **22,643** | 32,539 | 31.9 | 310 | **707** |
| Final | 330,000 | 60 | 329,883 | 25.1 | 39.4 | 55 | 30.4 | 294 | 1 |
| Final | 300,000 | 60 | 300,160 | 22.0 | 36.4 | 49 | 32.0 | 294 | 0 |

The host grew quiet before the last two runs, which had been planned from the start. At 330,000 a second [an earlier build](runs/speed-format-9.md#the-standard-load) had 51 to 56 ms, at about the same processor time. That was another machine, and the new figure is of one run.
The first five runs show that the peak has no slack for a host that withholds 4 to 9% of the machine. On that host 1.3.0 had the shorter tail, but it also lost less time, so one pair can't rank the builds.
[Later runs](runs/speed-1.4.md) have 400,000 a second, five and ten minutes, and more pairs with 1.3.0.

## Where each microsecond goes

These are samples of the second run, over 14 s, for three nodes. That run was before the changes, which by their own measurements take off about 0.9 µs. The floors are [the roofline's](roofline.md#where-a-write-goes-now).

| | µs a write | Floor |
|---|--:|--:|
| Clients' packets, in the kernel | 6.5 | 5.3 |
| The port's own code | 2.7 | 0.5 |
| The rounds: deciding, coding, logging and applying on three replicas | 10.7 | 1.1 |
| Checkpoints, merges and the long log | 5.8 | 0.9 |
| Syncs, links, the scheduler and huge pages | 1.6 | 0.6 |
| **In all** | **27.3** | **8.4** |

## Where each millisecond goes

This is the p99 of the same run. The first two rows are settings, and the others are differences between the p99 of whole seconds. We did not time single writes again: [an earlier page](busy-rounds.md#where-the-milliseconds-go) has each stage at 360,000 a second.

| A slow write waits | ms | Floor | Now |
|---|--:|--:|---|
| In its client, for others to share its packet | 15 | 0 | The same |
| For its shard's turn, or for that of another write of its packet | 9 | 0 | The same |
| For six rounds, a sync and two pollers, in the best seconds | 21 | 0.6 | About 18: the best seconds have 42 to 45 |
| For a processor, while the top cell is merged | 38 | 0 | Spread over all seconds. With settings in turn and little withheld, most had 45 to 80. |
| **In all** | **83** | **0.6** | **67 and 76** in those two runs, which mixed good settings with bad |

## What stands in the way

**The cores are 88 to 90% busy, and no single function of ours takes over 0.5 µs but the encoder.** A second without merges met 50 ms, and the tree's merges take about 1.3 µs a write. Later merges add more: in the two runs above, the seconds' p99 rose by 10 to 30 ms after half a minute.
So 400,000 a second needs about 1 to 2 µs more for a minute, by estimate, and 460,000 needs 5. The pacer still does not steer by the p99, for [the reason given before](busy-rounds.md#the-turns-a-wrong-guess).

The best lead is a longer lap. With 12 ms in place of 9, a write took 26.0 µs against 27.0 at the same median, and with 6 ms it took 0.8 µs more. Each is one comparison of settings in turn, so the lap stayed as it was.

## What each change gains

| Change | Where | What it gains by itself | How that was measured |
|---|---|---|---|
| [A merge pays for the heads that it leaves out](bugs/merge-of-hot-heads-comes-in-bursts.md) | `store/merge.go` | No CPU. The p99 of a second used to go from about 50 ms to 80–125 and back every nine seconds, and that wave is gone. | Whole runs at 400,000 a second, on two machines |
| The program's code is in huge pages | `hugepage/program_linux.go` | 23.5 µs outside the kernel, against 23.9 and 23.8 | One node of three, in one run |
| The encoder's tables are read ahead of a large round | `compact/encode.go` | The encoder took 1.86 µs against 2.38, and the reading 0.25. At the peak the median was 35.2 ms against 37.6, and 52 against 56. | One node of three; then settings in turn, in two runs |
| A checkpoint reads those tables ahead of each shard | `store/batch.go` | Checkpoints took 3.99 µs against 4.20 and 4.31, and 3.77 and 3.85 against 4.12. | One node of three, and then two |
| A round gives its processor to the worker that it calls | `node/workers.go` | A median of 32 ms against 38, and a p99 of 56 against 76. The three other settings of that run had 33 to 37 and 55 to 65, so part of this may be chance. [An earlier run](busy-rounds.md#what-else-lost) agrees. | Settings in turn, in one run |
| Catching up slows down while processors are short | `core/fetch.go` | The longest wait after a node's return was 407 ms against 557. | One drill each: [below](#a-kill-at-200000-a-second) |

**One node of three** means that the nodes of one cluster ran different settings, under one load and the same noise, on a crowded machine. Each was sampled with `perf`.
The cluster had a quarter of the shards, clients and rate, and its figures are scaled to three nodes. Parts that no setting touched differed by up to 0.3 µs.

**Settings in turn** means that all nodes changed their setting every 2 s, under 400,000 writes a second on a real disk, with the delay fixed. A figure is the median of ten seconds.
A setting inherits the queue of the one before, and may fall in step with the merges. [The patch](runs/settings-at-the-peak.patch) applies to 8923abcf, and has the script.

### Hints that the processor drops

Half of the encoder's time was three loads that missed the cache, although a prefetch of its templates [had lost before](cpu-of-format-9.md#a-cheaper-encoder). The reason is that this processor drops most of a long run of prefetches.
A small program fetched a cold table, and then read each of its lines in random order, one after the other. Times are in ns a line:

| The table | No fetch | Prefetches, and then the reads | Plain loads, and then the reads |
|---|--:|--:|--:|
| 16 KiB | 93 | 1.5 + 25 | 5.5 + 1.9 |
| 128 KiB | 145 | 1.0 + 84 | 2.7 + 6.2 |
| 128 scattered objects of 256 bytes | 86 | 7.5 + 5.0 | 11.5 + 4.9 |

So `prefetch.All` loads a table. Scattered objects are still better hinted: with loads in place of those hints, a node's lanes took 13.7 µs against 11.2.

## What lost

| Idea | Result |
|---|---|
| Checkpoints and merges on threads of idle priority, with two or three spare processors for Go ([the patch](runs/idle-threads.patch) applies to b54e5ccb) | All three runs collapsed, to 252,000–266,000 writes a second. We suppose that a starved thread holds up collections and the store's locks. We did not trace it. |
| Each turn has the shards of one lane, so that a lane's tables stay warm | The encoder took 2.59 and 2.65 µs against 2.69 and 2.74. With its tables read ahead, the median was 34.9 ms against 35.2 in one run, and 47 against 52 in a disturbed one. It would leave a large machine's lanes idle. |
| Four lanes in place of eight | 27.2 µs against 27.0 and 27.1 |
| A checkpoint works for 4 or 5 ms before it rests, and yields less often or never | It took 3.2 µs against 3.8 on a node with room, since it starts cold less often. At the peak three comparisons gave −0.02, −0.09 and −0.46 µs. A round's worker also needs its frequent yields. |
| A checkpoint yields without leaving its processor | 27.11 µs against 27.10 |
| A profile for the compiler with four times the samples | 24.96 and 24.99 µs outside the kernel, against 24.76 and 24.43 |

Three designs were only estimated.

- **The owner sends its coding to the followers.** That would save about 0.9 µs, now that the tables are read ahead. A follower needs the plain entry too, and would have to store each owner's dictionaries across its own checkpoints, lost packets and changes of owner.
- **The third replica gets its entries late, many at once.** That would save about 0.7 µs. A commit could then no longer take the quicker of two followers, which lengthens the tail.
- **All clients send at fixed times, so that turns need no wait.** Entries would hold twice the writes, but packets an eighth fewer, and the burst takes about as long as the turns did.

## A kill at 200,000 a second

    WAYBILL_DRAFT_FORMAT=9 waybill drill --rate 200000 --shards 2000 --clients 6000 --duration 25s --faults kill --node-cpus 0-3/4-7/8-11 --load-cpus 12-31

The longest waits came about two seconds after the node's return, while the other two sent it what it had missed. They did that at 64 MB a second each, or at six times their load from the long log, while they still owned all shards.
Now the first rate falls to a quarter, and the second to twice the load, while the longest rounds at either end take over 15 ms. The first stays whole while any node is down, as a majority may then be waiting.

| The longest wait, ms | After each kill | After each return | The node was ready after, s |
|---|--:|--:|--:|
| Before | 239, 327, 314 | 383, 255, **557** | 3.9, 3.7, 6.5 |
| After | 321, 348, 304 | 407, 305, 206 | 4.1, 4.8, 6.3 |

Both drills kept every promise that they exercised. That is one drill each, and the margin is small. A third, of 76af84d8 with 329 s withheld, had waits of up to 0.95 s after a kill and 3.7 s after a return. It had no wrong answer, and no room even in its calm spell.
On a crowded machine we also saw a few shards go back to a node that was still swamped, and wait for 0.6 s there. That is not mended.
