# Parcelwise's fleet, before 1.2

## The question

**Do 120 machines of two cores carry 250,000 writes a second from 60,900 clients with a p99 of 50 ms?** The run is to last ten minutes, with a paused owner and a lost zone, and every write is to be audited.
[Version 1.0.0 had 84 ms](fleet.md). Time, lineage, the store, the long log and the links have all been rewritten since, and none has met a fleet.

One machine can't answer that. Its 32 cores hold 120 nodes only at a small part of the rate, and they share one kernel, one disk and one clock.
Fewer machines can't either: [thirty met the aim](../small-machines.md#thirty-machines) at the same rate each, with code that missed it on 120.

## The rehearsal

At `11942f21`, 120 nodes and three hosts of load ran on one crowded machine, each in a network namespace, with [the fleet's scripts](../../bench/fleet/README.md).
They had 6,000 writes a second from 6,090 clients for 90 s. A node was paused for 20 s, and a zone cut off for as long.
The audit of all 585,238 writes was clean. The longest wait was 3.0 s, which says little: the generator was itself up to 1.2 s late.

## The first fleet

120 machines of two cores and 8 GiB held the nodes, in three zones with no delay between them. Thirty of four cores made the load.
As [before](fleet.md#the-machines), all traffic went through tunnels on the machines' own cores, and speeds differ between machines and between runs.
The load was the standard one, with TLS and tokens, and **without the backup and the follow-ups that 1.0.0 carried**. Without those, 1.0.0 had a p99 of about 60 ms.
So that all would expire within a run and fit the disks, the window was 5 minutes, outcomes were kept for 6, and the long log was held to 512 MiB.

`11942f21` was founded and carried the rate at the first try. Its p99 over 50 s was **75 ms**, with a median of 19. All later builds here were trials, which switched their settings on all nodes at once.

| What we saw | What came of it |
|---|---|
| The median rose to 29 ms as the machines' clocks drifted apart. | [Nodes keep their times abreast](../clocks-abreast.md). |
| The hottest counter had 2% of the writes, and 30% of those over 50 ms. Its busy owner had hub servers gather for up to 15 ms, though each sends it a request only every 130. | Such a node [now waits for rounds](../many-nodes.md#what-was-kept), as one core does. |
| Checking each stream's token ten times a second took 8% of a node's time. | The clocks are read once for all. It then took 1%. |
| A lagging node was ready and unready five times a second. | [Fixed](../bugs/readiness-flickers.md). |

**What was left of the tail came in spells.** For some seconds one machine was late in everything, and then it was another. Nodes gave their shards away 404 times in eight minutes, and about ten were resting at a time.
We guessed that this churn did more harm than good, and then that it came too late. Both were wrong:

| Switched | Against | Writes over 50 ms | Verdict |
|---|---|--:|---|
| A node gives way only if it takes 25 ms to log a write | as it is | 1.6% against 1.7% | No gain |
| Only if it takes 60 ms | as it is | 2.4% against 1.7% | Worse |
| It gives way after 0.5 s of a severe lag | after 1.5 s | 1.6% against 1.4% | No gain |
| Under pressure, a delay of 6 ms and rounds of 4.5 | 27 and 3 | **1.1% against 1.9%** | Kept: a p99 of 51 ms against 61 |

The first three changed every 30 s, which is too seldom to tell small gains from chance. The last changed every 5 s for six minutes.
Fixed rounds of 1.2, 2, 3 and 4 ms kept the machines 70, 65, 60 and 58% busy, and none had a better p99 than the pacer's own.

The last long trial ran for eight minutes, with the first form of the clocks' fix. [Its audit](fleet/before-1.2/audit.txt) of all 121,871,378 writes was clean.
A node that was paused for 20 s cost 1.4 s, and a zone that was cut off for 30 s cost 2.1. Outside those the p99 was 60 ms. [A write took 163 µs](fleet/before-1.2/bench.txt).
The hosts withheld 5% of the median node's machine, and 29% of the worst.

## The second fleet

New machines of the same kind, with 36 for the load. A minute into a trial, nine nodes in ten told times within 2 ms of each other, and all within 5.

That trial, at `8b5722a7`, switched six settings every 4 s, through all 64 of their combinations. **None helped, and none was kept.** Chance alone moves these p99s by 4 ms.

| Off, and on | p50, ms | p99 | Machines busy |
|---|--:|--:|--:|
| All links' watchdogs check at one moment | 17.4, 17.4 | 70, 70 | 61.4, 61.2% |
| Pressure begins at 58% busy, and not at 70 | 16.6, 18.2 | 69, 71 | 62.3, 60.3% |
| No delay for clients at all | 17.5, 17.3 | 68, 72 | 61.4, 61.2% |
| Rounds of up to 6.5 ms | 16.6, 18.2 | 69, 71 | 62.1, 60.4% |
| Four more of Go's processors | 17.3, 17.5 | 70, 70 | 60.6, 62.0% |
| Collections that are due by time | 17.4, 17.4 | 67, 73 | 61.3, 61.3% |

Its p99 over all 280 s was **74 ms**, and much of that was the load's own. Seven of its machines were themselves 5 to 24 ms late at p99, and saw p99s of 68 to 168 ms. All but one of the rest saw 55 to 62.
**We left those seven out of the long run.** All 120 of the nodes' machines stayed in.

## The answer: no

One run at `75611510`, on a newly founded cluster on those machines, with seed 108 and [these commands](../../bench/fleet/README.md). **The p99 outside the faults was 60 ms**, which is the top of the audit's bin from 55.
Over the whole run it was 69. Of 510 calm seconds, 264 met the aim. That is no better than 1.0.0 did without its backup and follow-ups, though on other machines, so **no gain over 1.0.0 is shown**.

| | |
|---|---|
| [The audit](fleet/ten-minutes/audit.txt) | All 151,881,387 writes were applied, and every promise that the load exercises was kept. |
| The hottest counter's owner is paused for 20 s | The longest wait was **2.18 s**, and the aim is 2. It came 11 s into the pause, and we did not trace it. The failover itself had 1.50 s. |
| A zone is cut off for 30 s | 2.50 s. Its return had 1.5 s, just before its end was marked. |
| The longest wait outside the faults | 1.02 s, in the warm-up, which the audit counts too |
| [The nodes' CPU a write](fleet/ten-minutes/bench.txt) | 161 µs, with the median machine 61% busy |
| Withheld from the nodes' machines | 5% of the median one, and 50% of the worst |
| Withheld from the load's 29 | 6% and 14%. The generator was 3.2 ms late at p99, which is in the waits. |

![Memory and CPU over time](fleet/ten-minutes/usage.svg)

[The waits over time](fleet/ten-minutes/waits.svg), [each second](fleet/ten-minutes/seconds.csv) and [each machine](fleet/ten-minutes/machines.csv).
In every half minute, some node's machine lost at least 36% of its CPU. Nodes gave their shards away 299 times.

The load's clocks were at most 77 ms apart, and the audit allowed for 100. So it can't see staleness shorter than that. The load has no refused writes, reused ids, edits, follow-ups, stale reads or look-ups.
No other rate was tried, and no other fault. A few commits followed before the release, none of them on a write's path.
