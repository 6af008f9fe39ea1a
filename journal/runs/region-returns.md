# Why a write waited 3.6 s after a region's return

[The drill at 60,000 writes a second](quiet-machine.md#three-regions) had that wait over 15 s after the return. We suspected the returning node: its catching up, its checkpoint, its cold cache.

But 15 s is when the region's own clients begin to be judged. So we split each second's waits by region and by kind of client. Nearly all of the wait was in the backlog of the returning region's scanners, before the library had the write.
It depends on each client's rate and not on the cluster's: `--rate 9000 --clients 30` had a wait of 6.6 s on three cores. That drill still passed, as its shards were back too soon for those clients to count. It now always waits for them.

Each of the drill's scanners makes 47 requests a second, thirty times what one does in the standard load, and has four in flight. To have made up 25 s within 15 more, it needs answers in 32 ms on average.
At home its routes need 12 or 24 ms. But [it stayed abroad for 30 s](../going-home.md), where they need 24 or 36.

## On a quiet machine

These are single runs at 60,000 writes a second, with `--node-cpus 0-11 --load-cpus 12-31`.

| | Scanners abroad, 4 s after the return | The wait of a write that fell due after 15 s |
|---|--:|--:|
| They stay away for 30 s | about 1 of 51 | about 3.4 s, by the waits in the seconds around it |
| They go home | none | **1.05 s** |

So one scanner explains the first figure, and [the target is still missed](../bugs/busy-scanners-catch-up-late.md). In the first run the scanners at home were done in 15 s, and in the second in 17.
The hub servers had made up their backlog after 11 s, while shards were still moving. So we did not build a warming of the cache before a shard moves.

| `bench --regions`, 8 s each, with the pace fixed | Median over the routes' need, ms | CPU a write, µs | Of 12 cores |
|---|--:|--:|--:|
| Paced | 8.0 to 8.4 | 47 | 24% |
| Paced rounds, and prompt pollers | 5.8 to 6.4 | 77 | 39% |
| Rounds half as far apart, by a sleep in the kernel | 5.4 to 5.9 | 69 | 35% |
| No waiting (the machine's first run, with a p99 of 160 ms) | 4.0 to 4.7 | 115 | 57% |

Left to choose, in the drill, the nodes had **6.5 to 8.2** ms: [their tries of haste](../light-load.md) did not hold. That is worse than [the earlier run](quiet-machine.md#three-regions), whose stale reads of 1.1 ms, against 4.1 now, suggest that its nodes were not pacing.
