# The fleet after the mends

We ran the fleet twice. **The promise of 10 s held through both faults in the first run, and failed in the second**, on slower machines and during a merge.
A sinking shard no longer takes the fleet with it. No answer was wrong, and every write was read back. The backup's lag missed its 10 s in both runs.

[A third run](room-for-a-hot-owner.md#the-fleets-answer) followed further mends.

## The first question

[The last run](fleet-in-turn.md) broke the promise of 10 s for 2.5 million writes, when the hottest counter's owner was paused and a zone was then cut off.
We have since mended four causes that we could show on one machine. **Were those the fleet's causes?** This run must show:

- No write waits over 10 s through the same two faults, or when they end. The aim is 2 s.
- The audit reads every write back.
- The backup's cuts lag by 10 s at most once its first copy is complete, and its check finishes.

One machine can't answer that. The collapse needed an owner with 119 peers and 900 hub servers on two cores, where each packet is dear, and nodes on one machine share a kernel and send cheaply.
So the smallest cluster is the whole fleet: 120 machines of two cores in three zones, 30 of four for the load, four for the backup, and one that tells the time.
A rehearsal on eight machines comes first, to try the scripts and to size the backup's bucket.

## The second question

The first run kept the 10 s through both faults, but its backup fell 55 s behind. We traced that, showed it on one machine, and mended it.
**Does the mended backup stay within 10 s on the fleet?** One machine has neither 40 silent nodes at once nor 57 MB of log a second. The second run also has the last run's full ten minutes before its faults.

## The runs

Each had 60,900 clients, 250,000 writes a second, TLS, and four workers that backed up to SeaweedFS. After the calm part we paused the hottest counter's owner for 20 s.
Then, 36 s after the pause began, we cut off that node's zone for 30 s. The load went on for about 30 s after that. Both builds had [the patch that follows single writes](runs/fleet/follow-writes.patch) switched on.
All traffic went through tunnels on the machines' own cores, and each run had other machines.

| | Must reach | [The last run](fleet-in-turn.md#the-ten-minutes) | First run | Second run |
|---|--:|--:|--:|--:|
| Commit | | a896a0c2 | bc7407ce | be3dec2e, with the backup's mend |
| The calm part | | 604 s | 303 s | 602 s |
| The longest wait at the pause, and at the waking | 10 s | over 19 s | 2.3 and 1.7 s | **13.9 and 12.5 s** |
| The same at the zone's cut, and at its return | 10 s | 83 s | 6.5 and 5.9 s | **85 and 46 s** |
| The longest wait in the calm part | 10 s | 6.7 s | **18.6 s** | **13.0 s** |
| Writes that waited over 10 s | none | 2,508,097 | **39,549** | **342,253** |
| Writes audited | | 174,984,318 | [103,739,157](runs/fleet/mended-1/audit.txt) | [178,733,766](runs/fleet/mended-2/audit.txt) |
| Never read back | none | 61 million | none | none |
| Refused for good, or never settled | | 352 | none | none |
| Lost, doubled, reordered or stale | none | none | none | none |
| The backup's lag in the median second, and at worst | 10 s | 4 minutes at worst | 3 and **55 s** | 4 and **44 s** |
| The backup's check | ends | cut short | sound, 54 GB | sound, 91 GB |
| p50 and p99 in the calm part | p99 40 ms | 27 and 220 ms | 19 and 1,600 ms | 36 and 680 ms |

| Withheld by the hosts in the calm part | Least | Median | 90th | Most |
|---|--:|--:|--:|--:|
| First run: storage machines | 1% | 7% | 16% | 40% |
| First run: load machines | 2% | 9% | 27% | 61% |
| Second run: storage machines | 5% | 11% | 18% | 50% |
| Second run: load machines | 1% | 6% | 20% | 27% |

The machines' clocks lay within 43 ms of each other in the first run, and within 74 ms in the second. The audit allowed each 50 ms either way.
The folders of [the first](runs/fleet/mended-1) and [the second](runs/fleet/mended-2) have each second, each machine, the metrics of the hottest shard's three replicas, and a sample of the writes that the audit flagged.
The backup began just before the load, so its first copy was small: it was complete by second 0 in the first run, and by second 33 in the second. In the first run we restarted three workers before the load, so that the largest machine would lead.
The backup renewed its images several times under the load. The rehearsal had three nodes and 50,000 writes a second, and its longest wait was 1.3 s.

## The first run's slow writes came from one load machine

All 39,549 were due between seconds 60 and 120, on machine 148. Its host withheld 62 to 68% of it then, and it had 2 to 4% idle time. It took in no answer at all for whole seconds.
No other load machine had a wait over 6.6 s in the whole run, and without it the calm p99 was 152 ms. So we do not blame the nodes, but the row is missed as it stands.

![The first run's waits](runs/fleet/mended-1/waits.svg)

## The second run's hottest shard had no machine with room

About four fifths of the slow writes were the hottest shard's, and most of the rest were of other shards on its three machines. [The bug's page](bugs/hot-shard-has-no-machine-with-room.md) has the trace.

1. **The machines were slower.** The tunnel and the kernel took 14% more time for each packet, and the hosts withheld more. The hottest shard alone left its first owner 3% idle time, and the host of another of its replicas withheld 50%.
2. **Every node began its first merge of event files within seconds of the others**, at second 618. That took the nodes' own use from about 21% of a machine to about 40%, for half a minute.
   The last run met the same merge. The first run was too short for it, so its faults were the easier ones.
3. The faults then took away the one replica that could carry the shard. Its heirs decided as few as 700 writes a second of the 5,500, while they refused up to 10,000 calls.

The rest of the fleet kept its rate. The median write took 41 ms again 20 s after the zone's return, where the last run had sunk to a third of its rate.

![The second run's waits](runs/fleet/mended-2/waits.svg)

## The backup

The first run's cuts stopped for 33 s when the zone was cut off. [That is mended](bugs/backup-waits-for-a-silent-zone.md): the second run's passes over the log went on through both faults, though up to 18 s apart while the fleet was overloaded.
But [stalled shards pass for leaps of a clock](bugs/stalled-shard-puts-off-cuts.md), and each puts the cuts off for up to 18 s. So the second run's lag was over 10 s for a quarter of its time, and reached 28 s with no fault.

## Where the time goes

These are the calm parts. The first run's figures leave out load machine 148, and storage machine 6, whose sampler failed. The second's leave out nothing.
[The limits are counted as before](where-the-time-goes.md#beside-the-limit), and we did not measure them again. The full tables are [here](runs/fleet/mended-1/phases.md) and [here](runs/fleet/mended-2/phases.md).

| | The least | First run | Second run |
|---|--:|--:|--:|
| A typical write's wait | 2.3 ms | 17.9 ms | 35.0 ms |
| The same, if no machine on its way lost 10% in that second | 2.3 ms | 14.8 ms, with a p99 of 42 | 22.0 ms, with a p99 of 59 |
| The median machine's CPU for a write | 125 µs | 570 µs, of which the node had 185 | 630 µs, of which the node had 200 |

Each cell has the first run and then the second. The last three columns rank the machines by the mean time of that step on them.

| Phase, ms | Typical write | Slowest 1% | Median machine | 90th | Last |
|---|--:|--:|--:|--:|--:|
| The generator is late | 0.5, 0.7 | 62.1, 61.1 | 0.6, 0.9 | 4.5, 2.1 | 10.2, 22.0 |
| The library gathers and sends | 0.1, 0.2 | 35.7, 256.6 | 0.2, 2.5 | 1.1, 3.3 | 6.7, 16.1 |
| The request is in transit | 1.7, 5.2 | 101.2, 111.1 | 3.3, 7.7 | 5.5, 9.7 | 15.1, 80.1 |
| The request waits for a round | 1.5, 2.3 | 14.0, 137.6 | 1.7, 2.9 | 2.6, 5.6 | 7.9, 128.9 |
| The rounds' own work | 3.3, 6.2 | 12.3, 96.5 | 0.9, 1.7 | 1.3, 2.4 | 3.1, 25.9 |
| A forward or its reply is in transit | 0.2, 0.5 | 1.8, 7.3 | 2.0, 4.4 | 2.9, 6.1 | 14.6, 15.0 |
| A forward or its reply waits for a round | 0.2, 0.4 | 1.3, 5.0 | 1.4, 2.2 | 1.9, 3.8 | 5.3, 42.1 |
| The write waits for admission, the clock or the store | 0.1, 0.2 | 26.8, 353.8 | 0.1, 1.0 | 0.9, 6.1 | 13.4, 196.0 |
| The entry is in transit | 1.2, 2.1 | 6.8, 19.2 | 1.4, 2.5 | 1.8, 4.4 | 9.9, 16.1 |
| The entry waits for a round | 1.2, 1.8 | 1.4, 2.3 | 1.2, 1.9 | 1.4, 2.7 | 1.9, 3.5 |
| The follower's sync waits to begin | 0.2, 0.4 | 0.4, 0.8 | 0.2, 0.4 | 0.3, 0.7 | 0.5, 1.3 |
| The follower syncs | 0.8, 1.2 | 1.0, 1.7 | 0.8, 1.3 | 1.1, 1.8 | 1.6, 2.5 |
| The sync's end waits for a round | 1.1, 0.9 | 1.1, 0.9 | 1.1, 1.0 | 1.2, 1.1 | 1.3, 1.3 |
| The acknowledgement is in transit | 1.1, 2.1 | 3.9, 15.3 | 1.2, 2.1 | 1.6, 4.0 | 3.7, 19.0 |
| The acknowledgement waits for a round | 1.3, 2.2 | 7.5, 47.7 | 1.5, 2.7 | 2.2, 4.1 | 5.2, 49.6 |
| The owner waits for its own sync | 0.0, 0.0 | 0.5, 1.4 | 0.0, 0.1 | 0.1, 0.2 | 0.7, 1.9 |
| The reply waits to be sent | 0.8, 1.4 | 5.0, 44.0 | 0.9, 1.7 | 1.3, 3.0 | 5.4, 49.8 |
| The reply is in transit, and is read | 2.4, 7.0 | 146.5, 98.4 | 2.5, 5.2 | 14.6, 40.1 | 37.5, 59.5 |

| Share of the wait, % | Typical write | Quickest 90% | Slowest 1% |
|---|--:|--:|--:|
| computing | 18.8, 17.7 | 18.5, 17.7 | 2.9, 7.7 |
| in transit | 37.0, 48.7 | 38.9, 48.6 | 60.6, 19.9 |
| on disk | 5.9, 4.5 | 5.7, 4.6 | 0.4, 0.3 |
| waiting for a round | 29.9, 21.8 | 28.6, 21.6 | 5.9, 15.3 |
| waiting for company | 5.0, 4.7 | 4.9, 4.8 | 9.5, 23.8 |
| other waits | 3.4, 2.6 | 3.4, 2.8 | 20.7, 32.9 |

| A storage machine's two cores | Median | 90th | Most |
|---|--:|--:|--:|
| Waybill's threads run, % | 19.1, 20.7 | 21.6, 22.4 | 23.6, 28.6 |
| Other programs and the kernel run, % | 40.4, 45.0 | 44.2, 46.9 | 46.9, 47.8 |
| Withheld, % | 6.6, 11.3 | 16.1, 18.0 | 39.9, 50.3 |
| Idle, with the disk at work, % | 3.0, 2.9 | 4.0, 3.5 | 5.0, 4.4 |
| Idle, % | 30.2, 20.3 | 35.3, 25.3 | 39.3, 30.1 |
| Waybill's threads wait for a core, % | 37.0, 51.8 | 45.4, 62.4 | 57.1, 124.8 |

| Why the slowest 1% were slow, by the machine of their longest step | First run | Second run |
|---|--:|--:|
| A slower storage machine: a core stood still, or its host withheld over 20% in that second | 24% | 64% |
| The same on a load machine | 74% | 19% |
| More work: a checkpoint, a collection, or 1.5 times the usual calls | 2% | 2% |
| None of those | 1% | 16% |

No fault was on, and the steps on followers are the shortest of a slow write. More work hides in the first row: the hottest shard's first owner had 45% of the second run's slowest writes, and its host withheld more because it was busy.

The second run also had that day's changes for speed, so the two runs differ in both code and machines. The hot owners of both runs made about as many rounds at the same idle time, which points to the machines. It does not prove that.

## What stands in the way

1. **The hottest counter fills a machine of two cores with packets.** The node has under a quarter of that machine, and the tunnel and the kernel have half. Only fewer packets give it room, so [relays](fleet-in-turn.md#three-designs) are still the thing to try under faults.
2. **Nodes that started together merge together**, at a speed that took a fifth of so small a machine. A merge [now slows down](bugs/merge-starves-a-small-node.md) while calls wait, which no fleet has run.
3. **A backup can't tell a stalled shard from a leap.**
