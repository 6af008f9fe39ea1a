# The speed after 1.4.0

**The target of 360,000 writes a second for five minutes at a p99 of 50 ms is missed, in all three runs.** The nodes kept up with 360,000 and 390,000, and every backlog cleared, but a few bad spells decided each p99.
A write takes 13% less processor time than in 1.4.0. No run had a wrong answer.

| | Target | Measured |
|---|--:|---|
| Five minutes at a p99 of 50 ms | 360,000 a second | **Missed.** The p99 was 79 and 952 ms, and 446 ms at 390,000. |
| A write at 330,000 a second, with a fixed delay | 26 µs | Met in two runs of three: 25.0, 24.3 and **26.3**. |
| A kill and a pause under load | 0.5 s and 2 s | **Missed**, [as by 1.4.0](#a-kill-and-a-pause). |

These runs were on three virtual machines of 32 cores (AMD EPYC) that ran nothing else. We gave up two more before any run, as their hosts withheld over 4 s from 26 busy loops of 8 s.
*Withheld* is the processor time that the host kept from the whole machine during a run, in seconds. Version 1.4.0 is d1df6ef1.
Each build was loaded by its own generator, and built with `CGO_ENABLED=0 go build -pgo cmd/waybill/cpu.pgo`, except that `bench/ways` builds its own without the profile.

## Five minutes, in turn with 1.4.0

The third machine ran these in order. The new build is 4513ae65. The rule was set beforehand: begin at 390,000, and go down to 360,000 if that misses.

    bench/seconds bin/waybill RATE SECONDS
    bench/compare --systems valkey --start valkey=210000 --trials 1 --duration 300s --disk 75

| Round | Build | Offered | Seconds | Applied | p50, ms | p99 | p99.9 | µs a write | Withheld |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 1.4.0 | 390,000 | 60 | 390,399 | 31.6 | **589** | 772 | 27.5 | 1 |
| | New | 390,000 | 300 | 390,083 | 27.3 | **446** | 1,272 | 26.3 | 4 |
| 2 | 1.4.0 | 360,000 | 60 | 360,054 | 27.0 | 42.7 | 61 | 28.8 | 0 |
| | New | 360,000 | 300 | 359,976 | 25.9 | **78.8** | 215 | 27.7 | 35 |
| 3 | 1.4.0 | 360,000 | 60 | 360,005 | 26.5 | 42.6 | 59 | 28.5 | 1 |
| | Valkey 9.1.0 | 210,000 | 300 | 209,998 | 9.6 | 31.3 | 90 | 46 | 0 |
| | New | 360,000 | 300 | 359,961 | 25.2 | **952** | 2,818 | 27.2 | 3 |

One later pair ran for five minutes at 330,000 a second, with no wrong answer. No run of Valkey was beside it, so **these runs support no ratio to Valkey**.

| Build | p50, ms | p99 | p99.9 | µs a write | Withheld |
|---|--:|--:|--:|--:|--:|
| 1.4.0 | 29.7 | **523** | 878 | 32.2 | 11 |
| 4012cf4a | 20.4 | 35.0 | 56 | 28.6 | 2 |

In the middle of each round, both builds ran with `WAYBILL_FIXED_DELAY=27ms`. The first pair was under the profiler.

    TOP=10 AFTER=14 bench/profile bin/waybill --rate 330000 --duration 25s --server-cpus 0-11 --load-cpus 12-31
    bench/trial 330000 25s

| Round | 1.4.0: µs a write | p50, ms | p99 | Withheld | New: µs a write | p50, ms | p99 | Withheld |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 29.4 | 27.9 | 81.2 | 0 | 25.0 | 25.2 | 39.6 | 1 |
| 2 | 28.8 | 27.1 | 39.3 | 0 | 24.3 | 25.1 | 38.5 | 0 |
| 3 | 28.4 | 27.2 | 40.4 | 0 | **26.3** | 26.0 | 41.7 | 15 |

## Where the time goes

The limit is the sum of [the roofline](../roofline.md#the-sum), with its packets and rounds scaled to each rate. The shares are of the nodes' 12 cores, and sending is part of the kernel's.

| The new build's runs | 390,000 | 360,000, round 2 | 360,000, round 3 |
|---|--:|--:|--:|
| µs a write, and the limit | 26.3 and 9.1 | 27.7 and 9.4 | 27.2 and 9.4 |
| The typical write, and the slowest 1%, in ms | 27 and 446 | 26 and 79 | 25 and 952 |
| Computing | 61% | 57% | 56% |
| In the kernel | 26% | 27% | 26% |
| Idle, with the disk at work | 3% | 5% | 5% |
| Otherwise idle | 10% | 11% | 13% |
| Tenths of the run whose median second had a p99 under 50 ms | 9 | 7 | 9 |
| Spells in which a second's p99 passed 75 ms | 11 | 13 | 6 |
| The worst second's p99, ms | 2,277 | 328 | 4,694 |

The profile is of ten seconds at 330,000 a second, in µs a write. Its sums are about 1.3 µs above the means of those whole runs.

| | 1.4.0 | New |
|---|--:|--:|
| Clients' connections, and the kernel's part of that | 10.4, 7.5 | 9.6, 7.3 |
| Rounds and their workers | 11.9 | 10.1 |
| Checkpoints | 5.2 | 4.4 |
| Merges | 1.2 | 0.6 |
| Syncs | 0.7 | 0.5 |
| The scheduler | 0.7 | 0.9 |
| **In all**, with the rest, against a limit of 9.7 | **30.6** | **26.5** |

### Why the slowest were slow

`bench/seconds` shows what else happened in the seconds in which a spell began, for at most five spells of a run. That suggests causes, and proves none.

- **At 390,000,** one backlog between 182 and 211 s decided the p99. In second 184, two nodes merged 17 and 18 MB, where 4 is usual, and had 4 and 5% idle. In that tenth, there were three loads from the store for 100 writes, and the cores were 91% busy.
- **At 360,000, the disk stalled.** Syncs took 64 to 128 ms on all three nodes at once, in seconds 69 and 111 of one run, and about as long in seconds 46 and 53 of the other. The mean sync rose from 0.6 ms to between 1.6 and 2.4 for a minute.
  The nodes share that disk. We did not find out whether the host or their own writing slowed it.
- **A backlog is still slow to clear.** In round 3 it filled at least half of the time from 62 to 91 s, with a fifth of the cores idle or waiting for the disk, and 16 collections where 4 are usual. From then on, each tenth's median second had a p99 of 38 to 41 ms.
- **Collections** coincide with four of the seven other spells that were shown, each with a round of up to 32 or 64 ms on the collecting node.

So two things stand in the way. A write costs nearly three times its limit, which leaves a tenth of the cores to absorb a merge or a collection. And a slow minute of the disk becomes waits of seconds.

## What it costs elsewhere

The first machine ran 74f15a09 and the second 82ab68fc, each in turn with 1.4.0. Both came before the compiler's profile was renewed. No answer was wrong.

### A kill and a pause

    waybill drill --rate RATE --shards 2000 --clients 6000 --duration 30s --faults kill,pause --node-cpus 0-3/4-7/8-11 --load-cpus 12-31

**Neither build keeps the limits of 0.5 s after a kill and 2 s after a pause.** Each cell is the longest wait in seconds, with that after the node's return in brackets.

| Machine | Build | Rate | Kill | Pause of 1.5 s | Pause of 5 s | Second kill | Calm p99, ms | Withheld |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 1.4.0 | 200,000 | 0.41 (**0.72**) | 1.22 (0.28) | **2.48** (1.56) | | 912 | **101** |
| 1 | 74f15a09 | 260,000 | **0.73** (**1.50**) | 1.63 (0.41) | **2.52** (**2.59**) | | 407 | 12 |
| 2 | 1.4.0 | 200,000 | **0.60** (0.43) | 1.18 (0.28) | 2.00 (1.65) | **0.58** (**0.82**) | 880 | 1 |
| 2 | 82ab68fc | 200,000 | 0.20 (0.30) | 1.14 (0.25) | **2.02** (0.64) | **1.58** (**0.60**) | 235 | 1 |

The third row repeats the first, whose host withheld 3%. The calm spell offers nearly twice the rate, and only the last drill found room in it. That one passed, as a drill without a scenario only holds waits to 10 s. The others were inconclusive.
The faults come a few seconds apart, so the node that had the long pause or the second kill owned over 900 shards, where its share is 667. The wait of 1.58 s may be a regression. It is one sample, and we did not trace it.

Later runs on quiet machines found no sign of one, but did not repeat that very case. With `--faults kill --duration 15s`, in turn, the first kill cost 1.4.0 0.25, 0.24 and 0.24 s, and the new build 0.23, 0.25 and 0.23.
A second kill of the same node cost 0.39, 0.48 and 0.35 s against 0.32 each time. With the command above, 1.4.0's second kill cost 1.04 and 0.65 s, and its long pause 2.11 and 2.33 s. So that kill varies widely in 1.4.0 too.
We lost the ten other runs of that command, six of them the new build's, by giving them too little time on hosts that mostly withheld much.
One more run of the new build, on a quiet machine, had time for three faults only: 0.27 s for the kill, 1.24 s for the short pause, and **2.24 s** for the long one.

### Other loads

Each is one run on the first machine.

    bench/trial 300000 30s --secure
    taskset -c 12-31 go run ./bench/parts -server-cpus 0-11 -shape with -clients 3000
    bench/trial 30000 15s --event-size 4000
    RATE=100000 DURATION=20 TIMES=5 DIR=/dev/shm bench/aged --check-time 1s

| Load | Build | Applied | p50, ms | p99 | µs a write | Withheld |
|---|---|--:|--:|--:|--:|--:|
| TLS | 1.4.0 | 300,171 | 31.3 | **335** | 34.3 | 1 |
| | New | 299,965 | 22.6 | 37.0 | 31.8 | 1 |
| Parts | 1.4.0 | 79,284 | 36.6 | 67.6 | | 0 |
| | New | 79,440 | 37.3 | 67.8 | | 0 |
| Large events | 1.4.0 | 29,969 | 2.1 | 8.0 | 216 | 0 |
| | New | 30,070 | **2.7** | **10.8** | 210 | 0 |
| Aged | 1.4.0 | 100,094 | 14.2 | 32.1 | 78.6 | 1 |
| | New | 100,041 | **15.4** | **33.0** | **81.5** | 11 |

The aged store was only five times a node's memory, where the full load has twenty.

### Each way in

The first machine ran `taskset -c 8-15 go run ./bench/ways -server-cpus 0-7 -only '/30ms/100$'` once for each build, with 1 s withheld. Each cell has 1.4.0 and then the new build.
TypeScript did not start there, because its packages had not been installed within the time that we allowed.

| | Go | HTTP | gRPC | Java | Python |
|---|--:|--:|--:|--:|--:|
| `flood`, a second | 27,662 / 26,972 | 25,545 / 24,138 | 25,298 / 24,075 | 12,986 / 12,164 | 8,047 / 6,116 |
| The nodes' µs for each | 87 / 104 | 41 / 52 | 35 / 44 | 65 / 81 | 71 / 84 |
| The client's µs for each | 16 / 20 | 12 / 14 | 7 / 8 | 104 / 156 | 119 / 164 |
| `alone`, a second | 6,753 / 6,580 | 6,859 / 6,500 | 5,873 / 5,554 | | |
| `tasks`, a second | | | | | **4,914** / 5,236 |
| `paced`, p99 in ms | 34 / 35 | | | 64 / 68 | 67 / 70 |
| `puts`, a second | 5,778 / 5,474 | | | 3,591 / 2,808 | 2,542 / **1,769** |
| `backlog`, a second | 6,455 / 5,297 | | | 4,089 / 3,382 | 2,727 / 2,449 |
| `van`, median in ms | 36 / 37 | | | 44 / 46 | 54 / 50 |

The two figures in bold miss their goals. The new build is worse in nearly every cell, but the clients' time rose with the nodes', also that of plain HTTP. To tell a slower host from slower code, the second machine ran three pairs of other trials, with nothing withheld:
`-only '^typescript/(flood|van)/30ms/100$|^(go|http)/flood/0s/100$'`.

| | 1.4.0 | New | The nodes' µs, 1.4.0 | New |
|---|--:|--:|--:|--:|
| Go, `flood` with no delay | 135,223, 130,639, 150,500 | **116,502, 101,324, 136,588** | 33, 33, 29 | 36, 36, 31 |
| HTTP, the same | 93,372, 85,799, 94,669 | 83,313, 92,486, 91,522 | 36, 39, 35 | 37, 38, 36 |
| TypeScript, `flood` | 10,172, 10,961, 11,306 | 9,030, 10,861, 11,151 | 80, 74, 72 | 87, 76, 66 |
| TypeScript, `van`, median in ms | 48, 48, 46 | 49, 48, 45 | | |

The general rise did not show again, so most of it was probably the host. **One Go client that floods was 9 to 22% slower in each pair**, in trials of half a second. We did not look for the cause.
The outboxes of Java and Python were not run again, and that of TypeScript was not run at all.
