# Runs on Parcelwise's fleet

A diary of the runs on 120 small virtual machines, at Parcelwise's full load. Each figure is from **one run**. [The journal](../fleet.md) tells what each run taught, and [bench/fleet](../../bench/fleet/README.md) has the commands. [The runs before 1.2](fleet-1.2.md) have a page of their own.

## Before 1.0

250,000 writes a second from 60,900 clients for two windows of 15 minutes, with 2,000 shards, TLS, tokens, a continuous backup and a follow-up on each cash write.
The first try missed three aims. The second ran after one round of fixes, with the same load, seed and faults, on new machines. Later commits changed only the outbox, and shards that have a single voter.

| Aim | [First try](fleet/first-try/audit.txt), `276d2b6` | [Second](fleet/two-windows/audit.txt), `c312e23` |
|---|---|---|
| Nothing lost, doubled, reordered or stale, in an audit of all 462,189,917 writes | met | met |
| p99 of 50 ms outside the faults and the 15 s after each | **120 ms** | **84 ms**; p50 21, longest 1.64 s |
| No wait over 2 s when one machine fails | 1.59 s | 1.55 s |
| No wait over 3 s when a zone is cut off | **5.19 s** | 2.86 s |
| No wait over 10 s beyond the loss of all power | **10.7 s** | 9.2 s |
| Memory level in the second window: the median node's MiB in each 5 minutes | 527, 564 and 549 | 551, 579 and 578; none passed 750 of its 1,024 |
| CPU that the hosts withheld over the run: the median machine, and the worst | 8% and 20% | 7% and 25%; up to 57% for half a minute |
| The backup, by `waybill backup verify` | sound, 1,304 cuts | sound, 1,724 cuts |

The audit's p99 is the top of a bin that is 9% wide. **It is missed by two thirds**, and only one second of the second window met it. [The slow writes follow the time that hosts withhold](../fleet.md#a-quota-of-processors), on the load's machines too.
The fixes ended the ratchet of resting nodes: 7 to 17 rested at a time, and not 36. But p99 still rose, from about 75 ms in the median second of the first window to 86 in the second, and we did not find out why. The backup's full copies grow in that time, and so do merges.

![Waits over time, with the faults marked](fleet/two-windows/waits.svg)

![Memory and CPU over time](fleet/two-windows/usage.svg)

[Bench's summary](fleet/two-windows/bench.txt), [each second](fleet/two-windows/seconds.csv) and [each machine](fleet/two-windows/machines.csv). Of the first try: [the summary](fleet/first-try/bench.txt), [waits](fleet/first-try/waits.svg) and [usage](fleet/first-try/usage.csv).

### Faults

The longest wait of any write on a clean link during the fault, and then in the 15 s after it was undone.

| Fault | First try | Second |
|---|--:|--:|
| The owner of a hot shard, with 5,000 more clients, is cut off and loses power | 1.06, 0.72 s | 1.24, 0.53 s |
| An owner is paused for 20 s | 1.33, 0.58 s | 1.22, 0.58 s |
| A slow disk, at 20 operations a second | 1.59, 0.48 s | 1.55, 0.35 s |
| A zone is cut off for 30 s | **5.19**, 2.89 s | 2.56, 2.86 s |
| All 60,000 scanners reconnect at once | 0.74, 0.68 s | 0.83, 0.62 s |
| Ten machines restart in turn, the balancer's first | 1.20, 0.60 s | 1.30, 0.43 s |
| A machine is destroyed, and replaced by an empty one | 1.59, 0.35 s | 1.17, 0.26 s |
| All 120 lose power for about 8 s; the first figure includes those | 16.4, **10.3** s | 13.7, 9.2 s |

The first try also had a wait of 3.7 s outside the faults, which we did not trace.

### The machines

Storage had 2 virtual cores and 8 GiB each, in 3 zones with no delay between them. A round trip took up to 2 ms. **All traffic went through tunnels that ran on the machines' own cores**, so a packet
cost far more than on a real network. Processors differ between machines, and speeds between runs. In the second window the median machine was 69% busy. Over the run the nodes took a fifth of their machines, or 186 µs a write.

The load came from 32 machines, of four cores but for two or three. Their hosts withheld 3 to 33% in a part of the second run, and the generator was itself 5 ms late at p99. The waits include that.
The backup ran on one more. It saved 269 GB, or about 150 once compressed, which is more than a disk there holds. So it went to a small S3 server of our own, not kept, that dealt the objects to ten other machines. It was verified whole, and not restored.
Only the storage machines lost power.

The audit allowed 50 ms for the error of each load machine's clock, so it can't see staleness shorter than 0.1 s. Bench checks each
process's reads against that process's own writes exactly. The load has no refused writes, reused ids, edits or look-ups, so those four promises were not exercised.

### The best rate

On the second run's machines, without the backup or follow-ups. The aim was 500,000 writes a second with a p99 of 50 ms for two minutes. **The best that passed was 130,000.**

| Offered, and applied | For | p50, ms | p99 | The nodes' CPU a write | Commit |
|--:|--:|--:|--:|--:|---|
| 130,000 | 120 s | 11.9 | 36 | 259 µs | `c312e23` |
| 220,000 | 120 s | 14.6 | **60** | 165 µs | `c312e23` |
| 280,000 | 120 s | 15.7 | **61** | 134 µs | `67f9cfe` |
| 340,000 | 25 s | 18.5 | **101** | 112 µs | `67f9cfe` |

Those are [all the trials](fleet/two-windows/trials.csv): our time on the machines ran out, so nothing between the first two was tried, and nothing over 340,000. The last two were made 45 minutes before the others.
The first fleet passed 340,000 with older code. We did not run that code here, so we can't say how much of the fall is the machines'. [Thirty machines](../small-machines.md#thirty-machines) had a p99 of 19 to 30 ms at 2,100 writes a second each.

### A thousand nodes

1,080 nodes with TLS, nine on each of the 120 machines, so that each had a fifth of a core.

| Commit | Founded and ready after | Load | Result |
|---|--:|---|---|
| Before [the clock's fix](../fleet.md#a-thousand-nodes-all-asked-each-other-the-time) | **not within a minute** | | |
| With it | 12.5 s | 30,000 writes a second from 15,000 scanners and 64 hub servers | **Collapsed** in handshakes, with 8,800 a second applied. A machine was destroyed as well, and some shards still had no owner when we stopped, two minutes later. |
| `c312e23` | 11.4 s | 5,000 a second from 2,000 scanners and 32 hub servers | [All were applied](fleet/thousand-nodes/bench.txt), with a p99 of 61 ms. The balancer's machine lost power and stayed away, and the longest wait was 1.09 s. |

The last load is a sixth of the one that collapsed, and that one was not tried again. So we don't know how much the fix between them gave.

**[The audit of the last run](fleet/thousand-nodes/audit.txt) reports seven breaches of linearizability.** We believe that the load machines' clocks caused them, and have not proved it.
The audit was told that no two differed by over 100 ms. But an id holds the cluster's time, and by those the machines were steadily between 60 ms ahead and 47 ms behind.
The report shows two reversed pairs. Both have the later write on the machine that was furthest ahead, and they are reversed by 101 and 103 ms. Every other promise was kept. The traces were gone before we read the report, so the other cases can't be examined.
[A later check](../proofs.md#the-seven-breaches) proved, from the totals alone, that the clocks caused the three cases that the report prints.
We then tried 1,002 nodes on one machine of 32 cores, for its single clock. They swamped it and never all became ready. Its audit found no wrong answer, and waits of up to 97 s, but with only 4,647 writes applied that settles nothing.

**So we repeated the run with one clock, and [its audit was clean](fleet/thousand-nodes/one-clock-audit.txt).** It had the same load and seed, at `f3518ab`, on 1,008 nodes: 21 on each of 48 four-core machines.
All the load came from one machine, so the audit allowed nothing for clocks, and was 100 ms stricter. All 413,299 writes were applied. The loss of a machine, with 21 nodes, cost 1.17 s, and the longest wait was 1.72 s.
[The p99 was 177 ms](fleet/thousand-nodes/one-clock-bench.txt), with the generator itself 26 ms late, and 404 ms with the warm-up. That supports our reading of the seven, though it is another run.

## Earlier fleets

No audit of these found a wrong answer. They had no backup and no follow-ups.

| | The first, `433b5c4` to `1315021` | The second, `a9c831f` | The third, `15bf6d6` |
|---|---|---|---|
| Writes audited | [452,229,271](fleet/first-fleet/audit.txt) | [93,476,599](fleet/slower-machines/audit.txt) | 66,882,073, by an outside review |
| p99 at 250,000 a second | 40 ms | **106 ms** in the median second | **93 ms** |
| The median machine | 55% busy | 72% busy, 7% withheld | 63% busy, 4% withheld |
| One machine fails | up to **3.1 s** | up to **2.3 s** | 1.3 s |
| A zone is cut off for 30 s | **7.2 and 8.4 s**, and [3.2 after a fix](fleet/last-fixes/audit.txt) | [**43 s**](../fleet.md#a-lost-zone-with-no-room-to-spare) | 2.4 s |
| All power is lost | not tried on 120 | not tried | 15.3 s, with 5 s of outage |
| The best rate for two minutes | [340,000](fleet/trials.csv) | [none: 135,000 had a p99 of 71 ms](fleet/slower-machines/trials.csv) | not tried |

The code that passed 340,000 on the first fleet had a p99 of 174 ms at 250,000 on the second. So **figures from different fleets can't be compared**.

On the first fleet's kind of machine, 3 passed 15,000 writes a second, 12 passed 48,000 and 30 passed 90,000 ([a plot](fleet/rates.svg)). [Nine machines of eight cores](fleet/nine-large-machines.txt) carried 250,000 with a p99 of 31 ms, at 63 µs a write and not 192.
A standard write left about 140 bytes on each of its 3 replicas: at `a9c831f`, `du` found 42.0 GB in the 120 nodes' `data/store` after 102 million writes.
