# Faults and long runs on one machine

A diary of drills and long runs on one large machine. With room to spare, a crash cost 0.2 s and a silent fault under 1.5 s. Coming out of an outage is still close to its limit of 10 s, and sometimes past it.

## Before 1.0

Each drill had an idle virtual machine of 32 EPYC cores, and showed room in its calm spell. None gave a wrong answer. Every run is here, in order.
*Waited* is how long all the cores together waited for their host.

    s="waybill drill --shards 2000 --clients 6000 --scenario"
    full="--rate 100000 --window 1m --node-cpus 10-21 --load-cpus 22-31"
    few="--rate 27500 --node-cpus 10-12 --load-cpus 13-31"
    $s failover --seed 50320 $full
    $s storm --seed 30123 $full
    $s zombie --seed 50324 $full
    $s zone --seed 50322 $full --nodes 6
    $s migration --seed 50321 $full --nodes 6
    $s disks --seed 88002 $full
    $s overload --seed 30161 $few
    $s crude --seed 50362 $few
    waybill drill --secure --scenario outage --seed 50328 --nodes 9 --shards 2000 --rate 14000 --clients 4500 \
        --window 1m --node-cpus 10-18 --load-cpus 22-23

| Scenario | Commit | Verdict | Figures | Waited |
|---|---|---|---|--:|
| `failover` | 56d8b23 | **failed** | A rolling restart cost 0.522 s, against 0.5. A kill cost 0.14 s, a stop 0.15, and the seven silent faults 0.10 to 1.30. | 8 s |
| `storm` | 56d8b23 | passed | 1.03 attempts a stranded write. Other shards' p99 was 23 ms, and the longest wait 0.15 s. | 1 s |
| `crude` | 56d8b23 | **failed** | Two nodes' memory grew by 13 and 15% in the last quarter, against 10%, to 898 and 723 MiB. Goodput was 100%, and p99 38 ms. | 1 s |
| `outage` | 56d8b23 | passed | 2.3, 7.7 and 6.0 s once the nodes were back | 1 s |
| `zombie` | c3c5cb9 | passed | Of 432 writes and 144 reads, none was answered from old state. | 30 s |
| `zone` | c3c5cb9 | passed | 0.54 s for a killed zone, 0.97 for a silent one, and 1.10 for one cut off | 1 s |
| `migration` | c3c5cb9 | passed | 0.11 s | 3 s |
| `overload` | c3c5cb9 | passed | 89,700 writes a second got through, and no owner changed. Waits reached 48 s, and memory 1,060 MiB. | 10 s |
| `crude` | 1da99e8 | **failed** | One node's memory grew by 14%, to 812 MiB. Goodput was 100%, and p99 262 ms. | 1 s |
| `crude` | 62771f1 | passed | Memory grew by 4% at most, to 591 MiB. Goodput was 100%, and p99 38 ms. | 1 s |
| `failover` | 62771f1 | passed | A kill cost 0.18 s, a stop 0.15, a rolling restart 0.26, and the silent faults 0.12 to 1.32. | 60 s |
| `disks` | 62771f1 | passed | The twelve repairs took 3 to 18 s, and none of 25.9 million writes was lost. Where a majority was down, a write waited up to 7.6 s more. | 21 s |
| `failover` | f3518ab | passed | A kill cost 0.14 s, a stop 0.11, a rolling restart 0.43, and the silent faults 0.11 to 1.33. | 11 s |
| `outage` | f3518ab | **failed** | 3.0, 7.6 and 7.8 s once the nodes were back. **86 writes broke `bounded-wait`.** | 1 s |
| `failover` | f3518ab | passed | A kill cost 0.12 s, a stop 0.13, a rolling restart 0.30, and the silent faults 0.08 to 1.22. | 2 s |
| `outage` | f3518ab | passed | 2.7, 7.0 and 7.2 s | 0 s |

**The failure of `outage` is not mended.** It was the second of three planned runs, and the third does not cancel it. The last fault comes about 8 s after the blackout ends, and coming out of the blackout takes 7 to 8 s.
The longest wait across the last fault was 13.8 s, so that write was due between the two, and waited through both recoveries. That is read from the report; we did not look at the trace.

The other failures were mended before their drills ran again. In the rolling restart, all scanners ended up on the last node, and reconnected at once while it handed over its shards. A stopping node now lets its clients go one by one (b54ec78).
In `crude`, a write now left so little garbage that the heap was still growing towards its goal after a minute. Collecting at least every 10 s (6f4763f) was not enough, as the goal itself still followed the live heap; 1923bba mended that.

## At 153573a and d9b8542

The first runs of the new admission, liveness and client: one of each at 153573a, on a machine of 32 EPYC cores with nothing else on it. None gave a wrong answer.
They had 100,000 writes a second, but `overload`, `crude` and `outage` had their usual rates. The commands are [the audit's](audits.md#the-runs). *Waited* is how long the cores waited for their host.

| Scenario | Verdict | Figures | Waited |
|---|---|---|--:|
| `failover` | **failed** | Missed: kill 1.68 s, stop 0.68, `cut-dial` 2.08, rolling restart 5.63. The other six took 1.17 to 1.54 s. The calm p99 was 208 ms. | 645 s |
| `storm` | **failed** | 1.08 attempts a write, but other shards' p99 was 262 ms, against 100. | 42 s |
| `zombie` | passed | Nothing was answered from old state. | 17 s |
| `zone` | passed | 0.69, 1.13 and 1.50 s | 4 s |
| `migration` | passed | 0.21 s | 5 s |
| `overload` | passed | 97% goodput, and no owner changed. Waits reached 73 s. | 13 s |
| `crude` | inconclusive | 52% goodput. The calm p99 was 929 ms. | 193 s |
| `outage` | inconclusive | **32.7 s** across 15 s of outage. That was [a regression, since mended](../dials-after-an-outage.md), and this run has not been repeated. | 0 s |

Kills alone, at the same rate, then alternated with 15bf6d6 three times (`--faults kill --duration 22s --seed 50320`). The longest wait for a kill was 0.10 to 0.22 s before, and **0.20 to 0.33 s** at d9b8542.

On virtual machines of 8 cores, with 3 for the nodes, a blackout of 15 s cost 7.7 to 14.5 s more. `disks --seed 88002` at 30,000 a second cost 12.5 and 13.9 s beyond an outage. We have not found out why.

## At 15bf6d6

An outside review ran each drill once on a quiet machine, at 85,000 writes a second (22,000 on 3 cores for the two overloads). `failover`, `storm`, `zombie`, `overload` and `crude` met every target.
`disks --seed 88002` failed: its repairs took 11, 18, 34, 48 and 62 s as the data grew, the sixth passed 90 s at about 30 million writes, and two writes waited over 10 s.
`outage --seed 50328` passed three times, 6.5 to 7.0 s beyond the outage, in turn with 8eec929 (7.6 to 8.3 s). So [the failure that an audit had seen](audits.md#findings) was no regression.

## Earlier

Three nodes on 12 cores of a 32-core Xeon virtual machine, with 2,000 shards and 6,000
clients. Light work ran on its other cores. The machine passes at about 220,000 writes a second,
so 110,000 is half of that. Each figure is one run, at a9c831f unless another commit is named.
[The audit](audits.md) has later runs of the scenarios, and what they missed.
None on this page had a wrong answer, and each drill's audit kept all its promises.

    FULL="--rate 110000 --shards 2000 --clients 6000 --window 1m --node-cpus 10-21 --load-cpus 22-31"

## The longest wait on a clean link

    waybill drill --scenario failover $FULL

| Fault | Target | Longest wait |
|---|--:|--:|
| `kill -9` | 0.5 s | 0.17 s |
| A planned stop, and the return from it | 0.5 s | 0.33 s |
| A rolling restart | 0.5 s | 0.22 s |
| A silent death | 2 s | 1.02 s |
| A pause | 2 s | 1.41 s |
| A two-way cut | 2 s | 1.17 s |
| A one-way cut, outward | 2 s | 1.18 s |
| A one-way cut, inward | 2 s | 1.08 s |
| A cut of only the connections that the node makes | 2 s | 1.31 s |
| A stalled disk | 2 s | 1.16 s |

![Waits during that run](one-machine/failover.svg)

Two nodes can barely carry this rate with a backlog, so after a silent fault p99 stayed over 71 ms for up to 5.6 s.
A run at 5,000 a second with `--seed 7116`, beside other work, once waited 1.04 s after the kill: the disk that all three nodes share had stalled.

| `waybill drill $FULL --scenario` | Result |
|---|---|
| `zombie` | Of 432 writes and 144 reads queued at a deposed owner, none was answered from old state. |
| `catalog` | With the catalog down the longest wait was 46 ms, and 99 ms when a node was killed too. |

## Thirty nodes, with partial cuts and a lost zone

    NODE_CPUS=10-23 LOAD_CPUS=24-31 bench/fleet/cuts ./waybill

At 31cb5f9, with TLS, at 12,000 writes a second from 11,300 clients. The longest wait was 0.85 s when a hot owner lost power, 0.11 s when
it returned, 1.54 s with one node cut off from four, and 1.12 s with a zone cut off.

## A lost zone, and then a slow link or few cores

    NODE_CPUS=10-21 LOAD_CPUS=22-31 unshare -rn bench/slow-link ./waybill 10 6 9

At 6e2c4a8: nine nodes, 16,000 writes a second, one zone cut off (then from clients too), and 10 Mbit/s each way between the other two for 6 s.
No owner lost its lease, 7,900 writes a second got through, and the backlog was gone a second later. The longest wait was 6.6 s.

With the nodes squeezed onto two cores instead, they applied 42,000 of 80,000 writes a second and kept their leases. **On one core they applied 3,400 and 12,500
of 30,000 in two runs**, and some leases lapsed in the first. [The journal](../full-links.md) has the commands.

## Clocks, on twelve machines

Twelve two-core virtual machines in 3 zones, with TLS and tokens, at 24,000 writes a second ([the commands](../../bench/fleet/README.md)).
With `date -s`, one node's wall clock was set an hour ahead and one load machine's a day ahead. After 15 s they were set as far behind,
for 27 s, during which all scanners reconnected.

| | Longest wait, ahead | Behind | Writes refused |
|---|--:|--:|--:|
| [At e20e0fc](fleet/twelve-again/audit.txt) | 0.08 s | 0.97 s | **192**: the slow node took a new token for one from the future |
| [With that fixed](fleet/twelve-again/clocks-audit.txt), 9450248 | 0.07 s | 0.12 s | 0 of 1,733,875 |

Both audits kept all the promises that they exercised.

## Storms

| Command | Result |
|---|---|
| `waybill drill --scenario storm $FULL` | 1.06 attempts a stranded write, and 2 at most. Other shards' p99 was 30 ms. Latency was normal 52 ms after the new owner started. |
| `waybill bench --rate 660000 --crude 1 --server-cpus 10-21 --load-cpus 0-9,22-31` | 281,000 a second applied, in 1.5 GiB a node, with 9.5 attempts a write. The generator filled its 20 cores and ran up to 16 s late. |

That `bench` run had `--duration 20s --window 1m`. To keep the generator from limiting the storm, [the audit](audits.md#the-runs) gives the nodes only 3 cores, which pass at 55,000 a second.
At 488f306, with three times that offered by crude clients, two runs applied 101 and 102% of it and no shard changed its term.
[The journal](../storms.md#overload-that-feeds-itself) has the earlier figures, which missed 80%.

## Ten minutes, and ten windows

    waybill bench --rate 210000 --duration 10m --window 1m --churn 50 --event-size 24 \
        --port 11000 --server-cpus 10-21 --load-cpus 6-9,22-31 & bench/watch 11000 30

**The events had 24 bytes, not 100**, for want of disk space. p50 was 19 ms, p99 33 and p99.9 47, at 41 µs a write.
No shard changed its owner or term.

| Minute | 1 | 2 | 4 | 6 | 8 | 10 |
|---|--:|--:|--:|--:|--:|--:|
| The largest node's memory, MiB, of a budget of 2,048 | 1,598 | 1,668 | 1,746 | 1,781 | 1,731 | 1,744 |
| Completion records on all three disks, MiB | 1,600 | 2,968 | 3,139 | 3,049 | 2,868 | 2,959 |
| Clients in the owners' memory, thousands | 687 | 692 | 690 | 706 | 681 | 565 |

The peak was 1,814 MiB. All 43,186 retries inside the window got their original results, and all 13,478 past it had expired.

At 488f306, with `--rate 200000` and the standard events of 100 bytes, no shard changed its owner or term either. From the fourth minute on, memory stayed between 1,447 and 1,571 MiB, and the
records between 2,575 and 3,222 MiB. All 43,112 retries inside the window got their results. **But p99 was 936 ms:** the nodes fell behind for 6 s and for 10 s in the third minute,
with waits of up to 3.2 s and a peak of 1,769 MiB. We do not know whether the host or the store was the cause. Eight of the other 584 seconds had a p99 over 50 ms, and none over 100.
At 20453e8 the same rate had a p99 of 30 ms and no such stall. From the fourth minute on, memory stayed between 1,281 and 1,384 MiB, and the records between 2,549 and 3,295.

## Memory does not follow the window

    waybill bench --rate 5000 --duration 17m --window W --keep-outcomes K --memory 512MiB \
        --churn 10 --scanners 850 --hubs 150

The largest node ended at 390 MiB with a window of 1 minute (kept for 90 s), and at 392 MiB with one of 15 minutes (kept for 16).

## Growing and shrinking

    GOMAXPROCS=6 taskset -c 0-22 bench/grow-and-shrink 90000 150s

At d6445f8, with nodes and load sharing 23 cores. Growing from 3 nodes to 12 took 86 s and
copied 4,425 replicas, leaving 477 to 525 on each. Shrinking to 6 took 41 s and copied 2,961,
leaving 997 to 1,003. Exactly even would take 4,500 and 3,000. Over the whole run p99 was 79 ms,
and the longest wait on a clean link 0.41 s.

[With brisker moves](../waits.md), on 22 cores and for 85 s, growing took 30 s and shrinking 15 s. p99 was 44 ms and the longest wait 0.20 s.
Two earlier runs, with 8 moves at a time and a disk that other work kept saturated, had a p99 of 168 and 195 ms.

At b00e9f7, `bench/grow-and-shrink 110000 85s` on all 32 cores grew in 31 s and shrank in 14 s, copying 4,425 and 2,947 replicas.
**p99 was 100.2 ms, against a target of 100**, and the longest wait 0.35 s.

After [the work on the tail](../hot-shard.md), `GOMAXPROCS=6 bench/grow-and-shrink 110000 85s` is better in most pairs, but **has no margin**.
The two commits ran alternately. No answer was wrong in any run.

| p99 in ms | 15579f1 | 531ab96 |
|---|---|---|
| 32 EPYC cores; their host made them wait 5 to 54 s | 12,821; 228; 304 | 2,955; 182; 92.9 |
| 22 cores of a busy Xeon | 27,771; 13,517 | 8,368; 16,376 |
| The same, with the generator not held to 6 threads | 441 | 159; 111 |

`GOMAXPROCS` binds the generator too, and it used up to 5.6 of its 6 threads. Wherever p99 is in seconds, the generator itself ran about that late.
One earlier run on the Xeon, at 0a50096 while the generator needed only 4.1 cores, had 52.4.

At 3fe590b on the EPYC machines, whose best rate is about 190,000, `GOMAXPROCS=6 bench/grow-and-shrink 95000 85s` had a p99 of **75.6, 52.1 and 97.5 ms** in three runs,
and a longest wait of 0.36 s. It copied 4,425 replicas to grow, and 2,936 to 2,952 to shrink.
At 3ef2e05 on an idle Xeon, one run of `GOMAXPROCS=6 bench/grow-and-shrink 110000 85s` had a p99 of 29.9 ms.
