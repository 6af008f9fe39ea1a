# Runs on one machine

A diary of the measurements of speed on one large machine, the newest first. The *baseline* is the first working version, commit e4eaa77.
A write went from about 240 µs of CPU there to 23 at the best rate, and that rate from about 40,000 a second to about 387,000. Batched PostgreSQL was level or a little ahead until the last round of work.

## Before 1.0

After the work that [the roofline](../roofline.md) guided. Each group of runs had an idle virtual machine of 32 EPYC cores, with the nodes on 12. No run gave a wrong answer, and all are here.
*Waited* is how many seconds all the cores together waited for their host. `bench` now gives each node four of the 12 cores, where older versions share them. That is [part of the gain](../threads.md#fewer-threads) over those.

| Goal | Measured | |
|---|---|---|
| 1.25 times batched PostgreSQL | 1.68 times, by the medians of three runs | met |
| 500,000 writes a second, as a far goal | 387,000; fed by gateways, 497,000 | **missed** |
| At 200,000 a second, at most 30 µs a write | 36 to 39 | **missed** |
| At 200,000 a second, p99 at most 20 ms | 19 to 26 | **missed** |
| The best rate holds for ten minutes | at 320,000, p99 was 105 ms | **missed** |

### Against the peers

    bench/compare --json --systems waybill,postgres,waybill-gateways,nats \
        --start waybill=370000,waybill-gateways=520000,postgres=220000,nats=70000

At 3fec2b7, with the default durations. Every search was finished. NATS had one run only, and etcd none.

| Best rate at p99 ≤ 50 ms, and its µs a write | [Run 1](one-machine/trials-3fec2b7-1.txt) | [Run 2](one-machine/trials-3fec2b7-2.txt) | [Run 3](one-machine/trials-3fec2b7-3.txt) |
|---|--:|--:|--:|
| Waybill | 281,790 (30) | 387,085 (23) | 386,979 (23) |
| PostgreSQL, fed batches | 175,404 (53) | 230,511 (42) | 264,148 (37) |
| Waybill, fed by gateways | 414,217 (18) | 595,737 (14) | 497,307 (15) |
| NATS JetStream | | | 80,136 (84) |
| Waybill over PostgreSQL | 1.61 | 1.68 | 1.47 |
| Waited | 674 | 18 | 9 |

### At 200,000 a second

    WAYBILL=../baseline/bin/waybill bench/trial 44800 15s
    WAYBILL=../15bf6d6/bin/waybill bench/trial 200000 15s
    bench/trial 200000 15s
    bench/trial 200000 15s --follow-ups

These ran in turn, three times, and each cell has the three in order. The baseline ran at about its best rate, as it cannot take 200,000.

| | p50, ms | p99 | p99.9 | Max | CPU, µs a write | The largest node, MiB |
|---|---|---|---|---|---|---|
| The baseline, at 44,800 | 21.0, 13.1, 14.1 | 84.0, 49.9, 51.2 | 127, 89, 93 | 175, 121, 161 | 240, 229, 234 | 469, 467, 462 |
| 15bf6d6 | 38.9, 22.1, 27.0 | 93.6, 45.8, 58.7 | 129, 64, 77 | 219, 103, 122 | 52.4, 51.4, 53.3 | 1,050, 1,052, 1,046 |
| **1da99e8** | 12.0, 8.6, 11.0 | 26.4, 18.6, 23.3 | 36, 30, 41 | 51, 47, 62 | 38.8, 36.3, 38.5 | 713, 703, 728 |
| with follow-ups | 18.3, 12.6, 17.5 | 38.1, 25.3, 33.3 | 62, 36, 53 | 96, 52, 82 | 41.7, 38.9, 41.6 | 947, 924, 949 |
| Waited | 56, 5, 27 | | | | | |

The follow-ups landed within 88, 49 and 76 ms at p99. Before that, `bench/trial 200000 10s` at 56d8b23 gave 37.6 and 37.2 µs, at a p99 of 23.4 and 25.2. With 380,000 it gave 23.7 µs and 46.9 ms.
The final code, f3518ab, cost 38.6, 38.3 and 37.8 µs in three runs of 15 s, at a p99 of 24.2, 22.7 and 21.4 ms.
Near the new best rate, one run of `bench/trial 370000 8s` with 15bf6d6 kept up, at 31.2 µs a write, but its p99 was 331 ms. The new code had 41 ms in the comparison's two quiet runs, on another machine.

**Can the pacer buy the 30 µs?** At this rate the nodes are about 62% busy, so it adds no batching delay. We fixed the delay and the time between rounds by hand, in a build of c3c5cb9, for one run of 8 s each (82 s waited).

| Delay, ms | 0 | 0 | 0 | 4 | 8 | 8 | 14 | 27 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Between rounds, ms | 1 | 2 | 3 | 1.5 | 1 | 2 | 2 | 1.5 |
| CPU, µs a write | 37.9 | 34.8 | 33.5 | 33.9 | 34.6 | 31.3 | 28.7 | 27.3 |
| p99, ms | 25.3 | 25.7 | 30.5 | 19.0 | 25.6 | 27.1 | 32.5 | 39.5 |

It can, for a p99 of about 30 ms. No setting met both goals. The fourth looked like a gain for nothing, so it ran after each group of the table above: 39.4, 33.9 and 37.6 µs, at a p99 of 24.1, 18.8 and 23.4.
That is within the noise of the pacer as it is, which we kept.

### Ten minutes

    waybill bench --rate 320000 --duration 10m --window 1m --check-time 1s --drain 10s --server-cpus 0-11 --load-cpus 12-31

One run, at f3518ab (20 s waited). The disk could not hold the best rate: this one wrote 75 GB, and left it 97% full. The nodes kept up, with 319,964 writes a second,
but **p99 was 105 ms**. p50 was 25 ms, p99.9 326 and the longest wait 0.87 s. All 42,850 retries inside the window got their original results, and all 13,298 past it had expired.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Seconds whose p99 was over 50 ms | 23 | 47 | 15 | 14 | 19 | 14 | 16 | 9 | 24 | 37 |
| The worst second's p99, ms | 166 | 183 | 83 | 96 | 110 | 78 | 74 | 66 | 98 | 486 |

A write cost 29.7 µs, where short trials near this rate cost about 27, and the largest node reached 1,820 MiB of its 2,048, where they end under 1,000. We took no profile, so we do not know what makes the tail.
Nor did we try a lower rate, so **the best rate that holds for ten minutes is not known**.

### Repair, and other shapes of load

One run each, at c3c5cb9.

| | |
|---|---|
| `FILL=60 DURING=12 bench/refill bin/waybill` | 1,049 MB in 3.9 s, or 272 MB/s. At 100,000 writes a second p99 was 47 ms, and 62 in the worst second. |
| `go test ./test -run '^$' -bench Add -benchtime 500000x` | One record: 22 µs if small, and 27 if large. 2,000 records: 34 and 49 µs. |
| `go test ./test -run '^$' -bench Uncached -benchtime 30000x` | 35,000 writes a second |

## At d9b8542

After the new admission, liveness and client, patches and prefetching. **A write costs what it did, and the tail near the limit is worse.** These alternated with 15bf6d6 on an idle machine of 32 EPYC cores,
whose host made them wait 2 to 18 s a run. 15bf6d6 always asked for huge pages, and at d9b8542 that was a flag, [since removed](../memory.md#huge-pages-by-default). Each cell has three runs, in order.

| `bench/trial` | p99, ms | CPU, µs a write |
|---|---|---|
| `170000 8s` at 15bf6d6 | 55.4, 25.1, 22.0 | 57.6, 55.5, 53.6 |
| at d9b8542 | 31.6, 35.1, 38.5 | 55.3, 56.1, 54.8 |
| with `--huge-pages` | 24.9, 26.0, 24.4 | 53.2, 53.4, 53.4 |
| `230000 8s` at 15bf6d6 | 63.7, 39.7, 41.4 | 45.7, 45.2, 45.1 |
| at d9b8542, without huge pages | 56.8, 82.9, 117 | 45.2, 46.2, 45.2 |

We had expected the engine's saving, from 17 to 8 µs in [its own benchmark](../by-the-packet.md), to show here. Our guess at why it does not: the pacer batches less as processors come free,
so a saving is spent on more packets. We have not shown that.

    bench/compare --json --duration 8s --warmup 2s --trials 4 --start waybill=200000,postgres=220000,waybill-gateways=330000,nats=75000

That ran on another such machine, with huge pages. The last two rows had three trials, so their searches are not finished. etcd was left out. [The third run's trials](one-machine/trials-d9b8542.txt).

| Best rate at p99 ≤ 50 ms | Run 1 | Run 2 | Run 3 | CPU, µs a write |
|---|--:|--:|--:|--:|
| Waybill | 166,606 | 218,765 | 218,753 | 44 to 55 |
| PostgreSQL, fed batches | 210,822 | 210,241 | 220,264 | 41 to 43 |
| Waybill, fed by gateways | 301,170 | 301,469 | 300,812 | 30 to 31 |
| NATS JetStream | 62,601 | 74,793 | 62,531 | 84 to 101 |
| Seconds that the cores waited, for the first two rows | 70 | 4 | 7 | |

## At 15bf6d6

An outside review ran `bench/compare` on a quiet 32-core machine, with three trials a system, three times in turn with the baseline. Searches this short are coarse.

| Best rate at p99 ≤ 50 ms | Run 1 | Run 2 | Run 3 | CPU µs a write, near 200,000 |
|---|--:|--:|--:|--:|
| Waybill | 158,000 | 208,000 | 110,000 | 49 to 53 |
| PostgreSQL, fed batches | 201,000 | 241,000 | 201,000 | 42 to 46 |
| NATS JetStream | 79,000 | 86,000 | 42,000 | |
| The baseline | 40,000 | 40,000 | 50,000 | |
| Seconds that the cores waited for their host | 113 | 2 | 48 | |

## Up to 8eec929

Measured on 32-core AMD EPYC virtual machines: 3 nodes and 2,000 shards on cores 0-11, and the load on the rest.
No run gave a wrong answer. Every run of this series is here, except a warm-up of 3 s on each of three fresh machines.

Their hosts had other tenants, **which moves the best rate by tens of percent**. *Waited* is how many seconds
all the cores together waited for the host's, during a run or a group of runs. Waits for answers are in milliseconds,
on clean links. CPU is microseconds a write on all three nodes. Memory is the largest node's resident MiB at the end.
Build first, with `go build -o bin/waybill ./cmd/waybill`. The window is half a trial's duration.

| Goal | Measured | Commit | |
|---|---|---|---|
| 120,000 writes/s at p99 ≤ 50 ms | 220,000 for 3 minutes; for 15 s, 259,000 | 8eec929 | met |
| 2.5 times the best peer | 0.84 times batched PostgreSQL; 0.56, 1.15, 0.83, 0.75 and 0.90 times in earlier runs | 8eec929 | **missed** |
| At half the rate, p99 ≤ 20 and p99.9 ≤ 50 | at 160,000: 13.6 and 22.4 | 8eec929 | met |
| One counter takes 100,000 writes/s | 105,000, at p99 13.6 and 18.1 | 8eec929 | met |
| Other shards keep their p99 beside it | on 20,000 writes/s: from 13.7 to 12.7; on 90,000: from 12.6 to 16.6, and to 33.0 on a crowded host at 488f306 | 8eec929 | met on 20,000; **4 ms more** on 90,000 |
| 70% of the rate with data 3 times the memory | 140,000 with 5.9 times: 88% of 160,000, and 70% of 200,000; no higher rate was tried | 3fe590b | met |
| The same, when writes go to cold keys | 140,000 at p99 41.0 | 3fe590b | met |
| A late retry costs at most twice a first attempt | 43 µs against 58, with a window of 20 s | 9ce6f5e | met |
| A node needs at most 2 GiB | 1,187 MiB at the peak of 3 minutes | 8eec929 | met |
| An idle connection costs at most 20 KiB | 2.3 KiB, or 9.0 with TLS, the kernel's buffers aside | 9ce6f5e | met |
| An idle cluster uses at most 15% of a core | 11.6% | 488f306 | met |

[faults.md](faults.md) has the faults, and a run of ten minutes.

## At 8eec929

The host was faster in this half hour than it had been two hours before, for the peers too. **The higher figures do not show a faster program.** What the cores waited was not recorded.

    bench/compare --json --trials 4 --budget 8m --start waybill=180000,postgres=215000,nats=75000,etcd=39000

[Its trials](one-machine/trials.txt) ([plot](one-machine/latency.svg)) gave Waybill 259,382 writes a second, PostgreSQL 309,742, NATS JetStream 108,000 and etcd 56,020. Each failed at a fifth more, and no search was finished.

Three times in turn, `bench/best 40000 2 10s` ran with the baseline, and `bench/best 178571 2 10s` with 8eec929. Neither reached a rate that fails.

| | p99 | p99.9 | CPU |
|---|---|---|---|
| The baseline at 44,800 | 20.0, 20.7, 21.1 | 34.3, 36.3, 38.5 | 204, 210, 197 |
| 8eec929 at 199,999 | 19.9, 17.8, 24.8 | 28.0, 27.0, 33.1 | 43, 43, 46 |

| `bench/trial`, one run each | p50 | p99 | p99.9 | Max | CPU | Memory |
|---|--:|--:|--:|--:|--:|--:|
| `220000 180s` | 13.0 | 26.2 | 36.8 | 82 | 43.0 | 1,187 |
| `160000 180s` | 7.0 | 13.6 | 22.4 | 54 | 49.0 | 1,133 |
| `90000 20s` | 7.5 | 12.6 | 17.3 | 30 | 55.0 | 982 |
| `90000 15s --hot-rate 105000` | 7.5 | 16.6 | 28.9 | 48 | 40.0 | 1,005 |
| `20000 15s` | 9.1 | 13.7 | 15.2 | 22 | 100 | 479 |
| `20000 15s --hot-rate 105000` | 7.3 | 12.7 | 18.9 | 32 | 38.6 | 969 |

## On a Xeon

These ran on a 32-core Xeon virtual machine, where a write costs less than on the others. The first is at 20453e8, and the rest at 5a6ef2e. The two in the middle alternated.

| `bench/trial` | p99 | p99.9 | CPU | Memory |
|---|---|---|---|--:|
| `200000 10m --window 1m --churn 50` | 30.2 | 74.0 | 44.6 | 1,329; 1,413 at the peak |
| `220000 15s` | 46.9, 35.3, 34.3 | 92.9, 66.4, 65.1 | 39 to 41 | 1,055 |
| `44800 15s`, with the baseline | 23.7, 23.2, 20.3 | 37.4, 41.4, 31.1 | 204 to 210 | 464 |
| `100000 20s` | 12.4 | 20.4 | 53.0 | 1,027 |

No higher rate was tried for either. In the ten minutes no shard changed its owner or term, and the longest wait was 0.32 s.

## At 488f306

488f306 alternated with the baseline:

    WAYBILL=../baseline/bin/waybill bench/best 40000 2 15s
    bench/best 178571 2 15s

| Trials, as offered rate: p99 | Waited | The baseline's, just before | Waited |
|---|--:|---|--:|
| 178,571: 41.2; **199,999**: 42.6 | 6 | 40,000: 38.3; **44,800**: 31.6 | 0 |
| 178,571: 29.3; **199,999**: 36.5 | 4 | **40,000**: 27.6; 44,800: 57.8 | 3 |
| **178,571**: 27.9; 199,999: 52.4 | 7 | 40,000: 26.3; **44,800**: 28.2 | 0 |

That is 4 to 5 times the rate, though four of the six searches ended without finding a rate that fails. A write cost 50 to 55 µs, against 219 to 246.

| `bench/trial`, at 488f306 | p50 | p99 | p99.9 | Max | CPU | Memory | Waited |
|---|--:|--:|--:|--:|--:|--:|--:|
| `160000 180s` | 19.1 | 46.9 | 74.4 | 187 | 61.2 | 1,251 | 134 |
| `90000 20s` | 7.0 | 13.2 | 22.5 | 50 | 73.0 | 869 | 7, with the next |
| `90000 15s --hot-rate 105000` | 13.9 | 33.0 | 52.2 | 90 | 48.5 | 905 | |
| `20000 15s` | 7.2 | 12.8 | 26.8 | 58 | 115 | 527 | 3, with the next |
| `20000 15s --hot-rate 105000` | 7.4 | 15.1 | 35.8 | 50 | 47.9 | 897 | |
| `370000 15s --scanners 0 --hubs 64 --bad-links 0 --reads 0` | 47.6 | **426** | 467 | 524 | 28.1 | 1,058 | 21 |

The last row was then run alternately with 4893a6e, whose p99 was 469, 64.8 and 70.8. That of 488f306 was 45.6, 63.6 and 34.4.
[The journal](../storms.md#memory-that-would-not-level-off) has such runs of the standard load, where a node needs about 340 MiB less than it did.

    bench/compare --json --trials 4 --budget 8m --start waybill=190000,postgres=230000,nats=72000,etcd=40000

[Its trials](one-machine/trials-488f306.txt) (30 s waited) gave Waybill 190,186 writes a second, PostgreSQL 210,760, NATS JetStream 75,328 and etcd 38,278.

## At 3ef2e05 and 3fe590b

3ef2e05 differs from 3fe590b only in the name of one file of the log, and a check when it is opened. Each alternated with the baseline:

    WAYBILL=../baseline/bin/waybill bench/best 40000 2 15s      # from 44800 beside 3fe590b
    bench/best 178571 2 15s                                     # from 200000 at 3fe590b

| Commit | Trials, as offered rate: p99 | Waited | The baseline's, just before | Waited |
|---|---|--:|---|--:|
| 3ef2e05 | 178,571: 146; **159,438**: 34.5 | 23 | 40,000: 58.6; **35,714**: 49.6 | 18 |
| | 178,571: 50.4; **159,438**: 30.4 | 8 | 40,000: 62.4; **35,714**: 39.6 | 1 |
| | 178,571: 28.5; **199,999**: 48.3 | 2 | 40,000: 30.6; **44,800**: 37.9 | 1 |
| 3fe590b | 200,000: 124; **178,571**: 47.5 | 25 | 44,800: 64.8; 40,000: 57.9 | 20 |
| | **200,000**: 45.1; 224,000: 101 | 15 | 44,800: 59.4; **40,000**: 49.3 | 1 |
| | 200,000: 77.2; **178,571**: 34.5 | 17 | 44,800: 66.6; **40,000**: 44.8 | 3 |

That is 4.5 to 5 times the rate, in steps of 12%. A write cost 49 to 61 µs, against 223 to 275.

| `bench/trial` | Commit | p50 | p99 | p99.9 | Max | CPU | Memory | Waited |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `160000 180s` | 3ef2e05 | 17.6 | 35.3 | 49.7 | 116 | 61.9 | 1,698 | 12 |
| `370000 15s --scanners 0 --hubs 64 --bad-links 0 --reads 0` | 3ef2e05 | 17.5 | 30.5 | 42.7 | 74 | 25.5 | 1,376 | |
| `160000 180s` | 3fe590b | 16.2 | **57.2** | 93.2 | 206 | 59.6 | 1,705 | 75 |
| `180000 180s` | 3fe590b | 28.8 | **137** | 207 | 400 | 58.8 | 1,718 | 143 |
| `90000 20s`, the median of three | 3fe590b | 7.0 | 13.2 | 21.1 | 45 | 72.6 | 1,058 | 4 |
| `20000 15s` | 3fe590b | 7.1 | 13.0 | 53.2 | 75 | 129 | 467 | |
| `20000 15s --hot-rate 105000` | 3fe590b | 7.5 | 14.8 | 22.2 | 44 | 49.5 | 1,021 | |
| `90000 15s --hot-rate 105000` | 3fe590b | 9.6 | 23.2 | 55.1 | 81 | 44.8 | 1,261 | 1 |
| `195000 15s` | 3fe590b | 17.5 | 36.1 | 79.4 | 110 | 50.3 | 1,305 | |
| `150000 15s` | 3fe590b | 8.1 | 16.7 | 27.6 | 47 | 55.9 | 1,223 | 1 |
| `150000 15s --secure` | 3fe590b | 12.3 | 25.6 | 50.0 | 79 | 61.5 | 1,266 | |

With 64 clients, 3fe590b passed 330,000 and 369,600. **Below the best rate a write costs about 15% more CPU than at a9c831f**, probably because nodes now wait less for company.

    bench/compare --json --trials 4 --budget 8m --start waybill=185000,postgres=215000,nats=80000,etcd=40000

| Writes/s | [At 3ef2e05](one-machine/trials-3ef2e05.txt), 36 s waited | [At 3fe590b](one-machine/trials-3fe590b.txt), 8 s waited |
|---|--:|--:|
| Waybill | 185,021 | 191,523 |
| PostgreSQL, in batches of up to 500 | 247,037 | 229,545 |
| NATS JetStream | 66,906 | 83,620 |
| etcd, in batches of up to 128 | 38,257 | 40,028 |

At 3fe590b, `COLD_RATE=140000 bench/small-memory 140000` gave a p99 of 34.2 for the standard load and 41.0 for the cold counters, at 70 µs a write, with 4,533 MiB in a node's directory (5 s waited).

## A hot shard, and later pacing

15579f1 and 531ab96 ran alternately, three times each. The tables below this one are all from before
[these changes](../hot-shard.md). Each cell has the three runs' p99, in order.

| `bench/trial` | 15579f1 | 531ab96 | CPU at 15579f1 | CPU at 531ab96 |
|---|---|---|--:|--:|
| *Waited, in each group of six* | 37, 6, **360** | 3, 21, **292** | | |
| `20000 15s` | 18.1, 13.5, 20.0 | 12.7, 93.8, 21.9 | 99-152 | 105-152 |
| `20000 15s --hot-rate 105000` | 59.2, 14.5, 31.9 | 14.6, 15.8, 30.4 | 42-54 | 43-55 |
| `90000 15s` | 15.0, 11.9, 18.9 | 12.1, 14.5, 35.2 | 59-71 | 64-87 |
| `90000 15s --hot-rate 105000` | 53.5, 35.9, 140 | 25.0, 22.7, 103 | 44-50 | 46-50 |
| `125000 15s` | 23.4, 20.5, 83.5 | 14.8, 14.4, 51.0 | 56-66 | 60-71 |
| `250000 40s` | 191, 68.9, 595 | 73.0, 175, 451 | 42-44 | 42-44 |

The third pair met a crowded host. We do not know what caused the 93.8. The hot writes' own p99 at 531ab96 was 16 to 28 in the first two runs.
A node had up to 180 MiB more resident, and 1,634 MiB at most.

On a shared Xeon, where a write costs less, one run of `250000 75s` at 531ab96 had a p99 of 40.3, at 37.9 µs a write and 1,615 MiB.

## Against the baseline

Build the baseline, e4eaa77, elsewhere. The two ran alternately, in this order:

    WAYBILL=../baseline/bin/waybill bench/best 40000 2 15s
    bench/best 200000 2 15s

| Commit | Best | Trials, as offered rate: p99 | CPU | Memory | Waited |
|---|--:|---|--:|--:|--:|
| e4eaa77 | 35,714 | 40,000: 66.6; 35,714: 37.7 | 257-264 | 462 | 16 |
| 9ce6f5e | none | 200,000: 156; 178,571: 118 | 51-55 | 1,234 | 51 |
| e4eaa77 | 44,800 | 40,000: 44.8; 44,800: 47.2 | 226-250 | 461 | 7 |
| 9ce6f5e | none | 200,000: 77.8; 178,571: 63.6 | 50-53 | 1,223 | 66 |
| e4eaa77 | 44,800 | 40,000: 40.0; 44,800: 45.2 | 226-248 | 459 | 3 |
| 9ce6f5e | 178,571 | 200,000: 58.1; 178,571: 34.2 | 51 | 1,152 | 6 |

A write costs 4.4 to 5 times less CPU. The best rate was 4.0 times as high in the one quiet pair. The others give no ratio.

In three earlier pairs, with 38 to 658 s waited,
nothing passed. The baseline had a p99 of 57 to 1,119 at 31,887 to 40,000 writes a second, and 8df7807 one of 60 to
1,961 at 159,438 to 200,000.

## Against the peers

    bench/compare --json --trials 4 --budget 8m --start waybill=190000,postgres=216000,nats=55000,etcd=42000

| System | [At 9ce6f5e](one-machine/trials-9ce6f5e.txt), 10 s waited | p99 | CPU | [At 8df7807](one-machine/trials-crowded.txt), 273 s waited |
|---|--:|--:|--:|--:|
| Waybill | 217,992 | 46.2 | 48 | 131,863 |
| PostgreSQL, in batches of up to 500 | 188,749 | 42.0 | 50 | 236,482 |
| NATS JetStream | 95,022 | 46.2 | 75 | 55,026 |
| etcd, in batches of up to 128 | 42,007 | 26.2 | 119 | 44,096 |

Waybill and batched PostgreSQL each won one of these two runs.
NATS's search at 9ce6f5e ran out of trials, so its best may be higher; overloaded, it did 119,050. The run at 8df7807 had
five trials each. [The jobs differ.](../../bench/README.md)

**Fed as the peers are,** by 64 clients with no bad links and no reads, Waybill passed every rate that was tried (a9c831f,
6 s waited): 260,000 to 365,281, at p99 33 to 36. The last cost 25.6 µs a write.
This is not the standard load, and no peer ran beside it.

    bench/best 260000 4 15s --scanners 0 --hubs 64 --bad-links 0 --reads 0

## Single trials

Each row is one run of `bench/trial` with these arguments, at a9c831f. The last three are at 9ce6f5e, and also have
`--window 20s --warmup 19s`.

| Arguments | Writes/s | p50 | p99 | p99.9 | Max | CPU | Memory | Waited |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `180000 180s` | 180,127 | 24.5 | 62.3 | 123 | 327 | 54.5 | 1,642 | 65 |
| `160000 180s` | 159,996 | 20.4 | 30.5 | 38.1 | 66 | 53.8 | 1,638 | 5 |
| `90000 20s` | 90,012 | 6.8 | 12.0 | 16.8 | 36 | 60.7 | 925 | 2 |
| again | 89,997 | 6.8 | 12.7 | 23.4 | 56 | 61.9 | 942 | |
| again | 90,038 | 7.0 | 15.6 | 19.6 | 34 | 63.8 | 931 | |
| `20000 15s` | 19,955 | 7.2 | 13.0 | 42.7 | 65 | 111 | 421 | 4 |
| `20000 15s --hot-rate 105000` | 125,453 | 8.0 | 19.4 | 59.9 | 91 | 44.6 | 1,250 | |
| `125000 15s` | 125,002 | 13.7 | 132 | 215 | 263 | 57.8 | 1,068 | |
| `90000 15s --hot-rate 105000` | 195,410 | 23.4 | 44.1 | 66.4 | 107 | 45.5 | 1,216 | |
| `150000 15s` | 149,950 | 21.5 | 31.4 | 39.1 | 62 | 56.7 | 989 | 18 |
| `150000 15s --secure` | 150,086 | 23.4 | 41.8 | 80.5 | 115 | 61.9 | 1,160 | |
| `40000 12s --retry-rate 0` | 39,949 | 7.0 | 12.5 | 18.9 | 32 | 95.0 | 710 | 9 |
| `40000 12s --retry-rate 40000 --retry-age 19s` | 40,035 | 6.9 | 12.9 | 21.2 | 30 | 121 | 727 | |
| `80000 12s --retry-rate 0` | 80,002 | 7.4 | 14.1 | 22.0 | 40 | 76.3 | 936 | |

- **The same total without a hot key** gives the others about the same p99: 22.7 at 131,946 and 37.1 at 190,000
  in the comparison's trials. We do not know what caused the 132 at 125,000.
- **TLS and tokens** cost 9% more CPU, and 10 ms at p99.
- **Retries.** 24,100 a second were counted, and added 1.03 cores. 40,100 more first attempts added 2.31.
  With so short a window, no retry had to go to a cold disk.

## Data larger than memory

    COLD_RATE=140000 bench/small-memory 140000

Each node has `--memory 512MiB` in a cgroup of 768 MiB, which counts the page cache. Large events first put 4,109 MiB
in a node's directory, log included. The standard load hardly reads them, so ten million counters follow, written at random.

The standard load had p99 31.6 at 60.6 µs a write (3 s waited). Our time limit cut off that run's counters, whose final read
takes minutes. Run alone, they had p99 65.7 at 66.8 µs (251 s waited). No node passed 420 MiB.

## HTTP/JSON, and idling

- `taskset -c 12-31 go run ./bench/http`: 57,037 writes/s, with p50 18.4 and p99 33.2 (a9c831f). This is a closed loop
  of 1,024 writers that add to counters, and not the standard load.
- `bench/idle` gives the idle cluster's CPU, and `BenchmarkStream` in `internal/transport/server` an idle connection's memory.

## Format 5 against 1.1.0

Do the new time, lineages, cuts and the shared turns cost a write anything? `50b458a6` and `4bcf97b7` took turns on an idle virtual machine of 32 cores:

    waybill bench --rate 200000 --duration 30s --check-time 3s --server-cpus 0-11 --load-cpus 12-27

| | µs of CPU a write, by run | p99 in ms, by run |
|---|---|---|
| 1.1.0 | 39.7, 37.7, 38.0, 37.5 | 50.1, 23.9, 25.4, 20.6 |
| Format 5 | 38.7, 38.2, 38.0, 37.6 | 24.8, 24.3, 21.8, 20.3 |

The medians are 37.85 and 38.1 µs, and the second is within the first's range. The host was crowded in the first run. No answer was wrong.
