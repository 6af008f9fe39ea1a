# What a small machine pays for

Parcelwise's machines have two cores, and each gets only 2,100 writes a second. Yet they were three quarters busy, and p99 was 45 to 70 ms. A trace showed no one culprit for the slow writes:
they wait a little at every step, on a machine that switches threads 45,000 times a second. **The cost is in wake-ups and packets, and hardly in writes.**
We tried nine ways to have fewer, and kept four. The two that mattered most were to quiet a thread of Go's own runtime, and to let two nodes share one TCP connection.
Switched on and off within one run, they and a third took p99 from 43 ms to 24.

All figures are from two-core virtual machines, with TLS, whose traffic goes through tunnels on their own cores. A packet costs far more there than on a real network.

## What the slowest writes waited for

A build that was never committed logged every round, sync, packet and answer on 12 machines for 11 s. Beside it, a thread of real-time priority on each core noted when it woke late.

| ms | Median | 99 in 100 | Lasted over 5 ms during a write | During one of the slowest 1% |
|---|--:|--:|--:|--:|
| A packet waits for its link's goroutine | 0.35 | 6.2 | 11% | 62% |
| It waits for a round at the other end | 1.0 | 5.5 | 7% | 52% |
| A round | 0.44 | 4.6 | 5% | 48% |
| A sync | 0.85 | 9.1 | 17% | 65% |
| From one pass over the clients' sockets to the next | 1.3 | 6.2 | 13% | 69% |
| A core does not run at all, 11 times a second | 6.8 | 17 | 6% | 41% |
| A checkpoint or a merge | | | 10% | 31% |
| A collection of garbage | | | 0% | 7% |

We had suspected the last two. But every step has the same tail, and the slow writes meet several at once. The node's threads ran for 27% of the machine, and were **ready to run, and waiting,** for 72%.

## The roofline

A write must cross the network four times and be synced once, which is about 5 ms here. It waits for rounds for two and a half of their intervals more.

| A second, on one node | Must be | Was | Is |
|---|--:|--:|--:|
| Packets with clients: a request, its reply, and TCP's acknowledgement of that | 6,900 | about 6,500 | the same |
| Packets with six peers, at 400 rounds, and for forwarded calls | 4,800 | about 7,400 | about 5,500 |
| Syncs | 400 | 390 | 420 |
| The node's thread switches: a round, a sync's two halves, and nothing else | 1,600 | 11,000 | 5,600 |
| The node's CPU a write, µs | | 245 | 160 |
| The whole machine | | 73 to 76% | 53% |

A few requests share a packet, which is why clients are under their row's first figure. They are now over half of all packets, and a hub server has too few requests for any one node to fill them.
Of the 53%, the node has 16. Nearly all the rest is the kernel and the tunnel, at about 50 µs a packet.

## What was tried

Whole runs could not be compared: the hosts withheld anything from 1 to 50% of a machine. So the build changed its setting every 3 s, on all machines at once, under one load.
Each wait is the median of ten seconds. Rounds were 2 ms apart.

| | p50, ms | p99 | Machine busy | The node's part | Packets a second |
|---|--:|--:|--:|--:|--:|
| Before | 15.0 | 43 | 71.5% | 23.7 | 14,100 |
| **A quiet monitor** | 14.4 | 33 | 67.0% | 19.1 | 14,400 |
| **And the rounds serve the clients' sockets** | 13.0 | 32 | 66.1% | 18.5 | 14,600 |
| And the rounds write to peers themselves | 13.1 | 31 | 66.0% | 18.1 | 14,800 |
| **And one link for two nodes** | 11.6 | 24 | 60.3% | 18.1 | 12,200 |
| All that, with Reno in place of BBR between nodes | 11.7 | 25 | 61.3% | 18.7 | 12,300 |
| All that, with `GOMAXPROCS=4` | 11.7 | 25 | 63.1% | 20.5 | 12,400 |
| All that, but the monitor as it was | 13.2 | 34 | 66.3% | 23.5 | 12,100 |

**Writing from the round was a wrong guess.** It takes away a wait of 0.7 ms, and makes the round as much longer. It would also need a socket under TLS that never blocks, so it was left out.
`GOMAXPROCS=1` had a p99 of 260 ms, as a checkpoint then holds up everything.

Fixed triples, with 2 peers a node and not 6, gave 13 and 35 ms against 20 and 57, in single runs before any of this. They were not kept:
[a lost or slow node's shards would fall on two others](placement.md), and slow machines are what sets p99.

### The runtime's monitor

Go's `sysmon` thread takes processors away from goroutines that are stuck in system calls. It naps for 20 µs, and after 50 naps with nothing to do for longer and longer, up to 10 ms.
When all goroutines wait it sleeps deeply, and the next system call wakes it and **starts it again from 20 µs**. A node with room does both hundreds of times a second.
So the thread woke 4,200 times a second, and each time set a timer, which in a virtual machine is a trip to the host.

| Way | Its wake-ups a second | Verdict |
|---|--:|---|
| Give it 2 ms of timer slack | 570 | Needs `CAP_SYS_NICE`. This is the table's row above. |
| Pause between rounds in `nanosleep`, so that a processor is never idle | 230 | Needs spare processors, which spin: one or two points more of the machine. |
| Make no system call that the runtime knows of | | Not built: the sync would need asynchronous I/O, and one stray call undoes it. |
| **`GODEBUG=schedtrace`, at its longest** | 400 to 670 | A thread that must print a trace never sleeps deeply. The node starts itself again to set it. |

The last leans on the runtime's insides, but if those change it only stops saving. It is for machines of up to three cores.
On 12 cores at 200,000 writes a second it gained nothing in four pairs of runs, although the first two had shown 6%. On a disturbed host at 250,000 the tail was worse in three pairs of four, perhaps because a processor that is stuck is noticed late.

### How far apart rounds are

| Rounds | p50, ms | p99 | Machine busy | The node's part |
|---|--:|--:|--:|--:|
| 1 ms apart | 10.8 | 27 | 63.0% | 19.0 |
| 1 ms, serving the sockets | 9.2 | 26 | 62.4% | 18.8 |
| 2 ms | 12.6 | 25 | 54.6% | 16.6 |
| **2 ms, serving the sockets** | 11.4 | 26 | 53.7% | 15.9 |
| 3 ms, serving the sockets | 14.4 | 27 | 47.9% | 13.9 |

p99 does not care. Each round costs a sync and a packet to every peer, so the room that a lost zone needs is worth the 2 ms of median.

A machine with one poller lends it to the rounds (`server/lend_linux.go`). The poller's goroutine stays, and takes over after 5 ms without a round, so a node whose rounds are stuck still answers.

## Thirty machines


The aim was a p50 of 15 ms and a p99 of 35 at 2,100 writes a second a machine, and a p99 under 50 ms within 30 s when three machines lose half their CPU. **Both were met.**
These runs were at `70f0625`, with 63,000 writes a second from 15,000 scanners and 900 hub servers. [`bench/fleet/rob`](../bench/fleet/rob) took half of both cores on one machine in each zone, and one of the three owned the hottest counter.

| Run | p50, ms | p99 | Robbed: the worst second's p99 | Under 50 ms again after |
|---|--:|--:|--:|--:|
| Calm, 60 s | 10.1 | 18.7 | | |
| Robbed for 80 s of 120; each figure is the median second's | 9.4 | 17 | 26 ms | never over it |
| Robbed for the last 55 s of 120, on a new cluster | 12.4 | 30.4 | 85 ms | 5 s |

The first two rows are those of one load machine in three, as we lost the other two's files. In the third the hosts withheld up to 38% of some machines, and five nodes that we had not robbed gave way as well.
The robbed hot owner gave its shards away after 2.5 and 1.9 s. At twice the rate, 126,000 a second, these machines were overloaded, and so were the three that made the load.

On 120 machines the same rate for each costs more, and the tail is longer: see [the fleet](fleet.md).
