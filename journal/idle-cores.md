# Idle cores on an old store

On [the aged load](aged-load.md), three nodes on 12 cores applied 92,000 writes a second of 150,000, with 30 million bare parcels. Only 8.6 cores were busy, and each
disk gave 18,000 reads a second, where `fio` got 72,000. We found one fault in the slow disk and one in the node. **Neither mend is shown to reach the target.**
At that run's 94 µs a write, 12 cores end at 128,000 a second.

Unless said otherwise, the runs here are single ones of one node on four cores. The disk and the generator shared four more, and the machine had three times as much work as cores.
Two runs of the same setting had a p99 of 152 and 319 ms. So trust the counts and the traces, and not the waits.

    slow-disk $disk waybill bench --nodes 1 --replicas 1 --node-dirs $disk --memory 640MiB --machine-memory 750MiB \
      --scanners 1700 --hubs 300 --aged 14000000 --bare --rate 50000 --server-cpus 0-3/0-3 -- --retained-log 256MiB

With a single list of CPUs, `bench` sets a lone node's `GOMAXPROCS`, and the node then adds no spare processors. That cost us a run.

## The slow disk stopped for each sync

The device's counters had flushes under way for 18 to 64% of the time, and discards for up to 15%. Each flush was a sync of the host's file, on a disk that all three nodes share.
A loop device's one worker waits for both kinds, and passes no read on meanwhile. Our check with `fio` had made no writes.

Both now return at once, and each write takes the delay instead, as on a network volume with no cache. By itself that took the median from 455 ms to 109 and 127, and the p99 from 2,600 to 1,000 and 320.
The later runs also had a higher priority. **This is a gain of the rig, and not of the store**, so any rival must be measured again on the new disk.

## Sleepers held Go's processors

Rounds ran for 95% of the time, while a fifth of the node's cores stood idle. Two seconds of `/debug/pprof/trace` showed why. A goroutine in a system call keeps its
processor until Go's monitor takes it away, and a node with cold records makes thousands of calls a second that sleep.

| In 2,000 ms, on four processors | Before | With the hand-over below |
|---|--:|--:|
| Processors were held in system calls, some of which is work | 1,930 ms | 1,310 |
| of that, for batches of cold reads | 1,330 | 0 |
| of that, for the log's syncs and for scans | 180 | 750 |
| The goroutine that syncs the log waited for a processor | 1,230 | 480 |
| The rounds' goroutine did | 640 | 150 |

We built two mends.

- **Handing the processor over** before each batch, with the runtime's own `entersyscallblock`. Other calls then held theirs for longer. The likely reason is that the monitor naps longer when it finds less to do.
- **Four spare processors**, whatever it is that sleeps. They [cost a young store 2 to 4%](threads.md#what-lost), so a node has them only while, on average, a read of the store is under way, and for 10 s after.

A build that is not kept changed between them every 3 s. Each cell has the medians of the seconds' p50 and p99, in ms, without the first second of each spell.

| | 50,000 a second, 18 seconds each | 42,000 on 10 million parcels, 12 each | 48,000, a quieter machine, 18 each |
|---|--:|--:|--:|
| Neither | 84, 218 | 27, 69 | 25, 72 |
| The hand-over | 123, 220 | 29, 79 | 24, 57 |
| **Spare processors** | 48, 132 | 25, 51 | 24, 50 |
| Both | 110, 189 | 24, 60 | 24, 52 |

Queues outlasted the spells in the first column, so it is weak. A whole run with `GOMAXPROCS=7` gave 19 and 65 ms, for 52 µs a write as before, but that also adds pollers and merges.
One of the final code gave 32 and 167 ms, which is no better than the best without it. So only the table shows a gain, and no run shows a higher rate.
We kept the spare processors, which need no private function of the runtime. The hand-over is in the history, as "a wait for cold packs gives its processor up at once".
A young store at 130,000 writes a second added none in ten looks.

## Wrong guesses

- **The kernel's reclaim.** The node took no major faults, so its text stayed in memory.
- **Admission.** The only limit that counted hits was a round's work, because rounds were slow.
- **The collector** ran about once a second. But after half a minute of overload it ran four times a second, as about 260 MB is live under a limit of 410. So a run above capacity overstates the cost of a write.

## What is left

- **The disk's queue is full in bursts.** At 23,000 reads a second each took 2.5 to 4.5 ms, which is 60 to 100 in flight of 128. A sync's writes queue with them.
- **A read is 7 KB, not 4**, with merges counted in, as packs lie across pages. `fio` got about 30,000 reads of 8 KiB a second from the disk on our shared cores.
- **With three reads to a write, the disk was the limit**: 27,000 reads a second with its queue always full, for 11,000 writes. The target needs 67,000 a node at the 4.0 reads a write
  that three nodes made, and that is about all that the slow disk gives at half the size.
- **Filters are tried twice** for a cold head, by `Lacks` in the round and again by the look-up. Together that is 9% of the CPU.
- **A node gave its shards away** in a fill of 8 million parcels, and then could not catch up. Both faults above lengthen syncs and rounds, which are what a node judges itself by, but we have not shown that they were the cause.
  With both mends, three nodes of two cores filled 2 million parcels without it.
  At a fill's speed, `--retained-log 256MiB` held only 6 s, so a node that falls behind soon needs snapshots.
