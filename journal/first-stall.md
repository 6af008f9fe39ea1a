# Giving way at the first stall

The fleet's p99 was 60 ms, and the tail came from whichever machine its host was starving. A node needs 1.5 s to [judge itself slow](slow-is-not-dead.md), which is much of a spell.
In a draft of format 9, a node of a large cluster gave its shards away after one stall that its peers did not share. That was a **rest**.

**In the rig this left a fifth as many writes over 50 ms. On real machines it gained nothing, twice, so [we took it out](#the-second-run-and-the-verdict).** [A patch](runs/rests.patch) has the code, its tests and its scripts, and the rest of this page describes those.

## The rules

They are in `liveness/stall.go` and `core/rest.go`.

| Rule | Why |
|---|---|
| A stall is a round that is over 25 ms late, and four times as late as the peers' usual ones. | A shorter wait costs less than a transfer. |
| Over half of the peers must say, after the stall, that they had no such gap. | Nodes that stall together would all give way. The word takes one round trip. |
| Those peers must be near and have short rounds, and the node must be under 85% busy and have no hot shard. | At the peak, the load would follow the shards and stall the heirs. |
| The cluster has ten nodes or more, and at most a fifth of all shards would then be away from their preferred owners. | This is the cap. [The news of owners](news-of-owners.md) gives each node the count, which also covers dead nodes and lost zones. Nodes that decide at the same moment can pass it together. |
| All transfers begin at once, and the rest ends 2 s after the last stall. | |
| After a rest for a lone stall, the node needs a longer spell for two minutes. | A machine that hiccups regularly moves its shards once. |
| `status` and the balancer do not hear of a rest. | It is over before either should act. |

## In the rig

We stopped two of 30 nodes for 60 ms in every 120, with new victims every 4 s, in [slowed time](news-of-owners.md#the-rig). Each row is one run of 20 s on a new cluster. No answer was wrong.

| | Writes over 50 ms | p99, ms | Victims that rested, of 10 |
|---|--:|--:|--:|
| Neither change | 1.59% | 60 | |
| Rests alone, in the first version | 1.47% | 59 | 6 |
| News alone | 0.95% | 48 | |
| Both, in the first version | 0.55% | 27 | 6 |
| **Both** | **0.31%** | **19** | 10 |

With the mends below, one more run of both had 0.29% and 16 ms. A prototype whose news went through shared memory had given 0.30% and 23 ms.

Twelve real nodes on four crowded cores began no rest in 25 s at 30,000 writes a second, which was more than they carried at a p99 of 50 ms. At 12,000 they began two.
The simulator has a story for each guard (`sim/first_stall_test.go`), and two drills of 12 nodes passed their audits.

## What we got wrong

- **Old victims filled the cap.** A resting node went on to judge itself slow, and that verdict stands for 10 s or two minutes. The first 5 s of a rest now count for nothing in that judgment. This is the step between the last two rows.
- **The bar followed the round trips**, to spare distant peers. But a node's own stall lengthens its trips, so a node that overlooked one stall overlooked the whole spell. Each peer's least round trip now decides. The tables' runs are from before this mend and the next.
- **A stall's backlog passed for a second stall.** Late rounds within 0.3 s of the first are now a part of it.
- A node with no call waits up to 100 ms for its next round, so it can overlook a stall at light load. We left that.

## The question for real machines

**Does a first stall foretell seconds of starvation?** If most stalls come alone, each rest costs two transfers of every shard and avoids nothing. Only real hosts can tell, because the rig's spells are our own invention.

The smallest cluster that answers is 30 machines of two cores, with 500 shards, 900 hub servers and 62,500 writes a second. Each node then has the fleet's rate and its 17 shards.
A special build lets nodes rest only in every other phase of 40 s, so both ways meet the same hosts. Beside each node a program that only sleeps records the machine's stalls. The patch has the commands.
The aim was half as many writes over 50 ms in the phases with rests.

### The answer

We ran that once, for 680 s, at commit 0d8a622e, with TLS and eight load machines of four cores. No machine was left out, and no answer was wrong.

**A first stall often foretells more.** Of 482 first stalls, 207 had another within 2 s, and 125 began a spell of a second or more. Of the 61 s for which machines stood still, 43 came after a first stall.

**The aim was missed.**

| | Writes over 50 ms | p50, ms | p99, ms |
|---|--:|--:|--:|
| Without rests | 26.7% | 30 | 228 |
| With rests | 25.6% | 29 | 252 |

Single phases had between 13 and 34%, so the difference is noise. Only two rests began in the whole run. There are two causes:

1. **Long stalls were not what made writes late.** They took 0.3% of the machines' time, so no way of avoiding them could have mended 26% of the writes. The hosts withheld much more than that, in short slices, from nearly every machine.
   Two of the eight load machines also saw twice the median wait of the others, so a part of the waits arose there.
2. **The cap was full.** Nodes judged themselves slow 160 times: 114 for processors, 45 for disks and once for rivals. A median of 7 nodes were without shards for that reason, and 5 or more in 660 of the 680 seconds.

| Withheld from a machine | Machines | Share of the run for which each had given its shards away |
|---|---|---|
| 3 to 9% | 9, 10, 11, 14, 15, 19, 21, 22, 23, 27 | 0 to 5% |
| 12 to 18% | 0, 1, 5, 12, 16, 20, 29 | 6 to 49% |
| 20 to 28% | 2, 3, 4, 7, 13, 17, 18, 24, 28 | 5 to 99% |
| 30 to 43% | 6, 8, 25, 26 | 29 to 84% |

So those verdicts mostly fell on the right machines. We saw no clear harm from their number: one load machine's median second had a p99 of 124 ms while 5 to 7 nodes were slow, and 142 ms with 8 to 10.

### An attempt at the cause

In the rig, each of 30 nodes lost the share that its real machine had, in stops of 8 ms on average (`out/crowded.py`). Each row is one run of 16 s.

| | Writes over 50 ms | Changes of owner |
|---|--:|--:|
| No rests, and no verdicts of slowness | 0.97% | 0 |
| No rests | 0.57% | 0 |
| Rests | 0.51% | 448 |
| Rests, with no cap | 0.63% | 922 |

No verdict moved a shard in the second row, so the first two rows differ only by noise. **Where all machines are crowded, rests gain nothing, and lifting the cap only doubles the transfers.** So the cap stays.

The rig did not come near the real 26%. Its nodes have spare processors between their stops, and its disks and its load are never late, while the real machines were 58 to 81% busy or withheld. So it can't say whether the verdicts do harm there.
The next run should be on hosts that withhold under 10% from most machines. If rests gain nothing there either, they should be taken out.

## The second run, and the verdict

[The whole fleet](where-the-time-goes.md) of 120 machines ran with rests. About 165 began in ten minutes, and the p99 was 310 ms. Its hosts withheld 13% from the median machine, so this was not the run on quiet hosts that we had hoped for.
A later trial on the same machines allowed rests in 80 of its 240 seconds, and **two rests began**. Between 15 and 32 nodes had given their shards away as slow in that trial, so the cap was nearly always full.

The seconds with rests did have the lower p99, 148 ms against 293. But two rests of a few seconds can't have done that. The hosts happened to withhold 14% in those seconds and 17% in the others, in a cycle of their own of about a minute.

The traces of single writes showed why a stall is the wrong sign. The tail follows how little idle time the owner's machine has, and a machine loses that time in short slices.
So rests are out, with their note in packets. [The news of owners](news-of-owners.md) stays, as every other change of owner gains from it.
