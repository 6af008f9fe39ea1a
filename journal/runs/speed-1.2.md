# The speed of 1.2.0

These are all the runs that we made for the release's figures, on two virtual machines of 32 cores (AMD EPYC) that ran nothing else.
Three replicas shared 12 cores and one disk, without TLS, and the load had other cores. Most of each machine's memory had been written once, as its first use is slow.
*Withheld* is the processor time that the host kept from the whole machine during a run, in seconds (`steal` in `/proc/stat`).

The first machine ran 75611510, and the second 2b7bf3b2. The server differs between those only in a fix to lists, and in the mark of a released format.

## One minute, beside 1.1.0 and the peers

On the first machine, in this order, with PostgreSQL 15.18 and Valkey 9.1.0. Each version of Waybill was built as it is released, and played its own load. A peer's rate was stepped up after a pass, and down after a miss.

    waybill bench --rate 270000 --duration 60s --check-time 2s --server-cpus 0-11 --load-cpus 12-31
    bench/compare --systems postgres --trials 1 --start postgres=210000

| Round | | Offered | p50, ms | p99 | p99.9 | µs a write | Written, GiB | Withheld |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 1.2.0, which applied only 250,782 | 270,000 | 783 | **10,723** | 13,689 | 29.6 | 25.2 | **773** |
| | 1.1.0 (50b458a6) | 270,000 | 615 | **4,215** | 4,960 | 27.6 | 22.4 | **593** |
| | PostgreSQL | 210,000 | 28 | **230** | 406 | 47 | 16.3 | 1 |
| | Valkey | 190,000 | 8 | 23 | 44 | 47 | 12.7 | 0 |
| 2 | 1.1.0 | 270,000 | 15 | 30 | 45 | 30.3 | 26.0 | 9 |
| | PostgreSQL | 172,000 | 12 | 25 | 31 | 52 | 13.4 | 0 |
| | Valkey | 218,000 | 10 | 25 | 38 | 44 | 13.2 | 0 |
| | 1.2.0 | 270,000 | 19 | 33 | 43 | 33.0 | 26.2 | 4 |
| 3 | PostgreSQL | 191,000 | 16 | 41 | 66 | 50 | 15.2 | 1 |
| | Valkey | 250,000 | 12 | **111** | 197 | 40 | 13.7 | 0 |
| | 1.2.0 | 270,000 | 18 | 49 | 68 | 33.0 | 26.2 | 21 |
| | 1.1.0 | 270,000 | 17 | 38 | 57 | 31.2 | 25.8 | 34 |
| | 1.2.0 from eight gateways | 350,000 | 11 | 20 | 27 | 22.1 | 30.2 | 3 |

None gave a wrong answer. The last had `--scanners 0 --hubs 8 --hub-in-flight 4096 --bad-links 0`.
In the first two runs the host withheld 40 and 35% of the time that was asked for, and both versions fell behind. We don't know whether that was other tenants, or our first use of the last quarter of the memory.

**So 1.2.0 is no faster than 1.1.0 on a new store**, and takes 6 to 9% more CPU. It carried 1.4 times PostgreSQL's best passing rate, and 1.2 times Valkey's. Against the rates at which they missed, that is 1.3 and 1.1.
The aims were 500,000 a second, twice the best peer, and 1,000,000 from gateways. All are missed.
We made no search for Waybill's best rate. At 300,000, earlier builds had a p99 of [41 to 47 ms on one machine](../disk-bytes.md), and [over 150 on another](../wide-merges.md#on-the-quiet-machine).

## Kills and pauses at 170,000 a second

This drill [once had writes wait 37 s](../disk-bytes.md#what-is-left), on a host that withheld almost half of its CPU. We ran the same command once, on the first machine:

    waybill drill --rate 170000 --shards 2000 --faults kill,kill-all,pause --node-cpus 0-11 --load-cpus 12-31

It passed, with 3 s withheld. Through three kills, two kills of all nodes and three pauses, the audit of 10,491,269 writes found no promise broken. The longest wait was 3.81 s.
Another 94,530 writes were never sent, as their clients' backlogs were full, and are in no figure.
At c9cf9aa0 it passed again on an idle machine, which withheld 53 s beside 2,180 given. The longest wait of 10,493,854 writes was 4.04 s, after a kill of all nodes, and 91,955 were never sent.
Nothing was fixed for the earlier failure. So this shows that the promise holds with whole processors, and not that it would on that host.

## The second machine

A first minute at 270,000 a second had a p99 of **56 ms**, at 32.4 µs a write, with 1 s withheld. So that rate is at the edge of 50 ms.
For 10 s each, 1,000 and 10,000 writes a second had medians of 1.1 and 1.3 ms, and a p99 of 2.3 and 3.9, with nothing withheld.

### Ten minutes

    waybill bench --small-disk --rate 180000 --duration 600s --check-time 5s --server-cpus 0-11 --load-cpus 12-31

It kept up, with no wrong answer in 108 million writes, but **p99 was 66 ms**. The median was 10 ms, and the longest wait on a clean link 255. A write took 41.5 µs, the disk got 197 GiB, and 10 s were withheld.
Only 22 seconds had a p99 over 50 ms. The worst came about every 100 s, near the disk's busiest spells. We suspect the wide merges, but did not trace them, or try a lower rate.

### The aged load

    DIR=A_TMPFS RATE=60000 DURATION=600 bench/aged --machine-memory 1200MiB --check-time 2s

The store had 17.8 million parcels. The fill needs that wider limit, so we lowered each node's to 700 MiB in the warm-up.
The fill took 311 s, and so **our time limit ended the run after 587 s. It has no overall p99, and no final check.** No answer until then was wrong, and it was keeping up.
**263 of those seconds had a p99 over 50 ms**, and the worst 225. The last 100 s were the worst. 7 s were withheld. No time was left for PostgreSQL on this load.

### Regions

These are three runs of [the same drill as before](regions.md#three-runs-of-each-target), with all parcels read back. Each audit of 5.8 million writes was clean.

| | Run 1 | Run 2 | Run 3 | Target |
|---|--:|--:|--:|--:|
| Withheld | 2 | 4 | 4 | |
| The median over each route's need, ms | 2.5 to 3.1 | 2.7 to 3.2 | 2.6 to 3.1 | 5 |
| p99 from the far region, ms | 43.3 | 42.8 | 42.7 | 50 |
| The same at a loss of 0.1% | 62.1 | 61.9 | 61.1 | 150 |
| The median stale read, ms | 0.9 | 0.9 | 0.9 | 5 |
| A region is cut off: the longest wait, s | 1.04 | 1.16 | 1.13 | 2 |
| p99 after that, ms | 46 | 50 | 50 | 100 |
| It returns: the longest wait, s | 0.36 | **0.68** | 0.39 | 0.5 |
