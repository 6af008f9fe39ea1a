# The speed of 1.4.0

**For five minutes at a p99 of 50 ms, Waybill carried 300,000 writes a second and batched Valkey 210,000. That is 1.4 times, where the goal was twice.**
No rate passed for PostgreSQL, so there is no ratio to it. No run had a wrong answer.

| | Target | Measured |
|---|--:|---|
| A minute at a p99 of 50 ms | 400,000 a second | **Missed.** 350,000 passed once and missed once. |
| Ten minutes at that p99 | 330,000 a second | **Missed.** 270,000 passed, in one run. |
| Bytes a write on one replica | 350 | Met in one run each: 328 over five minutes, and 312 over ten with records expiring. Neither store was old. |

These are all the runs, on five virtual machines of 32 cores (AMD EPYC) that ran nothing else. Three replicas shared 12 cores and one real disk, without TLS unless a row says so.
*Withheld* is the processor time that the host kept from the whole machine during a run, in seconds (`steal` in `/proc/stat`). Bytes are the kernel's count for one replica, in the second half of a run.
The programs were built with `CGO_ENABLED=0 go build -pgo cmd/waybill/cpu.pgo`, but for the first version, which has no profile.

The second to fourth machines had [a patch to the load generators](stop-hopeless-trials.patch), or an earlier form of it. It ends a trial of five minutes once 2% of all its planned writes have waited over 50 ms, and a trial of ten minutes likewise in its first 110 s.
The figures of such a trial are of the seconds that it ran. The patch also gives a peer longer for its final check.

## In turn with 1.3.0

The first machine ran `bench/trial RATE 60s --program BUILD` in this order. The new build is 772891a8, whose profile for the compiler had not yet been renewed. Its generator loaded both builds.

| Round | Build | Offered | Applied | p50, ms | p99 | p99.9 | µs a write | Bytes a write | Withheld |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 1.3.0 | 300,000 | **252,169** | 1,741 | **14,156** | 16,843 | 33.1 | 654 | **369** |
| | | 400,000 | **283,088** | 11,010 | never | never | 30.1 | 629 | **332** |
| | New | 300,000 | 299,374 | 48 | **3,482** | 5,521 | 30.9 | 283 | **248** |
| | | 400,000 | **299,910** | 8,569 | never | never | 26.5 | 285 | **284** |
| 2 | 1.3.0 | 300,000 | 300,195 | 33 | **269** | 357 | 31.5 | 705 | 49 |
| | | 400,000 | **373,369** | 296 | **11,043** | 13,640 | 27.0 | 611 | 1 |
| | | 250,000 | 249,621 | 20 | **161** | 299 | 35.2 | 691 | 3 |
| | New | 300,000 | 300,040 | 23 | 34.8 | 43 | 32.1 | 293 | 2 |
| | | 400,000 | 399,228 | 33 | **732** | 1,006 | 26.9 | 286 | 1 |
| | | 350,000 | 349,931 | 26 | 40.5 | 61 | 28.9 | 293 | 0 |
| 3 | 1.3.0 | 300,000 | 299,985 | 26 | **366** | 551 | 31.1 | 681 | 2 |
| | | 400,000 | **381,005** | 80 | **5,956** | 7,647 | 26.4 | 658 | 0 |
| | | 230,000 | 230,063 | 15 | **86** | 116 | 37.0 | 730 | 1 |
| | New | 300,000 | 299,898 | 22 | 35.2 | 48 | 31.4 | 293 | 2 |
| | | 400,000 | 399,922 | 33 | **560** | 722 | 26.7 | 289 | 1 |
| | | 370,000 | 366,678 | 30 | **986** | 1,346 | 28.2 | 282 | 1 |

On a quiet host the new build has the shorter tail at both rates. The two take the same processor time for a write, and the new one writes 43% of the bytes.

[An earlier pair](../the-peak.md#the-final-build) on a crowded host had 1,205 ms for the new build and 376 for 1.3.0, with 230 and 180 s withheld. The first round here came out the other way round.
In both pairs the build that lost more time to the host had the longer tail. So neither shows a regression, and neither rules one out. Both builds fail on a host that withholds a tenth of the machine.

## Five minutes beside the peers

The third machine ran these in order, at dce9503a, with Valkey 9.1.0 and PostgreSQL 15.18 at [their usual settings](../../bench/README.md#settings). Each rate was stepped down after a miss.

    bench/compare --systems valkey --start valkey=210000 --trials 1 --duration 300s --disk 75
    bench/trial 300000 300s
    bench/trial 270000 600s --small-disk

| System | Offered | Seconds run, of those planned | p50, ms | p99 | p99.9 | µs a write | Bytes a write | Withheld |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Waybill | 350,000 | 60 of 60 | 29 | **55.5** | 244 | 29.7 | 286 | 7 |
| Waybill 1.3.0 | 200,000 | 60 of 60 | 13 | 22.9 | 31 | 41.0 | 686 | 3 |
| Valkey | 235,000 | **181** of 300 | 12 | **239** | 491 | 43 | | 0 |
| | 210,000 | 300 of 300 | 11 | 31.5 | 67 | 46 | | 2 |
| Waybill | 330,000 | **60** of 300 | 29 | **888** | 1,337 | 31.1 | | 14 |
| | 300,000 | 300 of 300 | 26 | 42.2 | 59 | 34.2 | 328 | 7 |
| PostgreSQL | 190,000 | **59** of 300 | 17 | **875** | 1,221 | 45 | | 0 |
| | 165,000 | **122** of 300 | 11 | **2,010** | 2,469 | 52 | | 1 |
| | 140,000 | **172** of 300 | 10 | **396** | 635 | 56 | | 0 |
| Waybill, `--small-disk` | 300,000 | **79** of 600 | 31 | **1,077** | 1,843 | 33.6 | | 66 |
| | 270,000 | 600 of 600 | 24 | 43.6 | 75 | 37.2 | 312 | 6 |

Against the rate at which Valkey missed, Waybill's lead is 1.3 times. At the end of five minutes Valkey's processes held 31.7 GiB, and Waybill's three nodes had peaked at 4.3 GiB in all.
Of the 328 bytes, checkpoints are 128, the shared log 121, the long log 43, merges of completion records 25 and merges of the tree 10. In the ten minutes, the worst second had a p99 of 390 ms.

## The released code

The fourth machine ran these in order, at beada64b. The first version, e4eaa77, played its own load.

| | Offered | Seconds | p50, ms | p99 | p99.9 | µs a write | Bytes a write | Withheld |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The first version | 44,800 | 30 | 15 | **60.1** | 92 | 232.8 | | 3 |
| 1.4.0 | 300,000 | 60 | 25 | 42.1 | 58 | 32.5 | 293 | 76 |
| 1.4.0 with TLS and tokens (`--secure`) | 300,000 | 60 | 28 | 47.3 | 66 | 34.3 | 306 | 16 |
| PostgreSQL, with checkpoints put off | 160,000 | **141** of 300 | 10 | **1,370** | 1,799 | 53 | | 0 |
| | 120,000 | **204** of 300 | 10 | **152** | 427 | 65 | | 41 |

PostgreSQL kept up in all five of its trials, with a median of 10 to 17 ms, and missed only in the tail. We guessed that checkpoints stalled it, so the last two trials had `shared_buffers=14GB`, `max_wal_size=100GB` and `checkpoint_timeout=30min`.
That did not cure it, and we did not find the cause. A better setting may exist, so these misses support no ratio.

This machine also ran [writes to two records](../atomic-writes.md#beside-postgresql), as did the second.

## Eight gateways

The second machine ran `bench/trial 300000 15s --scanners 0 --hubs 8 --hub-in-flight 4096 --bad-links 0` once for each build. Both kept up.
Version 1.3.0 had a p99 of 25 ms and took 25.6 µs a write, with 3 s withheld. The new build, 8eace91f, had 32 ms and took 26.8 µs, with 43 s withheld.

## Each way in

The fifth machine ran `taskset -c 8-15 go run ./bench/ways -server-cpus 0-7 -only '/30ms/100$'` once, a way at a time, on the released code. So the client was 30 ms from three nodes on eight cores, with events of 100 bytes.
The host withheld under a second. Every answer was right, and every trial that has [a goal](ways-in.md#where-it-stands) met it.

| | Go | HTTP | gRPC | Java | Python | TypeScript |
|---|--:|--:|--:|--:|--:|--:|
| `flood`, a second | 27,285 | 24,534 | 24,767 | 13,403 | 6,701 | 11,499 |
| The nodes' µs for each of those | 96 | 52 | 45 | 65 | 80 | 67 |
| `alone`, a second | 6,608 | 6,592 | 5,833 | | | |
| `tasks`, a second | | | | | 7,575 | |
| `paced`, p99 in ms | 35 | | | 66 | 68 | 69 |
| `puts`, a second | 5,777 | | | 2,921 | 2,308 | 3,214 |
| `backlog`, a second | 5,946 | | | 2,717 | 2,950 | 3,193 |
| `van`, median in ms | 37 | | | 50 | 48 | 45 |

Python is slower than in that page's run on another quiet machine, which had 9,100 for `flood` and 2,980 for `puts`. Each is a single run, and we did not look for a cause.

## What stands in the way

At 400,000 a second on a quiet host, the new build keeps up with a median of 33 ms, but its p99 is over half a second. The misses at 330,000 and 370,000 have the same shape.
In the one at 330,000, the median second had a p99 of 39 ms in the first 20 s, 43 ms in the next, and 351 ms in the third. So a backlog builds up for seconds at a time.
These runs did not trace whether merges or the disk start it. [The peak](../the-peak.md#what-stands-in-the-way) has the account of the processors, which have about a tenth to spare.

The aged load was not run again on these machines, for Waybill or for PostgreSQL.
