# The main job in three regions

These are runs of [the scenario](../../bench/regions.md#the-scenario), at 12, 20 and 25 ms, with cubic and owners in a and b. Three nodes, the load and the delay line shared four cores of a crowded machine.
The best rate was not searched for, so none is known to be at half of it. No answer was wrong. Times are in ms.

| Writes a second, shards, disk | Median over need | p99 from c | With 0.1% loss | Stale read | Cut: longest wait | Then p99 | Return: longest wait |
|---|---|---|---|---|---|---|---|
| Target | 5 | 50 | 150 | 5 | 2,000 | 100 | 500 |
| 3,000; 500; memory | 2.0 | 45 | 53 | 0.6 | 1,020 | 60 | 171 |
| | 2.6 | **51** | 67 | 0.6 | 1,010 | 60 | 157 |
| | 2.0 | 46 | 58 | 0.6 | 985 | 46 | 98 |
| 6,000; 2,000; a busy disk | **12.6** | **62** | 64 | **5.7** | 1,090 | **142** | 324 |
| The same, with a loss of power | | | | | 1,120 | 92 | 301 |
| 8,000; 2,000; a busy disk | | | | | 1,110 | **285** | 390 |
| 15,000; 2,000; a busy disk | | | | | 1,150 | 84 | **740** |

Replicas went from 3 to 5 and back in two runs, with four kills in each, and clean audits. The longest waits were 2.0 and 0.8 s. The second had no room even in its calm spell, so its other waits are left out here.

## Where the median goes

| Over the routes' need, with data in memory | 3,000 writes a second | 20,000 |
|---|---|---|
| Nodes that pace their rounds | 7.1 to 7.5 | 10.6 to 11 |
| Nodes that never wait for company | 2.8 to 3.2 | 4.4 to 5.5 |

So the target is met only while processors are so idle that nodes don't pace, which nearly doubles a write's cost.
Two smaller causes were mended. Programs of low priority had counted as load, and raised the batching delay. And Go's timers had added 0.9 ms to each round trip of the delay line, where it now adds 0.3.

## The return

At 8,000 writes a second with data in memory, in one run each:

| Shards come back | Longest wait | p99 | All are back after |
|---|---|---|---|
| Each as soon as it can | 331 | 185 | 4.3 s |
| [Gradually, once the node has caught up](../settings.md#a-regions-return) | 236 | 155 | 12.4 s |

The second p99 is over a longer time, which flatters it. The gain is small here, as a young store has little to warm.
What is left is in the first two seconds, before any shard moves. The owners then catch up 2,000 replicas and take the returning clients' backlog, and the four cores were full.
