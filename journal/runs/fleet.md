# Runs on Parcelwise's fleet

A diary of the runs on 120 small virtual machines, at Parcelwise's full load. No audit of them found a wrong answer. Their p99 followed the machines: 40 ms on the first fleet, 106 on the second and 93 on the third.

## The third fleet, at 15bf6d6

One run of each, by an outside review, with TLS, 60,900 clients and 250,000 writes a second.

| | |
|---|---|
| 60 calm seconds | p50 29 ms, **p99 93 ms**; 203 µs of the nodes' CPU a write |
| The longest wait: a 20 s pause; one machine's power; a zone cut off for 30 s | 1.3, 1.2 and 2.4 s |
| All machines without power for 5 s | 15.3 s, outage included |
| Audit of 66,882,073 writes | nothing lost, doubled, reordered or stale |
| The median machine | 15% user, 44% kernel, 4% withheld by its host (33% on the worst); Waybill's process 21% |
| Its TCP segments a second | 6,900 with clients and 7,400 with peers, for 2,083 writes; 240 disk flushes |
| The busiest machine | 2.4 times the median's requests |

## The first two fleets

250,000 writes a second from 60,900 clients, on 120 two-core virtual machines in 3 zones, with 2,000 shards,
TLS, tokens and the 15-minute window. Each figure is from **one run**.

The table is of the first fleet (`433b5c4` to `1315021`). **[A second fleet](#again-on-slower-machines), of slower machines, did worse** (`a9c831f`): it lost
nothing, but no rate that we tried met the p99, and the loss of a zone made writes wait 43 s.

| Aim | Result |
|---|---|
| 250,000 a second for two windows, at p99 ≤ 50 ms | 249,997 a second, p99 40.3 ms, with all the faults below inside those 30 minutes |
| Memory level in the second window | nearly: the median node went from 837 MiB in its first 5 minutes to 881 in its last, and none passed 940, of a budget of 1,024 |
| Nothing lost, doubled, reordered or stale | nothing, in an audit of all 452,229,271 writes |
| Retries at 14 and 18 minutes | 483,030 got their original results and 363,392 were rejected; none was wrong |
| No wait over 10 s | the longest was 8.4 s |
| No wait over 2 s when one machine fails | **missed**: four kinds of fault stayed under 1.2 s once bugs were fixed, but the loss of a hot owner took 2.1 to 3.0 s, and a partial cut 3.1 s; see [Faults](#faults) |
| 1,000,000 a second for two minutes | **missed**: 340,000 passed, and 380,000 did not |
| A rate per core at 120 machines of 70% of that at 12 | 71%, which is within the noise of the aim |

## The machines

Storage had 2 virtual cores (AMD EPYC) and 8 GiB each, and the load 20 machines of 8 cores. A round trip took 1 to 2 ms, and an
fsync about 1 ms. The zones had no delay between them. **All traffic went through tunnels that ran on the machines' own cores**, so a packet
cost far more than on a real network. The machines differed: equal work took 46 to 76% of one. Speeds vary between runs.

## Two windows

Commit `433b5c4`. [Bench's summary](fleet/two-windows/bench.txt), [the audit](fleet/two-windows/audit.txt),
[each second](fleet/two-windows/seconds.csv) and [each machine](fleet/two-windows/machines.csv).

![Waits over time, with the faults marked](fleet/two-windows/waits.svg)

![Memory and CPU over time](fleet/two-windows/usage.svg)

In the second window, which had no faults, the median second's p99 was 34 ms, and 10 of the 900 seconds were over 50 ms.

CPU and memory were read from each machine's `/proc`. The median machine was 55% busy, of which the node took 20 points, or 192 µs a write. The machines' host,
which also counts its own work for them, showed a median of 82% and several at 100%.

The audit allowed 50 ms for the error of each load machine's clock, so it can't see staleness shorter than 0.1 s. Bench checks each
process's reads against that process's own writes exactly. The load has no refused writes, reused ids or look-ups, so those three promises were not exercised.

## Faults

The longest wait of any write on a clean link, from the fault's start until 15 s after it was undone. Each run found bugs, which
[the journal](../fleet.md) tells of, and the next ran with them fixed. No audit found anything wrong.

| Fault, at 250,000 writes a second | [First](fleet/two-windows/audit.txt), `433b5c4` | [Second](fleet/faults-again/audit.txt), `4b948ee` | [Third](fleet/last-fixes/audit.txt), clients at `1315021` |
|---|--:|--:|--:|
| The owner of a hot shard, with 5,000 more clients, is cut off and loses power | **2.13 s** | **2.29 s** | **3.01 s** |
| The same, but it is frozen instead of cut off | | 1.40 s | |
| An owner is paused for 20 s | 1.55 s | 1.15 s | |
| A one-way cut | **2.33 s** | 1.17 s | |
| A slow disk, at 20 operations a second | 1.10 s | 1.11 s | |
| A machine is destroyed, and replaced by an empty one | 1.54 s | 1.19 s | |
| One node is cut off from four others | | | **3.13 s** |
| A zone is cut off for 30 s | 7.24 s | 8.42 s | 3.17 s |
| All 60,000 scanners reconnect at once | 0.31 s | 1.02 s | |

- The second run had the first's load, seed and faults, and the freeze as well, and ended after 750 s. The third had three faults in 170 s, and a p99 of 52.5 ms over that time.
- The cut before the power loss keeps the machine from answering with resets. It took nearly 2 s to reach all machines, so some may have lost the owner while its
  followers still heard it. A freeze is instant. That probably explains the second run's 2.29 s.
- The first run's 2.13 s and the third's 3.01 s came when the node was back and took its shards again. The failure itself cost 1.55 and 1.18 s.
- Outside the table, the first run had waits of 2.3 s when a machine stalled by itself. In the second, one write waited **6.3 s**, 13 s after the power came back.
  The third had waits of 3.1 and 4.5 s about 20 s after cuts were healed, when some of the tunnels were still down. The waits of 3 s were not traced to a cause.
- Since these runs, [causes were found and fixed](../waits.md) for the partial cut and the zone, and a likely one for the return.
  They have been [measured on 12 machines](fleet/twelve-again/audit.txt) at 24,000 writes a second (`e20e0fc`). The loss of
  a hot owner cost 1.20 s, its return 0.20 s, a partial cut 1.02 s and a zone 1.14 s. On 120, see [below](#again-on-slower-machines).
- While the zone was cut off in the first run, the other 80 machines carried the load with a p99 of 55 to 85 ms.

**Power loss on all machines at once** was made on 12 machines at 25,000 writes a second, and dropped all that was not synced. The longest
wait was 4.8 s, and [all 8,570,326 acknowledged writes were there](fleet/twelve/audit.txt).

## Rate against machines

![The best rate against the number of machines](fleet/rates.svg)

| Machines | Best for two minutes | p99 | For each core | The next rate tried |
|--:|--:|--:|--:|---|
| 3 | 15,000 | 41.5 ms | 2,500 | 18,000: 86 ms |
| 12 | 48,000 | 48.2 ms | 2,000 | 60,000, for 20 s: 58 ms |
| 30 | 90,000 | 48.1 ms | 1,500 | 105,000: 67 ms |
| 120 | 340,000 | 40.1 ms | 1,417 | 380,000: 61 ms |

[Every trial](fleet/trials.csv). Each size had 900 hub servers, and 500 scanners a machine. The small sizes ran `ed2fac6` with a
window of a minute. The fleet ran `9f3fdec`, but for three nodes that may have stayed at `4b948ee`.

**Packets limit the rate.** In a profile on 12 machines, two thirds of the busy time went to the kernel and the tunnel. A hub server has only a few requests a second for any one node, so
each write pays for its own packets. p99 then follows the slowest few machines, and a larger cluster has more of those.
The same 250,000 cost 63 µs a write, not 192, on [9 machines of 8 cores](../../docs/operators/sizing.md#machines) (`1315021`).

## Again, on slower machines

The faults and the search for a rate were repeated at `a9c831f`, on new machines of the same number and size. Equal work took more of them.
At 250,000 writes a second, the median machine was 72% busy, not 55%. For 10 s that we sampled, 7 points were time that its host withheld, and 24 on the worst machine.
The code that had passed 340,000 (`9f3fdec`) had a p99 of 174 ms at 250,000 here, so **the two fleets' figures can't be compared**.

The faults came in 365 s at 250,000 writes a second, with the same seeds and lengths, and shorter gaps.
[The audit](fleet/slower-machines/audit.txt) of all 93,476,599 writes found nothing lost, doubled, reordered or stale, and **249,319 waits of over 10 s**.
Before the zone was cut off, the median second's p99 was 106 ms, and no second met 50.
[Bench's summary](fleet/slower-machines/bench.txt), [each second](fleet/slower-machines/seconds.csv), [each machine but the destroyed one](fleet/slower-machines/machines.csv), [memory and CPU](fleet/slower-machines/usage.svg).

![Waits over time on the slower machines](fleet/slower-machines/waits.svg)

| Fault | Longest wait during it | After it was undone |
|---|--:|--:|
| The owner of a hot shard, with 5,000 more clients, is cut off and loses power | 1.45 s | **2.34 s** |
| An owner is paused for 20 s | 1.69 s | 1.11 s |
| A one-way cut | 1.30 s | 0.36 s |
| A slow disk | 1.31 s | 0.28 s |
| A machine is destroyed, and replaced | 1.24 s | 0.77 s |
| One node is cut off from four others | 1.24 s | 0.68 s |
| A zone is cut off for 30 s, and 18 s into that all scanners reconnect | **43.2 s** | **12.4 s** |

- **The zone broke the promise of 10 s.** The other 80 machines were saturated, and some writes waited from the start of the cut until 13 s after its end.
  The scanners were meant to reconnect later, but the faults' schedule slipped. That made it worse, but waits had already passed 14 s.
  Reconnecting was not measured alone. [The journal](../fleet.md#a-lost-zone-with-no-room-to-spare) has a likely cause. [Its fix](../full-links.md) helps: [on nine machines](audits.md#findings) a lost zone with a slow link cost 7.5 s at `c51d555`. The fleet has not been run since.
- **The hot owner's return still misses 2 s.** Writes waited 2.16 and 2.34 s, 13 and 17 s after it was started. The cause is not known.
  The audit's table says 1.77 s, as it then counted only writes that were answered within 15 s.

| Machines | Offered | For | p99 | Longest wait | The nodes' CPU a write |
|--:|--:|--:|--:|--:|--:|
| 12 | 48,000 | 120 s | 49.7 ms | 0.29 s | 110 µs |
| 12 | 60,000 | 15 s | **64 ms** | 0.68 s | 92 µs |
| 120 | 135,000 | 120 s | **71 ms** | 3.1 s | 371 µs |
| 120 | 160,000 | 10 s | **57 ms** | 0.16 s | 313 µs |
| 120 | 250,000 | 15 s | **247 ms** | 4.1 s | 207 µs |
| 120, at `9f3fdec`, on empty disks | 250,000 | 15 s | **174 ms** | 2.1 s | 234 µs |
| 120 | 450,000 | 15 s | **overloaded**: 352,000 applied | | 182 µs |

[Every trial](fleet/slower-machines/trials.csv). Twelve machines passed the same rate as before, with 15% less CPU in the nodes. **No rate passed on the 120**, and none under 135,000 was tried.
So the rate per core was under 28% of that on the twelve, which were other machines.

The nodes used 50 to 52 cores in all at 135,000, 160,000 and 250,000 alike, so the cost of a write is not what limits them. At 250,000, a node took 22% of its machine and
the tunnel's process 16%, of 64% that was busy. The host showed a median of 90% CPU and 17% memory at 135,000, with at least five machines at 100%.
In [a profile](fleet/slower-machines/profile.txt) of the node on one of the slowest, system calls took 20%, and the periodic look at every connection 7%.

## Memory and disk

With `--memory 1GiB`. At `433b5c4`, before the store's present format, caches filled that budget in about 20 minutes, and it then stayed level.
At `a9c831f` the median node had 716 MiB after 12 minutes of uneven load, and the largest 805. That run was too short to show it level.

A standard write left about 140 bytes on each of its 3 replicas: at `a9c831f`, `du` found 42.0 GB in the 120 nodes' `data/store` after 102 million writes.
It was 135 at `433b5c4`, by the slope of the last 12 minutes in [usage.csv](fleet/two-windows/usage.csv).

## A thousand nodes

`bench/fleet/many-nodes ./waybill DIR 120`, on a busy machine of 32 cores. 480 was the most tried: 1,000 would idle on over 20 cores.

| Nodes | All ready after | Idle CPU, % of a core: median (most) | Resident MiB | Sockets |
|--:|--:|--:|--:|--:|
| 12 | 1 s | 3.4 (3.7) | 48 (72) | 20 (41) |
| 120 | 3 s | 2.8 (3.6) | 40 (76) | 21 (257) |
| 480 | 9 s | 2.3 (3.8) | 40 (95) | 21 (977) |

The commands are in [bench/fleet](../../bench/fleet/README.md).
