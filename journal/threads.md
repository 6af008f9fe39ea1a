# Laying a node's work on processors

The lanes cost twice as much in a node as in a benchmark, and p99 passed 50 ms while a seventh of the processors stood idle. We suspected the design: rounds that fork and join, on whichever threads are free.
We built its rivals: lanes on pinned threads, and one loop that reads, works and replies. **Neither won.** What did was to use fewer threads where they were idle, and more where they were full:
**a node on CPUs of its own, a round on one goroutine unless it is long, and more pollers.** The first two save 12 to 15% of the CPU. The last took the median at 450,000 writes a second from 130 ms to 53.

## How it was measured

Whole runs on these virtual machines differ by 10% in CPU and severalfold in p99, which is more than any effect here. So a build with switches, which is not kept, changed its setting every 0.7 s
in shuffled order, on all nodes at once, under one unbroken standard load. It could change `GOMAXPROCS`, each thread's CPUs and time slice, the pacing, and the designs below.
Each write was counted for the setting under which it was due. "p99" in the tables is the median of those spells' p99s, so it leaves out rare stalls. Only rows of one table can be compared:
the code got cheaper between them, and the hosts differ. Most runs had 9 cores and three quarters of the clients and shards, so that the load had 11.

    waybill bench --rate 280000 --server-cpus 0-2/3-5/6-8 --load-cpus 9-19 --scanners 3800 --hubs 675 --shards 1500

The method has one flaw. A setting that puts work off looks good, as the next one pays. Those were judged by whole runs.

## What the slowest writes waited for

We stamped one write in 31 at the client and at the node, and sampled all processors with `perf`, in slices of 100 ms.

| Cause | How it showed | What was done |
|---|---|---|
| The load generator | At 220,000 a second it gave a p99 of 48 ms, where the nodes' slowest samples had 17 | It was made cheaper |
| The first touch of a huge page | Rounds of 6 to 17 ms while the heap grew, with a third of the processors idle | [Pages are collapsed in the background](memory.md) |
| A collection, and its sweep | Only 50 ms of CPU, but waits of 60 ms. While all of Go's processors have work, nothing polls the network for peers' packets | Far less garbage |
| Checkpoints and merges | They come on all three nodes together, and add a fifth to the load | See below |
| Two pollers for four cores | They were full at 380,000 a second, while the node was not | More pollers |
| The kernel's queues | With 18 threads on 12 CPUs, a ninth of the processors stood idle while threads waited on others | CPUs of its own |

Our first guess, that a round waits for a lane whose memory is on another core, was wrong. [No cache but a core's own can be counted on](roofline.md), and that is swept clean several times
before a shard's next visit. So it matters little where a lane runs.

## Fewer threads

At 300,000 a second on 12 cores:

| | µs a write | p50, ms | p99 | A round, ms | Switches a second, a node |
|---|--:|--:|--:|--:|--:|
| 6 threads a node, on all 12 CPUs, as before | 23.2 | 14.9 | 21 | 0.38 | 12,200 |
| 4 threads | 22.1 | 15.2 | 22 | 0.42 | 9,700 |
| **4 CPUs of its own** | 20.9 | 15.2 | 23 | 0.40 | 9,100 |
| **and the round on one goroutine** | 19.8 | 16.3 | 27 | 0.62 | 9,000 |
| and that pinned to one CPU | 19.1 | 16.5 | 25 | 0.67 | 9,200 |

Go wakes a thread to look for work whenever a goroutine becomes ready and a processor is free, so spare threads cost even when they find none. `bench` now deals its CPUs out, as an operator
would give each node a machine. `dev` and `drill` still share them, since their nodes are there to be killed.

Four threads made a round only a third shorter. So a round now runs alone, and times its lanes as it goes. It calls for a helper for each interval between rounds that the rest looks set to take,
or that the last round took (`node/workers.go`). That replaced an estimate from counts of calls and bytes, which knew nothing of what an election costs. A second run, of that code, found a smaller gain: 20.6 to 20.2 µs.
Half the gain of the last row came from a thread that overslept, and so made fewer rounds. We left it.

**Fewer lanes.** A node had 16, whatever its size. Each has its own buffers, and too little work in a round for its misses to overlap. A packet still has 16 sections, but a lane now takes several.
With 50 shards and cold caches, as on a small machine, one lane in place of 16 took the engine's benchmark from 31, 27 and 36 µs a write to 23, 17 and 30. On a large node it makes no difference:
three nodes of one run, with 16, 8 and 4 lanes, cost 26.3, 26.3 and 26.5 µs. A machine of two cores has two lanes, and a larger one up to twice its cores.

## More pollers

A node had a poller for every three cores, from the time when the port was a third of its work. As the lanes got cheaper it became half. At 450,000 a second, three runs on one machine
gave a median of 192 and 130 ms with two pollers, and 53 with four. The host stole less from the last, so that is weak, but two threads cannot do 1.7 cores' work in bursts.
A node now has three for every four cores. With room, they cost nothing: nodes with 2, 3 and 4 cost 22.9, 23.5 and 22.9 µs in one run.

## The pacer

| 240,000 a second on 9 cores | µs a write | p50, ms | p99 |
|---|--:|--:|--:|
| Rounds with no pause | 33.3 | 20.4 | 50 |
| 1 ms apart | 30.9 | 16.4 | 31 |
| 2 ms | 32.0 | 22.4 | 42 |
| 4 ms | 30.0 | 27.1 | 42 |

| 380,000 a second on 12 cores, which was their limit | µs a write | p50, ms | p99 |
|---|--:|--:|--:|
| No batching delay | 27.6 | 57 | 142 |
| 6 ms | 27.6 | 39 | 92 |
| 12 ms | 27.2 | 30 | 63 |
| 18 ms | 27.0 | 30 | 62 |
| 27 ms | 26.5 | 30 | 58 |

A round costs a node about 400 µs, however little is in it, and a write waits for three to four. The delay is waited for once, and saves more. So under pressure the rounds are now spaced only half as wide again, where they went to three times,
and the delay rises from 70% busy to 27 ms at 92%. The second table's CPU hardly moves, as a full node spends what it saves on shorter rounds.

## What lost

None of these was committed.

- **Lanes on pinned threads**, woken by one futex, each with its own lanes and stealing the rest: 38.1 µs against 38.5 and 40.2, with a p99 of 166 ms against 48 and 131, in a run each. The kernel put pollers on the same CPUs, and a pinned lane could not move away.
- **One loop.** The rounds' goroutine and its helpers read all sockets, ran the lanes, and sent all replies, with no pollers' timers. That cost 31.3 and 30.0 µs, against 30.9 and 32.0, and its p90 was 47 to 53 ms against 25 to 36. Every stall then stops everything.
  With a single poller it is [worth having](small-machines.md).
- **A round that wakes the pollers**: 30.6 µs against 30.9, and no better a tail.
- **Short time slices** (`sched_setattr`, 200 µs) and `SCHED_BATCH`: no better a tail, and up to 5% more CPU.
- **A processor more than CPUs**, for the goroutine that waits in a sync: 2 to 4% more CPU, and the same tail.
- **A partition with no sharing at all** was only bounded. Three nodes on one CPU each, with a quarter of the load, clients and shards, cost 34.8 µs, against 40.2 on four. But that used a quarter of the machine's last cache and memory,
  and a real partition would need a connection for each core, which costs more than it saves.

## How far from the floor

[The floor](roofline.md) for rounds, syncs, links and wakes is 0.65 µs at 450,000 a second and 1.8 at 200,000. They take 2.4 at the equal of 400,000, and 4.6 at 200,000, where a node makes 800 rounds a second to keep waits short.
A round's 400 µs are a sync and its two waits, two packets each way, and about five wakes, which is 1.7 times their price in a loop.
