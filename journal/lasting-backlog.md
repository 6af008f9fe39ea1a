# The backlog that never ended

Version 1.4.0 carried 300,000 writes a second for five minutes. At 330,000 a backlog built up, and nobody had traced why.
**Any short stall started it, and the checkpoint kept it going.** A checkpoint was one goroutine that needed up to four fifths of a core. Once it was late, the node's buffers filled, and the node admitted nothing while its other cores stood idle.

All runs on this page are single runs of `bench/seconds`, which sets each second's waits beside the nodes' metrics and the kernel's counts. Three nodes had 12 cores and a real disk, on machines that ran nothing else. No run had a wrong answer.

## Five minutes at the rate that first fails

This is commit 012001dd, before the work on speed, at 330,000 writes a second. The waits are those of the median second, and the shares are of the nodes' cores.

| Until, s | p50, ms | p99 | User | Kernel | Idle | Waiting for the disk | Withheld | Collections | µs a write |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 31 | 27 | 41 | 60% | 25% | 9% | 5% | 1% | 3 | 30.7 |
| 61 | 28 | 47 | 65% | 24% | 6% | 4% | 0% | 6 | 32.4 |
| 91 | 28 | 45 | 63% | 25% | 7% | 4% | 0% | 2 | 31.6 |
| 121 | 27 | 41 | 64% | 24% | 8% | 4% | 0% | 5 | 31.6 |
| 151 | 34 | 75 | 65% | 23% | 6% | 4% | 2% | 6 | 32.3 |
| 181 | 812 | 5,696 | 59% | 16% | **18%** | 3% | 4% | 10 | 29.7 |
| 211 | 814 | 13,418 | 61% | 15% | **19%** | 3% | 3% | 12 | 29.5 |
| 241 | 892 | 19,358 | 60% | 14% | **21%** | 2% | 3% | 12 | 29.4 |
| 271 | 520 | 24,691 | 64% | 16% | **17%** | 2% | 1% | 19 | 29.5 |
| 299 | 312 | 21,660 | 64% | 18% | **14%** | 3% | 1% | 15 | 27.8 |

[The limit](roofline.md) is about 10 µs a write, and 0.6 ms for a wait. Of the 32.9 µs in a profile without a backlog, clients' packets took 7.8 in the kernel and 3.2 in the port, the rounds 12.8, checkpoints 5.9 and merges 1.6.
The machines were busy, so the first task was to give each less to do.

Eight seconds had a p99 of over 75 ms after a calm one. Three had a collection, and in three others the host withheld 3% or more. The last, at 141 s, lost 11%, and the cluster never came back. A large merge of completion records fell into the following minute.

## Why it lasted

Idle time rose in the backlog, so the processors were not what held it. These are one node in a backlog and its two peers, at 430,000 a second.

| Node | Its cores are busy | Calls wait for admission | Calls in progress | The store's buffers, MB |
|---|--:|--:|--:|--:|
| 1 | 89% | 0 | 2,006 | 191 |
| 2 | 92% | 0 | 2,352 | 167 |
| 3 | 81% | 55,078 | 2,732 | 223 |

A node stops admitting when its buffers reach four checkpoints, which is 268 MB here. All three nodes' checkpoints were late all the time, and the third kept meeting that bound.
A profile by tenths of a second showed the same. A node that worked off a backlog gave its checkpoint under half a core, since that yielded every 0.3 ms. After two seconds it stopped for half a second, with only the checkpoint running, and that made the next backlog.

**Our first guess was wrong.** We suspected admission's budget for a round. But a round was allowed 3,000 calls, and took 700.

## What changed

[A checkpoint that lags now uses more cores](direct-coding.md#a-checkpoint-that-lags), and that merge is gone. Admission is unchanged. [The gains](gains.md) have the other changes, and we did not run the shared checkpoint alone at full size.

| Build | Offered | Seconds | p50, ms | p99 | µs a write | Its backlogs |
|---|--:|--:|--:|--:|--:|---|
| d1df6ef1 | 330,000 | 60 | 39 | 869 | 30.9 | Throughout, with 2 to 3% withheld |
| d1df6ef1 | 370,000 | 60 | 40 | 1,006 | 27.8 | From 23 s to the end |
| 012001dd | 330,000 | 300 | 54 | 18,907 | 30.5 | From 141 s to the end |
| 012001dd | 370,000 | 60 | 39 | 959 | 28.1 | From 20 s to the end |
| bc7407ce | 400,000 | 45 | 143 | 1,137 | 25.4 | Throughout |
| bc7407ce | 430,000 | 25 | 39 | 705 | 24.9 | Throughout |
| 498b2dd1, with the cheaper store and encoder | 380,000 | 300 | 29 | 760 | 27.7 | Short ones, and one from 266 s to the end |
| 097668e6, with one turn and shared checkpoints | 500,000 | 20 | 39 | 195 | 21.2 | One from the warm-up, which ended |
| The same, with a lap of 9 ms, on a slower host | 420,000 | 300 | 34 | 347 | 25.1 | 34 short ones, which all ended |

Most of the short ones that we looked at began with a collection. In [the final runs](runs/speed-after-1.4.0.md) every backlog ended too, but one that followed slow syncs took half a minute, again with idle cores. That one is not traced.

## Splitting the delay

These runs of 097668e6 took 16 s each, on one quiet machine, in this order. The host drifted by about 1 µs, as the first and last rows show. Rows with a star began with a backlog from the warm-up, which spoiled the p99 of the whole.

| Offered | The lap and the clients' wait, ms | Other settings | µs a write | p50, ms | p99 | The p99 of two calm spells |
|--:|---|---|--:|--:|--:|---|
| 330,000 | 12, 15 | | 24.4 | 28 | 44 | 44, 45 |
| 420,000 | 12, 15 | | 22.8 | 31 | 51 | 54, 58 |
| 420,000 | 12, 15 | Hub servers don't time their packets | 23.7 | 35 | 212* | 52, 59 |
| 420,000 | 12, 15 | A checkpoint yields every 1 ms | 22.4 | 30 | 50 | 48, 51 |
| 420,000 | 12, 10 | | 23.6 | 31 | 243* | 47, 50 |
| 420,000 | 9, 13 | | 23.5 | 30 | 219* | 41, 43 |
| 420,000 | **9, 18** | | 22.3 | 29 | 46 | 46, 48 |
| 420,000 | 12, 15 | Packets leave 1.5 ms before the turn | 21.8 | 32 | 174* | 48, 48 |
| 330,000 | 12, 15 | A checkpoint yields every 1 ms | 23.1 | 27 | 44 | 44, 44 |
| 330,000 | 12, 15 | Hub servers don't time their packets | 23.3 | 27 | 41 | 40, 41 |
| 330,000 | 12, 15 | | 22.4 | 26 | 42 | 42, 41 |

We kept 9 and 18 ms. An earlier series of twelve such runs met a host that withheld up to half of the machine. Ten fell into overload, and the other two had 25.8 and 27.0 µs at 330,000. Since then a run first spins for 8 s, and gives up a host that withholds over 2%.

## Other loads

These are short runs of `bench/trial`, one each. The new build is 097668e6 with a lap of 9 ms. Each cell has the p50 and p99 in ms, and the µs a write.

| Load | d1df6ef1 | New |
|---|---|---|
| 1,000 a second | 1.3, 3.2, 1,837 | 1.3, 2.8, 1,839 |
| 30,000 a second, with a late generator in both | 2.0, 46, 199 | 1.9, 35, 197 |
| 150,000 a second | 8.7, 16, 46.9 | 7.4, 14, 44.7 |
| The same, and 60,000 to one counter | 18, 36, 40.3 | 13, 25, 37.6 |
| 400,000 from eight gateways | 11, 17, 20.4 | 9.6, 17, 19.1 |
| 300,000 with TLS, where the new build's generator was 20 ms late | 28, 51, 33.8 | 33, **413**, 31.8 |
