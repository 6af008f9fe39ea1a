# The roofline: the least that a write can cost

A write cost 40 µs of CPU, and the profile was flat. To know what is worth attacking, we measured what the machine charges for each thing that a write cannot do without, and added those up.
**The floor is about 8.5 µs at 450,000 writes a second, and 15 µs at 200,000 with short waits. Two thirds of it is the kernel's work for clients' packets.**
Bytes and syncs are nearly free. Memory costs 0.5 µs if its misses overlap, and 9 if each is waited for. So the work on speed is mostly about packets and misses.

## The machine's prices

    go run ./bench/roofline

One run each, on two virtual machines with AMD EPYC (Zen 5) processors. The second shares its last cache with busy neighbours. The sums below use the first.

| | 32 cores | 8 cores |
|---|--:|--:|
| A load from 512 KiB, 4 MiB and 16 MiB | 6, 24, 143 ns | 14, 183, 182 ns |
| A load from 256 MiB, in small and in huge pages | 272, 172 ns | 312, 211 ns |
| The same, with 32 side by side | 10, 8 ns | 22, 11 ns |
| A line from the nearest processor, and from the farthest | 35, 143 ns | 57, 168 ns |
| Copying a KiB, and its checksum | 67, 113 ns | 65, 114 ns |
| The first touch of a MiB, in small and in huge pages | 511, 29 µs | 1,134, 2,533 µs |
| A system call | 0.16 µs | 0.21 µs |
| Waking a thread, and its going back to sleep | 24 µs | 37 µs |
| A packet in and a packet out, among 100 connections | 5.6 µs | 11.5 µs |
| The same among 2,600, as a node of the standard load has | 13.3 µs | 20.8 µs |
| Writing and syncing 128 KiB: the CPU, and the wait | 69, 252 µs | 70, 295 µs |

Three of these surprised us.

- **Only a core's own MiB of cache can be counted on.** On the second machine, 256 KiB that had just been read were gone after a sleep of 4 ms. A shard or a connection is visited about every 10 ms.
- **A wake costs as much as a whole write**, since the hypervisor has to halt and start a processor.
- **A first touch can cost a hundred times more** if the host, too, has yet to find the page. One huge page then stops its thread for 5 ms.

## The sum

The standard load, on three nodes, in µs a write. Counts of lines and instructions are estimates from the code, and the rest is arithmetic.

| | What must be done | 450,000 a second | 200,000 |
|---|---|--:|--:|
| Scanners' packets | 0.13 requests a write, each in a packet of its own | 1.8 | 1.8 |
| Hub servers' packets | 0.97 requests a write, on 2,700 connections. A packet holds 1 + λT of them: 3.4 with a wait of 15 ms, and at the lower rate 1.4 with 5 ms | 3.8 | 9.4 |
| Instructions | about 9,000: decode and check, evaluate, three times log, apply, sort and pack, and answer; two a cycle | 1.4 | 1.4 |
| Misses | about 50 lines: the connection and the call twice, the head, the client, and on each replica the shard and the entry twice; all overlapped | 0.45 | 0.45 |
| Bytes | an entry of 200 is copied about 22 times, and checked 9 times | 0.5 | 0.5 |
| Rounds | a sync, two packets and six wakes are 240 µs; 400 and 500 rounds a second on each node | 0.65 | 1.8 |
| **The floor** | | **8.6** | **15.4** |

The disk takes about 2,600 bytes a write, over three replicas: the shared log, the long log, checkpoints and merges. That is 1.2 GB/s at the higher rate, where one such disk was two thirds busy at 950 MB/s.
Memory carries under 10 GB/s of the 15 that one core can copy.

The floor on a wait is one sync and two trips over loopback, about 0.6 ms. All the rest is either bought, to fill packets and rounds, or lost to stalls.

## Where the 40 µs were

At 250,000 a second, before the work that this page guided (c9479b7):

| | µs a write | Its floor at that rate |
|---|--:|--:|
| Clients' packets, in the kernel | 8 | 7.3 |
| The port's own code | 5.6 | 0.5 |
| The lanes, and their reads of the store | 17 | 1.1 |
| Checkpoints and merges | 4.2 | 0.7 |
| The log, the links and the runtime | 5.3 | 1.2 |

The kernel's part was at its floor, and only a longer wait makes it smaller. Our own code was ten times above its floor, nearly all in misses that were waited for one by one.

## Where a write goes now

The long log has since added five copies and three checksums, and TLS was left out above. To seal a record takes 0.15 µs for 512 bytes, and 3.0 for 16 KiB, and to open it as long.
A write has about 0.4 packets each way with its client, and 480 bytes are sealed and opened between nodes. So **TLS adds 0.3 µs to the floor**, where a run at 400,000 a second paid 2.5.

One profile of 7 s, with 500,000 a second offered to 12 cores and about 394,000 done. [Another page](write-cost.md) has the command.

| | µs a write | Its floor at 500,000 |
|---|--:|--:|
| Clients' packets, in the kernel. The overload filled them beyond what a wait of 15 ms does | 2.7 | 5.3 |
| The port's own code | 2.2 | 0.5 |
| The rounds and their lanes | 7.5 | 1.1 |
| Checkpoints, merges and the long log | 4.3 | 0.9 |
| Compressing both logs, which a saturated node no longer does | 1.6 | 0 |
| The collector and huge pages | 1.5 | 0 |
| Syncs, links and the scheduler | 2.4 | 0.6 |
| **In all**, without TLS | **22.2** | **8.4** |

The prices above are those of a processor that runs alone. On the saturated machine, compression took about 1.5 times what its own benchmark had shown on another. So the floor of a saturated machine may be nearer 12 µs.
