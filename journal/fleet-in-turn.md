# Two releases and two designs on one fleet

## The questions

1. **Is 1.4.0 worse than 1.3.0 on the same machines?** [The last run](where-the-time-goes.md) had a p99 of 310 to 920 ms, where an earlier release had 60 on other hosts.
2. **Do fewer packets shorten the tail?** One design sends on each busy link in every second round only. The other sends a hot shard's calls through relays.
3. **Does the fleet meet its promise?** That is 250,000 writes a second for ten minutes, from 60,900 clients, with TLS and a backup. The calm p99 should be 40 ms, and a paused owner or a lost zone should cost 2 s.

The packets that a write needs depend on the number of nodes, and only real hosts withhold processors. So the smallest cluster that answers is the whole fleet: 120 machines of two cores, 30 of four for the load, and three for the backup.

All parts ran on the same machines within half an hour. Their traffic went through tunnels on their own cores, so a packet costs far more than on a real network, and processors may differ between machines.
**No machine is left out of any figure.**

## The answers

1. **The two releases have the same median and the same cost, but 1.4.0 had more long spikes.** A new rule moved the hottest shard round its replicas. That is [mended in part](bugs/hot-shard-passes-round-its-replicas.md).
2. **No.** Each design removed what it was built to remove, and none moved the p99 by more than chance does. None has landed.
3. **No.** The calm p99 was 220 ms. The faults then [sank the fleet](bugs/hot-owner-admits-too-little.md), and writes waited up to 83 s. The audit found no wrong answer.

## 1.3.0 and 1.4.0 in turn

Each row is a newly founded cluster, with 14 s of warm-up and 30 s of the full load, and no backup. Each release ran with its own library. The build of 1.4.0 is commit 772891a8.

| In order | p50, ms | p99 | p99.9 | The node's share of the median machine | Withheld from the median machine, and from the worst |
|---|--:|--:|--:|--:|--:|
| 1.3.0 | 28 | 165 | 495 | 20.6% | 9%, 23% |
| 1.4.0 | 30 | 215 | 795 | 20.5% | 9%, 50% |
| 1.4.0 | 26 | 145 | 420 | 20.4% | 8%, 24% |
| 1.3.0 | 27 | 190 | 605 | 20.5% | 9%, 38% |
| 1.3.0 | 26 | 175 | 410 | 20.4% | 8%, 24% |
| 1.4.0 | 27 | 270 | 1,600 | 20.6% | 8%, 21% |
| **1.3.0, all three** | 27 | 175 | 490 | | |
| **1.4.0, all three** | 27 | 190 | 960 | | |

So the fall from 60 ms to 310 did not come between these two releases. We did not run the older build that had 60 ms, so the hosts are the likely cause and not a proved one.

In the worst run of 1.4.0, the hottest counter's three replicas each gave their shards away within six seconds, and the p99 of four seconds was over 1 s. Under 1.3.0 the counter never moved.
We did not compare the releases under faults on these machines, or again after the mend. On one starved machine, [1.4.0 built the larger backlog](bugs/hot-owner-admits-too-little.md) after a hot owner's pause in six of seven pairs, for a cause that we did not find.

## Three designs

[One patch](runs/fewer-packets.patch) has all three. They were switched on all machines at once, by the clock.

- **Alternating links.** A busy link carries a packet only in every second round. The two other zones take turns, so each entry still goes to one follower at once.
- **Relays.** A hub server counts its calls by shard. If a shard has more than one node's share, its calls go to one of six other nodes, whose forwards share packets. This needs no change to the protocol.
- **Spread checkpoints.** A checkpoint takes 8 s, and not about half a second.

The first trial switched the first two every 5 s, and alternating links seemed to double the slow writes. That was our mistake. Nodes that start together checkpoint in the same second of every ten, and that second always fell in one phase.
It had 29% of its writes over 50 ms, against 8% in the others, which suggested the third design.

The second trial had 14 phases of 10 s, each with one checkpoint, and with none of the designs or two. Each row compares about half of the phases with the other half.

| Off, and on | What it removed | p50, ms | p99 | Writes over 50 ms |
|---|---|--:|--:|--:|
| Alternating links | 9% of the median machine's packets. Its idle time rose from 27 to 30%. | 24, 24 | 97, 125 | 7.4, 7.3% |
| Relays | 25% of the hot owner's packets. Its idle time rose from 10 to 18%. | 24, 24 | 110, 110 | 7.5, 7.2% |
| Spread checkpoints | The bad first two seconds of each ten. Their writes over 50 ms fell from 16 to 7%. | 24, 24 | 120, 105 | 7.8, 7.0% |

Single phases had p99s from 78 to 210 ms, so none of those differences counts. Both trials also had the fault that moved the hot shard, which made most of their worst seconds.
Alternating links saves packets, and adds a wait for a round that costs about as much. A spread checkpoint makes every second a little worse.

**We judged relays by the wrong measure.** They did nothing for the calm p99, so we left them out of the long run. That run then failed for want of the room that they give the hot owner. Relays have not been tried under faults.

## The ten minutes

The run had commit a896a0c2 with the mend for the hot shard. It lasted 685 s, after 20 s of warm-up. Three machines took the backup, to SeaweedFS.
At 604 s the hottest counter's owner was paused for 20 s, and at 640 s a zone was cut off for 30 s.

| Withheld by the hosts over ten minutes | Least | Median | 90th | Most |
|---|--:|--:|--:|--:|
| The 120 storage machines | 5% | 8% | 11% | 19% |
| The 30 load machines | 1% | 2% | 3% | 11% |

| | Aim | Measured |
|---|--:|--:|
| [Writes audited](runs/fleet/in-turn/audit.txt) | | 174,984,318, all with a final answer |
| Lost, doubled, reordered or stale, allowing 50 ms for each clock | none | none |
| p50 and p99 with no fault | p99 40 ms | 27 and **220 ms** |
| The p99 of the median second, and of the best | | 133 and 59 ms |
| The longest wait with no fault | 10 s | 6.7 s |
| The hottest counter's owner is paused | 2 s | **19 s**, and still rising when the zone was cut off |
| A zone is cut off | 2 s | **83 s**, on top of that backlog |
| Writes that waited over the promised 10 s | none | **2,508,097** |

![Waits over time, with the faults marked](runs/fleet/in-turn/waits.svg)

[Each second](runs/fleet/in-turn/seconds.csv) and [each machine](runs/fleet/in-turn/machines.csv). The count of packets there includes the tunnels' own.

The checks have three gaps:

- **61 million of the writes were never read back**, so the audit could not have seen their loss. We gave the storage machines back on schedule, while the backlog had put off the load's last reads. The other 114 million were read back.
- **The backup was not verified to its end.** The check had read 35 GB with no complaint when our time ran out. The backup's cuts were up to four minutes behind, and its full copy had reached 1,825 of the 2,000 shards.
- The audit counts 352 writes as refused for good, and finds that none of them shows up. The load waits 30 s for its last answers and then cancels the rest, and about that many were still open then.
  So we take them for those cancels, but have not seen their records. The load had counted no wrong refusal up to its last second.

Two things made the faults worse than in [the last run](where-the-time-goes.md), where they cost 5 to 6 s. At 617 s the nodes' own use rose from 21 to 30% of each machine for about 20 s, with four times the writes to disk. We take that for a merge that all nodes began together.
And one of the hot shard's replicas had judged itself slow 4 s before the cut. It stayed half idle for 45 s, while the only other one in reach had under 10% idle time.

## What stands in the way

1. **The hottest counter fills its owner.** That machine has 82,000 packets a second against the median's 51,000, and 10% idle time with no fault. It has no room to work off a backlog, and [admission then lets in too little](bugs/hot-owner-admits-too-little.md).
   This is the first thing to mend. A higher floor for admission did not help on one machine, and relays are the next thing to try.
2. **One shard's backlog stops a hub server's other writes**, once it fills that client's window. So a fault of 2% of the load became the whole fleet's.
3. **Packets.** The node uses 21% of the median machine, and the tunnel and the kernel 45%. A median write takes 27 ms, and even the best second had a p99 of 59 ms.
   Removing 9% of the packets gained nothing. [Over half](where-the-time-goes.md#computing-sending-disk-and-waiting) are clients' single calls, their replies and bare acknowledgements, and only fewer, larger nodes or another transport removes those.
4. **The hosts withhold more from a busier machine:** 21% from the hot owner, and 13% once relays had relieved it. So withheld time is partly our own doing, and is no sure sign of a bad host.
