# Where the time goes

We ran the main job on the whole fleet, in format 9, and followed single writes across the machines. **No answer was wrong, and every aim for the waits was missed.**
A typical write took 27 ms, where this hardware needs at least 2.3. The p99 was 310 ms at the nine load machines that their hosts starved least, and 920 ms at all thirty. The aim was 40.

The machines were busy, and mostly with packets. The tail came from whichever owner had run out of idle time because its host took that away.
The hosts withheld 13% of the median machine, against 5% in [the last such run](runs/fleet-1.2.md), which had a p99 of 60 ms. So this run can't say whether format 9 is quicker or slower than that code. [A later run](fleet-in-turn.md) compared two releases on the same machines.

## The questions

1. **Do 120 machines of two cores carry 250,000 writes a second in format 9, with a calm p99 of 40 ms?** The run has 60,900 clients, TLS and a backup, and lasts ten minutes. A paused owner and a lost zone then follow, and each should cost 2 s. Every write is audited.
2. **Where does the time of a typical write go, and that of the slowest 1%?** Earlier runs could only set the waits beside the hosts' meters. This one follows single writes across the machines.
3. **At what rate does the fleet break, and do [rests](first-stall.md) gain anything there?**

One machine can't answer those, as its nodes share one kernel, one disk and one clock, and no host withholds its processors in the same way. [Thirty machines](small-machines.md#thirty-machines) met the aim with code that missed it on 120.
So the smallest cluster is the whole fleet, with 30 machines of four cores for the load and three for the backup.

## The run

It ran once, at commit de7cc6bd with [a patch](runs/follow-writes.patch) that notes when one write in 1,024 passes each place. [The fleet's README](../bench/fleet/README.md#where-the-time-goes) has the commands.
The kernel stamped each packet's arrival, and each machine compared its clock with one idle machine's every second. A clock may still be wrong by half a millisecond, which moves time between the way out and the way back.
The notes and the sampling cost a few percent of each machine, and we fetched them twice during the run.

All traffic went through tunnels on the machines' own cores. Processors may differ between machines, and speeds differ between runs. [This table](runs/fleet/format-9/machines.csv) has each machine.

| Withheld by the hosts over ten minutes | Least | Median | 90th | Most |
|---|--:|--:|--:|--:|
| The 120 storage machines | 2% | 13% | 26% | 44% |
| The 30 load machines | 5% | 16% | 34% | 50% |

**No storage machine is left out.** All load machines sent their load. But the tables of phases and causes have only the writes of the nine that lost under 13% over the whole run: machines 122, 124, 129, 131, 132, 138, 141, 143 and 149.
With the other 21, three quarters of the slowest writes were held up on two starved load machines, which says nothing about the nodes.

| | Aim | Measured |
|---|--:|--:|
| [Writes audited](runs/fleet/format-9/audit.txt) | | 178,109,801, all applied |
| Lost, doubled, reordered or stale, allowing 75 ms for each clock | none | none |
| p50 and p99 at the nine load machines | p99 40 ms | 27 and **310 ms** |
| The same at all thirty | p99 40 ms | 33 and **920 ms** |
| The longest wait with no fault | 10 s | 7.3 s at the nine, and **15.9 s** at all |
| The hottest counter's owner is paused for 20 s | 2 s | **2.9 s** at first, at the nine; **5.0 s** in all, and 6.4 s after its return |
| A zone is cut off for 30 s | 2 s | **3.1 s** at first, at the nine; **5.6 s** in all |
| The backup | | sound, with 188 cuts, but up to two minutes behind |

The audit found the promise of 10 s broken for 13,031 writes. All came from one load machine, in 37 s during which its host withheld 61%.

## Beside the limit

| | The least | Measured | Times the least |
|---|--:|--:|--:|
| A typical write's wait | 2.3 ms | 27.5 ms | 12 |
| The same, if no machine on its way lost 10% in that second | 2.3 ms | 18.4 ms, with a p99 of 50 | 8 |
| The machines' CPU for a write | 125 µs | 580 µs, of which the node's own process had 205 | 4.6 |
| The most writes a second, at any wait | 1,900,000 | 518,000 | 3.7 |

A write needs two round trips and one sync. The quickest round trip of the median machine was 1.0 ms, and the quickest hundredth of the syncs took 0.23 ms. We allow 0.1 ms for computing.

A write and its tenth of a read need 2.2 packets with clients. The tunnel and the kernel charged about 50 µs for each packet, and [the node's own floor](roofline.md) is 15 µs. That limit counts nothing for replication, which could share its packets among many writes.

## Each phase

The typical write is the mean of those between the 45th and the 55th percentile, in a sample of 40,089. It leaves out 572 that were sent twice or took Raft's general path.
The last three columns rank the machines by the mean time of that step on them. A write passes "the rounds' own work" four times or more, and one write in nine is forwarded.

| Phase, ms | Typical write | Slowest 1% | Median machine's mean | 90th | Last |
|---|--:|--:|--:|--:|--:|
| The generator is late | 0.6 | 13.3 | 0.8 | 1.9 | 1.9 |
| The library gathers and sends | 0.2 | 58.9 | 0.9 | 1.2 | 1.2 |
| The request is in transit | 2.7 | 59.3 | 3.8 | 7.3 | 31.9 |
| The request waits for a round | 1.9 | 53.8 | 2.8 | 6.3 | 18.9 |
| The rounds' own work | 5.6 | 44.1 | 1.6 | 2.7 | 4.6 |
| A forward or its reply is in transit | 0.5 | 12.7 | 4.3 | 6.9 | 19.9 |
| A forward or its reply waits for a round | 0.3 | 9.1 | 2.2 | 4.1 | 14.4 |
| The write waits for admission, the clock or the store | 0.4 | 214.1 | 1.0 | 8.3 | 37.1 |
| The entry is in transit | 2.2 | 37.3 | 2.6 | 4.8 | 20.6 |
| The entry waits for a round | 1.7 | 3.5 | 1.8 | 2.4 | 3.1 |
| The follower's sync waits to begin | 0.5 | 1.5 | 0.5 | 0.9 | 1.5 |
| The follower syncs | 1.2 | 2.4 | 1.3 | 1.8 | 2.7 |
| The sync's end waits for a round | 1.0 | 1.2 | 1.1 | 1.2 | 1.5 |
| The acknowledgement is in transit | 2.0 | 12.2 | 2.3 | 3.7 | 6.5 |
| The acknowledgement waits for a round | 2.0 | 26.8 | 2.6 | 4.5 | 11.5 |
| The owner waits for its own sync | 0.0 | 1.7 | 0.1 | 0.5 | 2.4 |
| The reply waits to be sent | 1.2 | 33.1 | 1.6 | 3.8 | 16.5 |
| The reply is in transit, and is read | 3.4 | 46.1 | 4.8 | 9.4 | 9.4 |

| The whole wait at each owner, ms | Median machine | 90th | Last |
|---|--:|--:|--:|
| p50 | 27 | 39 | 86 |
| p99 | 183 | 479 | 1,994 |

## Computing, sending, disk and waiting

These are shares of the writes' waits. "Computing" is the time from a round's start to its end, so it includes the round's waits for a core. "Other waits" are the generator's lateness and the wait for admission, the clock or the store.

| Share of the wait, % | Typical write | Quickest 90% | Slowest 1% |
|---|--:|--:|--:|
| computing | 20.4 | 20.2 | 7.0 |
| in transit | 39.5 | 40.5 | 26.6 |
| on disk | 6.0 | 5.9 | 0.9 |
| waiting for a round | 25.2 | 24.7 | 15.0 |
| waiting for company | 5.0 | 4.8 | 14.6 |
| other waits | 3.8 | 3.9 | 36.0 |

These are shares of a storage machine's two cores, by the kernel's counts. [The full output](runs/fleet/format-9/phases.md) has more.

| % | Median machine | 90th | Most |
|---|--:|--:|--:|
| The node runs | 21.5 | 24.0 | 27.4 |
| The tunnel, the kernel and the sampling run | 38.7 | 42.8 | 44.9 |
| The host withholds | 13.3 | 25.6 | 44.4 |
| Idle, while the disk works | 3.0 | 3.8 | 5.4 |
| Idle | 23.5 | 28.1 | 34.2 |
| Beside those: the node's threads are ready, and wait for a core | 47.3 | 60.1 | 83.1 |

So the node's threads wait for a core twice as long as they run. We counted one machine's packets by their sockets, for 10 s:

| Packets a second, in and out | With data | Bare acknowledgements | Share |
|---|--:|--:|--:|
| Clients | 6,240 | 3,150 | 57% |
| The six nodes that share its shards | 3,750 | 460 | 25% |
| Other nodes: forwards, clocks and heartbeats | 1,840 | 1,140 | 18% |

## Why the last were last

We took each slow write's longest step, and the first of these causes that fitted its machine.

| Cause | Slowest 1% | Typical writes |
|---|--:|--:|
| **A slower machine:** a node's core stood still, or its host withheld over 20% in that second | 77% | 22% |
| The same on the load's machine | 14% | 8% |
| **More work:** a checkpoint, a collection, or 1.5 times the usual calls | 4% | 7% |
| None of those | 6% | 63% |

No fault was on. Waiting for others hardly counts: the steps on a follower are the shortest of a slow write, because the quicker of two followers is enough.
More work did make a slow machine worse, as two owners of the hottest counter had 22% of the slowest writes. What a host takes matters through the idle time that it leaves:

| The owner's machine is idle in that second, from % | Writes, % | p50, ms | p99 |
|---|--:|--:|--:|
| 0 | 0.8 | 295.8 | 2,839.7 |
| 5 | 3.5 | 87.3 | 832.2 |
| 10 | 8.9 | 51.1 | 283.5 |
| 15 | 15.7 | 37.1 | 163.7 |
| 20 | 21.1 | 29.1 | 120.3 |
| 25 | 20.8 | 23.7 | 110.7 |
| 30 | 15.8 | 20.8 | 96.2 |
| 35 | 13.4 | 18.5 | 94.8 |

## More load, until it breaks

These trials took 20 to 25 s each, with no backup and no audit, on the build of the next section. Its settings were off, but for the first seconds of the first and last trial.
The load checked every answer, and none was wrong. The waits are those of the ten load machines with the lowest 90th percentile in each trial.

| Offered a second | Applied | p50 | p99 | The median node is busy or withheld |
|--:|--:|--:|--:|--:|
| 350,000 | 346,000 | 55 ms | 0.87 s | 83% |
| 550,000 | 515,000 | 154 ms | 3.6 s | 91% |
| 900,000 | 518,000 | 7.9 s | 11.2 s | 93% |

The fleet saturates near 520,000 writes a second, and keeps that rate under more load. The median load machine was 86% busy or withheld then, so the load may have set a part of that limit.

## What we tried

**A starved hot owner now gives way.** The traces showed that the rule for robbed nodes was blind on these machines. [The bug's page](bugs/starved-hot-owner-passes-for-busy.md) has the fix, which took the p99 of a simulated story from over 1 s to 45 ms or less. On a fleet it [had to be narrowed](bugs/hot-shard-passes-round-its-replicas.md).

**Rests are gone.** About 165 began in the ten minutes, beside 551 verdicts of slowness, and [they gained nothing that we could show](first-stall.md#the-second-run-and-the-verdict).

**Shedding by idle time did not land.** In [that prototype](runs/shedding.patch), each node tells its peers how busy its machine is. An owner above a threshold hands single shards to followers that have time to spare, and no shard goes home to a crowded node.
We tried it straight on the fleet, switched on and off within each trial, with no backup. The waits are again those of the ten best load machines.

| Sheds from | Transfers a second | Withheld: off, on | p50, ms: off, on | p99 | p99.9 | The p99 of single phases |
|--:|--:|--:|--:|--:|--:|---|
| 80% busy | 220 | 17.2, 18.0% | 27, 30 | 293, 173 | 1,150, 670 | 155 to 430, 131 to 216 |
| 82% | about 100 | 15.9, 16.5% | 26, 28 | 430, 310 | 1,610, 1,180 | 222 to 1,020, 144 to 710 |
| 86% | about 20 | 16.9, 17.3% | 29, 29 | 268, 202 | 1,480, 610 | 127 to 480, 99 to 295 |

All three trials point the same way, and in each a quarter to a half fewer writes met an owner with under 15% idle time. But the phases overlap, and in the first trial two settings that hardly differed had p99s of 293 and 148.
We also chose the ten machines after the runs. By the hosts' meters alone, the gains in the last two trials were 20% and 11%.
Shedding costs up to 3 ms of the median, and it needs a new note in packets. We did not try what its transfers do to a backup. A likely gain of a quarter was too little to add that to a format on the day of its freeze.

The trial at 86% also switched three other settings, and none moved the p99 by more than chance does:

| Off, and on | p99, ms | Withheld |
|---|--:|--:|
| A checkpoint is spread over 4 s, and not over half a second | 232, 226 | 16.6, 17.6% |
| [The pacing of one core](many-nodes.md#what-was-kept), which once gained 10 ms here | 221, 236 | 17.5, 16.7% |
| A round admits at least 256 calls, and not 32 | 247, 214 | 18.3, 16.0% |

## What stands in the way

1. **Packets.** A machine spends twice as much on them as on the node, and over half of them carry one client's single call, its reply or a bare acknowledgement. At 60% busy, a machine can't spare the 40% that its host sometimes takes.
   Moving shards only shares that shortage out: even owners with 20 to 25% idle time had a p99 of 120 ms.
   The next design should remove packets. Datagrams for hub servers would save the 18% that acknowledge replies, and fewer, larger nodes would let calls share packets.
2. **The hottest counter** has 2% of the writes, so its owner alone can decide the p99. That owner gets 5,500 calls a second, each in its own packets. Its followers could take a share of those calls, and forward them in packets that go anyway.
3. **The hosts.** Writes that met no starved machine had a p99 of 50 ms. So even quiet hosts would probably miss the aim of 40 without fewer packets.

[A third of the target](runs/target.md#why-the-calm-p99-was-missed) has the same measurement for large machines in three regions.
